package main

import (
	"io"
	"log/slog"
	"time"
)

const logFlushTimeout = time.Second

// nodeLog holds a node's two loggers, which share one output.
type nodeLog struct {
	// logger never blocks.
	logger *slog.Logger
	// auditLogger returns only when the output has the record, which must precede its action.
	auditLogger *slog.Logger
	queue       *logQueue
}

// newNodeLog requires an output that is safe for concurrent writes, as a file is.
func newNodeLog(output io.Writer, levelName, format string) (*nodeLog, error) {
	auditLogger, err := newLogger(output, levelName, format)
	if err != nil {
		return nil, err
	}
	queue := newLogQueue(output, func(recordCount int) {
		auditLogger.Error("dropped log records because the output was blocked", "record_count", recordCount)
	})
	logger, err := newLogger(queue, levelName, format)
	return &nodeLog{logger: logger, auditLogger: auditLogger, queue: queue}, err
}
