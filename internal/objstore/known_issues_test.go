package objstore_test

import (
	"errors"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/objstore"
	"github.com/curlew-grid/tierkv/internal/sched"
	"github.com/curlew-grid/tierkv/internal/testcheck"
)

// refusingStore fails every get with err, after a round trip.
type refusingStore struct {
	objstore.Store
	scheduler sched.Scheduler
	err       error
}

func (s refusingStore) Get(string, int64, int64, time.Time) ([]byte, error) {
	s.scheduler.Sleep(time.Millisecond)
	return nil, s.err
}

// exceedsOutageRate reports whether a client whose gets all fail with refusal sends more GETs than it has readers.
func exceedsOutageRate(t *testing.T, refusal error) (isExceeded bool) {
	const readerCount, outageDuration = 1000, 20 * time.Second
	runSimulated(t, func(f clientFixture) {
		counter := &getCounter{Store: refusingStore{f.store, f, refusal}}
		f.client = objstore.NewClient(counter, f, nil, objstore.ClientOptions{})
		endTime := f.Now().Add(outageDuration)
		requireNoError(t, sched.RunParallel(f, readerCount, readerCount, func(int) error {
			for ; f.Now().Before(endTime); f.Sleep(time.Second) {
				_ = f.getObject(objstore.PriorityRead, endTime.Sub(f.Now()))
			}
			return nil
		}))
		t.Logf("%d GETs in %s with the error %q", counter.getCount, outageDuration, refusal)
		isExceeded = counter.getCount > readerCount
	})
	return isExceeded
}

func TestKnownIssueOutageWithRefusalsHasNoRateLimit(t *testing.T) {
	testcheck.ExpectTriggeredFailure(t, "the client sends more GETs than it has readers", func(isRefusal bool) bool {
		if isRefusal {
			return exceedsOutageRate(t, objstore.ErrMisconfigured)
		}
		return exceedsOutageRate(t, errors.New("bad gateway"))
	})
}
