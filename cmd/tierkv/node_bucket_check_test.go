package main

import (
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

func TestRestartDoesNotWaitForSlowBucketCheck(t *testing.T) {
	opened := make(chan struct{})
	store := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		<-opened
		w.WriteHeader(http.StatusNotFound)
		_, _ = io.WriteString(w, "<Error><Code>NoSuchBucket</Code></Error>")
	}))
	defer store.Close()
	config := objstore.S3Config{Endpoint: store.URL, Bucket: "b", UsePathStyle: true, AccessKey: "a", SecretKey: "s"}
	failures := make(chan error, 1)
	_, err := openObjectStore(config, true, new(atomic.Bool), slog.New(slog.DiscardHandler), func(err error) { failures <- err })
	close(opened)
	if err != nil {
		t.Fatal(err)
	}
	select {
	case err = <-failures:
	case <-time.After(2 * bucketCheckTimeout):
	}
	if code := getExitCode(err); code != exitUsage {
		t.Errorf("a late NoSuchBucket gives the exit code %d (%v), expected %d", code, err, exitUsage)
	}
}

func TestIgnoredConditionsStopOnlyFirstStart(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(w, "<ListBucketResult/>")
	}))
	defer server.Close()
	config := objstore.S3Config{Endpoint: server.URL, Bucket: "tierkv", UsePathStyle: true, AccessKey: "key", SecretKey: "secret"}
	bucket, err := objstore.NewS3(config)
	if err != nil {
		t.Fatal(err)
	}
	checkErr, logger := bucket.CheckBucket(time.Time{}), slog.New(slog.DiscardHandler)
	if err := classifyBucketError(checkErr, config.Bucket, false, logger); !errors.Is(err, objstore.ErrConditionsIgnored) {
		t.Errorf("a first start gives %v, expected ErrConditionsIgnored", err)
	}
	if err := classifyBucketError(checkErr, config.Bucket, true, logger); err != nil {
		t.Errorf("a restart gives %v, expected none", err)
	}
}
