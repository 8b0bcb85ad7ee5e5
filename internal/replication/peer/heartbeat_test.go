package peer

import (
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/storage/diskbudget"
)

func TestPausedNodeIsSuspectedAndSuspectsNobody(t *testing.T) {
	runThreeNodes(t, func(cluster *testCluster, a, b, _ *testNode) {
		a.events, b.events = nil, nil
		b.process.Pause()
		cluster.process.Sleep(DefaultSuspicionTimeout + time.Millisecond)
		cluster.requireTrue(!a.IsAlive(b.id), "a paused node is alive after the timeout")
		cluster.process.Sleep(time.Minute)
		b.process.Resume()
		cluster.process.Sleep(settleTime)
		cluster.requireTrue(slices.Equal(a.events, []testEvent{{b.id, Suspected}, {b.id, Alive}}), "the observer has events %v", a.events)
		cluster.requireTrue(len(b.events) == 0, "the paused node has events %v", b.events)
	})
}

func TestOneWayPartitionIsSuspectedOnBothSides(t *testing.T) {
	runThreeNodes(t, func(cluster *testCluster, a, b, c *testNode) {
		cluster.blockedLinks[link{a.id, b.id}] = true
		cluster.process.Sleep(2 * DefaultSuspicionTimeout)
		cluster.requireTrue(!a.IsAlive(b.id) && !b.IsAlive(a.id), "one side of the partition considers the other alive")
		cluster.requireTrue(c.IsAlive(a.id) && c.IsAlive(b.id), "the third node suspects a peer")
	})
}

func TestSlowLinkStaysAlive(t *testing.T) {
	runThreeNodes(t, func(cluster *testCluster, a, b, _ *testNode) {
		a.events, cluster.maxDelay = nil, 150*time.Millisecond
		cluster.process.Sleep(time.Minute)
		cluster.requireTrue(!a.hasEvent(b.id, Suspected), "a delay of up to %v caused suspicion", cluster.maxDelay)
	})
}

func TestDisconnectSuspectsAtOnceAndRestartIsReported(t *testing.T) {
	runThreeNodes(t, func(cluster *testCluster, a, b, _ *testNode) {
		a.events = nil
		cluster.killNodes(b)
		a.HandleDisconnect(b.address)
		cluster.requireTrue(!a.IsAlive(b.id), "a disconnected node is alive")
		cluster.startNodes(b)
		cluster.requireTrue(slices.Equal(a.events, []testEvent{{b.id, Suspected}, {b.id, Restarted}, {b.id, Alive}}), "events are %v", a.events)
	})
}

func TestHealthTravelsAndStalledDiskIsSuspected(t *testing.T) {
	runThreeNodes(t, func(cluster *testCluster, a, b, _ *testNode) {
		for _, health := range []Health{{Disk: diskbudget.AtLimit, IsLeaving: true}, {IsDiskStalled: true}, {}} {
			b.health = health
			cluster.process.Sleep(2 * DefaultHeartbeatInterval)
			cluster.requireTrue(a.GetHealth(b.id) == health, "health is %+v, expected %+v", a.GetHealth(b.id), health)
			cluster.requireTrue(a.IsAlive(b.id) != health.IsDiskStalled, "IsAlive is %t with health %+v", a.IsAlive(b.id), health)
		}
	})
}

func TestNodeReturnsAtNewAddress(t *testing.T) {
	runThreeNodes(t, func(cluster *testCluster, a, b, c *testNode) {
		cluster.setBucketDown(true)
		cluster.killNodes(b)
		b.address = "second"
		cluster.startNodes(b)
		cluster.requireTrue(a.GetAddress(b.id) == b.address && a.IsAlive(b.id), "the address is %q", a.GetAddress(b.id))

		// Each of the two now has an outdated address for the other from SetAddresses.
		cluster.killNodes(a)
		a.address = "third"
		cluster.startNodes(a)
		cluster.requireConfirmed(a, b, c)
	})
}

func TestHeartbeatsRunOnlyWhileNeeded(t *testing.T) {
	runThreeNodes(t, func(cluster *testCluster, a, b, c *testNode) {
		b.SetPeers(nil)
		c.SetPeers(nil)
		cluster.process.Sleep(settleTime)
		cluster.requireTrue(a.IsAlive(b.id), "a node does not answer heartbeats from outside its peer list")

		a.SetPeers(nil)
		cluster.killNodes(b)
		cluster.startNodes(b)
		b.SetPeers([]keyspace.NodeID{})
		b.acknowledgeWrite(c)
		cluster.requireTrue(len(c.payloads) == 1, "%d payloads arrived from a former peer", len(c.payloads))
		cluster.process.Sleep(settleTime)
		cluster.frameCount = 0
		cluster.process.Sleep(settleTime)
		cluster.requireTrue(cluster.frameCount == 0, "nodes without peers sent %d frames", cluster.frameCount)
	})
}

func TestWrongSuspicionExtendsTimeoutTemporarily(t *testing.T) {
	runThreeNodes(t, func(cluster *testCluster, a, b, _ *testNode) {
		isSuspectedAfterPause := func(duration time.Duration) bool {
			a.events = nil
			b.process.Pause()
			cluster.process.Sleep(duration)
			b.process.Resume()
			cluster.process.Sleep(time.Second)
			return a.hasEvent(b.id, Suspected)
		}
		cluster.requireTrue(isSuspectedAfterPause(time.Second), "the first pause caused no suspicion")
		cluster.requireTrue(!isSuspectedAfterPause(time.Second), "a second pause of the same length caused suspicion")
		cluster.requireTrue(isSuspectedAfterPause((maxExtendedTimeouts+1)*DefaultSuspicionTimeout), "a pause beyond the longest timeout caused no suspicion")
		cluster.process.Sleep(extensionTimeouts * DefaultSuspicionTimeout)
		cluster.requireTrue(isSuspectedAfterPause(time.Second), "the extension did not expire")
	})
}
