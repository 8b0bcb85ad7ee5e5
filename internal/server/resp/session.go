package resp

import (
	"bufio"
	"errors"
	"io"
	"strconv"
	"time"

	"github.com/tidwall/redcon"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/server/audit"
	"github.com/curlew-grid/tierkv/internal/server/pipeline"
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

func (kind replyKind) hasValues() bool { return kind == replyValue || kind == replyValues }

// reply is the answer to one command, which waits for the batch to run.
type reply struct {
	kind    replyKind
	literal []byte
	isRESP3 bool
}

// session is one client connection.
type session struct {
	reader commandReader
	writer *bufio.Writer
	batch  *batch
	// replies has those that are not yet written.
	replies []reply
	// unwrittenCount is the number of values that writeValues has left to resumeReply.
	unwrittenCount int
	// login is nil on a listener without TLS.
	login    *login
	recorder audit.Recorder
	// detectPipelineEnd, if set, is limitedConnection.detectPipelineEnd.
	detectPipelineEnd func(hasUnparsedInput, hasPipelinedWrites bool) (isStream bool)
	// inspectInput, if set, is limitedConnection.inspectInput. hasOldInput is set while updateStalls keeps the stalls.
	inspectInput func(maxAge time.Duration) (hasUnreadInput, isClientSending bool)
	hasOldInput  bool

	name    string
	isRESP3 bool
	// isInTransaction is set from a MULTI to its EXEC or DISCARD. Clients pipeline the commands between them, which must not run one by one.
	isInTransaction bool
	isClosing       bool
}

func newSession(connection io.ReadWriter, limits limiter, commands *batch) *session {
	bufferSize := writeBufferSize
	if commands.writes.isCompact {
		bufferSize = compactWriteBufferSize
	}
	s := &session{
		reader: commandReader{source: connection, limiter: limits, isCompact: commands.writes.isCompact},
		writer: bufio.NewWriterSize(connection, bufferSize), batch: commands,
	}
	commands.Deliver, commands.Flush = s.deliverReply, func() { _ = s.flushOutput() }
	return s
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
		if hasCapacity && (isComplete || s.batch.getStepCount() > 0 && s.waitForMoreInput()) {
			continue
		}
		// An idle connection must not keep the arguments, which alias earlier buffers.
		spare = nil
		if s.writeReplies() != nil || !isComplete && !s.isClosing && s.readMore() != nil {
			return
		}
	}
}

// addSteps adds a command to the batch. Without memory for its keys, it runs the earlier commands first, and may then queue for memory.
func (s *session) addSteps(kind replyKind, request kv.Request, keys [][]byte) {
	s.attachAuthorization(&request)
	keepsValues := kind.hasValues()
	isAdded := s.batch.tryAddCommand(request, keys, keepsValues)
	if !isAdded {
		if s.writeReplies() != nil || s.isClosing {
			s.isClosing = true
			return
		}
		isAdded = s.batch.tryAddCommand(request, keys, keepsValues)
	}
	if s.replies = append(s.replies, reply{kind: kind, isRESP3: s.isRESP3}); isAdded {
		return
	}
	if !s.batch.runQueuedCommand(request, keys, keepsValues) {
		s.deliverReply(newFailedSteps(pipeline.NoMemoryResponse))
	} else if s.unwrittenCount > 0 {
		s.resumeReply(request, keys)
	}
	s.isClosing = s.finishReplies(false) != nil || s.isClosing
}

// waitForMoreInput also forgets the failures, since the client may have sent that input after their cause had ended.
func (s *session) waitForMoreInput() bool {
	hasInput := s.reader.waitForMoreInput()
	if hasInput {
		*s.batch.Failures = pipeline.FailureSet{}
	}
	return hasInput
}

// readMore tells the client of a limit that ends the session.
func (s *session) readMore() error {
	// The client may have sent the next input after it saw the unknown outcomes. No leader accepts such a write after its deadline.
	s.batch.UnknownKeys.RemoveExpired()
	*s.batch.Failures = pipeline.FailureSet{}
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
	hasPipelinedWrites := len(s.replies) > 1 && s.batch.hasWrites()
	s.writeLiterals()
	s.batch.runCommands()
	return s.finishReplies(hasPipelinedWrites)
}

