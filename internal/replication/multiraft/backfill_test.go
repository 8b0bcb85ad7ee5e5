package multiraft_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

const coldReplicasMetric, snapshotsMetric = "tierkv_cold_replicas", "tierkv_snapshots_installed_total"

// runWithUploadedBulk makes a copy of the range's hot tables take 16 s.
func runWithUploadedBulk(t *testing.T, options nodetest.Options, test func(c testCluster)) {
	options.NodeCount = 5
	runCluster(t, options, func(c testCluster) {
		c.putBulk("old", bulkKeyCount)
		// A follower that lags behind those writes would use up this rate for seconds.
		c.SetSetting("snapshot_rate", "128KiB")
		c.Sleep(quietPeriod)
		c.TierAll()
		c.PutValue("recent", "k001")
		test(c)
		c.Bucket.SetFaults(objstore.Faults{})
	})
}

func (c testCluster) waitUntilWarm() {
	c.WaitUntil("no replica is cold", func() bool { return c.SumMetric(coldReplicasMetric) == 0 })
}

// moveFollower replaces a follower other than kept, and returns the new member.
func (c testCluster) moveFollower(kept ...*nodetest.Member) *nodetest.Member {
	route, to := c.describeRange(leftKey), c.listSpareNodes(leftKey)[0]
	followers := slices.DeleteFunc(route.Descriptor.ListNodes(), func(id keyspace.NodeID) bool {
		return id == route.Leader || slices.Contains(kept, c.findMember(id))
	})
	c.RequireNoError(c.changeReplicas(leftKey, c.planMove(leftKey, followers[0], to)))
	return c.findMember(to)
}

func (c testCluster) requireColdCount(expected float64) {
	c.t.Helper()
	if count := c.SumMetric(coldReplicasMetric); count != expected {
		c.t.Fatalf("%v replicas are cold, expected %v", count, expected)
	}
}

// requireBulkIsHotOn reads the bulk keys from member while the bucket is down.
func (c testCluster) requireBulkIsHotOn(member *nodetest.Member) {
	c.t.Helper()
	c.WaitUntil("the member leads", func() bool { return c.requestTransfer(leftKey, member) == nil })
	c.Bucket.SetFaults(objstore.Faults{IsDown: true})
	for index := range 20 {
		response := c.GetKey(fmt.Sprintf("k%03d", index))
		c.RequireNoError(response.GetError())
	}
	c.Bucket.SetFaults(objstore.Faults{})
}

func TestMoveCopiesUploadedTablesAfterwards(t *testing.T) {
	runWithUploadedBulk(t, nodetest.Options{}, func(c testCluster) {
		startTime := c.Now()
		added := c.moveFollower()
		if duration := c.Now().Sub(startTime); duration > 2*time.Second {
			t.Errorf("the move took %s of simulated time", duration)
		}
		c.requireColdCount(1)
		c.CutPower(added)
		c.StartNode(added)
		c.WaitUntil("the node is ready", added.IsReady)
		c.requireColdCount(1)
		c.waitUntilWarm()
		c.requireBulkIsHotOn(added)
		c.requireContentsOn(added)
	})
}

func TestMoveCopiesAllTablesUnlessAWarmMajorityRemains(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	for name, move := range map[string]func(testCluster) *nodetest.Member{
		"another member is cold": func(c testCluster) *nodetest.Member {
			cold := c.moveFollower()
			c.requireColdCount(1)
			return c.moveFollower(cold)
		},
		"two members move": func(c testCluster) *nodetest.Member {
			spare := c.listSpareNodes(leftKey)
			c.RequireNoError(c.changeReplicas(leftKey, append(spare, c.describeRange(leftKey).Leader)))
			c.requireColdCount(0)
			return c.findMember(spare[0])
		},
		"the bucket is down": func(c testCluster) *nodetest.Member {
			c.Bucket.SetFaults(objstore.Faults{IsDown: true})
			c.GetKey("b")
			return c.moveFollower()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithUploadedBulk(t, nodetest.Options{}, func(c testCluster) {
				added := move(c)
				if status, _ := added.GetHost().GetReplica(leftID); status.HotBytes < bulkBytes {
					t.Errorf("the new member has %d hot bytes, expected %d", status.HotBytes, bulkBytes)
				}
			})
		})
	}
}

func TestBackfillDoesNotWaitForASilentSource(t *testing.T) {
	runWithUploadedBulk(t, nodetest.Options{}, func(c testCluster) {
		added := c.moveFollower()
		c.Sleep(5 * time.Second)
		c.requireColdCount(1)
		route := c.describeRange(leftKey)
		source := c.findMember(slices.DeleteFunc(route.Descriptor.ListNodes(), func(id keyspace.NodeID) bool {
			return id == route.Leader || id == added.GetNodeID()
		})[0])
		c.PauseNode(source)
		c.Sleep(time.Minute)
		c.requireColdCount(0)
		c.ResumeNode(source)
		c.Sleep(time.Minute)
		c.requireBulkIsHotOn(added)
		c.requireContentsOn(added)
	})
}

