package multiraft_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
)

func newRandomValue(size int) string {
	value := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	return string(value)
}

func listRangeKeys(count int) (keys []string, boundaries []keyspace.Key) {
	for index := range count {
		keys = append(keys, fmt.Sprintf("k%03d", index))
		boundaries = append(boundaries, keyspace.Key(keys[index]))
	}
	return keys, boundaries
}

func TestMovesAfterASplitCopyEachKeyOnce(t *testing.T) {
	const rangeCount, valueSize, sentMetric = 16, 64 << 10, "tierkv_snapshot_sent_bytes_total"
	runCluster(t, nodetest.Options{NodeCount: 4}, func(c testCluster) {
		keys, boundaries := listRangeKeys(rangeCount)
		c.PutValue(newRandomValue(valueSize), keys...)
		c.SplitAt(boundaries...)
		from, to, sentBytes := c.findFollower().GetNodeID(), c.listSpareNodes(leftKey)[0], c.SumMetric(sentMetric)
		for _, key := range boundaries {
			c.RequireNoError(c.changeReplicas(key, c.planMove(key, from, to)))
		}
		if addedBytes := c.SumMetric(sentMetric) - sentBytes; addedBytes > 2*rangeCount*valueSize {
			t.Errorf("the moves sent %v bytes for %d bytes of values", addedBytes, rangeCount*valueSize)
		}
	})
}

func TestSnapshotsCompleteOverASlowLink(t *testing.T) {
	const rangeCount, valueSize, bytesPerSecond = 6, 3 << 20, 256 << 10
	tuning := shortLog
	tuning.Raft.MaintenanceInterval = 0
	runCluster(t, nodetest.Options{Tuning: tuning}, func(c testCluster) {
		keys, boundaries := listRangeKeys(rangeCount)
		c.SplitAt(boundaries...)
		follower := c.findFollower()
		c.KillNode(follower)
		c.Sleep(time.Second)
		c.PutValue(newRandomValue(valueSize), keys...)
		c.Sleep(quietPeriod)
		c.SetLinkFaults(nodetest.LinkFaults{ResponseBytesPerSecond: bytesPerSecond}, follower, c.Nodes...)
		receivedBytes := follower.Traffic.ReceivedBytes
		c.StartNode(follower)
		c.WaitUntil("the transfer is half done", func() bool { return follower.Traffic.ReceivedBytes-receivedBytes > rangeCount*valueSize/2 })
		// Late heartbeats cause a brief suspicion, while the chunks keep arriving.
		c.SetLinkFaults(nodetest.LinkFaults{ResponseBytesPerSecond: bytesPerSecond, Delay: time.Second}, follower, c.Nodes...)
		c.Sleep(1500 * time.Millisecond)
		c.SetLinkFaults(nodetest.LinkFaults{ResponseBytesPerSecond: bytesPerSecond}, follower, c.Nodes...)
		c.WaitUntil("the follower has caught up", func() bool { return follower.IsReady() })
		if addedBytes := follower.Traffic.ReceivedBytes - receivedBytes; addedBytes > rangeCount*valueSize*5/4 {
			t.Errorf("the follower received %d bytes for %d bytes of values", addedBytes, rangeCount*valueSize)
		}
		c.SetLinkFaults(nodetest.LinkFaults{}, follower, c.Nodes...)
	})
}

func TestNewWritesDoNotProlongACatchUp(t *testing.T) {
	const rangeCount, bytesPerSecond = 24, 64 << 10
	runCluster(t, nodetest.Options{Settings: []string{"snapshot_rate=64KiB"}}, func(c testCluster) {
		keys, boundaries := listRangeKeys(rangeCount)
		c.SplitAt(boundaries...)
		follower := c.findFollower()
		c.KillNode(follower)
		c.Sleep(time.Second)
		c.PutValue(newRandomValue(bytesPerSecond), keys...)
		c.StartNode(follower)
		// The backlog alone takes one second for each range, if one node leads them all.
		startTime := c.Now()
		for deadline := startTime.Add(rangeCount * time.Second * 5 / 4); !follower.IsReady(); c.Sleep(time.Second) {
			if c.Now().After(deadline) {
				t.Fatal("the follower is still behind")
			}
			c.PutValue(newRandomValue(6*bytesPerSecond/rangeCount), keys...)
		}
		if duration := c.Now().Sub(startTime); duration < rangeCount*time.Second/4 {
			t.Errorf("the follower caught up in %s, which exceeds snapshot_rate", duration)
		}
	})
}

