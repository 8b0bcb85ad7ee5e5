package objstore_test

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"
)

func TestOwnerRecordKeepsOneVersionInDefaultStorageClass(t *testing.T) {
	clusterID, deletions := strings.Repeat("a", 32), make(chan string, 16)
	config := startHTTPServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodDelete {
			deletions <- request.URL.Query().Get("versionId")
			// The store closes this connection, so the next put, which only Client would retry, must not take it.
			writer.Header().Set("Connection", "close")
			writer.WriteHeader(http.StatusForbidden)
			return
		}
		if class := request.Header.Get("X-Amz-Storage-Class"); (class == "") != strings.HasSuffix(request.URL.Path, "/owner") {
			t.Errorf("the put of %s has the storage class %q", request.URL.Path, class)
		}
		versionID, _ := io.ReadAll(request.Body)
		writer.Header().Set("X-Amz-Version-Id", string(versionID))
	}))
	config.StorageClass = "STANDARD_IA"
	store := newS3Store(t, config)
	for _, put := range []struct{ name, versionID, expectedDeletion string }{
		{"data/1", "d1", ""}, {"data/1", "d2", ""}, {"owner", "null", ""}, {"owner", "v1", ""}, {"owner", "v1", ""},
		{"owner", "v2", "v1"}, {"owner", "null", ""}, {"owner", "v3", "v2"},
	} {
		requireNoError(t, store.Put(clusterID+"/"+put.name, []byte(put.versionID), getDeadline()))
		if put.expectedDeletion == "" {
			continue
		}
		select {
		case actual := <-deletions:
			if actual != put.expectedDeletion {
				t.Fatalf("version %q was deleted, expected %q", actual, put.expectedDeletion)
			}
		case <-time.After(time.Minute):
			t.Fatalf("version %q was not deleted", put.expectedDeletion)
		}
	}
}
