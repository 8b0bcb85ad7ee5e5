package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// An empty pipe is an acknowledgement: `feed read` stores its cursor only while its output pipe is empty, and
// `batch write` leaves a byte in its input pipe until it has applied all lines that it has read.
// While `feed read` waits for that, it holds batchEndLock, which shows that no atomic write continues.
// Several runs can share a pipe, so each holds writerLock while it writes or waits.

const (
	// flushDelay is how long collected lines wait for further input.
	flushDelay = 50 * time.Millisecond
	// pipePollInterval applies to the changes of a pipe's length that poll does not report.
	pipePollInterval = time.Millisecond
	// atomicPipeWriteSize is PIPE_BUF of Linux: a pipe takes a write of this size entirely or not at all.
	atomicPipeWriteSize = 4096
)

// lockOffset selects the byte of a pipe or file whose lock has this meaning.
type lockOffset int64

const (
	writerLock lockOffset = iota
	batchEndLock
)

var errPipeClosed = errors.New("the reader of the output has ended before it took all changes")

// findPipe returns the descriptor of stream, if that is a pipe whose length the system reports.
func findPipe(stream any) (descriptor int, isPipe bool) {
	file, isFile := stream.(*os.File)
	if !isFile {
		return 0, false
	} else if info, err := file.Stat(); err != nil || info.Mode().Type() != fs.ModeNamedPipe {
		return 0, false
	}
	_, err := countUnreadBytes(int(file.Fd()))
	return int(file.Fd()), err == nil
}

// pollDescriptor returns the events that occur within timeout. An interrupted call has none.
func pollDescriptor(descriptor int, events int16, timeout time.Duration) int16 {
	request := []unix.PollFd{{Fd: int32(descriptor), Events: events}}
	_, _ = unix.Poll(request, int(max(timeout.Milliseconds(), 0)))
	return request[0].Revents
}

// setLock does not wait. Unlike flock(2), it does not conflict with a flock(1) around the command.
func setLock(descriptor int, offset lockOffset, lockType int16) error {
	return unix.FcntlFlock(uintptr(descriptor), unix.F_SETLK, &unix.Flock_t{Type: lockType, Start: int64(offset), Len: 1})
}

// runAsOnlyWriter waits for the other writers of a pipe, for at most outputGracePeriod after ctx has ended.
// After an error, run may still be writing, so only the end of the process releases the pipe.
func runAsOnlyWriter(ctx context.Context, descriptor int, run func() error) error {
	for activeTime := time.Now(); ; time.Sleep(pipePollInterval) {
		if err := setLock(descriptor, writerLock, unix.F_WRLCK); !errors.Is(err, unix.EAGAIN) && !errors.Is(err, unix.EACCES) {
			break
		} else if ctx.Err() == nil {
			activeTime = time.Now()
		} else if time.Since(activeTime) > outputGracePeriod {
			return fmt.Errorf("%w: %w", errBlocked, ctx.Err())
		}
	}
	err := run()
	if err == nil {
		_ = setLock(descriptor, writerLock, unix.F_UNLCK)
	}
	return err
}

// waitUntilEmpty waits for the reader of a pipe, for at most outputGracePeriod after ctx has ended.
func waitUntilEmpty(ctx context.Context, descriptor int) error {
	_ = setLock(descriptor, batchEndLock, unix.F_WRLCK)
	defer setLock(descriptor, batchEndLock, unix.F_UNLCK) //nolint:errcheck // The lock also ends with the process.
	for activeTime, isClosed := time.Now(), false; ; isClosed = pollDescriptor(descriptor, 0, pipePollInterval) != 0 {
		switch count, err := countUnreadBytes(descriptor); {
		case err != nil || count == 0:
			return err
		case isClosed:
			return errPipeClosed
		case ctx.Err() == nil:
			activeTime = time.Now()
		case time.Since(activeTime) > outputGracePeriod:
			return fmt.Errorf("%w: %w", errBlocked, ctx.Err())
		}
	}
}

// batchPipeWriter leaves a pipe with a truncated line if the process dies inside a Write of whole lines. The reader can
// thus tell that from the end of an atomic write.
type batchPipeWriter struct{ pipe io.Writer }

func (w batchPipeWriter) Write(lines []byte) (count int, err error) {
	for count < len(lines) && err == nil {
		end := min(count+atomicPipeWriteSize, len(lines))
		for end < len(lines) && end > count+1 && (lines[end-1] == '\n' || lines[end] == '\n') {
			end--
		}
		var writtenCount int
		writtenCount, err = w.pipe.Write(lines[count:end])
		count += writtenCount
	}
	return count, err
}

