package multiraft_test

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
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
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/replication/multiraft"
	"github.com/curlew-grid/tierkv/internal/routing/importapi"
	"github.com/curlew-grid/tierkv/internal/storage/engine"
)

const unverifiedReplicasMetric = "tierkv_unverified_replicas"

// upgradeNode restarts member on a hot list of release 0.4 that lacks the tables of omitted, unless that is zero.
func (c testCluster) upgradeNode(member *nodetest.Member, omitted keyspace.Generation) {
	manager := member.GetHost().(interface{ GetManager() *multiraft.Manager }).GetManager()
	manager.WriteEarlierHotList(leftID, func(reference engine.Reference) bool { return reference.Generation == omitted })
	c.restartNode(member)
	c.WaitUntil("the node is ready", member.IsReady)
}

// uploadGeneration returns the generation that holds the writes of change, and no others.
func (c testCluster) uploadGeneration(change func()) keyspace.Generation {
	c.TierAll()
	generation := getLocalState(c.findMember(c.describeRange(leftKey).Leader), leftID).OpenGeneration
	change()
	c.TierAll()
	c.Sleep(time.Second)
	return generation
}

func (c testCluster) requireUnverifiedCount(expected float64) {
	c.t.Helper()
	if c.Sleep(5 * time.Second); c.SumMetric(unverifiedReplicasMetric) != expected {
		c.t.Fatalf("%v replicas are unverified, expected %v", c.SumMetric(unverifiedReplicasMetric), expected)
	}
}

func (c testCluster) acceptUnverifiedCopies() {
	_, err := verify.CheckSpanWithOptions(c.Router, keyspace.UserSpan, verify.Options{AcceptsUnverifiedCopies: true}, c.GetDeadline())
	c.RequireNoError(err)
}

func TestGapOfEarlierReleaseGivesNoWrongAnswer(t *testing.T) {
	for name, change := range map[string]func(testCluster){
		"overwrite": func(c testCluster) { c.PutValue("new", "c") },
		"addition":  func(c testCluster) { c.PutValue("new", "e") },
		"deletion":  func(c testCluster) { c.DeleteKeys("c") },
		"compacted deletion": func(c testCluster) {
			c.DeleteKeys("c")
			c.TierAll()
			c.CompactSpan(keyspace.UserSpan)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, nodetest.Options{NodeCount: 4, LogLevel: slog.LevelError + 1}, func(c testCluster) {
				upgraded := c.findFollower()
				c.upgradeNode(upgraded, c.uploadGeneration(func() { change(c) }))
				c.requireUnverifiedCount(1)
				c.requireContentsOn(upgraded)

				// Neither a snapshot, a split nor a merge makes the tables visible.
				c.WaitUntil("the member leads", func() bool { return upgraded.IsReady() && c.requestTransfer(leftKey, upgraded) == nil })
				added := c.moveFollower()
				c.SplitAt("b")
				c.MergeAt("b")
				c.requireContentsOn(added)
				c.WaitUntil("the node is ready", added.IsReady)
				c.EvictAll()
				c.requireUnverifiedCount(0)
			})
		})
	}
}

func TestStatusReportsDifferingHotCopiesUntilTheirEviction(t *testing.T) {
	runCluster(t, nodetest.Options{LogLevel: slog.LevelError + 1}, func(c testCluster) {
		isReported := func() bool {
			return slices.ContainsFunc(c.GetStatus().ListProblems(), func(problem admin.Problem) bool { return problem.Code == "hot_copies_differ" })
		}
		upgraded, omitted := c.findFollower(), c.uploadGeneration(func() { c.PutValue("new", "c") })
		c.Bucket.SetFaults(objstore.Faults{IsDown: true})
		c.upgradeNode(upgraded, omitted)
		if c.requireUnverifiedCount(1); isReported() {
			t.Error("status reports a difference before the comparison")
		}
		c.Bucket.SetFaults(objstore.Faults{})
		c.WaitUntil("status reports the difference", isReported)
		c.restartNode(upgraded)
		c.WaitUntil("status reports it after a restart", isReported)
		c.EvictAll()
		c.WaitUntil("the report ends", func() bool { return !isReported() })
	})
}

func TestHotCopiesOfEarlierReleaseServeAfterTheirComparison(t *testing.T) {
	runCluster(t, nodetest.Options{}, func(c testCluster) {
		c.putBulk("old", 20)
		c.uploadGeneration(func() { c.DeleteKeys("b", "c") })
		c.DeleteRange(keyspace.NewPrefixSpan("x"))
		upgraded := c.findFollower()
		c.Bucket.SetFaults(objstore.Faults{IsDown: true})
		c.upgradeNode(upgraded, 0)
		c.requireUnverifiedCount(1)
		if admin.WaitUntilRestartable(c.Router, func(error) {}, c.Now().Add(5*time.Second)) == nil {
			t.Error("the next node may restart, although this one cannot serve its hot data")
		}
		_ = c.requestTransfer(leftKey, upgraded)
		if c.Sleep(time.Second); c.describeRange(leftKey).Leader == upgraded.GetNodeID() {
			t.Error("the unverified replica has kept the leadership")
		}
		c.Bucket.SetFaults(objstore.Faults{})
		c.WaitUntil("no replica is unverified", func() bool { return c.SumMetric(unverifiedReplicasMetric) == 0 })
		c.Bucket.SetFaults(objstore.Faults{IsDown: true})
		c.restartNode(upgraded)
		c.requireUnverifiedCount(0)
		c.requireBulkIsHotOn(upgraded)
	})
}