// restartBehind restarts a follower that lacks one value of valueSize bytes in each of rangeCount ranges.
func (c testCluster) restartBehind(rangeCount, valueSize int) *nodetest.Member {
	keys, boundaries := listRangeKeys(rangeCount)
	c.SplitAt(boundaries...)
	follower := c.findFollower()
	c.KillNode(follower)
	c.Sleep(5 * time.Second)
	c.PutValue(newRandomValue(valueSize), keys...)
	c.StartNode(follower)
	return follower
}

// reportQueueDelay stands in for load, since simulated tasks take no time.
func (c testCluster) reportQueueDelay(delay time.Duration, isBusy func(*nodetest.Member) bool) {
	for _, member := range c.Nodes {
		if controller := member.GetAdmission(); controller != nil && isBusy(member) {
			controller.ObserveQueueDelay(c.Now(), delay)
		}
	}
}

func TestReturnedNodeRelievesOverloadedPeersWhileItCatchesUp(t *testing.T) {
	const rangeCount = 60
	runCluster(t, nodetest.Options{Settings: []string{"snapshot_rate=64KiB"}}, func(c testCluster) {
		c.SetSetting("auto_balance", "true")
		follower := c.restartBehind(rangeCount, 64<<10)
		startTime := c.Now()
		for ; follower.GetHost() == nil || follower.GetHost().GetNodeLoad().LeaderCount < rangeCount/10 && !follower.IsReady(); c.Sleep(50 * time.Millisecond) {
			c.reportQueueDelay(60*time.Millisecond, func(member *nodetest.Member) bool { return member != follower })
		}
		leadDelay := c.Now().Sub(startTime)
		c.WaitUntil("the follower has caught up", follower.IsReady)
		if duration := c.Now().Sub(startTime); leadDelay > duration*3/4 {
			t.Errorf("the node got its leaderships after %s of a catch-up of %s", leadDelay, duration)
		}
	})
}

// The backlog takes 6 s at snapshot_rate, and 24 s at the quarter that any busy node keeps for transfers.
func TestBusyNodesDoNotProlongACatchUp(t *testing.T) {
	const rangeCount, maxDuration = 24, 30 * time.Second
	for name, test := range map[string]struct {
		isReceiverBusy bool
		writeBytes     int
	}{"receiver": {true, 0}, "sender": {false, 0}, "sender with writes": {false, 1 << 10}} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, nodetest.Options{Settings: []string{"snapshot_rate=64KiB"}}, func(c testCluster) {
				follower := c.restartBehind(rangeCount, 16<<10)
				keys, _ := listRangeKeys(rangeCount)
				startTime := c.Now()
				for index := 0; !follower.IsReady(); index++ {
					if c.Now().Sub(startTime) > maxDuration {
						t.Fatalf("the follower is still behind after %s", maxDuration)
					}
					c.reportQueueDelay(40*time.Millisecond, func(member *nodetest.Member) bool { return (member == follower) == test.isReceiverBusy })
					if c.Sleep(50 * time.Millisecond); test.writeBytes > 0 {
						c.PutValue(newRandomValue(test.writeBytes), keys[index%rangeCount])
					}
				}
			})
		})
	}
}

func TestReturnedNodeRegainsItsLeadersFromOverloadedPeers(t *testing.T) {
	const rangeCount = 60
	runCluster(t, nodetest.Options{Settings: []string{"snapshot_rate=64KiB"}}, func(c testCluster) {
		c.SetSetting("auto_balance", "true")
		follower := c.restartBehind(rangeCount, 16<<10)
		for deadline := c.Now().Add(20 * time.Second); c.Now().Before(deadline); c.Sleep(50 * time.Millisecond) {
			c.reportQueueDelay(60*time.Millisecond, func(member *nodetest.Member) bool { return member != follower })
		}
		if count := follower.GetHost().GetNodeLoad().LeaderCount; count < rangeCount*3/10 {
			t.Errorf("after 20 s the returned node leads %d of %d ranges", count, rangeCount)
		}
	})
}
