package stalltrace

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestClassifyStall(t *testing.T) {
	for _, test := range []struct {
		pollDelay, workerDelay, syncDelay time.Duration
		expected                          stall
	}{
		{1, 100, 20, stall{"worker", 100}},
		{1, 20, 100, stall{"sync", 100}},
		{95, 100, 98, stall{"process", 100}},
		{95, 0, 0, stall{"process", 95}},
	} {
		if actual := classifyStall(test.pollDelay, test.workerDelay, test.syncDelay); actual != test.expected {
			t.Errorf("the stall is %v for %+v", actual, test)
		}
	}
}

type response struct {
	status int
	stall  string
	body   []byte
}

func requestTrace(t *testing.T, server *httptest.Server, query string) response {
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL+Path+"?"+query, nil)
	result, err := server.Client().Do(request)
	if err != nil {
		t.Error(err)
		return response{}
	}
	defer result.Body.Close()
	body, err := io.ReadAll(result.Body)
	if err != nil {
		t.Error(err)
	}
	return response{result.StatusCode, result.Header.Get(StallHeader), body}
}

func TestRequestOutlastsServerTimeoutsAndGetsTheTraceOfAStall(t *testing.T) {
	const serverTimeout = 500 * time.Millisecond
	var syncDelay atomic.Int64
	isPolling := make(chan struct{})
	reportPoll := sync.OnceFunc(func() { close(isPolling) })
	server := httptest.NewUnstartedServer(Handler{func() (time.Duration, time.Duration) {
		reportPoll()
		return 0, time.Duration(syncDelay.Swap(0))
	}})
	server.Config.ReadTimeout, server.Config.WriteTimeout = serverTimeout, serverTimeout
	server.Start()
	defer server.Close()
	results := make(chan response)
	go func() { results <- requestTrace(t, server, "threshold=10s") }()
	<-isPolling
	if second := requestTrace(t, server, ""); second.status != http.StatusConflict {
		t.Errorf("a second request has status %d", second.status)
	}
	time.Sleep(serverTimeout)
	syncDelay.Store(int64(time.Minute))
	first := <-results
	if first.stall != "sync 1m0s" || !bytes.HasPrefix(first.body, []byte("go 1.")) ||
		!bytes.Contains(first.body, []byte("sync 1m0s")) {
		t.Errorf("status is %d and stall is %q, with a body of %d bytes", first.status, first.stall, len(first.body))
	}
	if last := requestTrace(t, server, "threshold=10s&timeout=1ms"); last.status != http.StatusNoContent {
		t.Errorf("a request without a stall has status %d", last.status)
	}
}

func TestBadParametersAreRefused(t *testing.T) {
	server := httptest.NewServer(Handler{})
	defer server.Close()
	for _, query := range []string{"threshold=100", "threshold=1ms", "threshold=1h", "timeout=-1s", "timeout=9999h"} {
		name, _, _ := strings.Cut(query, "=")
		result := requestTrace(t, server, query)
		if result.status != http.StatusBadRequest || !bytes.HasPrefix(result.body, []byte(name)) {
			t.Errorf("%s: status is %d and body is %q", query, result.status, result.body)
		}
	}
}
