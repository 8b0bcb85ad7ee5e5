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

// refusingStore answers each get after a round trip. Unless err is nil, it fails those of the names that start with "refused".
type refusingStore struct {
	objstore.Store
	scheduler sched.Scheduler
	err       error
	getCount  int
}

func (s *refusingStore) Get(name string, _, _ int64, _ time.Time) ([]byte, error) {
	s.getCount++
	s.scheduler.Sleep(time.Millisecond)
	if strings.HasPrefix(name, "refused") {
		return nil, s.err
	}
	return nil, nil
}

// requireOutageRate fails if a client whose gets all fail with failure sends more GETs than it has readers.
func requireOutageRate(t *testing.T, failure error) {
	const readerCount, outageDuration = 1000, 20 * time.Second
	for _, objectCount := range []int{1, readerCount} {
		runSimulated(t, func(f clientFixture) {
			store := &refusingStore{Store: f.store, scheduler: f, err: failure}
			client, endTime := objstore.NewClient(store, f, nil, objstore.ClientOptions{}), f.Now().Add(outageDuration)
			requireNoError(t, sched.RunParallel(f, readerCount, readerCount, func(index int) error {
				for ; f.Now().Before(endTime); f.Sleep(time.Second) {
					_, _ = readExtent(client, fmt.Sprint("refused", index%objectCount), 0, -1, endTime)
				}
				return nil
			}))
			if store.getCount > readerCount {
				t.Errorf("%d GETs of %d objects with the error %q, expected at most %d", store.getCount, objectCount, failure, readerCount)
			}
		})
	}
}

func TestOutageLimitsTheRequestRate(t *testing.T) {
	requireOutageRate(t, errors.New("bad gateway"))
	requireOutageRate(t, objstore.ErrMisconfigured)
}

func TestRefusalsFailNoReadThatTheStoreWouldServe(t *testing.T) {
	runSimulated(t, func(f clientFixture) {
		store := &refusingStore{Store: f.store, scheduler: f, err: objstore.ErrMisconfigured}
		client := objstore.NewClient(store, f, nil, objstore.ClientOptions{})
		readObject := func(name string, timeout time.Duration) error {
			_, err := readExtent(client, name, 0, -1, f.Now().Add(timeout))
			return err
		}
		openBreaker := func() {
			for range 100 {
				if err := readObject("refused", time.Second); !errors.Is(err, objstore.ErrMisconfigured) {
					t.Errorf("a refused read gave %v, expected ErrMisconfigured", err)
				}
			}
		}
		openBreaker()
		requireNoError(t, readObject("other", 5*time.Millisecond))
		openBreaker()
		store.err = nil
		requireNoError(t, readObject("refused", time.Second))
	})
}

// GetAttributes serves the label, unless its name starts with "refused".
func (s *refusingStore) GetAttributes(name string, deadline time.Time) (objstore.Attributes, error) {
	_, err := s.Get(name, 0, 0, deadline)
	return objstore.Attributes{}, err
}

// readRefusedObjects starts 100 readers of 10,000 refused objects, and returns their store and client.
func readRefusedObjects(f clientFixture, labelName string, endTime time.Time) (*refusingStore, *objstore.Client) {
	store := &refusingStore{Store: f.store, scheduler: f, err: objstore.ErrMisconfigured}
	client := objstore.NewClient(store, f, nil, objstore.ClientOptions{GetLabelName: func() string { return labelName }})
	for range 100 {
		f.Go(func() {
			for ; f.Now().Before(endTime); f.Sleep(50 * time.Millisecond) {
				_, _ = readExtent(client, fmt.Sprint("refused", f.Random().IntN(10_000)), 0, -1, endTime)
			}
		})
	}
	return store, client
}

func TestManyRefusedObjectsDelayNoOtherRead(t *testing.T) {
	runSimulated(t, func(f clientFixture) {
		endTime := f.Now().Add(5 * time.Second)
		_, client := readRefusedObjects(f, "label", endTime)
		for ; f.Now().Before(endTime); f.Sleep(330 * time.Millisecond) {
			_, err := readExtent(client, "other", 0, -1, f.Now().Add(10*time.Millisecond))
			requireNoError(t, err)
		}
	})
}

func TestRefusedLabelLimitsTheRequestRate(t *testing.T) {
	runSimulated(t, func(f clientFixture) {
		store, _ := readRefusedObjects(f, "refused-label", f.Now().Add(20*time.Second))
		if f.Sleep(21 * time.Second); store.getCount > 300 {
			t.Errorf("%d requests in 20 s, expected at most 300", store.getCount)
		}
	})
}

// periodicStore has capacity in the first half of each 50 ms from startTime on, like a rate limit whose tokens others take.
type periodicStore struct {
	objstore.Store
	scheduler sched.Scheduler
	startTime time.Time
}

func (s *periodicStore) GetAttributes(string, time.Time) (objstore.Attributes, error) {
	if elapsed := s.scheduler.Now().Sub(s.startTime); elapsed < 0 || elapsed%(50*time.Millisecond) >= 25*time.Millisecond {
		return objstore.Attributes{}, objstore.ErrThrottled
	}
	return objstore.Attributes{}, nil
}

func TestProbesDoNotKeepThePhaseOfARateLimit(t *testing.T) {
	for phase := time.Duration(0); phase < 50*time.Millisecond; phase += 10 * time.Millisecond {
		runSimulated(t, func(f clientFixture) {
			store := &periodicStore{Store: f.store, scheduler: f, startTime: f.Now().Add(5*time.Second + phase)}
			client := objstore.NewClient(store, f, nil, objstore.ClientOptions{GetLabelName: func() string { return "label" }})
			_, err := client.GetAttributes(objstore.PriorityRead, "object", f.Now().Add(20*time.Second))
			requireNoError(t, err)
		})
	}
}
