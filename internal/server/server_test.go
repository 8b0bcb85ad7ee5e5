package server

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	tierkvv1 "github.com/curlew-grid/tierkv/api/tierkv/v1"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/server/rpctest"
)

type modelNode struct {
	kv.Handler
	router  *router.Router
	isReady atomic.Bool
}

func (n *modelNode) GetRouter() *router.Router { return n.router }
func (n *modelNode) IsReady() bool             { return n.isReady.Load() }

func startServer(t *testing.T) (*grpc.ClientConn, *rpctest.Cluster, *modelNode) {
	cluster, listener := rpctest.StartCluster(t), rpctest.Listen(t)
	node := &modelNode{Handler: cluster.GetHandler(1), router: cluster.NewRouter(t)}
	server := NewGRPC(t.Context(), node, nil)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	connection, err := grpc.NewClient("passthrough:///"+listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = connection.Close() })
	return connection, cluster, node
}

func requireCode(t *testing.T, err error, expected codes.Code) {
	t.Helper()
	if status.Code(err) != expected {
		t.Fatalf("error is %v, expected code %s", err, expected)
	}
}

func TestUnaryCallsAreForwarded(t *testing.T) {
	connection, cluster, _ := startServer(t)
	service, ctx, key := tierkvv1.NewKVClient(connection), t.Context(), []byte("z")
	putValue := func(value string, condition *tierkvv1.Condition) error {
		_, err := service.Put(ctx, &tierkvv1.PutRequest{Key: key, Value: []byte(value), Condition: condition})
		return err
	}
	absent := &tierkvv1.Condition{Kind: &tierkvv1.Condition_Exists{}}
	requireCode(t, putValue("1", &tierkvv1.Condition{Kind: &tierkvv1.Condition_Exists{Exists: true}}), codes.FailedPrecondition)
	requireCode(t, putValue("1", absent), codes.OK)
	requireCode(t, putValue("2", absent), codes.FailedPrecondition)
	requireCode(t, putValue("2", &tierkvv1.Condition{Kind: &tierkvv1.Condition_Equals{Equals: []byte("1")}}), codes.OK)
	requireCode(t, putValue("3", &tierkvv1.Condition{}), codes.InvalidArgument)
	requireCode(t, putValue(strings.Repeat("v", kv.MaxValueSize+1), nil), codes.InvalidArgument)
	if response, err := service.Get(ctx, &tierkvv1.GetRequest{Key: key}); err != nil || string(response.GetValue()) != "2" {
		t.Errorf("Get returned %v and %v, expected 2", response, err)
	}
	_, err := service.Delete(ctx, &tierkvv1.DeleteRequest{Key: key})
	requireCode(t, err, codes.OK)
	_, err = service.Get(ctx, &tierkvv1.GetRequest{Key: key})
	requireCode(t, err, codes.NotFound)

	cluster.RefuseRequests(kv.StatusDiskLimit)
	requireCode(t, putValue("4", nil), codes.ResourceExhausted)
	cluster.RefuseRequests(kv.StatusFailed)
	requireCode(t, putValue("4", nil), codes.Aborted)
	_, err = service.Get(ctx, &tierkvv1.GetRequest{Key: key})
	requireCode(t, err, codes.Unavailable)
}

