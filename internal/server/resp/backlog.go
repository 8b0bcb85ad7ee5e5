package resp

import (
	"net"
	"time"
)

const (
	// backlogDelay is how long a write blocks before the connection's input is read into its backlog.
	backlogDelay     = 20 * time.Millisecond
	backlogChunkSize = 64 << 10
)

// writeWithBacklog reads input while the write blocks, since many clients read no reply until they have sent a whole pipeline.
func (c *limitedConnection) writeWithBacklog(data []byte) (int, error) {
	isWritten, isFinished := make(chan struct{}), make(chan struct{})
	timer := time.AfterFunc(backlogDelay, func() {
		defer close(isFinished)
		c.fillBacklog(isWritten)
	})
	count, err := c.Conn.Write(data)
	if close(isWritten); !timer.Stop() {
		_ = c.SetReadDeadline(time.Now())
		<-isFinished
		// fillBacklog may have cleared the deadline afterwards. The session sets a new one before it next needs input.
		_ = c.SetReadDeadline(time.Now())
	}
	return count, err
}

// fillBacklog leaves errors to the session's next read, which meets them again.
func (c *limitedConnection) fillBacklog(isWritten <-chan struct{}) {
	// Clearing the deadline precedes the checks, so that it cannot undo an interruption.
	_ = c.SetReadDeadline(time.Time{})
	for c.ctx.Err() == nil {
		select {
		case <-isWritten:
			return
		default:
		}
		if last := len(c.backlog) - 1; last < 0 || len(c.backlog[last]) == cap(c.backlog[last]) {
			if !c.backlogBudget.TryAcquire(backlogChunkSize) {
				return
			}
			c.backlog = append(c.backlog, make([]byte, 0, backlogChunkSize))
		}
		chunk := &c.backlog[len(c.backlog)-1]
		count, err := c.Conn.Read((*chunk)[len(*chunk):cap(*chunk)])
		if *chunk = (*chunk)[:len(*chunk)+count]; err != nil {
			return
		}
		// A client that is still sending has not stalled.
		if _ = c.SetWriteDeadline(time.Now().Add(transferTimeout)); c.ctx.Err() != nil {
			c.interruptTransfers()
		}
	}
}

// readInput reads the backlog, and then the connection. At a stop, it reads neither.
func (c *limitedConnection) readInput(buffer []byte) (count int, _ error) {
	if c.ctx.Err() != nil {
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
	return c.Conn.Read(buffer)
}

func (c *limitedConnection) releaseChunk() {
	c.backlog[0], c.backlog = nil, c.backlog[1:]
	c.backlogBudget.Release(backlogChunkSize)
}