func TestColdReplicaLeavesLeadershipToAWarmOne(t *testing.T) {
	// The order of campaigns depends on the range ID, which a split changes.
	for _, key := range []keyspace.Key{"", "0"} {
		t.Run(string(key), func(t *testing.T) {
			runWithUploadedBulk(t, nodetest.Options{}, func(c testCluster) {
				if key != "" {
					c.SplitAt(key)
				}
				cold := c.moveFollower()
				_ = c.requestTransfer(leftKey, cold)
				c.Sleep(200 * time.Millisecond)
				route := c.describeRange(leftKey)
				if route.Leader == cold.GetNodeID() {
					t.Fatal("the cold replica has kept the leadership")
				}
				leader := c.findMember(route.Leader)
				c.KillNode(leader)
				c.PutValue("later", leftKey)
				if next := c.describeRange(leftKey); next.Leader == cold.GetNodeID() || next.Term != route.Term+1 {
					t.Errorf("node %d leads term %d after term %d, and node %d is cold", next.Leader, next.Term, route.Term, cold.GetNodeID())
				}
				c.requireColdCount(1)
				c.StartNode(leader)
			})
		})
	}
}

func TestBackfillRevivesNoKey(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	for _, delay := range []time.Duration{0, 5 * time.Second} {
		for name, change := range map[string]func(testCluster){
			"range deletion": func(c testCluster) { c.DeleteRange(keyspace.Span{Start: "k030", End: "k040"}) },
			"eviction":       func(c testCluster) { c.DeleteKeys("k030"); c.PutValue("newer", "k031"); c.EvictAll() },
			"split":          func(c testCluster) { c.SplitAt("k035"); c.DeleteKeys("k030", "k040") },
			"split and merge": func(c testCluster) {
				c.SplitAt("k035")
				c.DeleteRange(keyspace.Span{Start: "k036", End: "k040"})
				c.MergeAt("k035")
			},
		} {
			t.Run(fmt.Sprint(name, " after ", delay), func(t *testing.T) {
				runWithUploadedBulk(t, nodetest.Options{}, func(c testCluster) {
					added := c.moveFollower()
					c.Sleep(delay)
					c.requireColdCount(1)
					change(c)
					c.waitUntilWarm()
					if name != "eviction" {
						c.requireBulkIsHotOn(added)
					}
					c.requireContentsOn(added)
				})
			})
		}
	}
}

func TestBackfillEndsDespiteFrequentRangeDeletions(t *testing.T) {
	runWithUploadedBulk(t, nodetest.Options{Tuning: fastFlush}, func(c testCluster) {
		added := c.moveFollower()
		c.requireColdCount(1)
		for index := 0; c.SumMetric(coldReplicasMetric) > 0; index++ {
			if index == 40 {
				t.Fatal("the replica is still cold after 40 s, and a copy takes 16 s")
			}
			key := fmt.Sprintf("k%03d", 20+index)
			c.DeleteRange(keyspace.NewPrefixSpan(keyspace.Key(key)))
			if index%2 == 0 {
				c.PutValue("after the deletion", key)
			}
			c.Sleep(time.Second)
		}
		c.requireBulkIsHotOn(added)
		c.requireContentsOn(added)
	})
}

func TestSnapshotOfColdLeaderKeepsHotCopies(t *testing.T) {
	deleted := keyspace.Span{Start: "k030", End: "k040"}
	for name, test := range map[string]struct {
		change func(testCluster)
		isHot  bool
	}{
		"range deletion": {func(c testCluster) { c.DeleteRange(deleted); c.PutValue("after the deletion", "k031") }, true},
		"compaction":     {func(c testCluster) { c.DeleteRange(keyspace.NewPrefixSpan("o")); c.CompactSpan(keyspace.UserSpan) }, true},
		// The manifest no longer has these deletions.
		"compacted range deletion": {func(c testCluster) { c.DeleteRange(deleted); c.CompactSpan(keyspace.UserSpan) }, true},
		"deletion of whole tables": {func(c testCluster) { c.DeleteRange(keyspace.NewPrefixSpan("k")); c.CollectGarbage() }, false},
	} {
		t.Run(name, func(t *testing.T) {
			runWithUploadedBulk(t, nodetest.Options{Tuning: shortLog}, func(c testCluster) {
				c.SetSetting("snapshot_rate", "64KiB")
				leader, cold := c.findMember(c.describeRange(leftKey).Leader), c.moveFollower()
				returning := c.findOtherVoter(leader, cold)
				reconnect := c.cutReplica(returning, leftID)
				c.PutValue("missed", "k035", "k050")
				test.change(c)
				c.Sleep(time.Second)
				c.requireColdCount(1)
				c.KillNode(leader)
				snapshotCount := c.SumMetric(snapshotsMetric)
				reconnect()
				c.PutValue("later", leftKey)
				if c.SumMetric(snapshotsMetric) == snapshotCount {
					t.Fatal("the returning replica has installed no snapshot")
				}
				c.Sleep(2 * time.Second)
				if test.isHot {
					c.requireBulkIsHotOn(returning)
				}
				c.StartNode(leader)
				c.requireContentsOn(returning)
			})
		})
	}
}
