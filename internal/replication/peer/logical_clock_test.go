package peer

import (
	"testing"
	"time"
)

func TestHeartbeatsAlignLogicalClocksWithoutDrift(t *testing.T) {
	runThreeNodes(t, func(cluster *testCluster, a, b, c *testNode) {
		const advance = 365 * 24 * time.Hour
		source := a.options.Scheduler
		source.GetLogicalClock().AdvanceTime(source.Now(), source.Now().Add(advance))
		cluster.process.Sleep(time.Minute)
		for _, node := range []*testNode{a, b, c} {
			now := node.options.Scheduler.Now()
			actual := node.options.Scheduler.GetLogicalClock().GetTime(now).Sub(now)
			// A receiver stays behind by the shortest network delay, and must never get ahead.
			isAligned := actual <= advance && actual > advance-time.Millisecond
			cluster.requireTrue(isAligned, "node %d is ahead by %s, expected %s", node.id, actual, advance)
		}
	})
}
