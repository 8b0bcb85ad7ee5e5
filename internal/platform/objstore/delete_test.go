package objstore_test

import (
	"errors"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

func TestS3ReportsEachFailedObjectOfBulkDelete(t *testing.T) {
	store := newS3Store(t, startHTTPServer(t, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = fmt.Fprint(writer, "<DeleteResult><Error><Key>b</Key><Code>AccessDenied</Code></Error>",
			"<Error><Key>c</Key><Code>NoSuchKey</Code></Error><Error><Key>d</Key><Code>SlowDown</Code></Error></DeleteResult>")
	})))
	names := []string{"a", "b", "c", "d"}
	failures := objstore.ListDeleteFailures(names, store.Delete(names, getDeadline()))
	if len(failures) != 2 || failures[0].Name != "b" || !errors.Is(failures[0].Err, objstore.ErrMisconfigured) ||
		failures[1].Name != "d" || !errors.Is(failures[1].Err, objstore.ErrThrottled) {
		t.Errorf("the failures are %v, expected a denial of b and throttling of d", failures)
	}
	if err := store.Delete(names[:1], getDeadline()); err == nil || objstore.IsPartialDelete(err) {
		t.Errorf("a response that names other objects gave error %v, expected a failure of the request", err)
	}
}

func TestShardedDeleteReportsOnlyObjectsOfFailedShard(t *testing.T) {
	runSimulated(t, func(f clientFixture) {
		failing, names := objstore.NewMemory(f), []string(nil)
		store := objstore.NewSharded(f, []objstore.Store{objstore.NewMemory(f), failing})
		for index := range 50 {
			names = append(names, fmt.Sprint(index))
			requireNoError(t, store.Put(names[index], nil, time.Time{}))
		}
		failing.SetFaults(objstore.Faults{ErrorRate: 1})
		failures := objstore.ListDeleteFailures(names, store.Delete(names, time.Time{}))
		if expected := len(failing.ListObjects("")); len(failures) != expected {
			t.Errorf("%d objects have failed, expected %d", len(failures), expected)
		}
	})
}

func TestBulkDeletesStayBelowWriteLimitOfS3(t *testing.T) {
	runSimulated(t, func(f clientFixture) {
		const callCount, nameCount, writesPerSecond = 4, 5000, 3500
		startTime := f.Now()
		requireNoError(t, sched.RunParallel(f, callCount, callCount, func(int) error {
			return f.client.Delete(objstore.PriorityCollection, make([]string, nameCount), time.Time{})
		}))
		if rate := callCount * nameCount / f.Now().Sub(startTime).Seconds(); rate > writesPerSecond || rate < writesPerSecond/2 {
			t.Errorf("the client deleted %.0f objects a second, expected %d to %d", rate, writesPerSecond/2, writesPerSecond)
		}
	})
}

func TestClientWithoutAuthorizerDeletesNothing(t *testing.T) {
	runSimulated(t, func(f clientFixture) {
		client := objstore.NewClient(f.store, f, nil, objstore.ClientOptions{})
		if err := client.Delete(objstore.PriorityCollection, []string{"object"}, time.Time{}); err == nil || len(f.store.ListObjects("")) != 1 {
			t.Errorf("the deletion returned %v, expected a refusal that leaves the object", err)
		}
	})
}
