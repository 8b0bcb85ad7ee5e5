package objstore_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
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

// prefixThrottlingStore throttles every read of the objects whose names start with "throttled", until endTime.
type prefixThrottlingStore struct {
	objstore.Store
	scheduler sched.Scheduler
	endTime   time.Time
}

func (s prefixThrottlingStore) Get(name string, offset, length int64, deadline time.Time) ([]byte, error) {
	if strings.HasPrefix(name, "throttled") && s.scheduler.Now().Before(s.endTime) {
		return nil, objstore.ErrThrottled
	}
	return s.Store.Get("object", offset, length, deadline)
}

func TestThrottledObjectsDoNotFailReadsOfOthers(t *testing.T) {
	for _, test := range []struct{ objectCount, readerCount int }{{2, 12}, {2, 600}, {500, 64}, {500, 600}} {
		runSimulated(t, func(f clientFixture) {
			const healthyReaderCount = 8
			f.store.SetFaults(objstore.Faults{LatencyP50: 20 * time.Millisecond})
			endTime := f.Now().Add(30 * time.Second)
			f.client = objstore.NewClient(prefixThrottlingStore{f.store, f, endTime}, f, nil, objstore.ClientOptions{})
			taskCount := healthyReaderCount + test.readerCount
			requireNoError(t, sched.RunParallel(f, taskCount, taskCount, func(index int) (err error) {
				if index < healthyReaderCount {
					for ; err == nil && f.Now().Before(endTime); f.Sleep(50 * time.Millisecond) {
						err = f.getObject(objstore.PriorityRead, 3*time.Second)
					}
					return err
				}
				// The last read starts after endTime, and must succeed.
				for isLast := false; !isLast; {
					isLast = f.Now().After(endTime)
					name := fmt.Sprint("throttled", f.Random().Int64N(int64(test.objectCount)))
					_, err = readExtent(f.client, name, 0, 1, f.Now().Add(10*time.Second))
				}
				return err
			}))
		})
	}
}

// rateLimitedPrefixStore passes the reads of the objects whose names start with "throttled" to limitedStore first.
type rateLimitedPrefixStore struct {
	objstore.Store
	limitedStore objstore.Store
}

func (s rateLimitedPrefixStore) Get(name string, offset, length int64, deadline time.Time) ([]byte, error) {
	if strings.HasPrefix(name, "throttled") {
		if _, err := s.limitedStore.GetAttributes("missing", deadline); errors.Is(err, objstore.ErrThrottled) {
			return nil, err
		}
	}
	return s.Store.Get("object", offset, length, deadline)
}

func TestRateLimitedPrefixDoesNotFailReadsOfOtherObjects(t *testing.T) {
	for _, test := range []struct{ objectCount, readerCount, prefixRate, totalRate int }{
		{4, 64, 5, 0}, {20, 64, 5, 0}, {20, 200, 20, 100}, {5000, 600, 5, 0}, {5000, 600, 30, 0},
	} {
		runSimulated(t, func(f clientFixture) {
			const healthyReaderCount = 8
			limitedStore := objstore.NewMemory(f)
			limitedStore.SetFaults(objstore.Faults{LatencyP50: time.Millisecond, Throttle: test.prefixRate})
			f.store.SetFaults(objstore.Faults{LatencyP50: 20 * time.Millisecond, Throttle: test.totalRate})
			f.client = objstore.NewClient(rateLimitedPrefixStore{f.store, limitedStore}, f, nil, objstore.ClientOptions{})
			endTime, taskCount := f.Now().Add(30*time.Second), healthyReaderCount+test.readerCount
			err := sched.RunParallel(f, taskCount, taskCount, func(index int) (err error) {
				for ; err == nil && f.Now().Before(endTime); f.Sleep(50 * time.Millisecond) {
					if index < healthyReaderCount {
						err = f.getObject(objstore.PriorityRead, 5*time.Second)
					} else {
						_, _ = readExtent(f.client, fmt.Sprint("throttled", f.Random().IntN(test.objectCount)), 0, 1, f.Now().Add(10*time.Second))
					}
				}
				return err
			})
			if err != nil {
				t.Errorf("%+v: %v", test, err)
			}
		})
	}
}

