package bench

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

func TestProbesOfWaitingChangesShareOneRate(t *testing.T) {
	for changeCount, expectedRate := range map[int]int64{1: 2000, 2: 4000, 30: 4000} {
		synctest.Test(t, func(t *testing.T) {
			j := newJob(newMemoryStore(storeDefects{}), testOptions.fillDefaults())
			var changes sync.WaitGroup
			for index := range changeCount {
				changes.Go(func() {
					j.probeBoundary(t.Context(), keyspace.Key(fmt.Sprintf("m/%04d/a", index)), func() { time.Sleep(time.Second) })
				})
			}
			changes.Wait()
			if count := j.probePutCount.Load(); count < expectedRate*9/10 || count > expectedRate*11/10 {
				t.Errorf("%d changes of 1 s sent %d probes, expected about %d", changeCount, count, expectedRate)
			}
		})
	}
}
