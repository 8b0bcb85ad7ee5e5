package resp

import (
	"context"
	"errors"
	"os"
	"sync"
	"time"

	"github.com/curlew-grid/tierkv/internal/server/pipeline"
)

// Libraries discard all replies of a pipeline whose connection ends, and their callers then repeat its executed writes.
// So a stopping node answers every command of a pipeline, if only with a refusal. With DefaultTimeout, it
//
//	from 12 s  ends the connections of streaming clients, which resend only their unanswered commands
//	from 15 s  refuses the commands that have not started (pipeline.GetStopGraceEnd)
//	at   22 s  ends the commands in progress
//	at   30 s  ends all transfers
const (
	// stopTimeoutFactor times a command's timeout is how long a stop waits for a client. By default that is transferTimeout.
	stopTimeoutFactor = 3
	// stopInputTimeout is how long a stopping node waits for the next part of a pipeline.
	stopInputTimeout = 250 * time.Millisecond
	// maxPipelinePause extends that wait, from the last input, for a client that pipelines writes. It is below the libraries' default read timeouts.
	maxPipelinePause = 1500 * time.Millisecond
)

type stopState struct {
	stopOnce sync.Once
	stopTime time.Time
	// hasPipelineEnded is set once the client has sent nothing although a reply was outstanding.
	hasPipelineEnded, hasPipelinedWrites bool
	// isLinkSaturated is set once detectStream has found a pipeline that is still arriving.
	isLinkSaturated bool
}

// getStopTime requires that ctx has ended.
func (c *limitedConnection) getStopTime() time.Time {
	c.stopOnce.Do(func() { c.stopTime = time.Now() })
	return c.stopTime
}

// getStopDeadline returns the time by which all commands must end, or zero until ctx has ended.
func (c *limitedConnection) getStopDeadline() time.Time {
	if c.ctx.Err() == nil {
		return time.Time{}
	}
	return c.getStopTime().Add(c.shutdownTimeout * 22 / 10)
}

func (c *limitedConnection) getStopGraceEnd() time.Time {
	return pipeline.GetStopGraceEnd(c.getStopDeadline(), c.shutdownTimeout)
}

// getTransferDeadline requires that ctx has ended.
func (c *limitedConnection) getTransferDeadline() time.Time {
	return c.getStopTime().Add(stopTimeoutFactor * c.shutdownTimeout)
}

func (c *limitedConnection) interruptTransfers() {
	_ = c.SetReadDeadline(time.Now())
	_ = c.SetWriteDeadline(c.getTransferDeadline())
}

// cancelAtTransferDeadline calls cancel when a stop ends the transfers. Its result is that of context.AfterFunc.
func (c *limitedConnection) cancelAtTransferDeadline(cancel context.CancelFunc) func() bool {
	return context.AfterFunc(c.ctx, func() { time.AfterFunc(time.Until(c.getTransferDeadline()), cancel) })
}

// isCommandIncomplete reports whether the session's current read is for the rest of a command.
func (c *limitedConnection) isCommandIncomplete() bool {
	return c.readTimeout != idleTimeout && c.readTimeout != pipelineBufferTimeout
}

// canReadAtStop reports whether a stopping node has or expects more input of the current pipeline.
func (c *limitedConnection) canReadAtStop() bool {
	hasMoreInput := !c.hasPipelineEnded || c.hasBacklog() || c.isCommandIncomplete()
	return hasMoreInput && !c.hasDiscardedInput && time.Now().Before(c.getTransferDeadline())
}

// getPauseTimeout returns how long a stopping node waits for input between two commands.
func (c *limitedConnection) getPauseTimeout() time.Duration {
	if !c.hasPipelinedWrites {
		return stopInputTimeout
	}
	return max(stopInputTimeout, maxPipelinePause-c.abandonment.getTimeSinceRead())
}

// readSocket continues a read that a stop has interrupted. A client can be between two parts of a pipeline even if the first has its replies.
func (c *limitedConnection) readSocket(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if count > 0 || !errors.Is(err, os.ErrDeadlineExceeded) || c.ctx.Err() == nil || !c.canReadAtStop() {
		return count, err
	}
	timeout := c.getPauseTimeout()
	if c.readTimeout == gatherTimeout {
		timeout = stopInputTimeout
	} else if c.isCommandIncomplete() && c.isAuthenticated() {
		timeout = max(timeout, time.Until(c.getStopDeadline()))
	}
	count, err = c.readAtStop(buffer, timeout)
	c.hasPipelineEnded = count == 0
	return count, err
}

