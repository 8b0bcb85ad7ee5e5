package recovery_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/cluster/ownership"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/server/node"
)

// outages make a node stop working until the returned function is called.
var outages = map[string]func(*nodetest.Cluster, *nodetest.Member) (endOutage func()){
	"restart": func(c *nodetest.Cluster, member *nodetest.Member) func() {
		c.KillNode(member)
		return func() { c.StartNode(member) }
	},
	"pause": func(c *nodetest.Cluster, member *nodetest.Member) func() {
		reconnect := c.DisconnectNode(member)
		c.PauseNode(member)
		return func() { reconnect(); c.ResumeNode(member) }
	},
	"partition": (*nodetest.Cluster).DisconnectNode,
}

// runDuringOutage lets members stop afterwards.
func runDuringOutage(c *nodetest.Cluster, outageName string, members []*nodetest.Member, run func()) {
	for _, member := range members {
		member.IsStopAllowed = true
		defer outages[outageName](c, member)()
	}
	run()
}

// requireNoStaleReads fails if one of members answers a get of the key "a" with another value than "new".
func requireNoStaleReads(t *testing.T, c *nodetest.Cluster, rangeID keyspace.RangeID, members []*nodetest.Member) {
	request := kv.Request{Kind: kv.KindGet, RangeID: rangeID, Key: []byte("a")}
	for deadline := c.Now().Add(20 * time.Second); c.Now().Before(deadline) && !t.Failed(); c.Sleep(5 * time.Millisecond) {
		for _, member := range members {
			if member.Node != nil {
				member.Submit([]*kv.Call{{Request: request, Completer: valueChecker{t, "new"}}})
			}
		}
	}
}

func requireStopErrors(t *testing.T, expected error, members []*nodetest.Member) {
	t.Helper()
	for _, member := range members {
		if !errors.Is(member.StopError, expected) {
			t.Errorf("%s has the stop error %v, expected %v", member.Address, member.StopError, expected)
		}
	}
}

var slowBucket = objstore.Faults{LatencyP50: 200 * time.Millisecond, LatencyP99: 300 * time.Millisecond}

func TestRemovedVotersThatReachNoSurvivorServeNothing(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	for outageName := range outages {
		for _, nodeCount := range []int{3, 5} {
			t.Run(fmt.Sprintf("%s nodes=%d", outageName, nodeCount), func(t *testing.T) {
				nodetest.Run(t, newRangeOptions(nodeCount), func(c *nodetest.Cluster) {
					returnIsolatedVoters(t, c, outageName)
				})
			})
		}
	}
}

func returnIsolatedVoters(t *testing.T, c *nodetest.Cluster, outageName string) {
	rangeID, lost, hasSystemMajority := moveRange(c, "a", c.Nodes[:3]...), c.Nodes[:2], len(c.Nodes) == 3
	c.PutValue("old", "a")
	c.Sleep(5 * time.Second)
	var plan []string
	runDuringOutage(c, outageName, lost, func() {
		for _, member := range lost {
			c.SetLinkFaults(nodetest.LinkFaults{IsCut: true}, member, c.Nodes[2:]...)
		}
		client := newClient(c)
		client.ReportLoss = func(sentence string) { plan = append(plan, sentence) }
		c.RequireNoError(client.RecoverRanges(nil))
		// A sole survivor accepts no write.
		if !hasSystemMajority {
			c.PutValue("new", "a")
		}
		c.Bucket.SetFaults(slowBucket)
	})
	if hasWarning := strings.Contains(fmt.Sprint(plan), "neither the bucket nor"); hasWarning != hasSystemMajority {
		t.Errorf("the plan is %q", plan)
	}
	if !hasSystemMajority {
		c.Bucket.SetFaults(objstore.Faults{IsDown: true})
		requireNoStaleReads(t, c, rangeID, lost)
		c.Bucket.SetFaults(slowBucket)
	}
	requireNoStaleReads(t, c, rangeID, lost)
	requireStopErrors(t, node.ErrRetired, lost)
}

func TestFencedClusterServesNothing(t *testing.T) {
	for outageName := range outages {
		for _, returnedCount := range []int{2, 5} {
			t.Run(fmt.Sprintf("%s nodes=%d", outageName, returnedCount), func(t *testing.T) {
				nodetest.Run(t, newRangeOptions(5), func(c *nodetest.Cluster) {
					rangeID, sourceID := moveRange(c, "a", c.Nodes[:3]...), c.ReadSystemState().ClusterID
					c.PutValue("old", "a")
					publishAll(c)
					returned, next := slices.Clone(c.Nodes[:returnedCount]), c.StartEmptyCluster("next-")
					killNodes(c, c.Nodes[returnedCount:]...)
					runDuringOutage(c, outageName, returned, func() {
						c.RequireNoError(newClient(next).RecoverCluster(sourceID, 0))
						next.PutValue("new", "a")
						c.Bucket.SetFaults(slowBucket)
					})
					requireNoStaleReads(t, c, rangeID, returned)
					requireStopErrors(t, ownership.ErrCopy, returned)
				})
			})
		}
	}
}
