package gc_test

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
)

func TestCycleRebuildsMissingObjectFromHotCopies(t *testing.T) {
	const sharingRangeCount = 100
	for _, test := range []struct{ isTruncated, isPaused bool }{{}, {isTruncated: true}, {isPaused: true}} {
		settings := []string{"gc_interval=2s", fmt.Sprint("gc_paused=", test.isPaused)}
		nodetest.Run(t, nodetest.Options{Settings: settings, LogLevel: slog.LevelError}, func(c *nodetest.Cluster) {
			var keys []string
			for index := range sharingRangeCount {
				keys = append(keys, fmt.Sprint("k", index))
				c.SplitAt(keyspace.Key(keys[index]))
			}
			c.PutValue("value", keys...)
			c.TierAll()
			for _, object := range c.ListDataObjects() {
				c.RequireNoError(c.Bucket.Delete([]string{object.Name}, c.GetDeadline()))
				if test.isTruncated {
					c.RequireNoError(c.Bucket.Put(object.Name, []byte("short"), c.GetDeadline()))
				}
			}
			c.WaitUntil(fmt.Sprintf("all references of case %+v are rebuilt", test), func() bool {
				return c.SumMetric("tierkv_tiering_edits_total", "repair", "committed") >= sharingRangeCount
			})
			if objectCount := len(c.ListDataObjects()); objectCount > sharingRangeCount/5 {
				t.Errorf("the repair of %d ranges left %d objects", sharingRangeCount, objectCount)
			}
			c.EvictAll()
			c.RequireIntact()
		})
	}
}

func TestLostObjectIsReportedUntilItReturns(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		c.PutValue("value", "key")
		c.EvictAll()
		object := c.ListDataObjects()[0]
		data, err := c.Bucket.Get(object.Name, 0, object.Size, c.GetDeadline())
		c.RequireNoError(err)
		c.RequireNoError(c.Bucket.Delete([]string{object.Name}, c.GetDeadline()))
		if report := c.CollectGarbage(); report.LostObjects != 1 || report.FirstLostObject != object.Name {
			t.Fatalf("the report is %+v, expected the lost object %s", report, object.Name)
		}
		leader := c.FindSystemLeader()
		c.KillNode(leader)
		c.StartNode(leader)
		for _, expectedCount := range []float64{1, 0} {
			c.WaitUntil(fmt.Sprintf("status and all nodes report %v lost objects", expectedCount), func() bool {
				isLoss := func(problem admin.Problem) bool { return problem.Code == "objects_lost" }
				return slices.ContainsFunc(c.GetStatus().ListProblems(), isLoss) == (expectedCount > 0) &&
					c.SumMetric("tierkv_gc_lost_objects") == expectedCount*float64(len(c.Nodes))
			})
			c.RequireNoError(c.Bucket.Put(object.Name, data, c.GetDeadline()))
			c.CollectGarbage()
		}
		c.RequireIntact()
	})
}

type versionedStore struct{ objstore.Store }

func (s versionedStore) GetAttributes(name string, deadline time.Time) (objstore.Attributes, error) {
	attributes, err := s.Store.GetAttributes(name, deadline)
	attributes.IsVersioned = true
	return attributes, err
}

func TestVersionedBucketIsReported(t *testing.T) {
	wrapStore := func(store objstore.Store) objstore.Store { return versionedStore{store} }
	nodetest.Run(t, nodetest.Options{WrapStore: wrapStore}, func(c *nodetest.Cluster) {
		createGarbage(c)
		if report := c.CollectGarbage(); !report.IsVersioned {
			t.Fatalf("the report is %+v, expected IsVersioned", report)
		}
		isNotice := func(problem admin.Problem) bool { return problem.Code == "bucket_versioned" }
		c.WaitUntil("status reports it", func() bool { return slices.ContainsFunc(c.GetStatus().ListProblems(), isNotice) })
	})
}

func TestEvictionWaitsForRepairOfMissingObject(t *testing.T) {
	for _, isRequested := range []bool{true, false} {
		nodetest.Run(t, nodetest.Options{LogLevel: slog.LevelError}, func(c *nodetest.Cluster) {
			c.Sleep(5 * time.Second) // past the first cycle; the next is an hour away
			c.SplitAt("m")
			c.PutValue("value", "a", "z")
			c.TierAll()
			for _, object := range c.ListDataObjects() {
				c.RequireNoError(c.Bucket.Delete([]string{object.Name}, c.GetDeadline()))
			}
			if !isRequested {
				c.SetSetting("hot_retention", "0s")
				c.WaitUntil("hot_retention has evicted all data", func() bool { return !hasHotData(c) })
			}
			c.EvictAll()
			c.RequireIntact()
		})
	}
}

