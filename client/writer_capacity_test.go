package client

import (
	"context"
	"errors"
	"hash/maphash"
	"testing"
	"testing/synctest"

	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/routing/router"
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

// The caller waits for no result, but for an older caller that has been woken and has not run yet.
func TestCloseEndsWaitForCapacity(t *testing.T) {
	testcheck.RunInBubble(t, func(t *testing.T) {
		w := &Writer{options: WriterOptions{MaxPending: 1, MaxPendingBytes: 1000}, keySeed: maphash.MakeSeed(), renewal: new(router.DeadlineRenewal)}
		w.waitingSizes.PushBack(1)
		result := make(chan error, 1)
		go func() { result <- w.Put(t.Context(), []byte("key"), nil, 0) }()
		synctest.Wait()
		if err := w.Close(); err != nil {
			t.Fatal(err)
		}
		if synctest.Wait(); len(result) == 0 {
			t.Fatal("Put still waits for capacity after Close")
		}
		if err := <-result; !errors.Is(err, ErrUnavailable) {
			t.Errorf("Put returned %v, expected ErrUnavailable", err)
		}
	})
}
