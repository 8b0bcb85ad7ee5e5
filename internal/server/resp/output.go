package resp

import (
	"net"
	"time"
)

const (
	// defaultSendCapacity stands for the send buffer of a connection whose socket cannot be inspected.
	defaultSendCapacity = 64 << 10
	// The kernel has no event for the acknowledgement of output, so waitForDelivery polls at intervals between these.
	minDeliveryPollInterval, maxDeliveryPollInterval = 100 * time.Microsecond, 20 * time.Millisecond
)

// sessionOutput implements pipeline.Output.
type sessionOutput struct {
	session    *session
	connection *limitedConnection
}

func (o sessionOutput) HasSpace(size int) bool {
	c := o.connection
	if size += o.session.writer.Buffered(); size > c.freeOutputSize && !c.hasOutputFailed {
		c.freeOutputSize = getSendCapacity(c.Conn) - getUndeliveredSize(c.Conn)
	}
	return size <= c.freeOutputSize && !c.hasOutputFailed
}

func (o sessionOutput) WaitForSpace() error { return o.waitForSpaceUnless(nil) }

// waitForSpaceUnless also returns nil once isCancelled, which may be nil, reports true.
func (o sessionOutput) waitForSpaceUnless(isCancelled func() bool) error {
	if err := o.session.flushOutput(); err != nil {
		return err
	}
	c, account := o.connection, o.session.batch.Account
	maxUndeliveredSize := getSendCapacity(c.Conn) * 3 / 4
	excessSize := getUndeliveredSize(c.Conn) - maxUndeliveredSize
	if excessSize <= 0 && !c.hasOutputFailed {
		return nil
	}
	account.SetSendingSize(excessSize)
	defer account.SetSendingSize(0)
	return c.runOutput(func() error { return c.waitForDelivery(maxUndeliveredSize, isCancelled) })
}

// Write waits for the acknowledgement of the first reply after a pause; see abandonmentMonitor.detectPause.
func (c *limitedConnection) Write(data []byte) (count int, _ error) {
	pausedAt := c.abandonment.getUnconfirmedPause()
	c.freeOutputSize -= len(data)
	err := c.runOutput(func() (err error) {
		if count, err = c.Conn.Write(data); err != nil || pausedAt.IsZero() {
			return err
		}
		if err = c.waitForDelivery(0, nil); err == nil {
			c.abandonment.confirmClient(pausedAt)
		}
		return err
	})
	return count, err
}

// runOutput runs send, which blocks on the client, under the write deadline. After one failure, all later calls fail.
func (c *limitedConnection) runOutput(send func() error) (err error) {
	if c.hasOutputFailed {
		return net.ErrClosed
	} else if c.ctx.Err() == nil {
		_ = c.SetWriteDeadline(time.Now().Add(transferTimeout))
	}
	if c.backlogBudget == nil || !c.isAuthenticated() {
		err = send()
	} else {
		err = c.sendWithBacklog(send)
	}
	c.hasOutputFailed = err != nil
	return err
}

// waitForDelivery waits until the client's TCP has acknowledged all output but maxUndeliveredSize bytes, or isCancelled reports true.
func (c *limitedConnection) waitForDelivery(maxUndeliveredSize int, isCancelled func() bool) error {
	previousSize := 0
	for interval := minDeliveryPollInterval; ; interval = min(2*interval, maxDeliveryPollInterval) {
		size := getUndeliveredSize(c.Conn)
		// An empty write reports a reset, a local closure or the write deadline.
		if _, err := unwrapTLS(c.Conn).Write(nil); err != nil || size <= maxUndeliveredSize || isCancelled != nil && isCancelled() {
			return err
		} else if size < previousSize {
			c.renewWriteDeadline()
		}
		previousSize = size
		time.Sleep(interval)
	}
}
