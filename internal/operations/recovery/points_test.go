package recovery_test

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/access"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/operations/backup"
	"github.com/curlew-grid/tierkv/internal/operations/recovery"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/tiering"
	"github.com/curlew-grid/tierkv/internal/tiering/gc"
)

func newClient(c *nodetest.Cluster) recovery.Client {
	return recovery.Client{Router: c.Router, Deadline: c.GetDeadline()}
}

func publishPoint(c *nodetest.Cluster) keyspace.GCEpoch {
	report, err := gc.PublishPoint(c.Router, 0, c.GetDeadline())
	c.RequireNoError(err)
	return report.PointID
}

// publishAll returns a point that holds all writes so far.
func publishAll(c *nodetest.Cluster) (keyspace.GCEpoch, nodetest.Contents) {
	c.TierAll()
	return publishPoint(c), c.CopyExpected()
}

func drawKey(c *nodetest.Cluster) string { return fmt.Sprintf("k%02d", c.Random().IntN(40)) }

func drawSpan(c *nodetest.Cluster) keyspace.Span {
	first, second := keyspace.Key(drawKey(c)), keyspace.Key(drawKey(c))
	return keyspace.Span{Start: min(first, second), End: max(first, second) + "0"}
}

func runRandomSteps(c *nodetest.Cluster, stepCount int) {
	for range stepCount {
		c.PutValue(fmt.Sprint(c.Random().Uint32()), drawKey(c)+"a", drawKey(c)+"b", drawKey(c))
		switch c.Random().IntN(9) {
		case 0:
			c.DeleteKeys(drawKey(c))
		case 1:
			c.DeleteRange(keyspace.NewPrefixSpan(keyspace.Key(drawKey(c))))
		case 2:
			c.SplitAt(keyspace.Key(drawKey(c)))
		case 3:
			if ranges := c.ListRanges(); len(ranges) > 3 {
				c.MergeAt(ranges[1+c.Random().IntN(len(ranges)-1)].Descriptor.Span.Start)
			}
		case 4:
			c.TierAll()
		case 5:
			c.EvictAll()
		case 6:
			c.CompactSpan(drawSpan(c))
		}
	}
}

func TestSpansReturnToRandomPoints(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	for seed := range uint64(4) {
		nodetest.Run(t, nodetest.Options{Seed: seed, Settings: []string{"recovery_points=4"}}, func(c *nodetest.Cluster) {
			var pointIDs []keyspace.GCEpoch
			contents := map[keyspace.GCEpoch]nodetest.Contents{}
			for range 25 {
				runRandomSteps(c, 8)
				pointID, expected := publishAll(c)
				pointIDs, contents[pointID] = append(pointIDs[max(0, len(pointIDs)-3):], pointID), expected
				runRandomSteps(c, 3)
				c.DeleteRange(drawSpan(c))
				span, selected := drawSpan(c), pointIDs[c.Random().IntN(len(pointIDs))]
				c.RequireNoError(newClient(c).RecoverSpan(span, selected))
				c.RevertExpected(span, contents[selected])
				c.RequireIntact()
			}
			c.CollectGarbage()
			for _, member := range c.Nodes {
				c.KillNode(member)
				c.StartNode(member)
			}
			c.RequireContents()
			if points, err := newClient(c).ListPoints(); err != nil || len(points) != 1 {
				t.Fatalf("after a full collection the points are %v with error %v, expected one", points, err)
			}
		})
	}
}

// hookedStore calls *hook once, after the next read or check of an object whose name contains pattern.
type hookedStore struct {
	objstore.Store
	pattern string
	hook    *func()
}

func newHookedOptions(pattern string, hook *func()) nodetest.Options {
	return nodetest.Options{WrapStore: func(s objstore.Store) objstore.Store { return hookedStore{s, pattern, hook} }}
}

func (s hookedStore) runHook(name string) {
	if hook := *s.hook; hook != nil && strings.Contains(name, s.pattern) {
		*s.hook = nil
		hook()
	}
}

func (s hookedStore) Get(name string, offset, length int64, deadline time.Time) ([]byte, error) {
	defer s.runHook(name)
	return s.Store.Get(name, offset, length, deadline)
}

func (s hookedStore) GetAttributes(name string, deadline time.Time) (objstore.Attributes, error) {
	defer s.runHook(name)
	return s.Store.GetAttributes(name, deadline)
}

