package peer

import (
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/platform/admission"
)

func TestOnlyOverloadDelaysSuspicion(t *testing.T) {
	const longestTimeout = maxExtendedTimeouts * DefaultSuspicionTimeout
	overloaded := admission.DelayRange{Low: time.Second, High: time.Second}
	for name, test := range map[string]struct {
		observerDelay, pausedDelay admission.DelayRange
		expectedTimeout            time.Duration
	}{
		"one stall":           {admission.DelayRange{High: time.Second}, admission.DelayRange{High: time.Second}, DefaultSuspicionTimeout},
		"overloaded peer":     {admission.DelayRange{}, overloaded, longestTimeout},
		"overloaded observer": {overloaded, admission.DelayRange{}, longestTimeout},
	} {
		runThreeNodes(t, func(cluster *testCluster, a, b, _ *testNode) {
			a.health.QueueDelay, b.health.QueueDelay = test.observerDelay, test.pausedDelay
			cluster.process.Sleep(time.Second)
			b.process.Pause()
			cluster.process.Sleep(test.expectedTimeout - 2*DefaultHeartbeatInterval)
			cluster.requireTrue(a.IsAlive(b.id), "%s: the node is suspected before %v", name, test.expectedTimeout)
			cluster.process.Sleep(2*DefaultHeartbeatInterval + time.Millisecond)
			cluster.requireTrue(!a.IsAlive(b.id), "%s: the node is alive after %v", name, test.expectedTimeout)
			a.health.QueueDelay = overloaded
			cluster.process.Sleep(time.Second)
			cluster.requireTrue(!a.IsAlive(b.id), "%s: a later overload has ended the suspicion", name)
		})
	}
}

func TestKnownIssueOverloadDelaysFailover(t *testing.T) {
	testcheck.ExpectTriggeredFailure(t, "a paused node is not suspected after 1 s", func(isOverloaded bool) (hasFailed bool) {
		runThreeNodes(t, func(cluster *testCluster, observer, paused, _ *testNode) {
			if isOverloaded {
				paused.health.QueueDelay = admission.DelayRange{Low: time.Second, High: time.Second}
			}
			cluster.process.Sleep(time.Second)
			paused.process.Pause()
			cluster.process.Sleep(2 * DefaultSuspicionTimeout)
			hasFailed = observer.IsAlive(paused.id)
		})
		return hasFailed
	})
}