// flushFunc processes the complete lines that were read. Unless isBatchEnd is set, it may keep those that the next can continue.
type flushFunc func(isBatchEnd bool) (hasKeptLines bool, _ error)

// flushingReader calls flush before it waits for a file, so that an idle input delays no line.
type flushingReader struct {
	ctx        context.Context //nolint:containedctx // Read has no parameter for it.
	reader     io.Reader
	descriptor int
	isPipe     bool
	flush      flushFunc
	flushErr   error
	// flushTime is zero if Read has returned nothing since the last flush.
	flushTime time.Time
	// hasPeeked is set while the last byte that Read has returned is still in the pipe.
	hasPeeked bool
	// isInsideLine is set unless that byte is a newline.
	isInsideLine bool
}

func newFlushingReader(ctx context.Context, input io.Reader, flush flushFunc) *flushingReader {
	r := &flushingReader{ctx: ctx, reader: &interruptibleReader{ctx: ctx, reader: input}, descriptor: -1, flush: flush}
	if file, isFile := input.(*os.File); isFile {
		_, r.isPipe = findPipe(file)
		r.descriptor = int(file.Fd())
	}
	return r
}

func (r *flushingReader) Read(output []byte) (count int, err error) {
	if r.descriptor < 0 || len(output) == 0 {
		return r.reader.Read(output)
	}
	if r.flushErr = r.flushWhileIdle(); r.flushErr != nil {
		return 0, r.flushErr
	}
	if r.isPipe {
		count, err = r.readPipe(output)
	} else {
		count, err = r.reader.Read(output)
	}
	if count > 0 {
		r.isInsideLine = output[count-1] != '\n'
	}
	if r.flushTime.IsZero() {
		r.flushTime = time.Now().Add(flushDelay)
	}
	return count, err
}

// flushWhileIdle returns once there is further input, a pipe has ended, or no line is left unprocessed.
func (r *flushingReader) flushWhileIdle() error {
	for !r.flushTime.IsZero() {
		// A writer that holds the lock now adds nothing while the pipe has a byte.
		isBatchEnd := r.isPipe && isLocked(r.descriptor)
		if r.waitForInput() {
			return nil
		}
		hasKeptLines, err := r.flush(isBatchEnd && !r.isInsideLine)
		if err == nil && hasKeptLines && isBatchEnd && r.isInsideLine {
			return newUsageError("a writer of the input has ended inside a line, which may belong to the last atomic write")
		}
		if r.flushTime = (time.Time{}); err != nil || !hasKeptLines || !r.isPipe || pollDescriptor(r.descriptor, 0, flushDelay) != 0 {
			return err
		} else if r.ctx.Err() != nil {
			return fmt.Errorf("%w: %w", errBlocked, r.ctx.Err())
		}
		r.flushTime = time.Now()
	}
	return nil
}

// waitForInput returns false if there is no further input at flushTime, or a pipe has ended.
func (r *flushingReader) waitForInput() bool {
	if !r.isPipe {
		return pollDescriptor(r.descriptor, unix.POLLIN, time.Until(r.flushTime)) != 0
	}
	for isLast := false; ; isLast = pollDescriptor(r.descriptor, 0, pipePollInterval) != 0 {
		if count, _ := countUnreadBytes(r.descriptor); count > 1 || count == 1 && !r.hasPeeked {
			return true
		} else if isLast || !time.Now().Before(r.flushTime) {
			return false
		}
	}
}

// readPipe empties the pipe only right after a flush.
func (r *flushingReader) readPipe(output []byte) (int, error) {
	if r.hasPeeked {
		if _, err := io.ReadFull(r.reader, output[:1]); err != nil {
			return 0, err
		}
		r.hasPeeked = false
	}
	for r.ctx.Err() == nil {
		isReady := pollDescriptor(r.descriptor, unix.POLLIN, flushDelay) != 0
		switch count, err := countUnreadBytes(r.descriptor); {
		case err != nil:
			return 0, err
		case count > 1:
			return r.reader.Read(output[:min(len(output), count-1)])
		case count == 1:
			r.hasPeeked = true
			return peekByte(r.descriptor, output)
		case isReady:
			return 0, io.EOF
		}
	}
	return 0, fmt.Errorf("%w: %w", errBlocked, r.ctx.Err())
}
