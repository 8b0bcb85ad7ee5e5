package resp

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"time"

	"github.com/tidwall/redcon"

	"github.com/curlew-grid/tierkv/internal/base/kv"
)

const (
	// A connection reads into readBufferSize bytes, and into pipelineBufferSize while that fills, so that one read yields a whole window of small commands.
	readBufferSize     = 16 << 10
	pipelineBufferSize = 128 << 10
	// A compact connection has only idleBufferSize until a read fills that, and again after pipelineBufferTimeout without input.
	idleBufferSize = 1 << 10
	// pipelineBufferTimeout is how long a connection without input keeps the larger buffer.
	pipelineBufferTimeout = time.Second
	// One batch gathers input for at most gatherTimeout, and in at most maxGatheredSize bytes of buffers.
	gatherTimeout   = 5 * time.Millisecond
	maxGatheredSize = 16 << 20
	// maxArgumentCount leaves room for a clear error above maxKeyCount.
	maxArgumentCount = 2 * maxKeyCount
	// maxCommandSize admits a SET with both a value and an IFEQ operand of the largest size, and a clear error for somewhat more.
	maxCommandSize = 4 * kv.MaxValueSize
)

// commandReader parses commands in place, in a buffer of bounded size. redcon's own Reader copies each command and has no bound.
type commandReader struct {
	source   io.Reader
	buffer   []byte
	unparsed []byte // a suffix of buffer
	limiter  limiter
	// neededSize is a lower bound of the incomplete command's size.
	neededSize int
	// isTimed is set once the timeout of the incomplete command has started.
	isTimed bool
	// isGathering is set from the first waitForMoreInput to the next readMore, and heldSize is the earlier buffers that arguments alias meanwhile.
	isGathering bool
	heldSize    int
	// hasPipelineBuffer is set from a successful limiter.tryReservePipelineBuffer to its release.
	hasPipelineBuffer bool
	isCompact         bool
}

// waitForMoreInput briefly waits for the rest of an incomplete command, and reports whether any arrived. The arguments of parsed commands stay valid.
// The client is in the middle of a pipeline then, and running its start alone would cost one more round of replication.
func (r *commandReader) waitForMoreInput() bool {
	if len(r.unparsed) == 0 {
		return false
	}
	if len(r.buffer) == cap(r.buffer) {
		size, heldSize := max(r.neededSize+readBufferSize, pipelineBufferSize), r.heldSize+cap(r.buffer)
		if heldSize+size > maxGatheredSize || !r.tryReservePipelineBuffer() || !r.limiter.tryReserveBuffer(heldSize+size-r.getBaseSize()) {
			return false
		}
		r.buffer = append(make([]byte, 0, size), r.unparsed...)
		r.unparsed, r.heldSize = r.buffer, heldSize
	}
	if !r.isGathering {
		r.limiter.setReadTimeout(gatherTimeout)
		r.isGathering, r.isTimed = true, false
	}
	// readMore meets any error other than the timeout again.
	count, _ := r.source.Read(r.buffer[len(r.buffer):cap(r.buffer)])
	offset := len(r.buffer) - len(r.unparsed)
	r.buffer = r.buffer[:len(r.buffer)+count]
	r.unparsed = r.buffer[offset:]
	return count > 0
}

// readMore reads from the source, which invalidates the arguments of all parsed commands.
func (r *commandReader) readMore() error {
	if err := r.prepareBuffer(); err != nil {
		return err
	}
	mayBecomeIdle := len(r.buffer) == 0 && (r.hasPipelineBuffer || r.isCompact && cap(r.buffer) > idleBufferSize)
	if mayBecomeIdle {
		r.limiter.setReadTimeout(pipelineBufferTimeout)
	} else if len(r.buffer) == 0 {
		r.limiter.setReadTimeout(idleTimeout)
	} else if !r.isTimed {
		r.limiter.setReadTimeout(transferTimeout)
		r.isTimed = true
	}
	count, err := r.source.Read(r.buffer[len(r.buffer):cap(r.buffer)])
	r.buffer = r.buffer[:len(r.buffer)+count]
	r.unparsed = r.buffer
	if count > 0 {
		return nil
	} else if mayBecomeIdle && errors.Is(err, os.ErrDeadlineExceeded) {
		return r.readMore()
	}
	return err
}

