package resp

import (
	"bufio"
	"errors"
	"io"
	"strconv"

	"github.com/tidwall/redcon"

	"github.com/curlew-grid/tierkv/internal/audit"
	"github.com/curlew-grid/tierkv/internal/kv"
)

const writeBufferSize = 16 << 10

// replyKind says how the steps of a command become its reply.
type replyKind uint8

const (
	replyLiteral replyKind = iota // no steps
	replyValue                    // GET
	replyValues                   // MGET
	replyLength                   // STRLEN
	replyOK                       // SET: OK, or null if the condition failed
	replyCount                    // DEL, EXISTS, SETNX: the number of steps that succeeded
)

// reply is the answer to one command, which waits for the batch to run.
type reply struct {
	kind      replyKind
	literal   []byte
	stepCount int
	isRESP3   bool
}

// session is one client connection.
type session struct {
	reader  commandReader
	writer  *bufio.Writer
	batch   *batch
	replies []reply
	// login is nil on a listener without TLS.
	login    *login
	recorder audit.Recorder

	name    string
	isRESP3 bool
	// isInTransaction is set from a MULTI to its EXEC or DISCARD. Clients pipeline the commands between them, which must not run one by one.
	isInTransaction bool
	isClosing       bool
}

func newSession(connection io.ReadWriter, limits limiter, commands *batch) *session {
	return &session{
		reader: commandReader{source: connection, limiter: limits},
		writer: bufio.NewWriterSize(connection, writeBufferSize), batch: commands,
	}
}

func (s *session) serveCommands() {
	var spare [][]byte
	for !s.isClosing {
		arguments, isComplete, err := s.reader.parseCommand(spare)
		switch {
		case err != nil:
			s.addError("%v", err)
			s.isClosing = true
		case isComplete && len(arguments) > 0:
			s.addCommand(arguments)
			spare = arguments
		}
		hasCapacity := !s.isClosing && !s.batch.isFull() && len(s.replies) < maxBatchLength
		if hasCapacity && (isComplete || len(s.batch.steps) > 0 && s.reader.waitForMoreInput()) {
			continue
		}
		// An idle connection must not keep the arguments, which alias earlier buffers.
		spare = nil
		if s.writeReplies() != nil || !isComplete && !s.isClosing && s.readMore() != nil {
			return
		}
	}
}

// readMore tells the client of a limit that ends the session.
func (s *session) readMore() error {
	err := s.reader.readMore()
	if limit, isLimit := errors.AsType[limitError](err); isLimit {
		s.addError("%v", limit)
		s.isClosing = s.writeReplies() == nil
	}
	return err
}

// writeReplies runs the batch and answers its commands in order.
func (s *session) writeReplies() error {
	if len(s.replies) == 0 {
		return nil
	}
	startedCount, steps := s.batch.runSteps(), s.batch.steps
	for index, reply := range s.replies {
		if index >= startedCount && reply.stepCount > 0 {
			// The node is stopping, and the client may resend the commands without a reply.
			s.isClosing = true
			break
		}
		s.writeReply(reply, steps[:reply.stepCount])
		steps = steps[reply.stepCount:]
	}
	s.batch.clearSteps()
	clear(s.replies)
	s.replies = s.replies[:0]
	return s.writer.Flush()
}

func (s *session) writeReply(reply reply, steps []*step) {
	buffer := s.writer.AvailableBuffer()
	if message := describeFailure(steps); message != "" {
		s.writeBytes(redcon.AppendError(buffer, message))
		return
	}
	switch reply.kind {
	case replyLiteral:
		s.writeBytes(reply.literal)
	case replyValues:
		s.writeBytes(redcon.AppendArray(buffer, len(steps)))
		fallthrough
	case replyValue:
		for _, step := range steps {
			s.writeValue(&step.operation.Response, reply.isRESP3)
		}
	case replyLength:
		s.writeBytes(redcon.AppendInt(buffer, int64(len(steps[0].operation.Response.Value))))
	case replyOK:
		if countSuccesses(steps) == 0 {
			s.writeBytes(appendNull(buffer, reply.isRESP3))
		} else {
			s.writeBytes(redcon.AppendOK(buffer))
		}
	case replyCount:
		s.writeBytes(redcon.AppendInt(buffer, int64(countSuccesses(steps))))
	}
}

// writeValue writes a large value from where it is, which redcon.AppendBulk would copy.
func (s *session) writeValue(response *kv.Response, isRESP3 bool) {
	buffer := s.writer.AvailableBuffer()
	if response.Status == kv.StatusNotFound {
		s.writeBytes(appendNull(buffer, isRESP3))
		return
	}
	s.writeBytes(append(strconv.AppendInt(append(buffer, '$'), int64(len(response.Value)), 10), "\r\n"...))
	s.writeBytes(response.Value)
	s.writeBytes(append(s.writer.AvailableBuffer(), "\r\n"...))
}

// writeBytes leaves errors to Flush, since a bufio.Writer keeps its first one.
func (s *session) writeBytes(data []byte) {
	if len(data) > s.writer.Available() {
		s.batch.Reservation.BeginSend(len(data))
	}
	_, _ = s.writer.Write(data)
}

func appendNull(buffer []byte, isRESP3 bool) []byte {
	if isRESP3 {
		return append(buffer, "_\r\n"...)
	}
	return redcon.AppendNull(buffer)
}

func countSuccesses(steps []*step) (count int) {
	for _, step := range steps {
		if step.operation.Response.Status == kv.StatusOK {
			count++
		}
	}
	return count
}

// describeFailure returns the error reply of a command, or "" if none of its steps failed.
// Only UNKNOWN admits an effect, so it also covers a DEL that removed some keys and failed on others.
func describeFailure(steps []*step) string {
	var failure *kv.Response
	mayHaveEffect := false
	for _, step := range steps {
		response := &step.operation.Response
		if failure == nil && isFailure(response.Status) {
			failure = response
		}
		if step.operation.Request.Kind.IsWrite() && (response.Status == kv.StatusOK || response.Status == kv.StatusUnknown) {
			mayHaveEffect = true
		}
	}
	if failure == nil {
		return ""
	}
	code := getErrorCode(failure.Status)
	if mayHaveEffect {
		code = getErrorCode(kv.StatusUnknown)
	}
	if failure.Message == "" {
		return code + failure.Status.String()
	}
	return code + failure.Message
}

// getErrorCode returns the first word of an error reply, and a space.
func getErrorCode(status kv.Status) string {
	switch status {
	case kv.StatusUnknown:
		return "UNKNOWN "
	case kv.StatusDiskLimit:
		return "DISKLIMIT "
	case kv.StatusInvalid:
		return "ERR "
	default:
		return "UNAVAILABLE "
	}
}