func TestRepairsDuringDeletionsSplitsAndMergesKeepContents(t *testing.T) {
	for seed := range uint64(3) {
		options := nodetest.Options{Seed: seed, LogLevel: slog.LevelError, Settings: []string{"gc_interval=1s", "gc_grace=0s"}}
		nodetest.Run(t, options, func(c *nodetest.Cluster) {
			c.GetSimulation().SetSchedulingDelay(0.02, 20*time.Millisecond)
			getKey := func() keyspace.Key { return keyspace.Key(fmt.Sprintf("k%02d", c.Random().IntN(40))) }
			actions := []func(){
				func() { key := getKey(); c.SplitAt(key); c.Sleep(200 * time.Millisecond); c.MergeAt(key) },
				func() {
					c.PutValue(fmt.Sprint(c.Random().Uint64()), string(getKey()), string(getKey())+"x")
					if c.DeleteKeys(string(getKey())); c.Random().IntN(5) == 0 {
						c.DeleteRange(keyspace.NewPrefixSpan(getKey()[:2]))
					}
					c.TierAll()
				},
				func() {
					if objects := c.ListDataObjects(); len(objects) > 0 {
						c.RequireNoError(c.Bucket.Delete([]string{objects[c.Random().IntN(len(objects))].Name}, c.GetDeadline()))
					}
				},
			}
			c.RequireNoError(sched.RunParallel(c, len(actions), len(actions), func(index int) error {
				for range 40 {
					actions[index]()
					c.Sleep(time.Duration(c.Random().IntN(600)) * time.Millisecond)
				}
				return nil
			}))
			c.EvictAll()
			c.RequireIntact()
		})
	}
}

func TestRetentionEvictsOnSlowBucket(t *testing.T) {
	for _, latency := range []time.Duration{1200 * time.Millisecond, 3 * time.Second} {
		nodetest.Run(t, nodetest.Options{Settings: []string{"auto_merge=false"}}, func(c *nodetest.Cluster) {
			// The checks of this many objects take several times as long as a result is cached.
			for index := range 100 {
				key := fmt.Sprintf("k%02d", index)
				if index%10 == 0 {
					c.SplitAt(keyspace.Key(key))
				}
				c.PutValue("value", key)
				c.TierAll()
			}
			c.Sleep(10 * time.Second)
			c.Bucket.SetFaults(objstore.Faults{LatencyP50: latency})
			c.SetSetting("hot_retention", "10s")
			c.WaitUntil(fmt.Sprintf("hot_retention has evicted all data at a latency of %v", latency), func() bool { return !hasHotData(c) })
		})
	}
}

func hasHotData(c *nodetest.Cluster) bool {
	return slices.ContainsFunc(c.Nodes, func(member *nodetest.Member) bool {
		return slices.ContainsFunc(member.GetHost().ListReplicas(), func(replica nodeapi.ReplicaStatus) bool { return replica.HotBytes > 0 })
	})
}

func TestCycleThatMissesRangeKeepsItsLostObjects(t *testing.T) {
	options := nodetest.Options{NodeCount: 5, Settings: []string{"auto_balance=false"}, LogLevel: slog.LevelError + 1}
	nodetest.Run(t, options, func(c *nodetest.Cluster) {
		c.PutValue("value", "k")
		c.EvictAll()
		deleteTable(c, c.GetManifest().Runs[0][0].Table)
		requireLostCount(t, c, 1)
		reconnect := c.CutOffLastRange()
		if report := c.CollectGarbage(); report.UnavailableSpans != 1 || c.ReadSystemState().BucketFindings.LostObjectCount != 1 {
			t.Fatalf("the report is %+v and the findings %+v, expected one unavailable span and one lost object", report, c.ReadSystemState().BucketFindings)
		}
		reconnect()
		c.DeleteRange(keyspace.UserSpan)
		if requireLostCount(t, c, 0); c.ReadSystemState().BucketFindings.LostObjectCount != 0 {
			t.Fatalf("the findings are %+v after a complete cycle, expected no lost object", c.ReadSystemState().BucketFindings)
		}
	})
}