func TestLostObjectIsRebuiltFromUnverifiedCopiesOnlyIfTheyAgree(t *testing.T) {
	for _, hasGap := range []bool{false, true} {
		t.Run(fmt.Sprint("gap ", hasGap), func(t *testing.T) {
			runCluster(t, nodetest.Options{LogLevel: slog.LevelError + 1}, func(c testCluster) {
				omitted := c.uploadGeneration(func() { c.PutValue("new", "c", "e") })
				// The entry count of a clipped table proves nothing.
				c.SplitAt("d")
				name := c.GetManifest().Runs[0][0].Table.Object.GetName(c.ReadSystemState().ClusterID)
				data, err := c.Bucket.Get(name, 0, -1, c.GetDeadline())
				c.RequireNoError(errors.Join(err, c.Bucket.Delete([]string{name}, c.GetDeadline())))
				c.Bucket.SetFaults(objstore.Faults{IsDown: true})
				for index, member := range c.Nodes {
					if index > 0 || !hasGap {
						omitted = 0
					}
					c.upgradeNode(member, omitted)
				}
				c.requireUnverifiedCount(3)
				c.Bucket.SetFaults(objstore.Faults{})
				c.Sleep(time.Minute)
				if c.acceptUnverifiedCopies(); !hasGap {
					c.WaitUntil("no replica is unverified", func() bool { return c.SumMetric(unverifiedReplicasMetric) == 0 })
				}
				c.Sleep(time.Minute)
				if report := c.CollectGarbage(); (report.LostObjects > 0) != hasGap {
					t.Errorf("the report is %+v", report)
				}
				if hasGap {
					if problems := fmt.Sprint(c.FindProblems()); !strings.Contains(problems, "differ from each other") {
						t.Errorf("verify reports %s, expected that the copies differ", problems)
					}
					c.RequireNoError(c.Bucket.Put(name, data, c.GetDeadline()))
				}
				c.EvictAll()
				c.requireUnverifiedCount(0)
			})
		})
	}
}

func TestGapInPartlyEvictedTableIsNotExposedBySplit(t *testing.T) {
	runCluster(t, nodetest.Options{LogLevel: slog.LevelError + 1}, func(c testCluster) {
		c.DeleteRange(keyspace.UserSpan)
		c.CollectGarbage()
		c.PutValue("older", "b")
		omitted := c.uploadGeneration(func() { c.PutValue("new", "e", "x") })
		// The import hides the hot tables of a span inside the cold table.
		client, rows := importapi.Client{Router: c.Router, Deadline: c.GetDeadline()}, map[string]string{"p1": "imported"}
		c.RequireNoError(client.RunImport(importapi.Options{Prefix: "p", AllowsDeletedKeys: true}, importapi.NewMemoryInput(1, rows, 100)))
		c.ExpectImported(rows)
		upgraded := c.findFollower()
		c.upgradeNode(upgraded, omitted)
		c.Sleep(5 * time.Second)
		c.SplitAt(boundary)
		c.requireContentsOn(upgraded)
		c.WaitUntil("the node is ready", upgraded.IsReady)
		c.EvictAll()
		c.requireUnverifiedCount(0)
	})
}

func TestLostObjectIsNotRebuiltFromGapOfAllReplicas(t *testing.T) {
	for _, isCompared := range []bool{false, true} {
		t.Run(fmt.Sprint("compared ", isCompared), func(t *testing.T) {
			runCluster(t, nodetest.Options{LogLevel: slog.LevelError + 1}, func(c testCluster) {
				omitted := c.uploadGeneration(func() { c.PutValue("new", "c", "e") })
				if isCompared {
					c.SplitAt("d")
				}
				name := c.GetManifest().Runs[0][0].Table.Object.GetName(c.ReadSystemState().ClusterID)
				data, err := c.Bucket.Get(name, 0, -1, c.GetDeadline())
				c.RequireNoError(err)
				c.Bucket.SetFaults(objstore.Faults{IsDown: !isCompared})
				for _, member := range c.Nodes {
					c.upgradeNode(member, omitted)
				}
				c.requireUnverifiedCount(3)
				if isCompared && len(c.FindProblems()) != 3 {
					t.Errorf("verify reports %v, expected a divergence of each replica", c.FindProblems())
				}
				c.Bucket.SetObject(name, nil)
				c.Bucket.SetFaults(objstore.Faults{})
				for _, member := range c.Nodes {
					c.restartNode(member)
				}
				c.Sleep(time.Minute)
				c.CollectGarbage()
				if c.acceptUnverifiedCopies(); c.GetManifest().Runs[0][0].Table.Object.GetName(c.ReadSystemState().ClusterID) != name {
					t.Error("the table was rebuilt")
				}
				c.Bucket.SetObject(name, data)
				c.EvictAll()
				c.requireUnverifiedCount(0)
			})
		})
	}
}

