//go:build seaweedfs

package objstore_test

import (
	"bytes"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/curlew-grid/tierkv/internal/objstore"
)

// TestSeaweedFSKeepsContract needs `weed` on PATH; .ci/s3-contract installs it. Unlike s3sim, SeaweedFS verifies signatures.
func TestSeaweedFSKeepsContract(t *testing.T) {
	config := startSeaweedFS(t)
	runContract(t, newS3Store(t, config))
	runBucketCheckContract(t, config)
	store := newS3Store(t, config)
	requireNoError(t, store.Put("signed", []byte("0123456789"), getDeadline()))
	for offset := range int64(3) {
		if data, err := store.GetWithoutSDK("signed", offset, 2); err != nil || string(data) != "0123456789"[offset:offset+2] {
			t.Errorf("read at offset %d with a reused signature gave %q and error %v", offset, data, err)
		}
	}
	config.SecretKey = "wrong"
	requireMisconfigured(t, config, "the secret key is wrong")
}

func findFreePorts(t *testing.T, count int) []int {
	ports := make([]int, count)
	for i := range ports {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		requireNoError(t, err)
		defer listener.Close()
		ports[i] = listener.Addr().(*net.TCPAddr).Port
	}
	return ports
}

func startSeaweedFS(t *testing.T) objstore.S3Config {
	directory := t.TempDir()
	identities := fmt.Sprintf(`{"identities": [{"name": "contract", "credentials": [{"accessKey": %q, "secretKey": %q}], "actions": ["Admin"]}]}`,
		testAccessKey, testSecretKey)
	requireNoError(t, os.WriteFile(filepath.Join(directory, "identities.json"), []byte(identities), 0o600))
	// By default the server binds every interface and sends telemetry.
	arguments := []string{
		"-logtostderr", "server", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-dir=.",
		"-master.volumeSizeLimitMB=64", "-volume.max=32", "-volume.minFreeSpace=0",
		"-s3", "-s3.ip.bind=127.0.0.1", "-s3.config=identities.json", "-s3.port.iceberg=0", "-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock",
	}
	services := []string{"s3", "master", "volume", "filer"}
	ports := findFreePorts(t, 2*len(services))
	for i, service := range services {
		arguments = append(arguments, fmt.Sprintf("-%s.port=%d", service, ports[2*i]), fmt.Sprintf("-%s.port.grpc=%d", service, ports[2*i+1]))
	}
	var log bytes.Buffer
	server := exec.Command("weed", arguments...)
	server.Dir, server.Stdout, server.Stderr = directory, &log, &log
	requireNoError(t, server.Start())
	t.Cleanup(func() {
		requireNoError(t, server.Process.Kill())
		if err := server.Wait(); t.Failed() {
			t.Logf("SeaweedFS ended with %v; the end of its log:\n%s", err, log.Bytes()[max(0, log.Len()-4096):])
		}
	})

	config := newS3Config(fmt.Sprintf("http://127.0.0.1:%d", ports[0]))
	admin := s3.New(s3.Options{
		BaseEndpoint: &config.Endpoint, Region: objstore.DefaultRegion, UsePathStyle: true, RetryMaxAttempts: 1,
		Credentials: credentials.NewStaticCredentialsProvider(testAccessKey, testSecretKey, ""),
	})
	waitUntilSuccess(t, func() error {
		_, err := admin.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: &config.Bucket})
		return err
	})
	// The volume server registers after the S3 gateway has started.
	waitUntilSuccess(t, func() error { return newS3Store(t, config).Put("ready", newRandomBytes(1<<20), getDeadline()) })
	return config
}

func waitUntilSuccess(t *testing.T, attempt func() error) {
	t.Helper()
	deadline := time.Now().Add(2 * time.Minute)
	for err := attempt(); err != nil; err = attempt() {
		if time.Now().After(deadline) {
			t.Fatalf("SeaweedFS did not become ready: %v", err)
		}
		time.Sleep(200 * time.Millisecond)
	}
}
