// Package console serves the status page: static files embedded in the binary, and the JSON that they poll.
package console

import (
	"embed"
	"encoding/json"
	"net/http"
)

// contentSecurityPolicy allows only the embedded files, as a second defence behind a page that inserts all data as text.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; frame-ancestors 'none'"

//go:embed assets
var assets embed.FS

// NewHandler serves the page at /, its files under /assets/ and its data at /status.json. The caller checks the rights.
func NewHandler(source Source) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /{$}", func(w http.ResponseWriter, request *http.Request) {
		http.ServeFileFS(w, request, assets, "assets/index.html")
	})
	mux.Handle("GET /assets/{name}", http.FileServerFS(assets))
	mux.HandleFunc("GET /status.json", newCollector(source).serveStatus)
	return http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		w.Header().Set("Content-Security-Policy", contentSecurityPolicy)
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-store")
		mux.ServeHTTP(w, request)
	})
}

type pageJSON struct {
	overviewJSON
	KeyMap  keyMapJSON   `json:"key_map"`
	Changes []changeJSON `json:"changes"`
}

func (c *collector) serveStatus(w http.ResponseWriter, request *http.Request) {
	query, err := parseKeyMapQuery(request.URL.Query())
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	latest, err := c.getSnapshot()
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	changes := newChangesJSON(latest.changes, request.URL.Query().Get("change"))
	// An error means that the browser has left.
	_ = json.NewEncoder(w).Encode(pageJSON{latest.overview, newKeyMapJSON(latest.ranges, &query), changes})
}
