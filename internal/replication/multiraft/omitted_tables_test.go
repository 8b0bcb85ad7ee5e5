package multiraft_test

import (
	"log/slog"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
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
	holder = c.findFollower()
	c.uploadGeneration(func() { c.PutValue("uploaded", "e") })
	for _, member := range c.Nodes {
		if member != holder {
			_, err := router.CallNode(c.Router, nodeapi.EvictSpan, member.GetNodeID(), nodeapi.EvictRequest{Span: keyspace.UserSpan}, c.GetDeadline())
			c.RequireNoError(err)
		}
	}
	target = c.AddNode()
	c.WaitUntil("the node is ready", target.IsReady)
	c.Sleep(quietPeriod)
	c.deleteNewestObject()
	return holder, target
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

func TestKnownIssueRemovedReplicaDeletesLastCopies(t *testing.T) {
	testcheck.ExpectTriggeredFailure(t, "the key is unreadable", func(isHolderSilent bool) (hasFailed bool) {
		nodetest.Run(t, nodetest.Options{LogLevel: slog.LevelError + 1, Settings: []string{"auto_balance=false"}}, func(cluster *nodetest.Cluster) {
			c := testCluster{cluster, t}
			holder, target := c.loseObjectOfOneHolder()
			if isHolderSilent {
				c.PauseNode(holder)
			}
			c.RequireNoError(admin.MoveReplica(c.Router, leftID, holder.GetNodeID(), target.GetNodeID(), c.GetDeadline()))
			c.ResumeNode(holder)
			c.Sleep(time.Minute)
			hasFailed = c.Router.Execute(kv.Request{Kind: kv.KindGet, Key: []byte("e")}, c.Now().Add(30*time.Second)).Status != kv.StatusOK
		})
		return hasFailed
	})
}
