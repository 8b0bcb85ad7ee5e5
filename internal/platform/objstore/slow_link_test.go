package objstore_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

// slowLinkStore takes the body of a put at *bytesPerSecond.
type slowLinkStore struct {
	objstore.Store
	scheduler      sched.Scheduler
	bytesPerSecond *int
}

func (s slowLinkStore) PutIfVersion(name string, data []byte, expected objstore.Version, deadline time.Time) error {
	duration := time.Duration(len(data)) * time.Second / time.Duration(*s.bytesPerSecond)
	if remaining := deadline.Sub(s.scheduler.Now()); duration > remaining {
		s.scheduler.Sleep(remaining)
		return sched.ErrTimeout
	}
	s.scheduler.Sleep(duration)
	return s.Store.PutIfVersion(name, data, expected, deadline)
}

func TestLargePutsSucceedOnSlowLink(t *testing.T) {
	data := make([]byte, 64<<20)
	for _, bytesPerSecond := range []int{10e6 / 8, 2e6 / 8} {
		runSimulated(t, func(f clientFixture) {
			client, callCount := objstore.NewClient(slowLinkStore{f.store, f, &bytesPerSecond}, f, nil, objstore.ClientOptions{}), 0
			putObject := func() error {
				callCount++
				deadline := f.Now().Add(time.Minute + client.GetExtraPutTime(int64(len(data))))
				return client.PutVerified(objstore.PriorityUpload, fmt.Sprint(callCount), data, deadline)
			}
			for putObject() != nil {
				if callCount > 5 {
					t.Fatalf("%d calls failed at %d bytes per second", callCount, bytesPerSecond)
				}
			}
			requireNoError(t, putObject())
			bytesPerSecond = 100 << 20
			if requireNoError(t, putObject()); client.GetExtraPutTime(int64(len(data))) != 0 {
				t.Error("puts keep their extra time on a fast link")
			}
		})
	}
}

func TestKnownIssueVerySlowLinkUploadsNothing(t *testing.T) {
	data := make([]byte, 64<<20)
	testcheck.ExpectTriggeredFailure(t, "no attempt stores an object of 64 MiB", func(isVerySlow bool) (hasFailed bool) {
		bytesPerSecond := int(2e6 / 8)
		if isVerySlow {
			bytesPerSecond /= 4
		}
		runSimulated(t, func(f clientFixture) {
			client := objstore.NewClient(slowLinkStore{f.store, f, &bytesPerSecond}, f, nil, objstore.ClientOptions{})
			hasFailed = true
			for callIndex := 0; callIndex < 10 && hasFailed; callIndex++ {
				deadline := f.Now().Add(time.Minute + client.GetExtraPutTime(int64(len(data))))
				hasFailed = client.PutVerified(objstore.PriorityUpload, fmt.Sprint(callIndex), data, deadline) != nil
			}
		})
		return hasFailed
	})
}

func TestOutageGivesPutsNoExtraTime(t *testing.T) {
	runSimulated(t, func(f clientFixture) {
		data, bytesPerSecond := make([]byte, 4<<20), 1
		client := objstore.NewClient(slowLinkStore{f.store, f, &bytesPerSecond}, f, nil, objstore.ClientOptions{})
		f.store.SetFaults(objstore.Faults{IsDown: true})
		err := client.PutVerified(objstore.PriorityUpload, "large", data, f.Now().Add(time.Minute))
		if extraTime := client.GetExtraPutTime(int64(len(data))); err == nil || extraTime != 0 {
			t.Errorf("the put gave error %v and %s of extra time, expected a failure and none", err, extraTime)
		}
	})
}
