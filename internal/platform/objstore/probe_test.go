package objstore_test

import (
	"net/http"
	"testing"
)

func TestS3SendsUnquotedIfMatch(t *testing.T) {
	store := newS3Store(t, startHTTPServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("ETag", `"abc"`)
		if request.Method == http.MethodPut && request.Header.Get("If-Match") != "abc" {
			writer.WriteHeader(http.StatusPreconditionFailed)
		}
	})))
	attributes, err := store.GetAttributes("object", getDeadline())
	requireNoError(t, err)
	requireNoError(t, store.PutIfVersion("object", []byte("data"), attributes.Version, getDeadline()))
}
