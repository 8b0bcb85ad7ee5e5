package resp

import (
	"context"
	"errors"
	"net"
	"os"
	"time"
)

const (
	// backlogDelay is how long a write blocks before the connection's input is read into its backlog.
	backlogDelay     = 20 * time.Millisecond
	backlogChunkSize = 64 << 10
	// backlogTimeout is how long a client that has more to send may accept no reply while the backlog budget is full.
	backlogTimeout = 5 * time.Second
	// stallDuration, without input or output, starts to read ahead. It is far enough below minClientTimeout to find the end of most inputs before that.
	stallDuration = 100 * time.Millisecond
)

const errBacklogFull limitError = "the node's memory for pipelines with unread replies is in use; this command and all later ones were not run"

// sendWithBacklog reads input while send blocks, since many clients read no reply until they have sent a whole pipeline.
func (c *limitedConnection) sendWithBacklog(send func() error) error {
	writeContext, endWrite := context.WithCancel(context.Background())
	isFinished := make(chan struct{})
	timer := time.AfterFunc(backlogDelay, func() {
		defer close(isFinished)
		if c.fillBacklog(writeContext); c.ctx.Err() != nil || c.isInputRefused {
			c.discardDuringWrite(writeContext)
		}
	})
	err := send()
	if endWrite(); !timer.Stop() {
		_ = c.SetReadDeadline(time.Now())
		<-isFinished
		c.recordSlowOutput()
		// The timer's function may have cleared the deadline afterwards. The session sets a new one before it next needs input.
		_ = c.SetReadDeadline(time.Now())
	}
	return err
}

// fillBacklog runs until writeContext ends, a stop ends the transfers or the input is refused. It leaves errors to the session's next read, which meets them again.
func (c *limitedConnection) fillBacklog(writeContext context.Context) {
	ctx, cancel := context.WithCancel(writeContext)
	defer cancel()
	defer c.cancelAtTransferDeadline(cancel)()
	for {
		// Clearing the deadline precedes the check, so that it cannot undo the interruption at the end of the write.
		if _ = c.SetReadDeadline(time.Time{}); ctx.Err() != nil || c.hasDiscardedInput {
			return
		}
		if err := c.readIntoBacklog(c.Conn.Read, func() bool { return c.reserveChunk(ctx) }); err == nil {
			c.renewWriteDeadline()
		} else if !errors.Is(err, os.ErrDeadlineExceeded) {
			return
		}
	}
}

// readIntoBacklog reads once. It returns errBacklogFull if it needs a chunk, and reserveChunk reports false.
func (c *limitedConnection) readIntoBacklog(read func([]byte) (int, error), reserveChunk func() bool) error {
	if last := len(c.backlog) - 1; last < 0 || len(c.backlog[last]) == cap(c.backlog[last]) {
		if !reserveChunk() {
			return errBacklogFull
		} else if last >= 0 {
			c.recordInput()
		}
		c.backlog = append(c.backlog, make([]byte, 0, backlogChunkSize))
	}
	chunk := &c.backlog[len(c.backlog)-1]
	count, err := read((*chunk)[len(*chunk):cap(*chunk)])
	if *chunk = (*chunk)[:len(*chunk)+count]; count > 0 {
		// A reply is outstanding, so this input continues the client's pipeline.
		c.hasPipelineEnded = false
	}
	return err
}

// readAheadIfStalled empties the socket while the commands in progress get no result, since a client's closure waits
// behind its unsent input. It leaves errors to the session's next read.
func (c *limitedConnection) readAheadIfStalled() {
	if c.hasDiscardedInput || c.backlogBudget == nil || !c.isAuthenticated() ||
		getUnreadSize(c.Conn) < minHidingInputSize || min(c.abandonment.getTimeSinceRead(), getTimeSinceOutput(c.Conn)) < stallDuration {
		return
	}
	_ = c.SetReadDeadline(time.Now().Add(backlogDelay))
	for c.readIntoBacklog(c.Conn.Read, c.tryReserveChunk) == nil {
		continue
	}
}