// overloadedPrefixStore fails the reads under "data/0" to "data/7" with err, after latency or at their deadline.
type overloadedPrefixStore struct {
	objstore.Store
	scheduler sched.Scheduler
	latency   time.Duration
	err       error
}

func (s overloadedPrefixStore) Get(name string, offset, length int64, deadline time.Time) ([]byte, error) {
	if name < "data/8" {
		s.scheduler.Sleep(min(s.latency, deadline.Sub(s.scheduler.Now())))
		return nil, s.err
	}
	return s.Store.Get("object", offset, length, deadline)
}

func TestOverloadedPrefixDoesNotDelayOtherReads(t *testing.T) {
	const latency, healthyReaderCount, taskCount = 30 * time.Millisecond, 8, 72
	for _, test := range []struct {
		objectCount int
		latency     time.Duration
		err         error
	}{{2, latency, objstore.ErrThrottled}, {1 << 23, latency, objstore.ErrThrottled}, {2, time.Hour, sched.ErrTimeout}} {
		runSimulated(t, func(f clientFixture) {
			f.store.SetFaults(objstore.Faults{LatencyP50: latency})
			client := objstore.NewClient(overloadedPrefixStore{f.store, f, test.latency, test.err}, f, nil, objstore.ClientOptions{})
			readObject := func(number int) error {
				_, err := readExtent(client, fmt.Sprintf("data/%06x", number), 0, 1, f.Now().Add(10*time.Second))
				return err
			}
			endTime := f.Now().Add(90 * time.Second)
			requireNoError(t, sched.RunParallel(f, taskCount, taskCount, func(index int) error {
				for ; f.Now().Before(endTime); f.Sleep(200 * time.Millisecond) {
					if startTime := f.Now(); index >= healthyReaderCount {
						_ = readObject(f.Random().IntN(test.objectCount))
					} else if err := readObject(1<<23 + f.Random().IntN(1<<23)); err != nil || f.Now().Sub(startTime) > 10*latency {
						return errors.Join(err, fmt.Errorf("%+v: a read of another prefix took %s", test, f.Now().Sub(startTime)))
					}
				}
				return nil
			}))
			if expected := errors.Is(test.err, objstore.ErrThrottled); client.IsThrottled() != expected {
				t.Errorf("%+v: IsThrottled is %t", test, !expected)
			}
			if f.Sleep(10 * time.Second); client.IsThrottled() {
				t.Errorf("%+v: IsThrottled is true 10 s after the last request", test)
			}
		})
	}
}

func TestSporadicThrottlingIsNotReported(t *testing.T) {
	runSimulated(t, func(f clientFixture) {
		const readCount, readerCount = 30_000, 30
		f.store.SetFaults(objstore.Faults{LatencyP50: 30 * time.Millisecond})
		client := objstore.NewClient(sporadicThrottlingStore{f.store, f}, f, nil, objstore.ClientOptions{})
		requireNoError(t, sched.RunParallel(f, readCount, readerCount, func(index int) error {
			if client.IsThrottled() {
				return fmt.Errorf("IsThrottled is true at read %d", index)
			}
			_, err := readExtent(client, fmt.Sprintf("data/%08x", f.Random().Uint32()), 0, 1, time.Time{})
			return err
		}))
	})
}

// sporadicThrottlingStore throttles 2% of reads.
type sporadicThrottlingStore struct {
	objstore.Store
	scheduler sched.Scheduler
}

func (s sporadicThrottlingStore) Get(_ string, offset, length int64, deadline time.Time) ([]byte, error) {
	if s.scheduler.Random().IntN(50) == 0 {
		return nil, objstore.ErrThrottled
	}
	return s.Store.Get("object", offset, length, deadline)
}