// finishReplies sends the last replies of a batch.
func (s *session) finishReplies(hasPipelinedWrites bool) error {
	s.updateStalls()
	if s.replies = nil; !s.isClosing && s.detectPipelineEnd != nil {
		s.isClosing = s.detectPipelineEnd(len(s.reader.unparsed) > 0, hasPipelinedWrites)
	}
	return s.flushOutput()
}

// updateStalls keeps the causes of timeouts only for input that has already waited for most of one. The commands of
// a client that is still sending are younger, and get their own.
func (s *session) updateStalls() {
	stalls := s.batch.Stalls
	if stalls.RemoveExpired(s.batch.Timeout); stalls.IsEmpty() {
		s.hasOldInput = false
		return
	}
	hasUnreadInput, isClientSending := false, false
	if s.inspectInput != nil {
		hasUnreadInput, isClientSending = s.inspectInput(s.batch.Timeout * 3 / 4)
	}
	if s.hasOldInput = (s.hasOldInput || !isClientSending) && (hasUnreadInput || len(s.reader.unparsed) > 0); !s.hasOldInput {
		*stalls = pipeline.StallSet{}
	}
}

// deliverReply writes the reply of the next command with steps, and the literal ones that follow it.
func (s *session) deliverReply(steps []*pipeline.Step) {
	s.writeReply(s.replies[0], steps)
	s.replies = s.replies[1:]
	s.writeLiterals()
}

func newFailedSteps(response kv.Response) []*pipeline.Step {
	return []*pipeline.Step{{Operation: router.Operation{Response: response}}}
}

func (s *session) writeLiterals() {
	for ; len(s.replies) > 0 && s.replies[0].kind == replyLiteral; s.replies = s.replies[1:] {
		s.writeBytes(s.replies[0].literal)
	}
}

func (s *session) flushOutput() error {
	s.batch.Account.SetSendingSize(s.writer.Buffered())
	defer s.batch.Account.SetSendingSize(0)
	return s.writer.Flush()
}

func (s *session) writeReply(reply reply, steps []*pipeline.Step) {
	buffer := s.writer.AvailableBuffer()
	if message := describeFailure(steps); message != "" {
		s.writeBytes(redcon.AppendError(buffer, message))
		return
	}
	switch reply.kind {
	case replyValues:
		s.writeBytes(redcon.AppendArray(buffer, len(steps)))
		s.writeValues(steps, reply.isRESP3)
	case replyValue:
		s.writeValue(&steps[0].Response, reply.isRESP3)
	case replyLength:
		s.writeBytes(redcon.AppendInt(buffer, int64(steps[0].ValueSize)))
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
		s.batch.Account.SetSendingSize(len(data))
		defer s.batch.Account.SetSendingSize(0)
	}
	_, _ = s.writer.Write(data)
}

func appendNull(buffer []byte, isRESP3 bool) []byte {
	if isRESP3 {
		return append(buffer, "_\r\n"...)
	}
	return redcon.AppendNull(buffer)
}

func countSuccesses(steps []*pipeline.Step) (count int) {
	for _, step := range steps {
		if step.Response.Status == kv.StatusOK {
			count++
		}
	}
	return count
}

// describeFailure returns the error reply of a command, or "" if none of its steps failed.
// Only UNKNOWN admits an effect, so it also covers a DEL that removed some keys and failed on others.
func describeFailure(steps []*pipeline.Step) string {
	var failure *kv.Response
	mayHaveEffect := false
	for _, step := range steps {
		response := &step.Response
		if failure == nil && isFailure(response.Status) {
			failure = response
		}
		if step.Request.Kind.IsWrite() && (response.Status == kv.StatusOK || response.Status == kv.StatusUnknown) {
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
	if steps[0].OmitsMessage {
		return code
	} else if failure.Message == "" {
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
	case kv.StatusUnauthenticated:
		return "NOAUTH "
	case kv.StatusDenied:
		return "NOPERM "
	case kv.StatusInvalid:
		return "ERR "
	default:
		return "UNAVAILABLE "
	}
}