// tryReserveChunk leaves spareBacklogSize bytes to blocked writes.
func (c *limitedConnection) tryReserveChunk() bool {
	isReserved := c.backlogBudget.TryAcquire(backlogChunkSize + c.spareBacklogSize)
	if isReserved {
		c.backlogBudget.Release(c.spareBacklogSize)
	}
	return isReserved
}

// renewWriteDeadline follows input, since a client that is still sending has not stalled.
func (c *limitedConnection) renewWriteDeadline() {
	if _ = c.SetWriteDeadline(time.Now().Add(transferTimeout)); c.ctx.Err() != nil {
		c.interruptTransfers()
	}
}

// reserveChunk waits for the budget until ctx ends. If the client reads nothing and has more to send, each side waits for
// the other, so it refuses all input that has not been parsed.
func (c *limitedConnection) reserveChunk(ctx context.Context) bool {
	if c.backlogBudget.TryAcquire(backlogChunkSize) {
		return true
	}
	for ctx.Err() == nil {
		undeliveredSize := getUndeliveredSize(c.Conn)
		waitContext, cancel := context.WithTimeout(ctx, backlogTimeout)
		err := c.backlogBudget.Acquire(waitContext, backlogChunkSize)
		if cancel(); err == nil {
			return true
		} else if ctx.Err() == nil && getUndeliveredSize(c.Conn) == undeliveredSize {
			_ = c.SetReadDeadline(time.Now().Add(backlogDelay))
			if count, _ := c.Conn.Read(make([]byte, 1)); count > 0 {
				c.isInputRefused, c.hasDiscardedInput = true, true
				c.releaseBacklog()
				return false
			}
			_ = c.SetReadDeadline(time.Time{})
		}
	}
	return false
}

// discardDuringWrite lets the client finish sending after a refusal or the end of a stream at a stop, after which no further input is executed.
func (c *limitedConnection) discardDuringWrite(writeContext context.Context) {
	for buffer := make([]byte, readBufferSize); ; {
		// The stop's own interruption can arrive after this, so only writeContext tells that the write has ended.
		if _ = c.SetReadDeadline(time.Time{}); writeContext.Err() != nil {
			return
		}
		if _, err := c.Conn.Read(buffer); err == nil {
			c.hasDiscardedInput = true
			c.recordInput()
			c.renewWriteDeadline()
		} else if !errors.Is(err, os.ErrDeadlineExceeded) {
			return
		}
	}
}

// readInput reads the backlog, and then the connection. At a stop, it reads only the rest of a pipeline.
func (c *limitedConnection) readInput(buffer []byte) (count int, _ error) {
	if c.isInputRefused {
		return 0, errBacklogFull
	} else if c.ctx.Err() != nil && !c.canReadAtStop() {
		return 0, net.ErrClosed
	}
	for len(c.backlog) > 0 && count < len(buffer) {
		size := copy(buffer[count:], c.backlog[0])
		if c.backlog[0], count = c.backlog[0][size:], count+size; len(c.backlog[0]) == 0 {
			c.releaseChunk()
		}
	}
	if count > 0 {
		return count, nil
	}
	return c.readSocket(buffer)
}

func (c *limitedConnection) hasBacklog() bool { return len(c.backlog) > 0 && len(c.backlog[0]) > 0 }

// inspectInput reports whether there is input beyond the session's buffer, and whether any has arrived within maxAge.
func (c *limitedConnection) inspectInput(maxAge time.Duration) (hasUnreadInput, isClientSending bool) {
	return c.hasBacklog() || getUnreadSize(c.Conn) > 0, hasRecentInput(c.Conn, maxAge)
}

func (c *limitedConnection) releaseBacklog() {
	for len(c.backlog) > 0 {
		c.releaseChunk()
	}
}

func (c *limitedConnection) releaseChunk() {
	c.backlog[0], c.backlog = nil, c.backlog[1:]
	if !c.isFirstChunkUnreserved {
		c.backlogBudget.Release(backlogChunkSize)
	}
	c.isFirstChunkUnreserved = false
}
