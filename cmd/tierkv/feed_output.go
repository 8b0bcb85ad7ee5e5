package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"regexp"
	"time"

	"golang.org/x/sys/unix"
)

// changeLinePattern matches the start of a line of `feed read`.
var changeLinePattern = regexp.MustCompile(`^( $| ?\{("|\x00|$)|\d+\t)`)

// feedOutput is the standard output of `feed read`.
type feedOutput struct {
	ctx    context.Context //nolint:containedctx // A feedOutput lasts for one command.
	writer io.Writer
	// file is nil unless the output is a regular file. reader is that file opened for reading, or nil if that has failed.
	file, reader                *os.File
	hasWritten, hasLockTimedOut bool

	pipeDescriptor int
	isPipe         bool
}

// openFeedOutput returns an output whose blocked writes end soon after ctx.
func openFeedOutput(ctx context.Context, stream io.Writer) *feedOutput {
	o, writer := &feedOutput{ctx: ctx}, stream
	if o.pipeDescriptor, o.isPipe = findPipe(stream); o.isPipe {
		writer = batchPipeWriter{stream}
	}
	o.writer = &interruptibleWriter{ctx: ctx, writer: writer}
	if file, isFile := stream.(*os.File); isFile {
		if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
			o.file = file
			o.reader, _ = os.Open(fmt.Sprintf("/dev/fd/%d", file.Fd()))
		}
	}
	return o
}

func (o *feedOutput) close() {
	if o.reader != nil {
		_ = o.reader.Close()
	}
}

// writeLines never continues a line that a killed run has left in the file. The runs of several parts may share one.
func (o *feedOutput) writeLines(lines []byte) (err error) {
	if len(lines) == 0 {
		return nil
	}
	write := func() error {
		o.hasWritten = true
		_, err := o.writer.Write(lines)
		return err
	}
	if o.isPipe {
		return runAsOnlyWriter(o.ctx, o.pipeDescriptor, write)
	} else if o.file == nil {
		return write()
	}
	defer setLock(int(o.file.Fd()), writerLock, unix.F_UNLCK) //nolint:errcheck // The lock also ends with the process.
	isLocked := o.tryLock()
	if isLocked {
		o.removeUnfinishedBatch()
	}
	if err = o.finishLastLine(isLocked); err != nil {
		return err
	} else if lines, err = o.markBatch(lines, isLocked); err != nil {
		return err
	}
	return runRecordedBatch(o.file, lines, isLocked, write)
}

// removeUnfinishedBatch removes the lines of a killed run's last batch, which can end inside an atomic write. No cursor has passed them.
func (o *feedOutput) removeUnfinishedBatch() {
	if offset, isFound := findUnfinishedBatch(o.reader); isFound && o.file.Truncate(offset) == nil {
		_, _ = o.file.Seek(0, io.SeekEnd)
	}
}

// tryLock waits for another run's write. After one timeout it no longer waits, since the caller may hold the lock.
func (o *feedOutput) tryLock() bool {
	const timeout = time.Second
	for startTime := time.Now(); setLock(int(o.file.Fd()), writerLock, unix.F_WRLCK) != nil; time.Sleep(time.Millisecond) {
		if o.hasLockTimedOut = o.hasLockTimedOut || time.Since(startTime) > timeout; o.hasLockTimedOut {
			return false
		}
	}
	return true
}

// finishLastLine removes a partial change with the earlier lines of its batch, which a later run repeats. It ends any other text with a newline.
func (o *feedOutput) finishLastLine(canTruncate bool) error {
	info, err := o.file.Stat()
	if err != nil {
		return err
	}
	line, readErr := o.readPartialLine(info.Size())
	if readErr == nil && len(line) == 0 || readErr != nil && o.hasWritten {
		return nil
	}
	offset := info.Size() - int64(len(line))
	// After a power loss, ext4 can have zero bytes in place of the end of a file.
	hasZeroBytes := bytes.HasSuffix(line, []byte{0})
	// If they fill the line, they start where a write has ended, so findBatchStart removes no other line.
	isZeroLine := hasZeroBytes && len(bytes.Trim(line, "\x00 ")) == 0
	if canTruncate && (isZeroLine || changeLinePattern.Match(line) && !json.Valid(line)) {
		// Any other size shows an edit, which may have removed the line that ended the batch before.
		if hasZeroBytes || info.Size()%sectorSize == 0 {
			offset = o.findBatchStart(line, offset)
		}
		if o.file.Truncate(offset) == nil {
			_, err = o.file.Seek(0, io.SeekEnd)
			return err
		}
	}
	_, err = io.WriteString(o.writer, "\n")
	return err
}

// readPartialLine returns what follows the last newline of the first fileSize bytes. It fails beyond maxLineSize.
func (o *feedOutput) readPartialLine(fileSize int64) ([]byte, error) {
	for size := min(1, fileSize); size > 0; size = min(64*size, fileSize, maxLineSize) {
		tail := make([]byte, size)
		if _, err := o.reader.ReadAt(tail, fileSize-size); err != nil {
			return nil, err
		} else if index := bytes.LastIndexByte(tail, '\n'); index >= 0 || size == fileSize {
			return tail[index+1:], nil
		} else if size == maxLineSize {
			return nil, fmt.Errorf("the last line has over %d bytes", maxLineSize)
		}
	}
	return nil, nil
}

// waitUntilDelivered returns once a cursor may pass all lines: a file is synced, and a pipe's reader has taken them.
func (o *feedOutput) waitUntilDelivered(ctx context.Context) error {
	if o.file != nil {
		return o.file.Sync()
	} else if o.isPipe {
		return runAsOnlyWriter(ctx, o.pipeDescriptor, func() error { return waitUntilEmpty(ctx, o.pipeDescriptor) })
	}
	return nil
}
