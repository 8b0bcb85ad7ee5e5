package gc_test

import (
	"fmt"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/tiering"
	"github.com/curlew-grid/tierkv/internal/tiering/gc"
)

func hasObject(c *nodetest.Cluster, name string) bool { return len(c.Bucket.ListObjects(name)) > 0 }

// createGarbage leaves one referenced object, and returns the name of an unreferenced one.
func createGarbage(c *nodetest.Cluster) string {
	c.PutValue("value", "a", "n", "z")
	c.EvictAll()
	name := c.ListDataObjects()[0].Name
	c.CompactSpan(keyspace.UserSpan)
	return name
}

func TestSharedObjectLivesUntilItsLastHolderDropsIt(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		c.PutValue("value", "a", "i", "j", "z")
		c.EvictAll()
		name := c.ListDataObjects()[0].Name
		c.SplitAt("h", "p")
		c.DeleteKeys("i")
		c.EvictAll()
		c.CompactSpan(keyspace.Span{Start: "h", End: "p"})
		c.CollectGarbage()
		object, err := manifest.ParseObjectID(path.Base(name))
		c.RequireNoError(err)
		holders, err := gc.FindHolders(c.Router, object, c.GetDeadline())
		if err != nil || len(holders) != 2 || holders[0].Reference.Span.End != "h" || holders[1].Reference.Span.Start != "p" {
			t.Fatalf("holders are %+v with error %v, expected the outer children", holders, err)
		}
		c.MergeAt("h", "p")
		c.CollectGarbage()
		c.EvictAll()
		c.RequireIntact()
		c.CompactSpan(keyspace.UserSpan)
		if report := c.CollectGarbage(); hasObject(c, name) || report.DeletedObjects != 2 || report.KeptObjects != 1 || report.KeptBytes != report.ReferencedBytes {
			t.Fatalf("after the last holder dropped %s the report is %+v", name, report)
		}
		c.RequireIntact()
	})
}

// pausingStore calls onVerified when the check that follows a put is about to return.
type pausingStore struct {
	objstore.Store
	onVerified *func(name string)
	// verified, if set, gives the other nodes the answers that they would have had before the pause.
	verified map[string]objstore.Attributes
}

func (s pausingStore) GetAttributes(name string, deadline time.Time) (objstore.Attributes, error) {
	if attributes, isVerified := s.verified[name]; isVerified {
		return attributes, nil
	}
	attributes, err := s.Store.GetAttributes(name, deadline)
	if pause := *s.onVerified; err == nil && pause != nil && strings.Contains(name, "/data/") {
		*s.onVerified = nil
		if pause(name); s.verified != nil {
			s.verified[name] = attributes
		}
	}
	return attributes, err
}

func TestObjectDeletedBetweenUploadAndCommitIsRefused(t *testing.T) {
	var onVerified func(string)
	verified := map[string]objstore.Attributes{}
	wrapStore := func(store objstore.Store) objstore.Store { return pausingStore{store, &onVerified, verified} }
	nodetest.Run(t, nodetest.Options{WrapStore: wrapStore}, func(c *nodetest.Cluster) {
		c.PutValue("value", "a", "z")
		for kind, run := range []func(){c.EvictAll, func() { c.CompactSpan(keyspace.UserSpan) }} {
			onVerified = func(name string) {
				if c.CollectGarbage(); hasObject(c, name) {
					t.Errorf("the uncommitted object %s was not collected", name)
				}
			}
			run()
			if refusedCount := c.SumMetric("tierkv_tiering_edits_total", "refused"); refusedCount != float64(kind+1) {
				t.Fatalf("%v edits were refused, expected %d", refusedCount, kind+1)
			}
			c.RequireIntact()
		}
	})
}

func TestAutomaticCycleSparesAnUploadInProgress(t *testing.T) {
	var onVerified func(string)
	wrapStore := func(store objstore.Store) objstore.Store { return pausingStore{store, &onVerified, nil} }
	nodetest.Run(t, nodetest.Options{WrapStore: wrapStore, Settings: []string{"gc_interval=10s", "gc_grace=0s"}}, func(c *nodetest.Cluster) {
		waitForCycle := func(string) {
			count := c.SumMetric("tierkv_gc_cycles_total", "completed")
			c.WaitUntil("a cycle completes", func() bool { return c.SumMetric("tierkv_gc_cycles_total", "completed") > count })
		}
		waitForCycle("")
		c.PutValue("value", "a")
		onVerified = waitForCycle
		c.EvictAll()
		if refusedCount := c.SumMetric("tierkv_tiering_edits_total", "refused"); refusedCount != 0 {
			t.Fatalf("%v edits were refused", refusedCount)
		}
		c.RequireIntact()
	})
}

// commitCommand applies a command to the range that starts at key.
func commitCommand(c *nodetest.Cluster, key keyspace.Key, newCommand func(keyspace.Descriptor) rangestate.Command) {
	c.WaitUntil("the command is applied", func() bool {
		for _, member := range c.Nodes {
			for _, replica := range member.GetHost().ListReplicas() {
				if descriptor := replica.State.Descriptor; replica.IsLeader && descriptor.Span.Start == key {
					_, err := member.GetHost().Propose(descriptor.ID, new(newCommand(descriptor))).Wait(c.GetDeadline())
					return err == nil
				}
			}
		}
		return false
	})
}

