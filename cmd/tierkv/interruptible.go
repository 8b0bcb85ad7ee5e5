package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"
)

// outputGracePeriod lets a command that has timed out still print its results.
const outputGracePeriod = time.Second

var errBlocked = errors.New("the command ended while it waited for input or output")

// runInterruptibly abandons call if it still runs gracePeriod after ctx has ended. Standard streams have no deadlines.
func runInterruptibly[Result any](ctx context.Context, gracePeriod time.Duration, call func() (Result, error)) (Result, error) {
	var result, zero Result
	finished := make(chan error, 1)
	go func() {
		var err error
		result, err = call()
		finished <- err
	}()
	select {
	case err := <-finished:
		return result, err
	case <-ctx.Done():
	}
	select {
	case err := <-finished:
		return result, err
	case <-time.After(gracePeriod):
		return zero, fmt.Errorf("%w: %w", errBlocked, ctx.Err())
	}
}

// interruptibleReader stops waiting when ctx ends. It reads into its own buffer, which an abandoned read may still fill.
type interruptibleReader struct {
	ctx    context.Context //nolint:containedctx // Read has no parameter for it.
	reader io.Reader
	buffer []byte
	err    error
}

func (r *interruptibleReader) Read(output []byte) (count int, _ error) {
	if r.err == nil {
		if len(r.buffer) < len(output) {
			r.buffer = make([]byte, len(output))
		}
		buffer := r.buffer[:len(output)]
		count, r.err = runInterruptibly(r.ctx, 0, func() (int, error) { return r.reader.Read(buffer) })
	}
	return copy(output, r.buffer[:count]), r.err
}

// interruptibleWriter stops waiting soon after ctx ends. It writes from its own buffer, which an abandoned write may still read.
type interruptibleWriter struct {
	ctx    context.Context //nolint:containedctx // Write has no parameter for it.
	writer io.Writer
	mutex  sync.Mutex
	buffer []byte
	err    error
}

func (w *interruptibleWriter) Write(data []byte) (count int, _ error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.err == nil {
		w.buffer = append(w.buffer[:0], data...)
		count, w.err = runInterruptibly(w.ctx, outputGracePeriod, func() (int, error) { return w.writer.Write(w.buffer) })
	}
	return count, w.err
}
