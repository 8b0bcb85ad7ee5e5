// Package stalltrace answers an HTTP request with the execution trace of the seconds around the node's next stall.
// The runtime's flight recorder runs only while such a request waits, so it costs nothing otherwise.
package stalltrace

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"runtime/trace"
	"time"
)

const (
	// Path is where a node serves the Handler.
	Path = "/debug/stall-trace"
	// StallHeader describes the stall in a response.
	StallHeader = "Tierkv-Stall"

	minThreshold, maxThreshold = 5 * time.Millisecond, 10 * time.Second
	maxTimeout                 = 7 * 24 * time.Hour
	// The trace starts historyDuration before the stall, and goes on for up to maxRecoveryWait until that has ended.
	historyDuration, maxRecoveryWait = 2 * time.Second, 2 * time.Second
	maxTraceBytes                    = 64 << 20
	transferTimeout                  = time.Minute
)

// MeasureFunc returns for how long the oldest event has waited for a worker, and for how long the WAL has been syncing.
type MeasureFunc func() (workerDelay, syncDelay time.Duration)

// Handler serves Path, one request at a time.
type Handler struct{ MeasureDelays MeasureFunc }

type stall struct {
	cause    string
	duration time.Duration
}

// classifyStall returns the longest of the delays. pollDelay is the lateness of the measurement itself, which shows a
// process that did not run. That explains any other delay of about its length.
func classifyStall(pollDelay, workerDelay, syncDelay time.Duration) stall {
	switch {
	case 2*pollDelay >= max(workerDelay, syncDelay):
		return stall{"process", max(pollDelay, workerDelay, syncDelay)}
	case workerDelay >= syncDelay:
		return stall{"worker", workerDelay}
	default:
		return stall{"sync", syncDelay}
	}
}

func parseDuration(query url.Values, name, defaultText string, least, greatest time.Duration) (time.Duration, error) {
	text := cmp.Or(query.Get(name), defaultText)
	duration, err := time.ParseDuration(text)
	if err != nil || duration < least || duration > greatest {
		return 0, fmt.Errorf("%s is %q, expected a duration from %s to %s", name, text, least, greatest)
	}
	return duration, nil
}

// ServeHTTP implements http.Handler.
func (h Handler) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	threshold, thresholdErr := parseDuration(request.URL.Query(), "threshold", "100ms", minThreshold, maxThreshold)
	timeout, timeoutErr := parseDuration(request.URL.Query(), "timeout", "10m", time.Millisecond, maxTimeout)
	if err := cmp.Or(thresholdErr, timeoutErr); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	// The server's own read deadline would cancel the request's context.
	controller := http.NewResponseController(w)
	deadline := time.Now().Add(timeout + maxRecoveryWait + transferTimeout)
	if err := cmp.Or(controller.SetReadDeadline(deadline), controller.SetWriteDeadline(deadline)); err != nil {
		http.Error(w, "extend the request's deadline: "+err.Error(), http.StatusInternalServerError)
		return
	}
	recorder := trace.NewFlightRecorder(trace.FlightRecorderConfig{
		MinAge: historyDuration + threshold + maxRecoveryWait, MaxBytes: maxTraceBytes,
	})
	if err := recorder.Start(); err != nil {
		http.Error(w, "another request is waiting for a stall: "+err.Error(), http.StatusConflict)
		return
	}
	ctx, cancel := context.WithTimeout(request.Context(), timeout)
	defer cancel()
	found, isFound := h.waitForStall(ctx, threshold)
	// A slow client must not keep the recorder running.
	var data bytes.Buffer
	var err error
	if isFound {
		_, err = recorder.WriteTo(&data)
	}
	recorder.Stop()
	switch {
	case err != nil:
		http.Error(w, "save the trace: "+err.Error(), http.StatusInternalServerError)
	case !isFound:
		w.WriteHeader(http.StatusNoContent)
	default:
		w.Header().Set("Content-Type", "application/octet-stream")
		w.Header().Set(StallHeader, fmt.Sprintf("%s %s", found.cause, found.duration.Round(time.Millisecond)))
		_, _ = data.WriteTo(w) // the client has left
	}
}

// waitForStall returns once a delay has reached threshold and has ended, so that the trace shows what ended it.
func (h Handler) waitForStall(ctx context.Context, threshold time.Duration) (worst stall, isFound bool) {
	interval := min(threshold/4, 25*time.Millisecond)
	var foundAt time.Time
	for polledAt := time.Now(); isFound || ctx.Err() == nil; {
		time.Sleep(interval)
		workerDelay, syncDelay := h.MeasureDelays()
		now := time.Now()
		current := classifyStall(now.Sub(polledAt)-interval, workerDelay, syncDelay)
		polledAt = now
		if current.duration >= max(threshold, worst.duration) {
			trace.Logf(ctx, "stall", "%s %s", current.cause, current.duration)
			worst, isFound, foundAt = current, true, cmp.Or(foundAt, now)
		}
		hasEnded := current.duration < threshold || now.Sub(foundAt) >= maxRecoveryWait
		if isFound && hasEnded {
			break
		}
	}
	return worst, isFound
}
