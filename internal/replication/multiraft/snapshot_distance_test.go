package multiraft_test

import (
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
)

func TestSnapshotChunksGrowDespiteALongRoundTrip(t *testing.T) {
	const valueCount, valueSize, roundTrip = 16, 1 << 20, 220 * time.Millisecond
	tuning := shortLog
	tuning.Raft.MaintenanceInterval = 0
	runCluster(t, nodetest.Options{Tuning: tuning}, func(c testCluster) {
		keys, _ := listRangeKeys(valueCount)
		follower := c.findFollower()
		c.KillNode(follower)
		c.Sleep(time.Second)
		c.PutValue(newRandomValue(valueSize), keys...)
		c.Sleep(quietPeriod)
		c.SetLinkFaults(nodetest.LinkFaults{Delay: roundTrip / 2, LargeResponseDelay: roundTrip}, follower, c.Nodes...)
		startTime, receivedBytes := c.Now(), follower.Traffic.ReceivedBytes
		c.StartNode(follower)
		c.WaitUntil("the values have arrived", func() bool { return follower.Traffic.ReceivedBytes-receivedBytes > valueCount*valueSize*7/8 })
		// Chunks of 64 KiB would take 224 round trips.
		if duration := c.Now().Sub(startTime); duration > 100*roundTrip {
			t.Errorf("the snapshot took %s, expected at most 100 round trips of %s", duration, roundTrip)
		}
		c.SetLinkFaults(nodetest.LinkFaults{}, follower, c.Nodes...)
	})
}

func TestInterruptedSnapshotKeepsItsCompleteTables(t *testing.T) {
	const valueCount, valueSize = 24, 256 << 10
	tuning := shortLog
	tuning.Raft.MaxMemtableSize, tuning.Raft.CompactionInputCount = valueSize, 1000
	runCluster(t, nodetest.Options{Tuning: tuning}, func(c testCluster) {
		keys, _ := listRangeKeys(valueCount)
		follower := c.findFollower()
		c.KillNode(follower)
		for _, key := range keys {
			c.PutValue(newRandomValue(valueSize), key)
			c.Sleep(time.Second)
		}
		c.Sleep(quietPeriod)
		expectedIndex := c.getAppliedIndex(c.findMember(c.describeRange(leftKey).Leader))
		c.SetLinkFaults(nodetest.LinkFaults{IsCut: true}, follower, c.Nodes...)
		c.StartNode(follower)
		// The link needs 24 s for the snapshot, and works for 8 s at a time.
		for range 8 {
			c.SetLinkFaults(nodetest.LinkFaults{ResponseBytesPerSecond: valueSize}, follower, c.Nodes...)
			c.Sleep(8 * time.Second)
			c.SetLinkFaults(nodetest.LinkFaults{IsCut: true}, follower, c.Nodes...)
			c.Sleep(8 * time.Second)
		}
		if index := c.getAppliedIndex(follower); index < expectedIndex {
			t.Errorf("the follower has applied entry %d, expected at least %d", index, expectedIndex)
		}
		c.SetLinkFaults(nodetest.LinkFaults{}, follower, c.Nodes...)
	})
}

func (testCluster) getAppliedIndex(member *nodetest.Member) keyspace.LogIndex {
	status, _ := member.GetHost().GetReplica(leftID)
	return status.AppliedIndex
}
