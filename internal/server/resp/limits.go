package resp

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/memorybudget"
)

const (
	// maxConnectionCount applies if the memory limit, less nodeMemorySize, has connectionMemorySize for each connection.
	// That covers its read and write buffers, its stack and its unreserved steps.
	maxConnectionCount                   = 10_000
	nodeMemorySize, connectionMemorySize = 64 << 20, 64 << 10
	// busyConnectionSize is the part of connectionMemorySize that the heap holds.
	busyConnectionSize = 56 << 10
	// The connections beyond 1/compactDivisor of those that the memory allows are compact: they have smaller buffers and fewer unreserved steps.
	compactDivisor, compactWriteBufferSize, compactUnreservedCount = 8, 2 << 10, 4
	// idleTimeout is the longest wait for a command's first byte, and transferTimeout for the rest of it, or for the client to accept a part of a reply.
	idleTimeout     = 10 * time.Minute
	transferTimeout = 30 * time.Second
	// largeBufferBudget bounds the read buffers above commandReader.getBaseSize of all connections together, as does an eighth of the memory limit.
	largeBufferBudget = 512 << 20
	// maxBacklogSize bounds the backlogs of all connections together, as does a sixteenth of the memory limit.
	maxBacklogSize = 256 << 20
	// lingerTimeout lets a client finish sending after a refusal or a shutdown, since closing a socket with unread input discards the replies.
	lingerTimeout = time.Second
	// refusalHandshakeTimeout bounds the TLS handshake of a connection above the limit, which is often reached while the CPUs are busy.
	refusalHandshakeTimeout = 5 * time.Second
)

// limitError is a limit that ends a connection, after a reply that names it.
type limitError string

func (e limitError) Error() string { return string(e) }

// limiter is what a commandReader needs to bound its time and memory.
type limiter interface {
	// setReadTimeout applies to all reads until the next call.
	setReadTimeout(timeout time.Duration)
	// reserveBuffer makes size the connection's share of largeBufferBudget.
	reserveBuffer(size int) error
	// tryReserveBuffer is reserveBuffer for a larger size, without waiting.
	tryReserveBuffer(size int) bool
	// tryReservePipelineBuffer reserves pipelineBufferSize bytes of a separate budget, 1/32 of the memory limit.
	tryReservePipelineBuffer() bool
	releasePipelineBuffer()
}

// limitedConnection implements limiter. When ctx ends, its reads end with the current pipeline, within the multiples of shutdownTimeout in stop.go.
type limitedConnection struct {
	net.Conn
	ctx             context.Context //nolint:containedctx // Read and Write take no context.
	shutdownTimeout time.Duration
	budget          memorybudget.Semaphore
	// maxReservedSize, unless zero, is the capacity of budget. A larger buffer takes the overdraft.
	maxReservedSize int
	// pipelineBudget is nil if there is no limit.
	pipelineBudget memorybudget.Semaphore
	// overdraft lets one connection's buffer grow beyond budget. Otherwise each could hold a part of it and wait for more.
	overdraft    *semaphore.Weighted
	hasOverdraft bool
	// backlog has, in order, all input that was read ahead of the session. A blocked write fills it only once isAuthenticated returns true.
	backlog          [][]byte
	backlogBudget    memorybudget.Semaphore
	spareBacklogSize int64
	isAuthenticated  func() bool
	abandonment      abandonmentMonitor
	// isFirstChunkUnreserved is set while backlog starts with the input of detectPipelineEnd, which cannot wait for backlogBudget.
	isFirstChunkUnreserved bool
	// recordInput is responsebudget.Account.RecordInput.
	recordInput func()
	// recordSlowOutput follows output that has waited for the client for backlogDelay.
	recordSlowOutput func()
	// isInputRefused is set once input has been discarded for lack of backlogBudget.
	isInputRefused bool
	// hasDiscardedInput also covers a stop.
	hasDiscardedInput bool
	// freeOutputSize is a lower bound of the free part of getSendCapacity.
	freeOutputSize  int
	hasOutputFailed bool
	reservedSize    int
	readTimeout     time.Duration
	stopState
}

func (c *limitedConnection) setReadTimeout(timeout time.Duration) {
	c.readTimeout = timeout
	// ctx is checked afterwards, so that this cannot undo the deadline of a shutdown.
	if _ = c.SetReadDeadline(time.Now().Add(timeout)); c.ctx.Err() != nil {
		c.interruptTransfers()
	}
}

// Read names only the timeout of an incomplete command. A pooled client would take a message on an idle connection for its next reply.
func (c *limitedConnection) Read(buffer []byte) (int, error) {
	startTime := time.Now()
	count, err := c.readInput(buffer)
	c.abandonment.recordRead(startTime, count)
	if errors.Is(err, os.ErrDeadlineExceeded) && c.readTimeout == transferTimeout && c.ctx.Err() == nil {
		err = limitError(fmt.Sprintf("the command did not arrive within %s", transferTimeout))
	}
	return count, err
}