func TestJobInProgressDoesNotUndoSpanRecovery(t *testing.T) {
	var beforeCommit func()
	nodetest.Run(t, newHookedOptions("/data/", &beforeCommit), func(c *nodetest.Cluster) {
		c.PutValue("old", "a", "m", "z")
		pointID, expected := publishAll(c)
		span := keyspace.Span{Start: "b", End: "y"}
		for index, runJob := range []func(){c.TierAll, func() { c.CompactSpan(keyspace.UserSpan) }} {
			if c.PutValue("new", "a", "m", "n", "z"); index > 0 {
				c.TierAll()
			}
			beforeCommit = func() { c.RequireNoError(newClient(c).RecoverSpan(span, pointID)) }
			runJob()
			c.RevertExpected(span, expected)
			c.EvictAll()
			c.RequireIntact()
		}
	})
}

func TestPinnedPointSurvivesFullCollections(t *testing.T) {
	var beforeLoad func()
	nodetest.Run(t, newHookedOptions("/recovery/", &beforeLoad), func(c *nodetest.Cluster) {
		c.PutValue("value", "a", "z")
		pointID, expected := publishAll(c)
		c.DeleteRange(keyspace.UserSpan)
		beforeLoad = func() { c.CollectGarbage(); c.CollectGarbage() }
		c.RequireNoError(newClient(c).RecoverSpan(keyspace.UserSpan, pointID))
		c.RevertExpected(keyspace.UserSpan, expected)
		c.CollectGarbage()
		if c.RequireIntact(); beforeLoad != nil || len(c.ReadSystemState().Recovery.Points) != 1 {
			t.Fatal("no collection ran during the recovery, or the point is still pinned")
		}
	})
}

func TestDelayedLoadDoesNotUndoLaterWrites(t *testing.T) {
	var beforeLoad func()
	nodetest.Run(t, newHookedOptions("/recovery/", &beforeLoad), func(c *nodetest.Cluster) {
		c.PutValue("old", "a")
		pointID, _ := publishAll(c)
		// The first two reads of the point are the checks of its objects and tables, and the third is the load.
		beforeLoad = func() {
			beforeLoad = func() {
				beforeLoad = func() {
					c.RequireNoError(newClient(c).RecoverSpan(keyspace.UserSpan, pointID))
					c.PutValue("new", "a")
				}
			}
		}
		if err := newClient(c).RecoverSpan(keyspace.UserSpan, pointID); err == nil {
			t.Error("the superseded command succeeded")
		}
		c.RequireIntact()
	})
}

func TestPointAfterRepairNamesTheRebuiltObject(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		c.PutValue("value", "a")
		c.TierAll()
		c.RequireNoError(c.Bucket.Delete([]string{c.ListDataObjects()[0].Name}, c.GetDeadline()))
		c.RequireNoError(newClient(c).RecoverSpan(keyspace.UserSpan, publishPoint(c)))
		c.RequireIntact()
	})
}

func TestListOmitsDroppedAndPartlyWrittenPoints(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		c.CollectGarbage()
		name := c.Bucket.ListObjects("recovery-points/")[0].Name
		summary, err := c.Bucket.Get(name, 0, -1, c.GetDeadline())
		c.RequireNoError(err)
		pointID := c.CollectGarbage().PointID
		// A timed-out put of the dropped summary lands now, and so does half of a later one.
		c.RequireNoError(c.Bucket.Put(name, summary, c.GetDeadline()))
		c.RequireNoError(c.Bucket.Put(strings.Replace(name, "/0000", "/1000", 1), summary[:40], c.GetDeadline()))
		if points, err := newClient(c).ListPoints(); err != nil || len(points) != 1 || points[0].ID != pointID {
			t.Fatalf("the points are %v with error %v, expected only point %d", points, err, pointID)
		}
	})
}

func TestStatusReportsPointAgeAndLossWindow(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		requireMeasures := func(expectedAge, expectedWindow time.Duration) {
			t.Helper()
			if age, window, _ := c.GetStatus().MeasureRecoveryPoint(); age != expectedAge || window != expectedWindow {
				t.Errorf("the age is %s and the loss window %s, expected %s and %s", age, window, expectedAge, expectedWindow)
			}
		}
		c.Sleep(5 * time.Second)
		c.PutValue("value", "a")
		c.Sleep(20 * time.Second)
		publishPoint(c)
		c.Sleep(10 * time.Second)
		requireMeasures(10*time.Second, 30*time.Second)
		publishAll(c)
		requireMeasures(0, 0)
	})
}

func allowStops(c *nodetest.Cluster) {
	for _, member := range c.Nodes {
		member.IsStopAllowed = true
	}
}

