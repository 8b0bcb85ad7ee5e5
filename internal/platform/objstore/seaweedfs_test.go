//go:build seaweedfs

package objstore_test

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/curlew-grid/tierkv/internal/devtools/devcluster"
	"github.com/curlew-grid/tierkv/internal/platform/certificate"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

// TestSeaweedFSKeepsContract needs `weed` on PATH; .ci/s3-contract installs it. Unlike s3sim, SeaweedFS verifies signatures.
func TestSeaweedFSKeepsContract(t *testing.T) {
	server, config := startSeaweedFS(t)
	runContract(t, newS3Store(t, config))
	runBucketCheckContract(t, config)
	store := newS3Store(t, config)
	requireNoError(t, store.Put("signed", []byte("0123456789"), getDeadline()))
	for offset := range int64(3) {
		if data, err := store.GetWithoutSDK("signed", offset, 2); err != nil || string(data) != "0123456789"[offset:offset+2] {
			t.Errorf("read at offset %d with a reused signature gave %q and error %v", offset, data, err)
		}
	}
	runOutageContract(t, server, store)
	runDeleteMarkerContract(t, server, config)
	runRecordVersionContract(t, server, config)
	untrusted := config
	untrusted.CAPath = createAuthority(t).GetAuthorityFiles().CA
	if err := newS3Store(t, untrusted).CheckBucket(getDeadline()); err == nil || !strings.Contains(err.Error(), "certificate") {
		t.Errorf("a client that trusts another authority got error %v", err)
	}
	config.SecretKey = "wrong"
	requireMisconfigured(t, config, "the secret key is wrong")
}

// runOutageContract kills the server under open connections. Requests must fail without reporting damage, and those
// that outlast the outage must succeed.
func runOutageContract(t *testing.T, server *seaweedServer, store objstore.Store) {
	client, content := objstore.NewClient(store, sched.NewReal(), nil, objstore.ClientOptions{}), newRandomBytes(1<<20)
	readObject := func(name string, deadline time.Time) error {
		data, err := readExtent(client, name, 100, 4096, deadline)
		if objstore.IsDamage(err) || err == nil && !bytes.Equal(data, content[100:][:4096]) {
			t.Fatalf("the read of object %q gave %d wrong bytes and error %v", name, len(data), err)
		}
		return err
	}
	requireNoError(t, client.PutVerified(objstore.PriorityUpload, "before", content, getDeadline()))
	requireNoError(t, readObject("before", getDeadline()))
	server.killProcess()
	uploadResult := make(chan error, 1)
	deadline := time.Now().Add(2 * time.Minute)
	go func() { uploadResult <- client.PutVerified(objstore.PriorityUpload, "during", content, deadline) }()
	if readObject("before", time.Now().Add(time.Second)) == nil {
		t.Error("a read succeeded during the outage")
	}
	server.startProcess()
	requireNoError(t, <-uploadResult)
	for _, name := range []string{"before", "during"} {
		waitUntilSuccess(t, func() error { return readObject(name, getDeadline()) })
	}
}

// runDeleteMarkerContract lists a versioned bucket in which more than a page of delete markers precedes some names.
func runDeleteMarkerContract(t *testing.T, server *seaweedServer, config objstore.S3Config) {
	_, err := server.admin.PutBucketVersioning(t.Context(), &s3.PutBucketVersioningInput{
		Bucket: &config.Bucket, VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled},
	})
	requireNoError(t, err)
	client, names := objstore.NewClient(newS3Store(t, config), sched.NewReal(), nil, objstore.ClientOptions{AuthorizeDelete: allowDeletion}), make([]string, 1020)
	deadline := time.Now().Add(5 * time.Minute)
	for index := range names {
		names[index] = fmt.Sprintf("versioned/files/%04d", index)
	}
	for _, name := range slices.Concat(names[:2], names[1018:]) {
		requireNoError(t, client.PutVerified(objstore.PriorityUpload, name, []byte("data"), deadline))
	}
	// The deletion of an absent object also leaves a marker.
	for _, deleted := range [][]string{slices.Clone(names[2:1018]), slices.Clone(names[:2])} {
		for batch := range slices.Chunk(deleted, 50) {
			requireNoError(t, client.Delete(objstore.PriorityCollection, batch, deadline))
		}
		names = slices.DeleteFunc(names, func(name string) bool { return slices.Contains(deleted, name) })
		for _, prefix := range []string{"versioned/", "versioned/files/", "versioned/f"} {
			var listed []string
			err := client.VisitObjects(objstore.PriorityCollection, prefix, func() time.Time { return deadline }, func(object objstore.ObjectInfo) {
				listed = append(listed, object.Name)
			})
			if err != nil || !slices.Equal(listed, names) {
				t.Errorf("prefix %q gave names %v and error %v, expected %v", prefix, listed, err, names)
			}
		}
	}
}

