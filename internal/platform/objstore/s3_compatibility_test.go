package objstore_test

import (
	"crypto/md5"
	"encoding/base64"
	"encoding/pem"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

// serveStrictBucket refuses what GCS and older MinIO releases refuse. It has versioning, and one archived object.
func serveStrictBucket(writer http.ResponseWriter, request *http.Request) {
	body, _ := io.ReadAll(request.Body)
	digest := md5.Sum(body)
	var code string
	switch {
	case strings.Contains(request.Header.Get("Authorization"), "accept-encoding"):
		code = "SignatureDoesNotMatch"
	case request.Header.Get("Accept-Encoding") != "identity":
		code = "UnexpectedEncoding"
	case request.Method == http.MethodPost && request.Header.Get("Content-Md5") != base64.StdEncoding.EncodeToString(digest[:]):
		code = "MissingContentMD5"
	case path.Base(request.URL.Path) == "archived":
		code = "InvalidObjectState"
	default:
		writer.Header().Set("X-Amz-Version-Id", path.Base(request.URL.Path))
		http.ServeContent(writer, request, "", time.Time{}, strings.NewReader("<Result/>"))
		return
	}
	http.Error(writer, "<Error><Code>"+code+"</Code></Error>", http.StatusForbidden)
}

func TestS3RequestsSuitStrictServers(t *testing.T) {
	store := newS3Store(t, startHTTPServer(t, http.HandlerFunc(serveStrictBucket)))
	requireNoError(t, store.CheckBucket(getDeadline()))
	requireNoError(t, store.Put("object", []byte("data"), getDeadline()))
	requireNoError(t, store.Delete([]string{"object"}, getDeadline()))
	for _, length := range []int64{1, -1} {
		_, err := store.Get("object", 0, length, getDeadline())
		requireNoError(t, err)
	}
	for versionID, expected := range map[string]bool{"3HL4kqtJ": true, "null": false} {
		if attributes, err := store.GetAttributes(versionID, getDeadline()); err != nil || attributes.IsVersioned != expected {
			t.Errorf("version ID %q gave %+v and error %v", versionID, attributes, err)
		}
	}
}

func TestArchivedObjectsDoNotOpenBreaker(t *testing.T) {
	store := newS3Store(t, startHTTPServer(t, http.HandlerFunc(serveStrictBucket)))
	client := objstore.NewClient(store, newRealScheduler(t), nil, objstore.ClientOptions{})
	const readCount = 40
	for range readCount {
		_, err := readExtent(client, "archived", 0, 1, getDeadline())
		if err == nil || objstore.IsDamage(err) || !strings.Contains(err.Error(), "archive tier") {
			t.Fatalf("the error is %v, expected one that names the archive tier", err)
		}
	}
	if sentCount := client.GetRequestCounts()[objstore.OperationGet]; sentCount != readCount {
		t.Fatalf("%d reads sent %d requests", readCount, sentCount)
	}
}

func TestS3TrustsOnlyConfiguredAuthority(t *testing.T) {
	server := httptest.NewTLSServer(http.HandlerFunc(serveStrictBucket))
	t.Cleanup(server.Close)
	config, certificatePath := newS3Config(server.URL), filepath.Join(t.TempDir(), "ca.crt")
	block := &pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}
	requireNoError(t, os.WriteFile(certificatePath, pem.EncodeToMemory(block), 0o600))
	for _, config.CAPath = range []string{"", certificatePath} {
		// Ranged reads use their own connections.
		for _, length := range []int64{1, -1} {
			if _, err := newS3Store(t, config).Get("object", 0, length, getDeadline()); (err == nil) != (config.CAPath != "") {
				t.Errorf("with CAPath %q, a read of length %d gave error %v", config.CAPath, length, err)
			}
		}
	}
	for _, config.CAPath = range []string{os.DevNull, certificatePath + ".missing"} {
		if err := config.Validate(); err == nil || !strings.Contains(err.Error(), config.CAPath) {
			t.Errorf("CAPath %q gave error %v, expected one that names it", config.CAPath, err)
		}
	}
}