func TestScanPagesCoverEveryKeyOnce(t *testing.T) {
	connection, _, _ := startServer(t)
	service := tierkvv1.NewKVClient(connection)
	var keys []string
	for letter := 'a'; letter <= 'z'; letter++ {
		keys = append(keys, string(letter))
		_, err := service.Put(t.Context(), &tierkvv1.PutRequest{Key: []byte{byte(letter)}, Value: make([]byte, letter%4*400_000)})
		requireCode(t, err, codes.OK)
	}
	for _, request := range []*tierkvv1.ScanRequest{{}, {Limit: 1}, {Reverse: true}, {Reverse: true, Limit: 2}} {
		name := fmt.Sprint(request)
		var actual []string
		for hasMore := true; hasMore; {
			response, err := service.Scan(t.Context(), request)
			requireCode(t, err, codes.OK)
			for _, entry := range response.GetEntries() {
				actual = append(actual, string(entry.GetKey()))
			}
			if hasMore = len(response.GetResumeKey()) > 0; request.GetReverse() {
				request.End = response.GetResumeKey()
			} else {
				request.Start = response.GetResumeKey()
			}
		}
		if request.GetReverse() {
			slices.Reverse(actual)
		}
		if !slices.Equal(actual, keys) {
			t.Errorf("scan {%s} returned %q", name, actual)
		}
	}
}

func TestHealthFollowsReadiness(t *testing.T) {
	connection, _, node := startServer(t)
	updates, err := grpc_health_v1.NewHealthClient(connection).Watch(t.Context(), &grpc_health_v1.HealthCheckRequest{})
	requireCode(t, err, codes.OK)
	for _, expected := range []string{"NOT_SERVING", "SERVING"} {
		if update, err := updates.Recv(); err != nil || update.GetStatus().String() != expected {
			t.Fatalf("health is %v (%v), expected %s", update, err, expected)
		}
		node.isReady.Store(true)
	}
}

type servingProbes struct{ isReady bool }

func (servingProbes) CheckServing() error { return nil }

func (p servingProbes) CheckReady() error {
	if !p.isReady {
		return errors.New("a node is down")
	}
	return nil
}

func TestHTTPEndpoints(t *testing.T) {
	registry := prometheus.NewRegistry()
	promauto.With(registry).NewCounter(prometheus.CounterOpts{Name: "tierkv_test_total"}).Inc()
	statusPage := http.NewServeMux()
	statusPage.HandleFunc("/{$}", func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "status page") })
	for _, test := range []struct {
		path    string
		isReady bool
		code    int
		content string
	}{
		{"/", false, http.StatusOK, "status page"},
		{"/metrics", false, http.StatusOK, "tierkv_test_total 1"},
		{"/healthz", false, http.StatusOK, "ok"},
		{"/readyz", false, http.StatusServiceUnavailable, "not ready"},
		{"/readyz?scope=node", false, http.StatusOK, "ok"},
		{"/readyz?scope=other", true, http.StatusBadRequest, "node or cluster"},
		{"/readyz", true, http.StatusOK, "ok"},
		{"/debug/pprof/goroutine?debug=1", false, http.StatusOK, "goroutine profile"},
		{"/debug/pprof/cmdline", false, http.StatusNotFound, ""},
		{"/missing", false, http.StatusNotFound, ""},
	} {
		recorder := httptest.NewRecorder()
		NewHTTPHandler(registry, servingProbes{test.isReady}, statusPage, nil).ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, test.path, nil))
		if recorder.Code != test.code || !strings.Contains(recorder.Body.String(), test.content) {
			t.Errorf("%s returned %d and %q, expected %d and %q", test.path, recorder.Code, recorder.Body, test.code, test.content)
		}
	}
}

func TestHTTPAnswersOnlyProbesDuringStart(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	server := StartHTTP(listener, slog.New(slog.DiscardHandler))
	client := http.Client{Timeout: time.Minute, Transport: &http.Transport{DisableKeepAlives: true}}
	checkStatus := func(path string, expected int) {
		response, err := client.Get("http://" + listener.Addr().String() + path)
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		if response.StatusCode != expected {
			t.Errorf("%s returned %d, expected %d", path, response.StatusCode, expected)
		}
	}
	checkStatus("/healthz", http.StatusOK)
	checkStatus("/readyz?scope=node", http.StatusServiceUnavailable)
	time.AfterFunc(50*time.Millisecond, func() { server.SetHandler(http.NotFoundHandler()) })
	checkStatus("/metrics", http.StatusNotFound)
	checkStatus("/readyz", http.StatusNotFound)
}
