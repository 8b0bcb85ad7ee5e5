package node_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/operations/recovery"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/tiering"
	"github.com/curlew-grid/tierkv/internal/tiering/gc"
)

// lostHistory is what a rollback of the first node undoes, while the second node, which has seen it, is down.
type lostHistory struct {
	electionCount int
	// hasRestart gives the lost log a term gap too.
	hasRestart bool
	// clockError, if set, is that of a last boot, which gives only the user ranges a term gap.
	clockError time.Duration
	splitKeys  []keyspace.Key
}

func (h lostHistory) rollBackNode(c *nodetest.Cluster) {
	restored, witness, lagging := c.Nodes[0], c.Nodes[1], c.Nodes[2]
	c.PutValue("stale", "key")
	c.KillNode(lagging)
	c.Bucket.SetFaults(objstore.Faults{IsDown: true})
	c.Sleep(3 * time.Second)
	snapshot := restored.TakeSnapshot()
	if h.hasRestart {
		c.KillNode(restored)
		c.StartNode(restored)
		c.GetKey("key")
	}
	for range h.electionCount {
		if c.ListRanges()[0].Leader == witness.GetNodeID() {
			transferFirstRange(c, restored)
		} else {
			transferFirstRange(c, witness)
		}
	}
	for _, key := range h.splitKeys {
		c.SplitAt(key)
	}
	for range 10 {
		c.PutValue("lost", "key")
	}
	c.Sleep(time.Second)
	if h.clockError != 0 {
		c.StopRanges(keyspace.SystemRangeID)
		c.KillNode(restored)
		restored.InitialClockError = h.clockError
		c.StartNode(restored)
		restored.InitialClockError = 0
		c.Sleep(5 * time.Second)
	}
	applyToNodes(c.KillNode, witness, restored)
	c.StopRanges()
	restored.RestoreSnapshot(snapshot, true)
	restored.IsStopAllowed = true
	applyToNodes(c.StartNode, restored, lagging)
	c.Router = c.NewRouter()
	c.PutValue("later", "key")
	c.Bucket.SetFaults(objstore.Faults{})
}

func transferFirstRange(c *nodetest.Cluster, target *nodetest.Member) {
	_, err := router.CallRange(c.Router, nodeapi.TransferLeadership, "key", nodeapi.TransferRequest{NodeID: target.GetNodeID()}, c.GetDeadline())
	c.RequireNoError(err)
	c.GetKey("key")
}

// A wrong clock lets the witness win the election, so the child of the later split is discarded.
func TestEvictedWritesOfDiscardedReplicaStayRecoverable(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Settings: []string{"auto_balance=false", "recovery_points=2"}}, func(c *nodetest.Cluster) {
		lostHistory{hasRestart: true, clockError: time.Hour}.rollBackNode(c)
		c.Sleep(10 * time.Second)
		c.SplitAt("m")
		c.PutValue("later", "z")
		if _, err := tiering.TierSpan(c.Router, keyspace.Span{Start: "m"}, true, c.Now().Add(10*time.Second)); !strings.Contains(fmt.Sprint(err), "did not evict") {
			t.Fatalf("the eviction returned %v, expected a failure only for the witness", err)
		}
		pointID := c.CollectGarbage().PointID
		c.StartNode(c.Nodes[1])
		c.Sleep(30 * time.Second)
		if c.Router = c.NewRouter(); c.GetKey("z").Status != kv.StatusNotFound {
			t.Fatal("the witness did not replace the later writes")
		}
		for range 4 {
			_, err := gc.PublishPoint(c.Router, 0, c.GetDeadline())
			c.RequireNoError(err)
		}
		c.RequireNoError(recovery.Client{Router: c.Router, Deadline: c.GetDeadline()}.RecoverSpan(keyspace.Span{Start: "m"}, pointID))
		if value := string(c.GetKey("z").Value); value != "later" {
			t.Errorf("the recovered value is %q, expected %q", value, "later")
		}
	})
}

// Without a term gap, one lost election gives both logs equal terms at equal indexes, and more let the witness win.
func TestReturningWitnessReplacesNoLaterWrite(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	for name, history := range map[string]lostHistory{
		"no election":                 {},
		"equal terms":                 {electionCount: 1},
		"higher lost term":            {electionCount: 6},
		"lost term gap":               {hasRestart: true},
		"lost term gap and elections": {hasRestart: true, electionCount: 3},
		"equal terms and lost split":  {electionCount: 1, splitKeys: []keyspace.Key{"m"}},
	} {
		for options := lostSplitOptions; options.Seed < 4; options.Seed++ {
			t.Run(fmt.Sprint(name, "/", options.Seed), func(t *testing.T) {
				nodetest.Run(t, options, func(c *nodetest.Cluster) {
					witness := c.Nodes[1]
					history.rollBackNode(c)
					c.PutValue("later", "z")
					c.StartNode(witness)
					c.Sleep(30 * time.Second)
					c.Router = c.NewRouter()
					transferFirstRange(c, witness)
					c.RequireContents()
					if lines := readLostWrites(c, witness); !strings.Contains(lines, fmt.Sprintf("%x", "lost")) {
						t.Errorf("the witness has saved %q, expected the lost write", lines)
					}
					transferFirstRange(c, c.Nodes[2])
					c.RequireContents()
				})
			})
		}
	}
}

func TestWitnessedRestartSkipsNoTerms(t *testing.T) {
	nodetest.Run(t, lostSplitOptions, func(c *nodetest.Cluster) {
		for _, member := range c.Nodes {
			c.KillNode(member)
			c.StartNode(member)
			c.Sleep(3 * time.Second)
		}
		c.KillNode(c.Nodes[0])
		c.SplitAt("m")
		c.PutValue("value", "a", "z")
		for _, info := range c.ListRanges() {
			if status, _ := c.Nodes[1].GetHost().GetReplica(info.Descriptor.ID); status.Term == 0 || status.Term > 100 {
				t.Errorf("range %d is in term %d, expected 1 to 100", info.Descriptor.ID, status.Term)
			}
		}
	})
}
