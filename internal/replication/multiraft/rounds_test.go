package multiraft_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
)

const testRoundPeriod = 20 * time.Millisecond

// runPacedCluster gives both workers of each node a range, and paces their rounds while *period is not zero.
func runPacedCluster(t *testing.T, test func(c testCluster, keys []keyspace.Key, period *time.Duration)) {
	var period time.Duration
	var options nodetest.Options
	options.Tuning.Raft.GetRoundPeriod = func() time.Duration { return period }
	runCluster(t, options, func(c testCluster) {
		keys := []keyspace.Key{"a", "b", "c", "d"}
		c.SplitAt(keys...)
		for _, key := range keys {
			c.PutValue("value", string(key))
		}
		period = testRoundPeriod
		c.Sleep(time.Second)
		test(c, keys, &period)
	})
}

func TestPacedWorkersShareOneSyncPerPeriod(t *testing.T) {
	const putCount, putInterval, syncMetric = 1000, time.Millisecond, "tierkv_wal_syncs_total"
	runPacedCluster(t, func(c testCluster, keys []keyspace.Key, _ *time.Duration) {
		startTime, startCount, completedCount := c.Now(), c.SumMetric(syncMetric), 0
		for index := range putCount {
			c.Go(func() {
				c.PutValue("value", fmt.Sprint(keys[index%len(keys)], index))
				completedCount++
			})
			c.Sleep(putInterval)
		}
		c.WaitUntil("all puts are acknowledged", func() bool { return completedCount == putCount })
		// Each worker starts its first round at once.
		maxSyncCount := len(c.Nodes) * int(c.Now().Sub(startTime)/testRoundPeriod+3)
		if syncCount := int(c.SumMetric(syncMetric) - startCount); syncCount == 0 || syncCount > maxSyncCount {
			t.Errorf("%d puts took %d syncs, expected 1 to %d", putCount, syncCount, maxSyncCount)
		}
	})
}

// A worker that has no event after its pause ends no round, so it must not be the one that releases another's output.
func TestPacedOutputWaitsAtMostOnePeriod(t *testing.T) {
	runPacedCluster(t, func(c testCluster, keys []keyspace.Key, period *time.Duration) {
		measureMaxLatency := func() (latency time.Duration) {
			for index := range 100 {
				startTime := c.Now()
				c.PutValue("value", string(keys[index%len(keys)]))
				latency = max(latency, c.Now().Sub(startTime))
			}
			return latency
		}
		pacedLatency := measureMaxLatency()
		*period = 0
		c.Sleep(time.Second)
		// A put passes three rounds, and may wait for the start and for the end of each one's period.
		if latency := measureMaxLatency(); pacedLatency <= latency || pacedLatency > latency+6*testRoundPeriod {
			t.Errorf("the slowest put took %v in paced rounds, expected up to 6 periods more than the %v without", pacedLatency, latency)
		}
	})
}
