package peer

import (
	"fmt"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

func TestFullClusterCrash(t *testing.T) {
	runThreeNodes(t, func(cluster *testCluster, a, b, c *testNode) {
		b.acknowledgeWrite(a)
		cluster.killNodes(a, b, c)
		cluster.startNodes(a, b)
		cluster.requireUnconfirmed(a)
		cluster.requireUnconfirmed(b)

		cluster.killNodes(a, b)
		cluster.setBucketDown(true)
		cluster.startNodes(b, c)
		cluster.requireUnconfirmed(b)
		cluster.requireUnconfirmed(c)
		cluster.startNodes(a)
		cluster.requireConfirmed(a, b, c)
	})
}

// restoreCopy lets A and B acknowledge a write while C is down, stops them as stopNodes says, and restores an earlier copy of B's disk.
func restoreCopy(cluster *testCluster, isCopyFromEarlierBoot bool, stopNodes func(a, b *testNode)) {
	a, b, c := cluster.nodes[0], cluster.nodes[1], cluster.nodes[2]
	cluster.killNodes(c)
	cluster.process.Sleep(time.Second)
	diskCopy := b.disk
	if isCopyFromEarlierBoot {
		b.process.Kill()
		cluster.startNodes(b)
		cluster.requireConfirmed(b)
	}
	b.acknowledgeWrite(a)
	stopNodes(a, b)
	b.disk, b.volatile = diskCopy, nil
}

func TestBucketExposesRestoredCopy(t *testing.T) {
	stopInOrder := func(first *testNode, delay time.Duration, second *testNode) {
		first.process.Kill()
		first.cluster.process.Sleep(delay)
		second.process.Kill()
	}
	for _, test := range []struct {
		name                  string
		isCopyFromEarlierBoot bool
		stopNodes             func(a, b *testNode)
	}{
		{"boot record", true, func(a, b *testNode) { stopInOrder(a, 0, b) }},
		{"record by the witness", false, func(a, b *testNode) { stopInOrder(b, 300*time.Millisecond, a) }},
		{"own record on losing the witness", false, func(a, b *testNode) { stopInOrder(a, 300*time.Millisecond, b) }},
		{"own periodic record", false, func(a, b *testNode) {
			a.cluster.process.Sleep(republishTimeouts * DefaultSuspicionTimeout)
			stopInOrder(a, 0, b)
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			runThreeNodes(t, func(cluster *testCluster, a, b, c *testNode) {
				restoreCopy(cluster, test.isCopyFromEarlierBoot, test.stopNodes)
				cluster.startNodes(b, c)
				cluster.requireRetired(b)
				cluster.startNodes(a)
				cluster.requireConfirmed(a, c)
			})
		})
	}
}

func TestRestoredCopyNeverOvertakesItsWitness(t *testing.T) {
	for _, isCopyFromEarlierBoot := range []bool{false, true} {
		runThreeNodes(t, func(cluster *testCluster, a, b, c *testNode) {
			restoreCopy(cluster, isCopyFromEarlierBoot, func(a, b *testNode) {
				cluster.setBucketDown(true)
				cluster.process.Sleep(time.Second)
				cluster.killNodes(a, b)
			})
			cluster.startNodes(c)
			for range 20 {
				cluster.startNodes(b)
				cluster.requireUnconfirmed(b)
				b.disk.sequence += 1000
				cluster.killNodes(b)
			}
			cluster.startNodes(a, b)
			cluster.requireRetired(b)
		})
	}
}

func TestRestoredCopyCannotOverwriteWitnessRecord(t *testing.T) {
	runThreeNodes(t, func(cluster *testCluster, a, b, _ *testNode) {
		cluster.setBucketDown(true)
		diskCopy := b.disk
		b.acknowledgeWrite(a)
		cluster.killNodes(b)
		b.disk, a.payloads = diskCopy, nil
		cluster.blockedLinks[link{a.id, b.id}] = true
		cluster.startNodes(b)
		b.acknowledgeWrite(a)
		cluster.requireTrue(len(a.payloads) == 0 && !a.IsAlive(b.id), "the witness accepts a boot that has not verified its record")
		clear(cluster.blockedLinks)
		cluster.process.Sleep(settleTime)
		cluster.requireRetired(b)
	})
}

func TestConfirmationWaitsForDurableRecord(t *testing.T) {
	runThreeNodes(t, func(cluster *testCluster, a, b, _ *testNode) {
		cluster.setBucketDown(true)
		a.saveDelay = 2 * settleTime
		cluster.killNodes(b)
		cluster.startNodes(b)
		cluster.requireUnconfirmed(b)
		cluster.process.Sleep(2 * a.saveDelay)
		cluster.requireConfirmed(b)
	})
}

func TestReachablePeerOverrulesBucket(t *testing.T) {
	runThreeNodes(t, func(cluster *testCluster, a, b, _ *testNode) {
		diskCopy := b.disk
		b.acknowledgeWrite(a)
		cluster.killNodes(b)
		b.disk, cluster.maxDelay = diskCopy, 300*time.Millisecond
		cluster.bucket = objstore.NewMemory(cluster.process)
		cluster.startNodes(b)
		cluster.requireRetired(b)
	})
}

func TestDelayedAcknowledgementOfEarlierBootIsDiscarded(t *testing.T) {
	runThreeNodes(t, func(cluster *testCluster, a, b, _ *testNode) {
		cluster.blockedLinks[link{b.id, a.id}] = true
		b.acknowledgeWrite(a)
		cluster.killNodes(b)
		clear(cluster.blockedLinks)
		cluster.startNodes(b)
		for _, frame := range cluster.heldFrames {
			a.HandleFrame(frame)
		}
		cluster.requireTrue(len(cluster.heldFrames) > 0 && len(a.payloads) == 0, "%d of %d delayed frames were delivered", len(a.payloads), len(cluster.heldFrames))
		cluster.requireTrue(a.IsAlive(b.id), "a delayed frame caused suspicion")
	})
}

func TestWALOlderThanSavedStateRetires(t *testing.T) {
	runThreeNodes(t, func(cluster *testCluster, a, b, c *testNode) {
		b.acknowledgeWrite(a)
		cluster.process.Sleep(time.Second)
		cluster.killNodes(a, b, c)
		cluster.setBucketDown(true)
		b.disk.sequence--
		cluster.startNodes(b)
		cluster.requireRetired(b)
	})
}

func TestCopyFromBeforeFirstBootRecordIsNotConfirmed(t *testing.T) {
	runThreeNodes(t, func(cluster *testCluster, a, _, _ *testNode) {
		options := a.buildOptions()
		options.IsNew, options.Saved, options.RecoveredSequence = false, nil, 0
		restored, err := Start(options)
		cluster.requireTrue(err == nil && !restored.IsConfirmed(nil), "Start returned %v, or confirmed a directory without a boot history", err)
	})
}

func TestCopyFromBeforeOtherNodesJoinedWaits(t *testing.T) {
	runCluster(t, 1, 2, func(cluster *testCluster) {
		a, b := cluster.nodes[0], cluster.nodes[1]
		a.peerIDs = []keyspace.NodeID{}
		cluster.startNodes(a)
		cluster.killNodes(a)
		diskCopy := a.disk
		cluster.startNodes(a, b)
		cluster.killNodes(a, b)

		a.disk = diskCopy
		cluster.setBucketDown(true)
		cluster.startNodes(a)
		cluster.requireTrue(!a.IsConfirmed([]keyspace.NodeID{a.id}), "a sole voter confirmed itself")
		cluster.setBucketDown(false)
		cluster.process.Sleep(settleTime)
		cluster.requireRetired(a)
	})
}

func TestConfirmingVotersMeetEveryMajority(t *testing.T) {
	runCluster(t, 1, 5, func(cluster *testCluster) {
		cluster.startNodes(cluster.nodes...)
		cluster.setBucketDown(true)
		cluster.killNodes(cluster.nodes[0], cluster.nodes[4])
		node := cluster.nodes[0]
		cluster.startNodes(node)
		for _, test := range []struct {
			voters   []keyspace.NodeID
			expected bool
		}{
			{nil, false},
			{[]keyspace.NodeID{1}, false},
			{[]keyspace.NodeID{1, 2}, true},
			{[]keyspace.NodeID{1, 2, 3}, true},
			{[]keyspace.NodeID{1, 2, 5}, false},
			{[]keyspace.NodeID{2, 3, 5}, true},
			{[]keyspace.NodeID{1, 2, 3, 4, 5}, true},
			{[]keyspace.NodeID{1, 2, 3, 5, 6}, false},
		} {
			cluster.requireTrue(node.IsConfirmed(test.voters) == test.expected, "IsConfirmed(%v) is not %t", test.voters, test.expected)
		}
		cluster.requireTrue(node.hasEvent(2, Confirmed), "no Confirmed event in %v", node.events)
	})
}

// runRandomFaults crashes, restarts, pauses and partitions nodes at random times while they write.
func runRandomFaults(cluster *testCluster, nodes []*testNode, checkStep func()) {
	random := cluster.process.Random()
	cluster.lossRate, cluster.maxDelay = 0.2*random.Float64(), time.Duration(1+random.IntN(200))*time.Millisecond
	for range 150 {
		node, other := nodes[random.IntN(len(nodes))], cluster.nodes[random.IntN(len(cluster.nodes))]
		switch action := random.IntN(8); {
		case !node.isRunning():
			node.startProcess()
		case action == 0:
			cluster.killNodes(node)
		case action == 1:
			cluster.blockedLinks[link{node.id, other.id}] = random.IntN(3) == 0
		case action == 2:
			cluster.bucket.SetFaults(objstore.Faults{IsDown: random.IntN(3) == 0, LatencyP50: 30 * time.Millisecond, ErrorRate: 0.1, PartialWriteRate: 0.3})
		case action == 3:
			node.process.Pause()
			cluster.process.GoAfter(time.Duration(random.IntN(2000))*time.Millisecond, node.process.Resume)
		case node.Manager != nil && node != other:
			node.acknowledgeWrite(other)
		}
		cluster.process.Sleep(time.Millisecond << random.IntN(11))
		checkStep()
	}
	cluster.lossRate, cluster.maxDelay = 0, time.Millisecond
	clear(cluster.blockedLinks)
	for _, node := range cluster.nodes {
		if !node.isRunning() {
			node.startProcess()
		}
	}
	cluster.process.Sleep(settleTime)
}

func TestHealthyNodesAreNeverRetired(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runCluster(t, seed, 3+int(seed%3), func(cluster *testCluster) {
				runRandomFaults(cluster, cluster.nodes, func() {
					for _, node := range cluster.nodes {
						cluster.requireTrue(node.retiredReason == nil, "node %d is retired: %v", node.id, node.retiredReason)
					}
				})
				cluster.requireConfirmed(cluster.nodes...)
				for _, node := range cluster.nodes {
					for _, id := range cluster.listNodeIDs() {
						cluster.requireTrue(node.IsAlive(id), "node %d still suspects node %d", node.id, id)
					}
				}
			})
		})
	}
}

func TestCopyFromEarlierBootIsNeverConfirmed(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runCluster(t, seed, 3, func(cluster *testCluster) {
				cluster.startNodes(cluster.nodes...)
				restoreCopy(cluster, true, func(a, b *testNode) { cluster.killNodes(a, b) })
				a, b, c := cluster.nodes[0], cluster.nodes[1], cluster.nodes[2]
				b.Manager = nil
				// In odd seeds the only witness stays down until the end.
				runRandomFaults(cluster, cluster.nodes[seed%2:], func() {
					cluster.requireTrue(b.Manager == nil || !b.IsConfirmed(cluster.listNodeIDs()), "the restored copy is confirmed")
				})
				cluster.requireRetired(b)
				// The others have lost power, and the retired node can no longer confirm them.
				cluster.requireTrue(a.GetRollbackError() == nil && c.GetRollbackError() == nil, "an intact disk counts as old")
				a.ConfirmByOperator()
				c.ConfirmByOperator()
				cluster.setBucketDown(false)
				cluster.process.Sleep(2 * settleTime)
				cluster.requireConfirmed(a, c)
			})
		})
	}
}