func (c *limitedConnection) reserveBuffer(size int) error {
	if size <= c.reservedSize {
		if c.hasOverdraft {
			c.overdraft.Release(1)
		}
		if size < c.reservedSize {
			c.budget.Release(int64(c.reservedSize - size))
		}
		c.reservedSize, c.hasOverdraft = size, false
		return nil
	} else if c.hasOverdraft || c.tryReserveBuffer(size) {
		return nil
	}
	// shutdownTimeout is the timeout of a command.
	ctx, cancel := context.WithTimeout(context.Background(), c.shutdownTimeout)
	defer cancel()
	defer c.cancelAtTransferDeadline(cancel)()
	var err error
	if c.reservedSize > 0 || size > c.maxReservedSize && c.maxReservedSize > 0 {
		err = c.overdraft.Acquire(ctx, 1)
		c.hasOverdraft = err == nil
	} else if err = c.budget.Acquire(ctx, int64(size)); err == nil {
		c.reservedSize = size
	}
	if err != nil && c.ctx.Err() == nil {
		return limitError("the node's memory for large commands is in use")
	}
	return err
}

func (c *limitedConnection) tryReserveBuffer(size int) bool {
	isReserved := !c.hasOverdraft && c.budget.TryAcquire(int64(size-c.reservedSize))
	if isReserved {
		c.reservedSize = size
	}
	return isReserved
}

func (c *limitedConnection) tryReservePipelineBuffer() bool {
	return c.pipelineBudget == nil || c.pipelineBudget.TryAcquire(pipelineBufferSize)
}

func (c *limitedConnection) releasePipelineBuffer() {
	if c.pipelineBudget != nil {
		c.pipelineBudget.Release(pipelineBufferSize)
	}
}

// getLargeBufferBudget takes a zero memoryLimit for none. The smallest limit admits one largest value, since each later stage copies it.
func getLargeBufferBudget(memoryLimit int64) int64 {
	if memoryLimit == 0 {
		return largeBufferBudget
	}
	const minBudget, minMemoryLimit = kv.MaxValueSize * 3 / 2, 128 << 20
	return max(minBudget, min(minBudget+(memoryLimit-minMemoryLimit)/4, memoryLimit/8, largeBufferBudget))
}

// getConnectionLimit takes a zero memoryLimit for none.
func getConnectionLimit(memoryLimit int64) int64 {
	if memoryLimit == 0 {
		return maxConnectionCount
	}
	return min(countAffordableConnections(memoryLimit), maxConnectionCount)
}

func countAffordableConnections(memoryLimit int64) int64 {
	return max(memoryLimit-nodeMemorySize, memoryLimit/2) / connectionMemorySize
}

// isCompactConnection takes the number of connections with the new one, and a zero memoryLimit for none.
func isCompactConnection(connectionCount, memoryLimit int64) bool {
	return memoryLimit > 0 && connectionCount > countAffordableConnections(memoryLimit)/compactDivisor
}

// discardInput ends the output and then reads until the client closes, for at least lingerTimeout. A closed socket answers
// input with a reset, which discards replies. So it continues while some are undelivered, and at a stop or after errBacklogFull also while the client sends.
func (c *limitedConnection) discardInput() {
	if halfCloser, canClose := c.Conn.(interface{ CloseWrite() error }); canClose {
		_ = halfCloser.CloseWrite()
	}
	for startTime := time.Now(); ; {
		_ = c.SetReadDeadline(time.Now().Add(lingerTimeout))
		count, err := io.Copy(io.Discard, c.Conn)
		deadline := c.getStopDeadline()
		isActive := count > 0 && (!deadline.IsZero() || c.isInputRefused)
		if getUndeliveredSize(c.Conn) > 0 {
			if isActive = true; !deadline.IsZero() {
				deadline = c.getTransferDeadline()
			}
		}
		if !errors.Is(err, os.ErrDeadlineExceeded) || !isActive || time.Now().After(cmp.Or(deadline, startTime.Add(transferTimeout))) {
			return
		}
	}
}

// refuseConnection answers a connection above getConnectionLimit as Redis does.
// refusalCount counts the refusals in progress, whose handshakes take memory.
func refuseConnection(connection net.Conn, refusalCount *atomic.Int64) {
	const maxSlowRefusalCount = 128
	defer connection.Close()
	defer refusalCount.Add(-1)
	handshakeTimeout := refusalHandshakeTimeout
	if refusalCount.Add(1) > maxSlowRefusalCount {
		handshakeTimeout = lingerTimeout
	}
	// TLS counts a record whose write has timed out, so the client would fail to decrypt the closing alert. The write does not block.
	_ = connection.SetReadDeadline(time.Now().Add(handshakeTimeout))
	_ = connection.SetWriteDeadline(time.Now().Add(transferTimeout))
	if _, err := io.WriteString(connection, "-ERR max number of clients reached\r\n"); err != nil {
		return
	}
	_ = connection.SetReadDeadline(time.Now().Add(lingerTimeout))
	_, _ = io.Copy(io.Discard, connection)
}
