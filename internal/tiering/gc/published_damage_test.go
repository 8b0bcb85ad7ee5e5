package gc_test

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
)

func runWithoutBalancing(t *testing.T, test func(c *nodetest.Cluster)) {
	t.Parallel()
	nodetest.Run(t, nodetest.Options{LogLevel: slog.LevelError + 1, Settings: []string{"auto_balance=false"}}, test)
}

// keepOneHolder evicts all uploaded tables of the first two nodes, and kills the third, which it returns.
func keepOneHolder(c *nodetest.Cluster) (holder *nodetest.Member, holderID keyspace.NodeID) {
	c.Sleep(5 * time.Second)
	for _, member := range c.Nodes[:2] {
		request := nodeapi.EvictRequest{Span: keyspace.UserSpan}
		_, err := router.CallNode(c.Router, nodeapi.EvictSpan, member.GetNodeID(), request, c.GetDeadline())
		c.RequireNoError(err)
	}
	holder, holderID = c.Nodes[2], c.Nodes[2].GetNodeID()
	c.KillNode(holder)
	c.Sleep(10 * time.Second)
	return holder, holderID
}

// requireHotCopy fails if member has evicted the write of "b".
func requireHotCopy(t *testing.T, c *nodetest.Cluster, member *nodetest.Member) {
	t.Helper()
	view, _ := member.GetHost().AcquireView(keyspace.FirstUserRangeID)
	defer view.Release()
	key := []byte("b")
	for reference := range view.SelectEvictedRuns().ListReferences() {
		evicted := keyspace.Generation(view.EvictedGenerations.Find(key))
		if reference.Span.Contains(key) && evicted >= reference.NewestGeneration {
			t.Errorf("%s has evicted generation %d of key %q, expected a hot copy", member.Address, evicted, key)
		}
	}
}

func TestNewReplicasKeepCopiesOfCorruptTable(t *testing.T) {
	runWithoutBalancing(t, func(c *nodetest.Cluster) {
		corruptTable(c, uploadPartlyHotTable(c))
		c.FindProblems()
		// A cycle finds the object, which does not prove that it is intact.
		c.CollectGarbage()
		for _, source := range c.Nodes[:3] {
			target := c.AddNode()
			c.WaitUntil("the node is ready", target.IsReady)
			sourceID, targetID := source.GetNodeID(), target.GetNodeID()
			c.RequireNoError(admin.MoveReplica(c.Router, keyspace.FirstUserRangeID, sourceID, targetID, c.GetDeadline()))
		}
		c.SetSetting("hot_retention", "1s")
		c.Sleep(time.Minute)
		for _, member := range c.Nodes[3:] {
			requireHotCopy(t, c, member)
		}
	})
}

func TestNodeThatMissedTheReportKeepsCopiesOfCorruptTable(t *testing.T) {
	runWithoutBalancing(t, func(c *nodetest.Cluster) {
		c.SetSetting("hot_retention", "2m")
		stored := uploadPartlyHotTable(c)
		_, err := router.CallNode(c.Router, kv.NewUndeclaredMethod[keyspace.RangeID, kv.Empty]("node.flush_range"),
			c.Nodes[2].GetNodeID(), keyspace.FirstUserRangeID, c.GetDeadline())
		c.RequireNoError(err)
		holder, _ := keepOneHolder(c)
		corruptTable(c, stored)
		c.FindProblems()
		// The table is due for eviction when the node starts, with a system state from before the damage.
		c.Sleep(3 * time.Minute)
		c.StartNode(holder)
		c.Sleep(time.Minute)
		requireHotCopy(t, c, holder)
	})
}

// No cycle has run since `verify` found the damage.
func TestDecommissionOfDeadNodeWaitsAfterFailedRebuild(t *testing.T) {
	damages := map[string]func(*nodetest.Cluster, manifest.Table){"missing": deleteTable, "corrupt": corruptTable}
	for name, damage := range damages {
		t.Run(name, func(t *testing.T) {
			runWithoutBalancing(t, func(c *nodetest.Cluster) {
				c.PutValue("value", "a")
				stored := uploadTable(c, "a")
				c.AddNode()
				holder, holderID := keepOneHolder(c)
				damage(c, stored)
				c.FindProblems()
				nodeIDs := []keyspace.NodeID{holderID}
				err := admin.DecommissionNodes(c.Router, nodeIDs, nil, c.GetDeadline())
				if err == nil || !strings.Contains(err.Error(), "--accept-data-loss") {
					t.Fatalf("the decommission ended with %v, expected an error that names the flag", err)
				}
				holder.IsStopAllowed = true
				c.StartNode(holder)
				c.WaitUntil("the node exits", func() bool { return holder.Node == nil })
				c.Nodes = append(c.Nodes[:2], c.Nodes[3])
				c.RequireContents()
			})
		})
	}
}

// The restart erases the node's own knowledge, and the outage prevents a new HEAD.
func TestRestartInOutageKeepsCopiesOfExpiringObjects(t *testing.T) {
	runWithSmallDisks(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		c.Bucket.SetFaults(objstore.Faults{ExpiringNamePart: "/data/"})
		c.PutValue("hot", "b")
		c.TierAll()
		putLargeValues(c, "y/", smallDiskLimit/2, true)
		c.Sleep(time.Minute)
		c.Bucket.SetFaults(objstore.Faults{IsDown: true})
		for _, member := range c.Nodes {
			restartNode(c, member)
		}
		c.Sleep(time.Minute)
		putLargeValues(c, "z/", smallDiskLimit, false)
		for _, member := range c.Nodes {
			requireHotCopy(t, c, member)
		}
		if !isExpirationReported(c) {
			t.Errorf("the problems are %+v, expected objects_expiring", c.GetStatus().ListProblems())
		}
		// The rule is removed too.
		c.Bucket.SetFaults(objstore.Faults{})
		c.Sleep(time.Minute)
		if status := putLargeValues(c, "zz/", smallDiskLimit/2, true); status != kv.StatusOK {
			t.Errorf("a put ended with %q, expected the writes to resume", status)
		}
	})
}

func TestCycleForgetsDamageOfRestoredOrDeletedTable(t *testing.T) {
	for name, isRestored := range map[string]bool{"restored": true, "deleted": false} {
		t.Run(name, func(t *testing.T) {
			runWithoutBalancing(t, func(c *nodetest.Cluster) {
				stored := uploadPartlyHotTable(c)
				corruptTable(c, stored)
				c.FindProblems()
				c.CollectGarbage()
				if damage := c.ReadSystemState().BucketDamage; !damage.IncludesTable(&stored) {
					t.Fatalf("the damage is %+v, expected the corrupt table", damage)
				}
				if isRestored {
					// The second flip of the bit undoes the first.
					corruptTable(c, stored)
				} else {
					c.DeleteRange(keyspace.UserSpan)
				}
				c.CollectGarbage()
				if state := c.ReadSystemState(); state.HasDamagedObjects() {
					t.Errorf("the damage is %+v, expected none", state.BucketDamage)
				}
				c.Sleep(10 * time.Second)
				c.EvictAll()
				c.RequireContents()
			})
		})
	}
}
