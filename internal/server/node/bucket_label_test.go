package node_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/tiering"
)

func TestNodeWithAnotherBucketUploadsNothing(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	for _, test := range []struct {
		name       string
		startNodes func(*nodetest.Cluster)
	}{
		{"all nodes restart", func(c *nodetest.Cluster) { restartNodes(c, c.Nodes...) }},
		{"one node restarts", func(c *nodetest.Cluster) {
			restartNodes(c, c.Nodes[0])
			drainOthers(c)
		}},
		{"a new node joins", func(c *nodetest.Cluster) {
			c.KillNode(c.Nodes[0])
			c.Nodes[0].Disk = vfs.NewMemory(c.Process)
			c.StartNode(c.Nodes[0])
			c.Sleep(time.Minute)
			drainOthers(c)
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
				c.PutValue("cold", "a")
				c.EvictAll()
				clusterBucket := c.Bucket
				c.Bucket = objstore.NewMemory(c.Process)
				test.startNodes(c)

				c.WaitUntil("status names the wrong bucket", func() bool { return strings.Contains(getProblemText(c), "not the cluster's bucket") })
				c.PutValue("hot", "b")
				if _, err := tiering.TierSpan(c.Router, keyspace.UserSpan, true, c.Now().Add(time.Minute)); err == nil || len(c.ListDataObjects()) > 0 {
					t.Fatalf("tiering returned %v and the wrong bucket holds %v, expected an error and no data object", err, c.ListDataObjects())
				}
				if response := c.GetKey("a"); response.GetError() == nil || !strings.Contains(response.GetError().Error(), "not the cluster's bucket") {
					t.Fatalf("a cold get returned %v, expected an error that names the wrong bucket", response.GetError())
				}

				c.Bucket = clusterBucket
				restartNodes(c, c.Nodes...)
				c.EvictAll()
				c.RequireIntact()
			})
		})
	}
}

func drainOthers(c *nodetest.Cluster) {
	nodeIDs := []keyspace.NodeID{c.Nodes[1].GetNodeID(), c.Nodes[2].GetNodeID()}
	c.RequireNoError(admin.DrainNodes(c.Router, nodeIDs, nil, c.GetDeadline()))
}

// An object server that restarts without its disk serves an empty bucket, until it restarts with it.
func TestBucketThatBecomesEmptyReceivesNoData(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		c.PutValue("cold", "a")
		c.EvictAll()
		c.PutValue("hot", "b")
		original := c.Bucket.Clone()
		for _, object := range original.ListObjects("") {
			c.RequireNoError(c.Bucket.Delete([]string{object.Name}, c.GetDeadline()))
		}
		c.WaitUntil("status names the label", func() bool { return strings.Contains(getProblemText(c), "/label-") })
		_, err := tiering.TierSpan(c.Router, keyspace.UserSpan, true, c.Now().Add(time.Minute))
		if err == nil || len(c.ListDataObjects()) > 0 {
			t.Fatalf("tiering returned %v and stored %v, expected an error and no object", err, c.ListDataObjects())
		}
		for _, object := range original.ListObjects("") {
			data, err := original.Get(object.Name, 0, -1, c.GetDeadline())
			c.RequireNoError(errors.Join(err, c.Bucket.Put(object.Name, data, c.GetDeadline())))
		}
		c.WaitUntil("status has no problem", func() bool { return getProblemText(c) == "" })
		c.EvictAll()
		c.RequireIntact()
	})
}

// A copy of the bucket has the label. The output of a compaction would be stored only there.
func TestNodeWithCopyOfBucketUploadsNothing(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		for _, key := range []string{"a", "b"} {
			c.PutValue("cold", key)
			c.EvictAll()
		}
		c.Sleep(3 * time.Second)
		c.KillNode(c.Nodes[0])
		c.Sleep(3 * time.Second)
		clusterBucket := c.Bucket
		c.Bucket = clusterBucket.Clone()
		c.StartNode(c.Nodes[0])
		c.Sleep(6 * time.Second)
		drainOthers(c)
		c.Sleep(time.Minute)
		_, err := tiering.CompactSpan(c.Router, keyspace.UserSpan, c.Now().Add(time.Minute))
		if text := getProblemText(c); err == nil || !strings.Contains(text, "different copies of the bucket") {
			t.Errorf("the compaction returned %v and status reports %q, expected both to fail", err, text)
		}
		c.Bucket = clusterBucket
		restartNodes(c, c.Nodes[0])
		c.CollectGarbage()
		c.EvictAll()
		c.RequireIntact()
	})
}

// During an outage of the cluster's bucket the comparison has no result.
func TestNodeWithUncomparedBucketCompactsNothing(t *testing.T) {
	options := nodetest.Options{Settings: []string{"auto_balance=false"}}
	options.Tuning.Tiering.MaxRunCount = 4
	nodetest.Run(t, options, func(c *nodetest.Cluster) {
		for _, key := range []string{"a", "z"} {
			c.PutValue("cold", key)
			c.EvictAll()
		}
		c.Sleep(5 * time.Second)
		clusterBucket, member := c.Bucket, c.Nodes[2]
		c.Bucket = clusterBucket.Clone()
		clusterBucket.SetFaults(objstore.Faults{IsDown: true})
		restartNodes(c, member)
		c.Sleep(time.Second)
		request := nodeapi.TransferRequest{NodeID: member.GetNodeID()}
		_, err := router.CallRange(c.Router, nodeapi.TransferLeadership, "a", request, c.GetDeadline())
		c.RequireNoError(err)
		if _, err := tiering.CompactSpan(c.Router, keyspace.UserSpan, c.Now().Add(time.Minute)); err == nil {
			t.Error("a compaction into the copy was committed")
		}
		if len(c.ListDataObjects()) <= 2 {
			t.Error("no compaction has stored its output in the copy")
		}
		for _, key := range []string{"b", "c", "d", "e", "f"} {
			c.PutValue("hot", "0", key)
			if _, err := tiering.TierSpan(c.Router, keyspace.UserSpan, false, c.Now().Add(time.Minute)); err == nil {
				t.Error("an upload to the copy was committed")
			}
		}
		c.Sleep(time.Minute)
		c.Bucket = clusterBucket
		clusterBucket.SetFaults(objstore.Faults{})
		restartNodes(c, member)
		c.Sleep(time.Minute)
		c.CollectGarbage()
		c.EvictAll()
		c.RequireIntact()
	})
}

func restartNodes(c *nodetest.Cluster, members ...*nodetest.Member) {
	for _, member := range members {
		c.KillNode(member)
		c.StartNode(member)
	}
	c.RequireNoError(admin.WaitUntilRestartable(c.Router, func(error) {}, c.GetDeadline()))
}

func getProblemText(c *nodetest.Cluster) (text string) {
	status, err := admin.GetStatus(c.Router, c.GetDeadline())
	c.RequireNoError(err)
	for _, problem := range status.ListProblems() {
		text += problem.Summary + " " + problem.Cause
	}
	return text
}
