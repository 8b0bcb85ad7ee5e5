package objstore

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func listRequestKinds(store *S3) map[string]func() error {
	getExtent := func(length int64) error {
		_, err := store.Get("object", 0, length, time.Time{})
		return err
	}
	return map[string]func() error{
		"put":        func() error { return store.Put("object", []byte("data"), time.Time{}) },
		"get":        func() error { return getExtent(-1) },
		"ranged get": func() error { return getExtent(1) },
		"head": func() error {
			_, err := store.GetAttributes("object", time.Time{})
			return err
		},
	}
}

func openTestS3(t *testing.T, endpoint string) *S3 {
	store, err := NewS3(S3Config{Endpoint: endpoint, Bucket: "bucket", UsePathStyle: true, AccessKey: "key", SecretKey: "secret"})
	if err != nil {
		t.Fatal(err)
	}
	return store
}

func serveObject(writer http.ResponseWriter, request *http.Request) {
	http.ServeContent(writer, request, "", time.Time{}, strings.NewReader("data"))
}

func TestRetriesLeaveConnectionsThatKeepFailing(t *testing.T) {
	const connectionCount = 20
	for kind := range listRequestKinds(nil) {
		var oldConnections sync.Map
		var hasSwitched atomic.Bool
		var arrivals, requests sync.WaitGroup
		arrivals.Add(connectionCount)
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if !hasSwitched.Load() {
				oldConnections.Store(request.RemoteAddr, true)
				arrivals.Done()
				arrivals.Wait()
			} else if _, isOld := oldConnections.Load(request.RemoteAddr); isOld {
				writer.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			serveObject(writer, request)
		}))
		t.Cleanup(server.Close)
		sendRequest := listRequestKinds(openTestS3(t, server.URL))[kind]
		for range connectionCount {
			requests.Go(func() { _ = sendRequest() })
		}
		requests.Wait()
		hasSwitched.Store(true)
		for failureCount := 0; sendRequest() != nil; {
			if failureCount++; failureCount == connectionCount/2 {
				t.Fatalf("%s failed %d times, although a new connection works", kind, failureCount)
			}
		}
	}
}

func TestRetryDialsAnotherAddress(t *testing.T) {
	healthy := httptest.NewServer(http.HandlerFunc(serveObject))
	t.Cleanup(healthy.Close)
	_, port, _ := net.SplitHostPort(healthy.Listener.Addr().String())
	listener, err := net.Listen("tcp", "127.0.0.2:"+port)
	if err != nil {
		t.Skipf("no second loopback address: %v", err)
	}
	var failureCount atomic.Int64
	failing := &httptest.Server{Listener: listener, Config: &http.Server{
		ReadHeaderTimeout: time.Minute,
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			failureCount.Add(1)
			writer.WriteHeader(http.StatusBadGateway)
		}),
	}}
	failing.Start()
	t.Cleanup(failing.Close)
	for kind := range listRequestKinds(nil) {
		store := openTestS3(t, "http://localhost:"+port)
		store.transport.lookupHost = func(context.Context, string) ([]string, error) { return []string{"127.0.0.2", "127.0.0.1"}, nil }
		sendRequest := listRequestKinds(store)[kind]
		firstErr, retryErr := sendRequest(), sendRequest()
		if retryErr != nil {
			// net/http removes the closed connection from its pool asynchronously, so one retry can take it.
			retryErr = sendRequest()
		}
		if count := failureCount.Swap(0); firstErr == nil || retryErr != nil || count != 1 {
			t.Errorf("%s gave %v and then %v after %d requests to the failing address, expected one failure and a success", kind, firstErr, retryErr, count)
		}
	}
}
