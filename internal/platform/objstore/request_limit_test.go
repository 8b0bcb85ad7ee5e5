package objstore_test

import (
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

// concurrencyRecorder makes each listing take a second.
type concurrencyRecorder struct {
	objstore.Store
	scheduler             sched.Scheduler
	activeCount, maxCount int
}

func (s *concurrencyRecorder) List(string, string, time.Time) ([]objstore.ObjectInfo, string, error) {
	s.activeCount++
	s.maxCount = max(s.maxCount, s.activeCount)
	s.scheduler.Sleep(time.Second)
	s.activeCount--
	return nil, "", nil
}

func TestRequestsInFlightStayWithinMaxRequestCount(t *testing.T) {
	runSimulated(t, func(f clientFixture) {
		const maxRequestCount, callCount = 8, 200
		store := &concurrencyRecorder{Store: f.store, scheduler: f}
		client := objstore.NewClient(store, f, nil, objstore.ClientOptions{MaxRequestCount: maxRequestCount})
		requireNoError(t, sched.RunParallel(f, callCount, callCount, func(int) error {
			_, _, err := client.List(objstore.PriorityRead, "", "", time.Time{})
			return err
		}))
		if store.maxCount != maxRequestCount {
			t.Errorf("%d requests were in flight, expected %d", store.maxCount, maxRequestCount)
		}
	})
}
