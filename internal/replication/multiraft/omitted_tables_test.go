package multiraft_test

import (
	"log/slog"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

const smallDiskLimit = 4 << 20

func TestMovesToSmallDisksKeepLastCopiesOfLostObject(t *testing.T) {
	for _, latency := range []time.Duration{0, 1500 * time.Millisecond} {
		t.Run(latency.String(), func(t *testing.T) { moveLostObjectToSmallDisks(t, latency) })
	}
}

func moveLostObjectToSmallDisks(t *testing.T, bucketLatency time.Duration) {
	runCluster(t, nodetest.Options{LogLevel: slog.LevelError + 1}, func(c testCluster) {
		sourceIDs := new(c.describeRange(leftKey).Descriptor).ListNodes()
		var targets []*nodetest.Member
		for range sourceIDs {
			target := c.AddNode()
			c.WaitUntil("the node is ready", target.IsReady)
			target.DiskLimit = smallDiskLimit
			c.restartNode(target)
			targets = append(targets, target)
		}
		c.uploadGeneration(func() { c.putUntilFailure("c/", smallDiskLimit) })
		c.Sleep(quietPeriod)
		c.deleteNewestObject()
		c.Bucket.SetFaults(objstore.Faults{LatencyP50: bucketLatency})
		for index, target := range targets {
			c.RequireNoError(admin.MoveReplica(c.Router, leftID, sourceIDs[index], target.GetNodeID(), c.Now().Add(3*time.Minute)))
		}
		c.Bucket.SetFaults(objstore.Faults{})
		c.Sleep(time.Minute)
		c.RequireContents()
	})
}

// loseObjectOfOneHolder returns the only node with hot copies of a lost object, and a new node.
func (c testCluster) loseObjectOfOneHolder() (holder, target *nodetest.Member) {
	c.uploadGeneration(func() { c.PutValue("uploaded", "e", "f", "g", "h") })
	holder, target = c.leaveOneHolder()
	c.deleteNewestObject()
	return holder, target
}

// leaveOneHolder evicts the uploaded tables on all nodes but holder, and adds target.
func (c testCluster) leaveOneHolder() (holder, target *nodetest.Member) {
	holder = c.findFollower()
	c.evictOnOtherNodes(holder)
	target = c.AddNode()
	c.WaitUntil("the node is ready", target.IsReady)
	c.Sleep(quietPeriod)
	return holder, target
}

func (c testCluster) evictOnOtherNodes(holder *nodetest.Member) {
	for _, member := range c.Nodes {
		if member != holder {
			_, err := router.CallNode(c.Router, nodeapi.EvictSpan, member.GetNodeID(), nodeapi.EvictRequest{Span: keyspace.UserSpan}, c.GetDeadline())
			c.RequireNoError(err)
		}
	}
}

func TestMoveOfLastHolderRebuildsLostObject(t *testing.T) {
	for _, outage := range []time.Duration{0, 40 * time.Second} {
		t.Run(outage.String(), func(t *testing.T) {
			runCluster(t, nodetest.Options{LogLevel: slog.LevelError + 1}, func(c testCluster) {
				holder, target := c.loseObjectOfOneHolder()
				c.Bucket.SetFaults(objstore.Faults{IsDown: outage > 0})
				c.GoAfter(outage, func() { c.Bucket.SetFaults(objstore.Faults{}) })
				c.Sleep(outage / 2)
				c.RequireNoError(admin.MoveReplica(c.Router, leftID, holder.GetNodeID(), target.GetNodeID(), c.Now().Add(3*time.Minute)))
				c.Sleep(time.Minute)
				c.EvictAll()
				c.RequireContents()
			})
		})
	}
}
