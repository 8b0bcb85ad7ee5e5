package server

import (
	"fmt"
	"io"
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

const pathList = `
/metrics       Prometheus metrics
/healthz       200 while the process runs
/readyz        200 while the node serves requests
/debug/pprof/  Go profiles
`

// NewHTTP returns the server of a node's status page, metrics, probes and profiles. writeStatus writes the page as plain text.
func NewHTTP(metrics prometheus.Gatherer, isReady func() bool, writeStatus func(io.Writer) error) *http.Server {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /{$}", func(w http.ResponseWriter, _ *http.Request) {
		// The page can hold users' keys, which a browser must not interpret.
		w.Header().Set("Content-Type", "text/plain; charset=utf-8")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		if err := writeStatus(w); err != nil {
			fmt.Fprintf(w, "The cluster's status is unavailable: %v\n", err)
		}
		fmt.Fprint(w, pathList)
	})
	mux.Handle("GET /metrics", promhttp.HandlerFor(metrics, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		if !isReady() {
			http.Error(w, "not ready", http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ok")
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