func waitUntilStopped(c *nodetest.Cluster) {
	c.WaitUntil("the fenced cluster stops", func() bool {
		return !slices.ContainsFunc(c.Nodes, func(member *nodetest.Member) bool { return member.Node != nil })
	})
}

func TestClusterIsRecoveredTwiceWithoutCopyingObjects(t *testing.T) {
	options := nodetest.Options{LogLevel: slog.LevelError + 1, Settings: []string{"upload_age=7h"}}
	options.Tuning.Tiering.DisableCompaction = true
	nodetest.Run(t, options, func(c *nodetest.Cluster) {
		_, err := admin.ChangeUser(c.Router, access.Change{Name: "billing", IsCreate: true}, c.GetDeadline())
		c.RequireNoError(err)
		firstID := c.ReadSystemState().ClusterID
		for range 2 {
			runRandomSteps(c, 60)
			_, expected := publishAll(c)
			sourceID, objects, rangeCount := c.ReadSystemState().ClusterID, c.ListDataObjects(), len(c.ListRanges())
			c.PutValue("lost", "k00")
			allowStops(c)
			next := c.StartEmptyCluster("next-")
			c.RequireNoError(newClient(next).RecoverCluster(sourceID, 0))
			if _, err := gc.RunCollection(c.Router, 0, c.Now().Add(time.Second)); err == nil {
				t.Fatal("the fenced cluster completed a collection")
			}
			waitUntilStopped(c)
			c = next
			c.RevertExpected(keyspace.UserSpan, expected)
			state := c.ReadSystemState()
			if !slices.Equal(c.ListDataObjects(), objects) || len(c.ListRanges()) != rangeCount ||
				state.Settings.UploadAge != 7*time.Hour || len(state.Users) != 1 {
				t.Fatalf("the objects, ranges, settings or users differ from the source's; the state is %+v", state)
			}
			c.CollectGarbage()
			c.RequireIntact()
		}
		if err := newClient(c.StartEmptyCluster("late-")).RecoverCluster(firstID, 0); err == nil {
			t.Fatal("a cluster was recovered by two successors")
		}
		c.CompactSpan(keyspace.UserSpan)
		c.CollectGarbage()
		if c.RequireIntact(); len(c.Bucket.ListObjects(manifest.GetObjectPrefix(firstID))) > 0 {
			t.Fatal("the adopted objects were not collected")
		}
	})
}

func TestInterruptedClusterRecoveryContinuesAtItsPoint(t *testing.T) {
	nodetest.Run(t, nodetest.Options{LogLevel: slog.LevelError + 1}, func(c *nodetest.Cluster) {
		runRandomSteps(c, 60)
		pointID, expected := publishAll(c)
		runRandomSteps(c, 20)
		publishAll(c)
		sourceID := c.ReadSystemState().ClusterID
		for _, member := range c.Nodes {
			c.KillNode(member)
		}
		next := c.StartEmptyCluster("next-")
		next.PutValue("value", "a")
		if err := newClient(next).RecoverCluster(sourceID, pointID); !errors.Is(err, backup.ErrNotEmpty) {
			t.Fatalf("the error for a cluster with data is %v", err)
		}
		next.DeleteKeys("a")
		c.Bucket.SetFaults(objstore.Faults{LatencyP50: time.Millisecond, LatencyP99: 5 * time.Millisecond})
		for timeout := time.Millisecond; ; timeout += 3 * time.Millisecond {
			_ = recovery.Client{Router: next.Router, Deadline: c.Now().Add(timeout)}.RecoverCluster(sourceID, pointID)
			if state := next.ReadSystemState(); len(state.Recovery.Ancestors) > 0 && !state.Restore.IsActive() {
				break
			}
			// An abort that succeeded after the adoption would end the loop with keys missing.
			_, _ = backup.AbortRestore(next.Router, c.Now().Add(time.Second))
		}
		next.RevertExpected(keyspace.UserSpan, expected)
		// The lost cluster returns, and tries to free all that the new one has adopted.
		allowStops(c)
		for _, member := range c.Nodes {
			c.StartNode(member)
		}
		_, _ = tiering.CompactSpan(c.Router, keyspace.UserSpan, c.Now().Add(5*time.Second))
		_, _ = gc.RunCollection(c.Router, 0, c.Now().Add(20*time.Second))
		waitUntilStopped(c)
		runRandomSteps(next, 20)
		next.RequireIntact()
	})
}
