// Package resp serves the Redis protocol, versions 2 and 3, on top of a router.
//
// The commands of a pipeline run as one batch. Those that name the same key keep their order; the others run concurrently.
package resp

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/server/audit"
	"github.com/curlew-grid/tierkv/internal/server/auth"
)

const (
	// DefaultTimeout bounds the retries of a command.
	DefaultTimeout = 10 * time.Second
	// StopTimeout bounds Serve after the end of its context, with DefaultTimeout.
	StopTimeout = stopTimeoutFactor*DefaultTimeout + 2*lingerTimeout
	// acceptBackoff follows a failed accept, such as one at the limit of open files.
	acceptBackoff = 100 * time.Millisecond
	// inputCopyCount covers a buffered write and its forwarded copies.
	inputCopyCount = 2
)

// Serve accepts connections until ctx ends. Then it answers the commands in progress, closes the listener and the connections, and returns.
// With an authenticator, listener is a TLS listener and every session must authenticate; nil gives every session all rights.
// Audit records go to the logger of audit.NewContext in ctx.
func Serve(ctx context.Context, listener net.Listener, clusterRouter *router.Router, timeout time.Duration, authenticator *auth.Authenticator) error {
	var pauses pauseMonitor
	pauseContext, stopPauseChecks := context.WithCancel(context.WithoutCancel(ctx))
	defer stopPauseChecks()
	var sessionCount atomic.Int64
	go pauses.runChecks(pauseContext, &sessionCount)
	return serveSessions(ctx, listener, clusterRouter, timeout, authenticator, &pauses, &sessionCount)
}

// serveSessions is Serve, and keeps sessionCount current. With nil for pauses, it detects no pause of the process.
func serveSessions(
	ctx context.Context, listener net.Listener, clusterRouter *router.Router, timeout time.Duration, authenticator *auth.Authenticator,
	pauses *pauseMonitor, sessionCount *atomic.Int64,
) error {
	var sessions sync.WaitGroup
	var refusalCount atomic.Int64
	memoryLimit := clusterRouter.GetForwardingBudget().GetMemoryLimit()
	nodeBudget, scheduler := clusterRouter.GetForwardingBudget().GetNodeBudget(), clusterRouter.GetScheduler()
	budget, overdraft := nodeBudget.NewSemaphore(scheduler, inputCopyCount, getLargeBufferBudget(memoryLimit)), semaphore.NewWeighted(1)
	backlogSize := getMemoryShare(clusterRouter, 16, maxBacklogSize)
	backlogBudget := nodeBudget.NewSemaphore(scheduler, 1, backlogSize)
	pinBudgetSize := getMemoryShare(clusterRouter, 32, maxPinBudgetSize)
	pinBudget := semaphore.NewWeighted(pinBudgetSize)
	writeBudget := newWriteBudget(getWriteMemoryShare(memoryLimit, 16, maxWriteBudgetSize))
	writeBudget.total = nodeBudget.NewSemaphore(scheduler, inputCopyCount, writeBudget.totalSize)
	pipelineBudget := nodeBudget.NewSemaphore(scheduler, 1, getWriteMemoryShare(memoryLimit, 32, maxConnectionCount*pipelineBufferSize))
	connections := nodeBudget.NewConnectionCounter(busyConnectionSize, authenticator != nil)
	defer sessions.Wait()
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	for {
		connection, err := listener.Accept()
		switch {
		case err == nil && sessionCount.Load() >= connections.GetLimit(getConnectionLimit(nodeBudget.ScaleLimit(memoryLimit))):
			sessions.Go(func() { refuseConnection(connection, &refusalCount) })
		case err == nil:
			isCompact := isCompactConnection(sessionCount.Add(1), nodeBudget.ScaleBuffer(memoryLimit))
			connections.Add(1)
			sessions.Go(func() {
				defer sessionCount.Add(-1)
				defer connections.Add(-1)
				// Closing a TLS connection can block.
				account := clusterRouter.GetForwardingBudget().OpenAccount(func() { go connection.Close() })
				defer account.Close()
				limited := &limitedConnection{
					Conn: connection, ctx: ctx, shutdownTimeout: timeout, budget: budget, overdraft: overdraft, backlogBudget: backlogBudget,
					spareBacklogSize: backlogSize / 2, pipelineBudget: pipelineBudget, maxReservedSize: int(getLargeBufferBudget(memoryLimit)),
				}
				limited.abandonment.pauses = pauses
				commands := newBatch(clusterRouter, account, timeout)
				commands.PinBudget, commands.MaxPinnedSize, commands.writes.budget = pinBudget, int(pinBudgetSize/2), writeBudget
				commands.writes.isCompact = isCompact
				serveConnection(limited, commands, authenticator)
			})
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		default:
			time.Sleep(acceptBackoff)
		}
	}
}

func serveConnection(connection *limitedConnection, commands *batch, authenticator *auth.Authenticator) {
	defer connection.Close()
	isInterrupted := make(chan struct{})
	stopInterrupt := context.AfterFunc(connection.ctx, func() {
		connection.interruptTransfers()
		close(isInterrupted)
	})
	commands.GetStopDeadline = connection.getStopDeadline
	connection.recordInput = commands.Account.RecordInput
	connection.recordSlowOutput = func() { commands.writes.hasWaitedForClient = true }
	connection.abandonment.connection, connection.abandonment.readTimeout = connection.Conn, commands.Timeout
	connection.abandonment.establishedAt = time.Now().Add(-getTimeSinceOutput(connection.Conn))
	commands.IsAbandoned = connection.abandonment.areReadsAbandoned
	commands.checkConnection, commands.Authorize = connection.abandonment.checkRequest, connection.abandonment.checkRequest
	s := newSession(connection, connection, commands)
	s.detectPipelineEnd, commands.Output = connection.detectPipelineEnd, sessionOutput{s, connection}
	s.inspectInput = connection.inspectInput
	commands.Flush = func() {
		if s.flushOutput() == nil {
			connection.readAheadIfStalled()
		}
	}
	connection.isAuthenticated = func() bool { return s.login == nil || s.login.timer == nil }
	s.recorder = audit.Recorder{
		Logger: audit.FindLogger(connection.ctx), Protocol: "resp", RemoteAddress: connection.RemoteAddr().String(),
	}
	if authenticator == nil {
		s.serveCommands()
	} else {
		s.serveWithAuthentication(connection.Conn, authenticator)
	}
	isShuttingDown := !stopInterrupt()
	if isShuttingDown {
		<-isInterrupted
	}
	if connection.releaseBacklog(); s.reader.hasPipelineBuffer {
		connection.releasePipelineBuffer()
	}
	if _ = connection.reserveBuffer(0); s.isClosing || isShuttingDown {
		connection.discardInput()
	}
}