func (r *commandReader) tryReservePipelineBuffer() bool {
	r.hasPipelineBuffer = r.hasPipelineBuffer || r.limiter.tryReservePipelineBuffer()
	return r.hasPipelineBuffer
}

// getBaseSize returns the part of the buffers that limiter.reserveBuffer need not cover.
func (r *commandReader) getBaseSize() int {
	if r.hasPipelineBuffer {
		return pipelineBufferSize
	}
	return readBufferSize
}

// prepareBuffer moves the unparsed bytes to the start of a buffer that has space for more.
func (r *commandReader) prepareBuffer() error {
	size, inputSize := cap(r.buffer), r.heldSize+len(r.buffer)
	if r.hasPipelineBuffer && len(r.unparsed) == 0 && inputSize < readBufferSize {
		r.limiter.releasePipelineBuffer()
		r.hasPipelineBuffer = false
	} else if inputSize >= readBufferSize {
		r.tryReservePipelineBuffer()
	}
	baseSize := r.getBaseSize()
	switch {
	case r.isCompact && !r.hasPipelineBuffer && inputSize < idleBufferSize && (size <= idleBufferSize || inputSize == 0):
		size = idleBufferSize
	case len(r.unparsed) == size && size >= baseSize:
		// A declared length alone allocates nothing. Growing in one step, a connection seldom waits for memory while it holds some.
		size = max(r.neededSize+readBufferSize, size+size/4)
	case r.neededSize < baseSize, size < baseSize:
		size = baseSize
	}
	r.isGathering, r.heldSize = false, 0
	if err := r.limiter.reserveBuffer(max(size-baseSize, 0)); err != nil {
		return err
	}
	if size != cap(r.buffer) {
		r.buffer = append(make([]byte, 0, size), r.unparsed...)
	} else if len(r.unparsed) < len(r.buffer) {
		r.buffer = r.buffer[:copy(r.buffer, r.unparsed)]
	}
	// Even an empty suffix would keep the former buffer for as long as the connection is idle.
	r.unparsed = r.buffer
	return nil
}

// parseCommand returns the next buffered command, reusing spare. A blank line is a command without arguments.
func (r *commandReader) parseCommand(spare [][]byte) (arguments [][]byte, isComplete bool, err error) {
	// redcon indexes with a bulk length before it checks that the length is in range.
	defer func() {
		if recover() != nil {
			isComplete, err = false, errors.New("protocol error: invalid bulk length")
		}
	}()
	if len(r.unparsed) > 0 && r.unparsed[0] != '*' {
		isComplete, arguments, r.unparsed, err = parseInlineCommand(r.unparsed, spare[:0])
	} else {
		isComplete, arguments, _, r.unparsed, err = redcon.ReadNextCommand(r.unparsed, spare)
	}
	if isComplete {
		r.isTimed = false
	} else if err == nil {
		r.neededSize, err = measureCommand(r.unparsed)
	}
	return arguments, isComplete && err == nil, err
}

// measureCommand returns a lower bound of an incomplete command's size, and refuses it as soon as a declared length exceeds a limit.
func measureCommand(data []byte) (size int, _ error) {
	for len(data) > 0 && data[0] == '*' && size < len(data) {
		line, _, isComplete := bytes.Cut(data[size:], []byte("\r\n"))
		if !isComplete || len(line) == 0 {
			break
		}
		// Atoi saturates a length that is out of range, and redcon has refused any other syntax.
		length, _ := strconv.Atoi(string(line[1:]))
		if size == 0 && length > maxArgumentCount {
			return 0, fmt.Errorf("protocol error: command has more than %d arguments", maxArgumentCount)
		} else if size > 0 {
			size += min(max(length, 0), maxCommandSize) + len("\r\n")
		}
		size += len(line) + len("\r\n")
	}
	if size = max(size, len(data)); size >= maxCommandSize {
		return 0, fmt.Errorf("protocol error: command has more than %d bytes", maxCommandSize)
	}
	return size, nil
}
