package server

import (
	"context"
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"

	tierkvv1 "github.com/curlew-grid/tierkv/api/tierkv/v1"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/routing/responsebudget"
)

func TestRefusalsBeyondTheRetentionBudgetGoToHandlersAndPauseTheConnection(t *testing.T) {
	const maxRetainedCount, timeout = 300, 30 * time.Second
	testcheck.RunInBubble(t, func(t *testing.T) {
		budget, pending := &refusalBudget{maxRetainedCount: maxRetainedCount}, &pendingRefusals{finished: make(chan struct{}, 1)}
		retainedCount := 0
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		for range maxRetainedCount {
			callContext, err := budget.refuseCall(ctx, pending, errOverloadedWrite)
			if err != nil {
				retainedCount++
			} else if err = receiveUnlessRefused(callContext, func(any) error { return nil }, nil); !errors.Is(err, errOverloadedWrite) {
				t.Fatalf("the handler returns %v, expected the refusal", err)
			}
		}
		if expected := maxRetainedCount * int(retentionBurstDuration) / int(timeout); retainedCount < expected || retainedCount > expected+1 {
			t.Errorf("%d calls were refused in the tap, expected %d", retainedCount, expected)
		}
		isReading := make(chan struct{})
		go func() {
			pending.waitForCapacity()
			close(isReading)
		}()
		synctest.Wait()
		select {
		case <-isReading:
			t.Error("the connection reads on while its refusals are pending")
		default:
		}
		cancel()
		<-isReading
	})
}

func TestLargeFramesWaitUntilRefusedCallHasEnded(t *testing.T) {
	testcheck.RunInBubble(t, func(t *testing.T) {
		socket, remote := net.Pipe()
		defer remote.Close()
		acceptor := connectionAcceptor{budget: responsebudget.New(sched.NewReal(), 0), writeBudget: &writeBudget{capacity: 1}, batchGetBudget: new(writeBudget)}
		accepted, _, err := acceptor.ServerHandshake(socket)
		testcheck.RequireNoError(t, err)
		connection := accepted.(*grpcConnection)
		ctx, endCall := context.WithCancel(t.Context())
		connection.writes.openCall(ctx, tierkvv1.KV_Put_FullMethodName, 1)
		time.AfterFunc(time.Second, endCall)
		startTime := time.Now()
		if connection.frames.recordData(1, maxSingleWriteSize+1); time.Since(startTime) != time.Second {
			t.Errorf("the reader continued after %s, expected 1s", time.Since(startTime))
		}
	})
}