// readAtStop renews timeout while the parts of a TLS record arrive.
func (c *limitedConnection) readAtStop(buffer []byte, timeout time.Duration) (count int, err error) {
	for {
		receivedSize := getRecordProgress(c.Conn).receivedSize
		count, err = c.readWithTimeout(buffer, timeout)
		if count > 0 || !errors.Is(err, os.ErrDeadlineExceeded) || getRecordProgress(c.Conn).receivedSize == receivedSize || !c.isAuthenticated() {
			return count, err
		}
	}
}

func (c *limitedConnection) readWithTimeout(buffer []byte, timeout time.Duration) (count int, err error) {
	// The stop interrupts reads once, and may do so after the first new deadline.
	for deadline := time.Now().Add(min(timeout, time.Until(c.getTransferDeadline()))); ; {
		_ = c.SetReadDeadline(deadline)
		if count, err = c.Conn.Read(buffer); count > 0 || !errors.Is(err, os.ErrDeadlineExceeded) || !time.Now().Before(deadline) {
			return count, err
		}
	}
}

// detectPipelineEnd precedes the last replies of a batch. At a stop, a client that sends nothing without them has ended its pipeline.
// It reports true if the session must end, since the client is streaming.
func (c *limitedConnection) detectPipelineEnd(hasUnparsedInput, hasPipelinedWrites bool) (isStream bool) {
	if c.hasPipelinedWrites = c.hasPipelinedWrites || hasPipelinedWrites; c.ctx.Err() == nil || c.hasPipelineEnded || !c.canReadAtStop() {
		return false
	}
	if time.Until(c.getStopGraceEnd()) <= c.shutdownTimeout*3/10 && !c.isLinkSaturated && c.backlogBudget != nil && c.isAuthenticated() {
		isStream = c.detectStream()
	}
	if isStream || c.hasPipelineEnded || hasUnparsedInput || c.hasBacklog() {
		return isStream
	}
	buffer := make([]byte, readBufferSize)
	count, _ := c.readAtStop(buffer, c.getPauseTimeout())
	if c.hasPipelineEnded = count == 0; count > 0 {
		// The backlog can have one empty chunk.
		c.releaseBacklog()
		c.backlog, c.isFirstChunkUnreserved = append(c.backlog, buffer[:count:count]), true
	}
	return false
}

// detectStream reads ahead without a reply. A client that multiplexes callers then runs out of commands, and those in the backlog are its last.
// It reports true, and discards the backlog, if input keeps arriving with its pauses between commands. Those of a pipeline on a slow link are anywhere.
func (c *limitedConnection) detectStream() bool {
	endTime, pauseTimeout := time.Now().Add(c.shutdownTimeout/5), stopInputTimeout
	if c.hasPipelinedWrites {
		pauseTimeout = maxPipelinePause
	}
	// boundaryExcess is the time of the waits after the end of a line and of its TLS record, minus that of the others.
	var boundaryExcess time.Duration
	var waitSign int
	read := func(buffer []byte) (int, error) {
		startTime, earlierDuration := time.Now(), getRecordProgress(c.Conn).insideDuration
		count, err := c.readAtStop(buffer, max(stopInputTimeout, min(pauseTimeout, time.Until(endTime))))
		insideDuration := getRecordProgress(c.Conn).insideDuration - earlierDuration
		if boundaryExcess += time.Duration(waitSign)*(time.Since(startTime)-insideDuration) - insideDuration; count > 0 && buffer[count-1] == '\n' {
			waitSign = 1
		} else {
			waitSign = -1
		}
		return count, err
	}
	for time.Now().Before(endTime) {
		if err := c.readIntoBacklog(read, c.tryReserveChunk); err != nil {
			// Without memory, the next batch tries again.
			c.hasPipelineEnded = !errors.Is(err, errBacklogFull)
			return false
		}
	}
	if c.isLinkSaturated = boundaryExcess < 0; !c.isLinkSaturated {
		c.hasDiscardedInput = true
		c.releaseBacklog()
	}
	return !c.isLinkSaturated
}
