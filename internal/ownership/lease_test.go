package ownership_test

import (
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/kv"
	"github.com/curlew-grid/tierkv/internal/nodetest"
	"github.com/curlew-grid/tierkv/internal/objstore"
)

func requireHotKeyStatus(t *testing.T, c *nodetest.Cluster, timeout time.Duration, expected kv.Status) {
	t.Helper()
	response := c.Router.Execute(kv.Request{Kind: kv.KindGet, Key: []byte("hot")}, c.Now().Add(timeout))
	if response.Status != expected {
		t.Fatalf("a get returned %+v, expected the status %v", response, expected)
	}
}

func TestSnapshotsOfAllDisksServeNothing(t *testing.T) {
	for _, hasSystemRange := range []bool{true, false} {
		runWithData(t, func(c *nodetest.Cluster) {
			restored := c.CopyCluster(nodetest.CopyOptions{IsIsolated: true, KeepsAddresses: true})
			c.PutValue("new value", "hot")
			c.Sleep(10 * time.Second)
			killNodes(c, c.Nodes...)
			c.Bucket.SetFaults(objstore.Faults{LatencyP50: 500 * time.Millisecond, LatencyP99: 600 * time.Millisecond})
			if !hasSystemRange {
				restored.StopRanges(keyspace.SystemRangeID)
			}
			startNodes(restored, restored.Nodes...)
			requireHotKeyStatus(t, restored, 30*time.Second, kv.StatusRetry)
		})
	}
}

func TestIsolatedCopyOfRunningClusterAcceptsNoWrite(t *testing.T) {
	runWithData(t, func(c *nodetest.Cluster) {
		copied := c.CopyCluster(nodetest.CopyOptions{IsIsolated: true, KeepsAddresses: true})
		c.Sleep(3 * time.Second)
		c.Bucket.SetFaults(objstore.Faults{LatencyP50: 500 * time.Millisecond, LatencyP99: 600 * time.Millisecond})
		if startNodes(copied, copied.Nodes...); deleteHotKey(copied) == nil {
			t.Error("the copy accepted a write")
		}
	})
}

func TestEitherSystemRangeOrBucketGrantsLeases(t *testing.T) {
	for name, beginOutage := range map[string]func(*nodetest.Cluster){
		"bucket errors":   func(c *nodetest.Cluster) { c.Bucket.SetFaults(objstore.Faults{IsDown: true}) },
		"bucket timeouts": func(c *nodetest.Cluster) { c.Bucket.SetFaults(objstore.Faults{LatencyP50: time.Hour}) },
		"system range":    func(c *nodetest.Cluster) { c.StopRanges(keyspace.SystemRangeID) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithData(t, func(c *nodetest.Cluster) {
				requireService := func() {
					t.Helper()
					for range 100 {
						requireHotKeyStatus(t, c, 1500*time.Millisecond, kv.StatusOK)
						c.Sleep(200 * time.Millisecond)
					}
				}
				beginOutage(c)
				for index, member := range c.Nodes {
					c.KillNode(member)
					requireService()
					c.StartNode(member)
					requireService()
					other := c.Nodes[(index+1)%len(c.Nodes)]
					c.SetLinkFaults(nodetest.LinkFaults{IsCut: true}, member, other)
					requireService()
					for _, checked := range c.Nodes {
						c.RequireNoError(checked.CheckServing())
					}
					c.SetLinkFaults(nodetest.LinkFaults{}, member, other)
				}
				killNodes(c, c.Nodes...)
				startNodes(c, c.Nodes...)
				requireHotKeyStatus(t, c, 3*time.Second, kv.StatusOK)
			})
		})
	}
}
