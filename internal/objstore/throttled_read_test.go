package objstore_test

import (
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/objstore"
	"github.com/curlew-grid/tierkv/internal/sched"
)

func TestThrottledReadsOfAFastStoreAreServedInTurn(t *testing.T) {
	runSimulated(t, func(f clientFixture) {
		const rate, readerCount, readCount = 200, 512, 6400
		f.store.SetFaults(objstore.Faults{LatencyP50: 200 * time.Microsecond, Throttle: rate})
		startTime := f.Now()
		requireNoError(t, sched.RunParallel(f, readCount, readerCount, func(int) error { return f.getObject(objstore.PriorityRead, 6*time.Second) }))
		if elapsed, expected := f.Now().Sub(startTime), readCount*time.Second/rate; elapsed > expected*11/10 {
			t.Errorf("%d reads took %s, expected %s", readCount, elapsed, expected)
		}
	})
}

func TestStoreThatThrottlesAllReadsGetsTheRateOfAnOutage(t *testing.T) {
	requireOutageRate(t, objstore.ErrThrottled)
}
