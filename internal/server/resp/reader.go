package resp

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/tidwall/redcon"

	"github.com/curlew-grid/tierkv/internal/kv"
)

const (
	readBufferSize = 16 << 10
	// maxCommandSize admits a SET with both a value and an IFEQ operand of the largest size, and a clear error for somewhat more.
	maxCommandSize = 4 * kv.MaxValueSize
	// maxInlineSize is small because redcon allocates the rest of the line for each argument of an inline command.
	maxInlineSize = 16 << 10
)

// commandReader parses commands in place, in a buffer of bounded size. redcon's own Reader copies each command and has no bound.
type commandReader struct {
	source   io.Reader
	buffer   []byte
	unparsed []byte // a suffix of buffer
}

// readMore reads from the source, which invalidates the arguments of all parsed commands.
func (r *commandReader) readMore() error {
	switch {
	case len(r.unparsed) == 0 && cap(r.buffer) > 4*readBufferSize && len(r.buffer) <= readBufferSize:
		// The large commands that grew the buffer have ended.
		r.buffer = nil
	case len(r.unparsed) < len(r.buffer):
		r.buffer = r.buffer[:copy(r.buffer, r.unparsed)]
	}
	if len(r.buffer) == cap(r.buffer) {
		r.buffer = slices.Grow(r.buffer, max(len(r.buffer), readBufferSize))
	}
	count, err := r.source.Read(r.buffer[len(r.buffer):cap(r.buffer)])
	r.buffer = r.buffer[:len(r.buffer)+count]
	r.unparsed = r.buffer
	if count > 0 {
		return nil
	}
	return err
}

// parseCommand returns the next buffered command, reusing spare. A blank line is a command without arguments.
func (r *commandReader) parseCommand(spare [][]byte) (arguments [][]byte, isComplete bool, err error) {
	// redcon indexes with a bulk length before it checks that the length is in range.
	defer func() {
		if recover() != nil {
			isComplete, err = false, errors.New("protocol error: invalid bulk length")
		}
	}()
	if len(r.unparsed) > maxInlineSize && r.unparsed[0] != '*' && bytes.IndexByte(r.unparsed[:maxInlineSize], '\n') < 0 {
		return nil, false, fmt.Errorf("protocol error: inline command has more than %d bytes", maxInlineSize)
	}
	isComplete, arguments, _, r.unparsed, err = redcon.ReadNextCommand(r.unparsed, spare)
	if err == nil && !isComplete && len(r.unparsed) >= maxCommandSize {
		err = fmt.Errorf("protocol error: command has more than %d bytes", maxCommandSize)
	}
	return arguments, isComplete && err == nil, err
}
