package client

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
)

func TestSmallWritesLeaveCapacityToWaitingLargeWrite(t *testing.T) {
	testcheck.RunInBubble(t, func(t *testing.T) {
		w := &Writer{options: WriterOptions{MaxPending: 100, MaxPendingBytes: 1000}, pendingCount: 1, pendingBytes: 500}
		startCaller := func(ctx context.Context, size int) <-chan error {
			result := make(chan error, 1)
			go func() {
				w.mutex.Lock()
				defer w.mutex.Unlock()
				result <- w.waitForCapacity(ctx, size)
			}()
			synctest.Wait()
			return result
		}
		largeContext, cancelLarge := context.WithCancel(t.Context())
		large, small := startCaller(largeContext, 900), startCaller(t.Context(), 10)
		if len(large)+len(small) > 0 {
			t.Error("a small write has passed the large one that waits for capacity")
		}
		if cancelLarge(); <-large == nil || <-small != nil {
			t.Error("expected the cancelled write to fail, and the small one to continue")
		}
	})
}