// runRecordVersionContract renews a record from two processes, in a versioned bucket. The deletion of the versions
// that they have replaced must never change the current one.
func runRecordVersionContract(t *testing.T, server *seaweedServer, config objstore.S3Config) {
	const renewalCount = 300
	name, stores := strings.Repeat("a", 32)+"/owner", []*objstore.S3{newS3Store(t, config), newS3Store(t, config)}
	version := objstore.VersionAbsent
	requireRenewal := func(index int) {
		t.Helper()
		attributes, headErr := stores[0].GetAttributes(name, getDeadline())
		data, err := stores[0].Get(name, 0, -1, getDeadline())
		if version = attributes.Version; headErr != nil || string(data) != fmt.Sprint(index) {
			t.Fatalf("after renewal %d the record is %q, with errors %v and %v", index, data, headErr, err)
		}
	}
	for index := range renewalCount {
		requireNoError(t, stores[index/7%2].PutIfVersion(name, fmt.Append(nil, index), version, getDeadline()))
		requireRenewal(index)
	}
	waitUntilSuccess(t, func() error {
		output, err := server.admin.ListObjectVersions(t.Context(), &s3.ListObjectVersionsInput{Bucket: &config.Bucket, Prefix: &name})
		if err == nil && len(output.Versions) != len(stores) {
			err = fmt.Errorf("the record has %d versions, expected %d", len(output.Versions), len(stores))
		}
		return err
	})
	requireRenewal(renewalCount - 1)
}

type seaweedServer struct {
	admin     *s3.Client
	t         *testing.T
	directory string
	arguments []string
	process   *exec.Cmd
	log       bytes.Buffer
}

func (s *seaweedServer) startProcess() {
	s.process = exec.Command("weed", s.arguments...)
	s.process.Dir, s.process.Stdout, s.process.Stderr = s.directory, &s.log, &s.log
	requireNoError(s.t, s.process.Start())
}

func (s *seaweedServer) killProcess() {
	if err := errors.Join(s.process.Process.Kill(), s.process.Wait()); s.t.Failed() {
		s.t.Logf("SeaweedFS ended with %v; the end of its log:\n%s", err, s.log.Bytes()[max(0, s.log.Len()-4096):])
	}
}

func createAuthority(t *testing.T) certificate.Directory {
	directory := certificate.Directory(t.TempDir())
	requireNoError(t, directory.CreateAuthority(time.Now().Add(2*time.Hour)))
	return directory
}

func startSeaweedFS(t *testing.T) (*seaweedServer, objstore.S3Config) {
	directory, authority := t.TempDir(), createAuthority(t)
	requireNoError(t, authority.CreateNode("s3", []string{"127.0.0.1"}, time.Now().Add(time.Hour)))
	files := authority.GetNodeFiles("s3")
	identities := fmt.Sprintf(`{"identities": [{"name": "contract", "credentials": [{"accessKey": %q, "secretKey": %q}], "actions": ["Admin"]}]}`,
		testAccessKey, testSecretKey)
	requireNoError(t, os.WriteFile(filepath.Join(directory, "identities.json"), []byte(identities), 0o600))
	// By default the server binds every interface and sends telemetry.
	arguments := []string{
		"-logtostderr", "server", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-dir=.",
		"-master.volumeSizeLimitMB=64", "-volume.max=32", "-volume.minFreeSpace=0",
		"-s3", "-s3.ip.bind=127.0.0.1", "-s3.config=identities.json", "-s3.port.iceberg=0", "-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock",
		"-s3.cert.file=" + files.Certificate, "-s3.key.file=" + files.Key,
	}
	services := []string{"s3", "master", "volume", "filer"}
	// An outgoing connection could take an ephemeral port before the server binds it.
	basePort, reservation, err := devcluster.ReserveBasePort()
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, reservation.Close()) })
	for i, service := range services {
		arguments = append(arguments, fmt.Sprintf("-%s.port=%d", service, basePort+2*i), fmt.Sprintf("-%s.port.grpc=%d", service, basePort+2*i+1))
	}
	server := &seaweedServer{t: t, directory: directory, arguments: arguments}
	server.startProcess()
	t.Cleanup(server.killProcess)

	config := newS3Config(fmt.Sprintf("https://127.0.0.1:%d", basePort))
	config.CAPath = files.CA
	trusted, err := certificate.OpenClient(certificate.Files{CA: files.CA})
	requireNoError(t, err)
	server.admin = s3.New(s3.Options{
		BaseEndpoint: &config.Endpoint, Region: objstore.DefaultRegion, UsePathStyle: true, RetryMaxAttempts: 1,
		HTTPClient:  &http.Client{Transport: &http.Transport{TLSClientConfig: trusted.NewClientConfig()}},
		Credentials: credentials.NewStaticCredentialsProvider(testAccessKey, testSecretKey, ""),
	})
	waitUntilSuccess(t, func() error {
		_, err := server.admin.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: &config.Bucket})
		return err
	})
	// The volume server registers after the S3 gateway has started. An object of several chunks can need further volumes,
	// which the master does not add in its first 15 s.
	waitUntilSuccess(t, func() error {
		return newS3Store(t, config).Put("ready", newRandomBytes(chunkedObjectSize), getDeadline())
	})
	return server, config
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
