package sim

import (
	"context"
	"fmt"
	"io"
	"log/slog"

	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

// countingHandler counts each message in the coverage, so that every logged event is also a coverage point.
type countingHandler struct {
	slog.Handler
	coverage Coverage
}

func (h countingHandler) Enabled(ctx context.Context, level slog.Level) bool {
	return level >= slog.LevelInfo || h.Handler.Enabled(ctx, level)
}

func (h countingHandler) Handle(ctx context.Context, record slog.Record) error {
	if record.Level >= slog.LevelInfo {
		h.coverage["log: "+record.Message]++
	}
	if !h.Handler.Enabled(ctx, record.Level) {
		return nil
	}
	return h.Handler.Handle(ctx, record)
}

func (h countingHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return countingHandler{h.Handler.WithAttrs(attributes), h.coverage}
}

// newLogger writes to output, unless that is nil, with simulated seconds in place of the time.
func newLogger(output io.Writer, level slog.Level, simulation *sched.Simulation, coverage Coverage) *slog.Logger {
	if output == nil {
		return slog.New(countingHandler{slog.DiscardHandler, coverage})
	}
	replaceTime := func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			return slog.String(slog.TimeKey, fmt.Sprintf("%.6f", simulation.GetElapsedTime().Seconds()))
		}
		return attribute
	}
	return slog.New(countingHandler{slog.NewTextHandler(output, &slog.HandlerOptions{Level: level, ReplaceAttr: replaceTime}), coverage})
}