func TestSilentRangeKeepsItsObjectsAndOthersAreCollected(t *testing.T) {
	// A leader transfer during an upload would leave an orphan, which the counts below do not include.
	nodetest.Run(t, nodetest.Options{Settings: []string{"auto_balance=false"}}, func(c *nodetest.Cluster) {
		shared := createGarbage(c)
		c.SplitAt("m")
		// No recovery point names the objects that the right range commits here.
		c.PutValue("newer", "z")
		c.EvictAll()
		before := c.ListDataObjects()
		c.PutValue("newer", "a")
		c.EvictAll()
		c.CompactSpan(keyspace.Span{End: "m"})
		// No left range drives this attempt, so the right range stays frozen.
		var attempt rangestate.Attempt
		commitCommand(c, "m", func(d keyspace.Descriptor) rangestate.Command {
			attempt = rangestate.Attempt{LeftID: keyspace.FirstUserRangeID, PrepareIndex: 1 << 40, RightID: d.ID, RightEpoch: d.Epoch, RightConfigVersion: d.ConfigVersion}
			return rangestate.Command{Freeze: &rangestate.Freeze{Attempt: attempt}}
		})
		report := c.CollectGarbage()
		isDeleted := func(object objstore.ObjectInfo) bool { return !hasObject(c, object.Name) }
		if report.DeletedObjects != 1 || report.UnavailableSpans != 1 || slices.ContainsFunc(before, isDeleted) {
			t.Fatalf("with a gap in the walk the report is %+v, expected only the left range's upload deleted", report)
		}
		commitCommand(c, "m", func(keyspace.Descriptor) rangestate.Command {
			return rangestate.Command{Unfreeze: &rangestate.Unfreeze{Attempt: attempt}}
		})
		if report := c.CollectGarbage(); report.DeletedObjects != 1 || hasObject(c, shared) {
			t.Fatalf("the report is %+v, expected one deletion", report)
		}
		c.RequireIntact()
	})
}

func TestOrphansAreDeletedAndForeignObjectsAreNot(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		prefix := path.Dir(createGarbage(c)) + "/"
		foreign := []string{prefix + "notes.txt", manifest.NewObjectID(0, c.Random()).GetName(keyspace.ClusterID{1})}
		names := slices.Clone(foreign)
		// More than one page of the listing and one delete request.
		for range 2500 {
			names = append(names, prefix+manifest.NewObjectID(0, c.Random()).String())
		}
		for _, name := range names {
			c.RequireNoError(c.Bucket.Put(name, []byte("data"), c.GetDeadline()))
		}
		c.Bucket.SetFaults(objstore.Faults{ErrorRate: 0.3})
		if report := c.CollectGarbage(); report.DeletedObjects != 2501 || report.ForeignObjects != 1 || !hasObject(c, foreign[0]) || !hasObject(c, foreign[1]) {
			t.Fatalf("the report is %+v and %d objects remain", report, len(c.ListDataObjects()))
		}
		c.RequireIntact()
	})
}

func TestPauseAndGraceHoldBackDeletion(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Settings: []string{"gc_interval=2s", "gc_grace=1m"}}, func(c *nodetest.Cluster) {
		name := createGarbage(c)
		c.Sleep(30 * time.Second)
		c.SetSetting("gc_paused", "true")
		c.Sleep(time.Minute)
		if _, err := gc.RunCollection(c.Router, 0, c.GetDeadline()); err == nil || !strings.Contains(err.Error(), "gc_paused") || !hasObject(c, name) {
			t.Fatalf("while paused the error is %v and the garbage exists: %t", err, hasObject(c, name))
		}
		c.SetSetting("gc_paused", "false")
		c.WaitUntil("the garbage is deleted", func() bool { return !hasObject(c, name) })
	})
}

func TestMostlyDeadObjectIsRewritten(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Settings: []string{"gc_interval=5s", "gc_grace=0s"}}, func(c *nodetest.Cluster) {
		c.PutValue("value", "a", "b", "y", "z")
		c.EvictAll()
		name := c.ListDataObjects()[0].Name
		c.SplitAt("m")
		c.Sleep(30 * time.Second)
		if !hasObject(c, name) {
			t.Fatal("a fully referenced object was rewritten")
		}
		c.CompactSpan(keyspace.Span{End: "m"})
		c.WaitUntil("the half-dead object is deleted", func() bool { return !hasObject(c, name) })
		c.RequireIntact()
	})
}

func TestCollectionDuringSplitsMergesAndCompactionsLosesNothing(t *testing.T) {
	for seed := range uint64(3) {
		nodetest.Run(t, nodetest.Options{Seed: seed}, func(c *nodetest.Cluster) {
			c.GetSimulation().SetSchedulingDelay(0.02, 20*time.Millisecond)
			c.Bucket.SetFaults(objstore.Faults{LatencyP50: 5 * time.Millisecond, ErrorRate: 0.05, PartialWriteRate: 0.05})
			getKey := func() keyspace.Key { return keyspace.Key(fmt.Sprintf("k%d", c.Random().IntN(10))) }
			actions := []func(){
				func() { key := getKey(); c.SplitAt(key); c.Sleep(50 * time.Millisecond); c.MergeAt(key) },
				func() { c.PutValue(c.Now().String(), string(getKey())); c.DeleteKeys(string(getKey())); c.TierAll() },
				func() { c.CollectGarbage() },
				func() {
					key := getKey()
					_, err := tiering.CompactSpan(c.Router, keyspace.Span{Start: key, End: key + "0"}, c.GetDeadline())
					c.RequireNoError(err)
				},
			}
			c.SplitAt("k2x", "k5x", "k7x")
			c.RequireNoError(sched.RunParallel(c, len(actions), len(actions), func(index int) error {
				for range 60 {
					actions[index]()
					c.Sleep(time.Duration(c.Random().IntN(100)) * time.Millisecond)
				}
				return nil
			}))
			c.EvictAll()
			c.RequireIntact()
		})
	}
}
