package server

import (
	"fmt"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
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

// NewHTTP returns the server of a node's status page, metrics, probes and profiles. statusPage gets all other paths.
func NewHTTP(metrics prometheus.Gatherer, probes Probes, statusPage http.Handler) *http.Server {
	mux := http.NewServeMux()
	mux.Handle("GET /", statusPage)
	mux.Handle("GET /metrics", promhttp.HandlerFor(metrics, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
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
	return &http.Server{
		Handler: mux, ReadHeaderTimeout: readHeaderTimeout, IdleTimeout: idleTimeout,
		ReadTimeout: transferTimeout, WriteTimeout: transferTimeout, MaxHeaderBytes: maxHeaderSize,
	}
}