func TestLostObjectIsRebuiltFromLastUnverifiedCopy(t *testing.T) {
	for _, isClipped := range []bool{false, true} {
		t.Run(fmt.Sprint("clipped ", isClipped), func(t *testing.T) {
			runCluster(t, nodetest.Options{LogLevel: slog.LevelError + 1}, func(c testCluster) {
				if c.uploadGeneration(func() { c.PutValue("new", "c", "e") }); isClipped {
					c.SplitAt("d")
				}
				upgraded := c.findFollower()
				c.evictOn(slices.DeleteFunc(slices.Clone(c.Nodes), func(member *nodetest.Member) bool { return member == upgraded })...)
				c.Bucket.SetObject(c.GetManifest().Runs[0][0].Table.Object.GetName(c.ReadSystemState().ClusterID), nil)
				c.upgradeNode(upgraded, 0)
				c.Sleep(time.Minute)
				c.requireUnverifiedCount(1)
				c.acceptUnverifiedCopies()
				c.Sleep(time.Minute)
				c.requireUnverifiedCount(0)
			})
		})
	}
}

// The lost table was the only evidence of the gap, and the entry count of a clipped one proves nothing.
func TestUnverifiedCopiesAreNotUsedAutomatically(t *testing.T) {
	runCluster(t, nodetest.Options{LogLevel: slog.LevelError + 1}, func(c testCluster) {
		c.PutValue("old", "c", "e")
		omitted := c.uploadGeneration(func() { c.PutValue("new", "c", "e") })
		c.SplitAt("d")
		name := c.GetManifest().Runs[0][0].Table.Object.GetName(c.ReadSystemState().ClusterID)
		data, err := c.Bucket.Get(name, 0, -1, c.GetDeadline())
		c.RequireNoError(err)
		c.Bucket.SetObject(name, nil)
		c.Bucket.SetFaults(objstore.Faults{IsDown: true})
		for _, member := range c.Nodes {
			c.upgradeNode(member, omitted)
		}
		c.Bucket.SetFaults(objstore.Faults{})
		c.Sleep(time.Minute)
		c.CollectGarbage()
		if problems := fmt.Sprint(c.FindProblems()); !strings.Contains(problems, "--accept-unverified-copies") {
			t.Errorf("verify reports %s, expected the name of its flag", problems)
		}
		if response := c.GetKey("c"); response.GetError() == nil {
			t.Errorf("the key has the value %q, expected an error", response.Value)
		}
		c.Bucket.SetObject(name, data)
		c.Sleep(time.Minute)
		c.EvictAll()
		c.requireUnverifiedCount(0)
	})
}

func TestDiskPressureKeepsUnverifiedCopies(t *testing.T) {
	for _, isBucketDown := range []bool{false, true} {
		t.Run(fmt.Sprint("bucket down ", isBucketDown), func(t *testing.T) {
			runCluster(t, nodetest.Options{LogLevel: slog.LevelError + 1}, func(c testCluster) {
				c.uploadGeneration(func() { c.PutValue("new", "c", "e") })
				c.Bucket.SetObject(c.GetManifest().Runs[0][0].Table.Object.GetName(c.ReadSystemState().ClusterID), nil)
				c.Bucket.SetFaults(objstore.Faults{IsDown: true})
				for _, member := range c.Nodes {
					c.upgradeNode(member, 0)
				}
				c.Bucket.SetFaults(objstore.Faults{})
				c.Sleep(time.Minute)
				c.Bucket.SetFaults(objstore.Faults{IsDown: isBucketDown})
				for _, member := range c.Nodes {
					member.Disk.SetFaults(vfs.Faults{Capacity: member.Disk.GetAllocatedBytes() + 12<<20})
				}
				value, random := make([]byte, 256<<10), rand.NewChaCha8([32]byte{})
				var keys []string
				for index := range 200 {
					_, _ = random.Read(value)
					keys = append(keys, fmt.Sprint("filler/", index))
					if c.Router.Execute(kv.Request{Kind: kv.KindPut, Key: []byte(keys[index]), Value: value}, c.GetDeadline()).Status != kv.StatusOK {
						break
					} else if c.Sleep(time.Second); index == 199 {
						t.Fatal("no put was refused, so the disks are not full")
					}
				}
				c.Sleep(2 * time.Minute)
				for _, member := range c.Nodes {
					member.Disk.SetFaults(vfs.Faults{})
				}
				c.Bucket.SetFaults(objstore.Faults{})
				c.Sleep(time.Minute)
				c.DeleteKeys(keys...)
				c.acceptUnverifiedCopies()
				c.Sleep(5 * time.Minute)
				c.requireUnverifiedCount(0)
				if response := c.GetKey("c"); string(response.Value) != "new" {
					t.Errorf("the response is %+v, expected the value new", response)
				}
			})
		})
	}
}
