package server

import (
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/curlew-grid/tierkv/internal/server/stalltrace"
)

const (
	readHeaderTimeout = 10 * time.Second
	idleTimeout       = 2 * time.Minute
)

// Probes answers /readyz. Its errors are shown to callers without credentials.
type Probes interface {
	// CheckServing covers the node alone, and CheckReady also the rest of the cluster.
	CheckServing() error
	CheckReady() error
}

// HTTP is a node's HTTP server. It runs before the node has started, which a moved node delays for a whole bucket outage.
type HTTP struct {
	handler    http.Handler
	handlerSet chan struct{}
	failure    chan error
}

// StartHTTP serves listener. Until SetHandler, /healthz passes, /readyz fails, and other requests wait.
func StartHTTP(listener net.Listener, logger *slog.Logger) *HTTP {
	h := &HTTP{handlerSet: make(chan struct{}), failure: make(chan error, 1)}
	server := &http.Server{
		Handler: http.HandlerFunc(h.serveRequest), ReadHeaderTimeout: readHeaderTimeout, IdleTimeout: idleTimeout,
		ReadTimeout: transferTimeout, WriteTimeout: transferTimeout, MaxHeaderBytes: maxHeaderSize,
		// Anyone can cause a failed handshake, so it must not fill the log.
		ErrorLog: slog.NewLogLogger(logger.Handler(), slog.LevelDebug),
	}
	go func() { h.failure <- server.Serve(listener) }()
	return h
}

// SetHandler passes all waiting and later requests to handler. It may be called once.
func (h *HTTP) SetHandler(handler http.Handler) {
	h.handler = handler
	close(h.handlerSet)
}

// AwaitFailure returns the error that ends the listener.
func (h *HTTP) AwaitFailure() error { return <-h.failure }

func (h *HTTP) serveRequest(w http.ResponseWriter, request *http.Request) {
	if !isProbe(request) {
		select {
		case <-h.handlerSet:
		case <-request.Context().Done():
		}
	}
	select {
	case <-h.handlerSet:
		h.handler.ServeHTTP(w, request)
	default:
		if request.URL.Path == "/healthz" {
			serveLiveness(w, request)
		} else {
			http.Error(w, "not ready: the node is starting", http.StatusServiceUnavailable)
		}
	}
}

func isProbe(request *http.Request) bool {
	return request.URL.Path == "/healthz" || request.URL.Path == "/readyz"
}

func serveLiveness(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") }

// NewHTTPHandler returns the handler of a node's status page, metrics, probes, profiles and stall traces.
// statusPage gets all other paths.
func NewHTTPHandler(
	metrics prometheus.Gatherer, probes Probes, statusPage http.Handler, measureDelays stalltrace.MeasureFunc,
) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /", statusPage)
	mux.Handle("GET /metrics", promhttp.HandlerFor(metrics, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /healthz", serveLiveness)
	checks := map[string]func() error{"": probes.CheckReady, "cluster": probes.CheckReady, "node": probes.CheckServing}
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, request *http.Request) {
		if check := checks[request.URL.Query().Get("scope")]; check == nil {
			http.Error(w, "scope must be node or cluster", http.StatusBadRequest)
		} else if err := check(); err != nil {
			http.Error(w, "not ready: "+err.Error(), http.StatusServiceUnavailable)
		} else {
			fmt.Fprintln(w, "ok")
		}
	})
	// pprof.Cmdline is left out, because the command line may hold --s3-secret-key.
	mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	mux.Handle("GET "+stalltrace.Path, stalltrace.Handler{MeasureDelays: measureDelays})
	return mux
}
