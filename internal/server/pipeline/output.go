package pipeline

import (
	"container/heap"

	"github.com/curlew-grid/tierkv/internal/base/kv"
)

// ReplyOverheadSize bounds a reply without values or an error message, and the framing of one value.
const ReplyOverheadSize = 15

var (
	// NoOutputResponse is the result of a write whose reply could not be sent.
	NoOutputResponse  = kv.Response{Status: kv.StatusRetry, Message: "the client does not accept replies"}
	shortenedResponse = kv.Response{Status: kv.StatusRetry}
)

// Output is the send buffer of a caller that resends unanswered writes. A write starts only once that buffer has space for
// all replies up to its own, since a stop cannot wait for a slow caller. Only the goroutine of Run calls the methods.
type Output interface {
	// HasSpace reports whether size more bytes can be sent without blocking.
	HasSpace(size int) bool
	// WaitForSpace sends the delivered replies, and waits until HasSpace(ReplyOverheadSize) is true.
	WaitForSpace() error
}

// outputState tracks the space that a pipeline has reserved in its Output.
type outputState struct {
	// The undelivered commands before the index admittedCount have admittedSize bytes, and their writes may start.
	admittedCount, admittedSize int
	// heldWrites has the ready writes of the later commands.
	heldWrites stepHeap
	// lastWriteIndex is the index of the last command that has started a write.
	lastWriteIndex int
	// hasTimedOut is set once a write was unavailable. If hasHeldWrite is set too, the remaining writes get one attempt
	// and wait for no unfinished read, since each could otherwise add one Timeout.
	hasTimedOut, hasHeldWrite bool
}

// admitWrite reports whether the write may start. Otherwise it moves s from the top of ready to heldWrites.
func (p *Pipeline) admitWrite(s *Step) bool {
	if p.options.Output == nil || p.admitCommands(s.command.index) {
		s.SkipsBackoff = p.hasTimedOut && p.hasHeldWrite || p.options.Failures.isInFailedSpan(&s.Request)
		return true
	}
	p.hasHeldWrite = true
	heap.Push(&p.heldWrites, heap.Pop(&p.ready))
	return false
}

// admitCommands reserves space for the replies up to that of lastIndex, and reports whether all have it.
func (p *Pipeline) admitCommands(lastIndex int) bool {
	if len(p.heldWrites) > 0 && p.heldWrites[0].command.index < lastIndex {
		return false
	}
	for ; p.admittedCount <= lastIndex; p.admittedCount++ {
		c := p.commands[p.admittedCount]
		size, isKnown := c.estimateReplySize()
		if !isKnown && !p.hasTimedOut || !p.options.Output.HasSpace(p.admittedSize+size) {
			return false
		}
		c.admittedSize = size
		p.admittedSize += size
	}
	return true
}

// releaseHeldWrites makes the held writes ready whose replies have space now.
func (p *Pipeline) releaseHeldWrites() {
	for len(p.heldWrites) > 0 && p.admitCommands(p.heldWrites[0].command.index) {
		p.markReady(heap.Pop(&p.heldWrites).(*Step))
	}
}

// mayAdmitWrites reports whether held writes have waited for the size of the reply of c, which is now known.
func (p *Pipeline) mayAdmitWrites(c *command) bool {
	return len(p.heldWrites) > 0 && (c.index == p.admittedCount || c.isSizeProbe()) && c.unattemptedCount == 0
}

func (p *Pipeline) isHeld(c *command) bool {
	return len(p.heldWrites) > 0 && p.heldWrites[0].command == c
}

// waitForOutput admits or refuses the held writes of the first undelivered command.
func (p *Pipeline) waitForOutput(head *command) {
	var err error
	if p.runUnlocked(func() { err = p.options.Output.WaitForSpace() }); err == nil {
		head.admittedSize, _ = head.estimateReplySize()
		p.admittedCount, p.admittedSize = head.index+1, head.admittedSize
		return
	}
	for p.isHeld(head) {
		s := heap.Pop(&p.heldWrites).(*Step)
		s.Response = NoOutputResponse
		p.acceptResponse(s)
	}
}

// estimateReplySize returns an upper bound once all steps are done. Until then, a concurrent write or a failure can exceed it.
func (c *command) estimateReplySize() (size int, isKnown bool) {
	size, isKnown = ReplyOverheadSize+c.literalSize, true
	if !c.keepsValues {
		return size, isKnown
	}
	for _, s := range c.steps {
		if size += ReplyOverheadSize; s.source.hasResult {
			size += s.source.keptSize
		} else {
			size, isKnown = size+s.source.expectedSize, isKnown && s.source.hasExpectedSize
		}
	}
	return size, isKnown
}

// releaseOutput precedes the delivery of c. It shortens a reply that would take the space of a later write that has started,
// and one without space after the stop deadline, so that a slow caller still gets the replies behind it.
func (p *Pipeline) releaseOutput(c *command) {
	if p.options.Output == nil {
		return
	}
	p.admittedCount, p.admittedSize = max(p.admittedCount, c.index+1), p.admittedSize-c.admittedSize
	isPastStopDeadline := c.keepsValues && p.options.isPastStopDeadline()
	if c.index >= p.lastWriteIndex && !isPastStopDeadline {
		return
	}
	size, _ := c.estimateReplySize()
	messageSize := 0
	for _, s := range c.steps {
		messageSize = max(messageSize, len(s.Response.Message))
	}
	if size += messageSize; size <= c.admittedSize || p.options.Output.HasSpace(p.admittedSize+size) {
		return
	}
	if c.steps[0].OmitsMessage = true; c.keepsValues && messageSize == 0 {
		c.steps[0].Response = shortenedResponse
	}
}
