package server

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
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
