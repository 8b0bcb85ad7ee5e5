package multiraft_test

import (
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/multiraft"
)

// maxDelayedPutLatency covers the wake-ups of a put in a node that delayWorkers has slowed down.
const maxDelayedPutLatency = 40 * time.Millisecond

// delayedSignal makes events wait for their worker.
type delayedSignal struct {
	sched.Signal
	scheduler sched.Scheduler
}

func (s delayedSignal) Wait(deadline time.Time) bool {
	defer s.scheduler.Sleep(5 * time.Millisecond)
	return s.Signal.Wait(deadline)
}

// beginSlowCollection puts member into a mark phase that never ends, in which its workers are behind.
func (c testCluster) beginSlowCollection(member *nodetest.Member) {
	manager := member.GetHost().(interface{ GetManager() *multiraft.Manager }).GetManager()
	manager.Scheduler.(*sched.Process).SetMarkingHeap(true)
	manager.WrapWorkerSignals(func(signal sched.Signal) sched.Signal { return delayedSignal{signal, manager.Scheduler} })
}

// putFor writes leftKey for duration. It returns the longest latency, and the longest time for which member applied none of those writes.
func (c testCluster) putFor(duration time.Duration, member *nodetest.Member) (maxLatency, maxStall time.Duration) {
	progressTime, appliedIndex := c.Now(), keyspace.LogIndex(0)
	for endTime := c.Now().Add(duration); c.Now().Before(endTime); c.Sleep(time.Millisecond) {
		startTime := c.Now()
		c.PutValue("value", leftKey)
		maxLatency, maxStall = max(maxLatency, c.Now().Sub(startTime)), max(maxStall, c.Now().Sub(progressTime))
		if status, _ := member.GetHost().GetReplica(leftID); status.AppliedIndex != appliedIndex {
			progressTime, appliedIndex = c.Now(), status.AppliedIndex
		}
	}
	return maxLatency, maxStall
}

func TestCollectingFollowerPostponesAppendsBriefly(t *testing.T) {
	runCluster(t, nodetest.Options{}, func(c testCluster) {
		follower := c.findFollower()
		c.beginSlowCollection(follower)
		latency, stall := c.putFor(1500*time.Millisecond, follower)
		if latency > maxDelayedPutLatency || stall < 200*time.Millisecond || stall > 300*time.Millisecond {
			t.Errorf("a put took up to %v and the follower stalled for %v, expected at most %v and about 250 ms", latency, stall, maxDelayedPutLatency)
		}
		if _, stall = c.putFor(2*time.Second, follower); stall > maxDelayedPutLatency {
			t.Errorf("the follower stalled for %v later in the same collection, expected at most %v", stall, maxDelayedPutLatency)
		}
	})
}

func TestCollectingLeaderPostponesNoResponse(t *testing.T) {
	runCluster(t, nodetest.Options{}, func(c testCluster) {
		leader := c.findMember(c.describeRange(leftKey).Leader)
		c.beginSlowCollection(leader)
		latency, _ := c.putFor(200*time.Millisecond, leader)
		startTime := c.Now()
		c.GetKey(leftKey)
		if latency = max(latency, c.Now().Sub(startTime)); latency > maxDelayedPutLatency {
			t.Errorf("a call took %v, expected at most %v", latency, maxDelayedPutLatency)
		}
	})
}

func TestFollowerThatMajoritiesNeedPostponesNothing(t *testing.T) {
	runCluster(t, nodetest.Options{}, func(c testCluster) {
		leaderID, follower := c.describeRange(leftKey).Leader, c.findFollower()
		for _, member := range c.Nodes {
			if member != follower && member.GetNodeID() != leaderID {
				c.KillNode(member)
				defer c.StartNode(member)
			}
		}
		c.Sleep(5 * time.Second)
		c.beginSlowCollection(follower)
		if latency, _ := c.putFor(time.Second, follower); latency > maxDelayedPutLatency {
			t.Errorf("a put took %v, expected at most %v", latency, maxDelayedPutLatency)
		}
	})
}
