package node_test

import (
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/admin"
	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/nodetest"
	"github.com/curlew-grid/tierkv/internal/objstore"
	"github.com/curlew-grid/tierkv/internal/tiering"
	"github.com/curlew-grid/tierkv/internal/vfs"
)

func TestNodeWithAnotherBucketUploadsNothing(t *testing.T) {
	for _, test := range []struct {
		name       string
		startNodes func(*nodetest.Cluster)
	}{
		{"all nodes restart", func(c *nodetest.Cluster) { restartNodes(c, c.Nodes...) }},
		{"one node restarts", func(c *nodetest.Cluster) {
			restartNodes(c, c.Nodes[0])
			c.RequireNoError(admin.DrainNodes(c.Router, []keyspace.NodeID{c.Nodes[1].GetNodeID(), c.Nodes[2].GetNodeID()}, nil, c.GetDeadline()))
		}},
		{"a new node joins", func(c *nodetest.Cluster) {
			c.KillNode(c.Nodes[0])
			c.Nodes[0].Disk = vfs.NewMemory(c.Process)
			c.StartNode(c.Nodes[0])
			c.Sleep(time.Minute)
			c.RequireNoError(admin.DrainNodes(c.Router, []keyspace.NodeID{c.Nodes[1].GetNodeID(), c.Nodes[2].GetNodeID()}, nil, c.GetDeadline()))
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
		text += problem.Summary
	}
	return text
}
