package s3sim

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"net/http"
	"strings"

	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

// No bucket name starts with an underscore, so the control paths collide with none. Faults do not apply to them.
const (
	controlPrefix      = "/_s3sim/"
	faultsPath         = controlPrefix + "faults"
	statsPath          = controlPrefix + "stats"
	maxControlBodySize = 4 << 10
)

// GetStats returns the request counts since the server started, and the stored totals.
func (s *Server) GetStats() (objstore.Stats, error) {
	stats := s.injector.GetRequestCounts()
	objects, err := s.bucket.listObjects("", "", math.MaxInt)
	for _, object := range objects {
		stats.Objects++
		stats.Bytes += object.info.Size()
	}
	return stats, err
}

func (s *Server) serveControl(writer http.ResponseWriter, request *http.Request) {
	switch request.Method + " " + request.URL.Path {
	case http.MethodPut + " " + faultsPath:
		var faults objstore.Faults
		decoder := json.NewDecoder(io.LimitReader(request.Body, maxControlBodySize))
		decoder.DisallowUnknownFields()
		err := decoder.Decode(&faults)
		if err == nil {
			err = faults.Validate()
		}
		if err != nil {
			http.Error(writer, err.Error(), http.StatusBadRequest)
			return
		}
		s.SetFaults(faults)
	case http.MethodGet + " " + statsPath:
		stats, err := s.GetStats()
		if err != nil {
			http.Error(writer, err.Error(), http.StatusInternalServerError)
			return
		}
		writer.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(writer).Encode(stats) // fails only when the client has disconnected
	default:
		http.NotFound(writer, request)
	}
}

// SetFaults replaces the faults of the server at endpoint, a URL such as http://127.0.0.1:7400.
func SetFaults(ctx context.Context, endpoint string, faults objstore.Faults) error {
	body, err := json.Marshal(faults)
	if err == nil {
		_, err = callControl(ctx, http.MethodPut, endpoint, faultsPath, body)
	}
	return err
}

// GetStats returns the statistics of the server at endpoint.
func GetStats(ctx context.Context, endpoint string) (objstore.Stats, error) {
	var stats objstore.Stats
	body, err := callControl(ctx, http.MethodGet, endpoint, statsPath, nil)
	if err == nil {
		err = json.Unmarshal(body, &stats)
	}
	return stats, err
}

func callControl(ctx context.Context, method, endpoint, path string, body []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, strings.TrimSuffix(endpoint, "/")+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Close = true // calls are rare, and a kept connection would be stale after a server restart
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err = io.ReadAll(io.LimitReader(response.Body, maxControlBodySize))
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s %s: status %d: %q", method, request.URL, response.StatusCode, bytes.TrimSpace(body))
	}
	return body, err
}
