package verify_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/operations/verify"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/replication/multiraft"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

var damages = map[string]func(data []byte) []byte{
	"missing": func([]byte) []byte { return nil },
	// A node that has cached the index needs only the first block, so that must be cut too.
	"truncated": func(data []byte) []byte { return data[:8] },
	"corrupt":   func(data []byte) []byte { data[3] ^= 1; return data },
	// This keeps the first block and removes the index.
	"halved": func(data []byte) []byte { return data[:len(data)/2] },
}

// damageOnlyObject returns the name and the original content of the object.
func damageOnlyObject(c *nodetest.Cluster, kind string) (string, []byte) {
	name := c.ListDataObjects()[0].Name
	data, err := c.Bucket.Get(name, 0, -1, c.GetDeadline())
	c.RequireNoError(err)
	c.RequireNoError(c.Bucket.Delete([]string{name}, c.GetDeadline()))
	if damaged := damages[kind](slices.Clone(data)); damaged != nil {
		c.RequireNoError(c.Bucket.Put(name, damaged, c.GetDeadline()))
	}
	return name, data
}

func requireObjectProblems(t *testing.T, c *nodetest.Cluster, name string, count int, isRepaired bool) {
	t.Helper()
	problems := c.FindProblems()
	if len(problems) != count || slices.ContainsFunc(problems, func(p verify.Problem) bool { return p.Object != name || p.IsRepaired != isRepaired }) {
		t.Fatalf("problems are %v, expected %d for object %s with repaired=%t", problems, count, name, isRepaired)
	}
}

func TestDamagedObjectIsRepairedFromHotCopies(t *testing.T) {
	for kind := range damages {
		t.Run(kind, func(t *testing.T) {
			nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
				c.PutValue("old", "a", "b", "c", "y", "z")
				c.TierAll()
				name, _ := damageOnlyObject(c, kind)
				c.SplitAt("m")
				c.DeleteKeys("b")
				c.TierAll()
				c.PutValue("new", "c", "y")
				requireObjectProblems(t, c, name, 2, true)
				c.EvictAll()
				c.RequireIntact()
			})
		})
	}
}

func TestDamageWithoutAHotCopyIsAnErrorAndNeverNotFound(t *testing.T) {
	for kind := range damages {
		t.Run(kind, func(t *testing.T) {
			nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
				c.PutValue("value", "a", "z")
				c.EvictAll()
				name, original := damageOnlyObject(c, kind)
				c.PutValue("newer", "b")
				c.TierAll()
				// The record of the eviction must survive a restart; without it a repair would replace the table by nothing.
				for _, member := range c.Nodes {
					c.KillNode(member)
					c.StartNode(member)
				}
				response := c.GetKey("a")
				// The seed decides whether the leader has the index in its cache, and can then read the intact block.
				hasReadIntactBlock := kind == "halved" && response.Status == kv.StatusOK && string(response.Value) == "value"
				if !hasReadIntactBlock && (response.Status != kv.StatusFailed || !strings.Contains(response.Message, name)) {
					t.Fatalf("the get gave status %q and message %q, expected a failure that names %s", response.Status, response.Message, name)
				}
				requireObjectProblems(t, c, name, 1, false)
				c.RequireNoError(c.Bucket.Put(name, original, c.GetDeadline()))
				c.RequireIntact()
			})
		})
	}
}

func TestReplicaFromASnapshotWithoutUploadedTablesDoesNotRepair(t *testing.T) {
	nodetest.Run(t, nodetest.Options{NodeCount: 4, Settings: []string{"auto_balance=false"}}, func(c *nodetest.Cluster) {
		c.PutValue("value", "a", "z")
		c.EvictAll()
		name, _ := damageOnlyObject(c, "missing")
		ranges := c.ListRanges()
		nodeIDs, target := ranges[0].Descriptor.ListNodes(), keyspace.NodeID(1)
		for slices.Contains(nodeIDs, target) {
			target++
		}
		c.RequireNoError(admin.MoveReplica(c.Router, ranges[0].Descriptor.ID, nodeIDs[0], target, c.GetDeadline()))
		requireObjectProblems(t, c, name, 1, false)
	})
}

func TestFollowerRepairsWhatTheLeaderHasEvicted(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		c.PutValue("value", "a", "z")
		c.TierAll()
		route, err := router.CallRange(c.Router, nodeapi.DescribeRange, "a", kv.Empty{}, c.GetDeadline())
		c.RequireNoError(err)
		_, err = router.CallNode(c.Router, nodeapi.EvictSpan, route.Leader, nodeapi.EvictRequest{Span: keyspace.UserSpan}, c.GetDeadline())
		c.RequireNoError(err)
		name, _ := damageOnlyObject(c, "missing")
		requireObjectProblems(t, c, name, 1, true)
		c.EvictAll()
		c.RequireIntact()
	})
}

// The tombstone of "c" is dropped at its upload, and is newer than every generation that reached a table.
// A repair from only those generations would bring the deleted value back.
func TestRepairDoesNotReviveAValueWhoseTombstoneWasDropped(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		c.PutValue("value", "a", "c", "z")
		c.SplitAt("b", "m", "d")
		c.MergeAt("d")
		c.DeleteKeys("c")
		c.TierAll()
		c.MergeAt("b", "m")
		c.CompactSpan(keyspace.UserSpan)
		c.CollectGarbage()
		name, _ := damageOnlyObject(c, "missing")
		requireObjectProblems(t, c, name, 1, true)
		c.EvictAll()
		c.RequireIntact()
	})
}

func TestUnavailabilityIsNotReportedAsDamage(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		c.PutValue("value", "a")
		c.EvictAll()
		c.Bucket.SetFaults(objstore.Faults{IsDown: true})
		if report, err := verify.CheckSpan(c.Router, keyspace.UserSpan, time.Time{}); err == nil || len(report.Problems) > 0 {
			t.Fatalf("without a bucket the error is %v and the problems are %v", err, report.Problems)
		}
		c.Bucket.SetFaults(objstore.Faults{})
		c.KillNode(c.Nodes[2])
		if problems := c.FindProblems(); len(problems) != 2 || slices.ContainsFunc(problems, verify.Problem.IsFault) {
			t.Fatalf("with a node down the problems are %v, expected one unchecked replica of each range", problems)
		}
	})
}

func TestShortPauseLeavesNoReplicaUnchecked(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		c.PutValue("value", "a")
		for _, member := range c.Nodes {
			c.PauseNode(member)
			c.Go(func() {
				c.Sleep(3 * time.Second)
				c.ResumeNode(member)
			})
			c.Sleep(time.Second)
			c.RequireIntact()
			c.Sleep(3 * time.Second)
		}
	})
}

func TestCorruptHotTableIsReportedAndReplaced(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		c.PutValue("value", "a", "z")
		c.TierAll()
		var damaged *nodetest.Member
		for _, member := range c.Nodes {
			for _, file := range member.Disk.ListFiles() {
				if damaged == nil && strings.HasPrefix(file.Name, multiraft.TableDirectory+"/") {
					damaged = member
					c.RequireNoError(member.Disk.FlipBit(file.Name, 30))
				}
			}
		}
		if problems := c.FindProblems(); len(problems) != 1 || problems[0].Kind != verify.ProblemHotData {
			t.Fatalf("problems are %v, expected unreadable hot data", problems)
		}
		c.WaitUntil("the replica is replaced", func() bool { return len(c.FindProblems()) == 0 })
		c.RequireContents()
	})
}
