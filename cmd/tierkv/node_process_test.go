package main

import (
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

func TestMemoryLimitFitsTheMachine(t *testing.T) {
	for memorySize, expected := range map[int64]int64{100 << 30: 4 << 30, 1000 << 20: 900 << 20, 100 << 20: 0} {
		limit, err := fitMemoryLimit(4<<30, memorySize, slog.New(slog.DiscardHandler))
		if limit != expected || (err != nil) != (expected == 0) {
			t.Errorf("%d bytes of memory gave %d and %v, expected %d", memorySize, limit, err, expected)
		}
	}
}

func TestDeniedBucketStopsOnlyAFirstStart(t *testing.T) {
	store := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(http.StatusForbidden)
		_, _ = io.WriteString(w, "<Error><Code>AccessDenied</Code></Error>")
	}))
	defer store.Close()
	config := objstore.S3Config{Endpoint: store.URL, Bucket: "b", UsePathStyle: true, AccessKey: "a", SecretKey: "s"}
	for hasStartedBefore, expected := range map[bool]int{false: exitUnavailable, true: exitSuccess} {
		_, err := openObjectStore(config, hasStartedBefore, new(atomic.Bool), slog.New(slog.DiscardHandler), func(err error) { t.Error(err) })
		if code := getExitCode(err); code != expected {
			t.Errorf("with hasStartedBefore %t, the exit code is %d (%v), expected %d", hasStartedBefore, code, err, expected)
		}
	}
}
