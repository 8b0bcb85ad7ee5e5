package recovery_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/cluster/ownership"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/tiering/gc"
)

// runWithScheduledGarbage recovers a range from a survivor that names objectCount objects which a cycle then deletes.
// The survivor has the entry of the cycle's first attempt. The point is from its retry, which follows a compaction.
func runWithScheduledGarbage(t *testing.T, options nodetest.Options, objectCount int, afterEviction, beforeRecovery func(c *nodetest.Cluster)) {
	options.Settings = append(options.Settings, "recovery_points=1")
	nodetest.Run(t, options, func(c *nodetest.Cluster) {
		const grace = 3 * time.Minute
		moveRange(c, keyspace.SystemKey, c.Nodes...)
		rangeID := moveRange(c, "a", c.Nodes[3], c.Nodes[4], c.Nodes[2])
		publishPoint(c)
		for _, key := range []string{"a", "b"} {
			c.PutValue("cold", key, "z")
			c.EvictAll()
		}
		afterEviction(c)
		c.PutValue("hot", "c")
		// A requested cycle issues two epochs.
		advance := &rangestate.AdvanceGCEpoch{Epoch: c.ReadSystemState().GCEpoch + 2}
		_, err := c.Nodes[3].GetHost().Propose(rangeID, &rangestate.Command{AdvanceGCEpoch: advance}).Wait(c.GetDeadline())
		c.RequireNoError(err)
		c.Sleep(time.Second)
		c.AddFilter(func(message nodetest.RaftMessage) bool { return message.RangeID == rangeID && message.To == c.Nodes[2] })
		c.CompactSpan(keyspace.UserSpan)
		var report gc.Report
		c.Go(func() { report, err = gc.PublishPoint(c.Router, grace, c.GetDeadline()) })
		c.Sleep(10 * time.Second)
		killNodes(c, c.Nodes[3:]...)
		beforeRecovery(c)
		c.RequireNoError(newClient(c).RecoverRanges(nil))
		c.Sleep(grace)
		if err != nil || report.PointID != advance.Epoch || report.DeletedObjects != objectCount {
			t.Fatalf("the cycle returned %+v and %v, expected point %d and %d deleted objects", report, err, advance.Epoch, objectCount)
		}
		c.RequireIntact()
	})
}

func TestRecoveredRangeNamesNoObjectThatAwaitsDeletion(t *testing.T) {
	runWithScheduledGarbage(t, newRangeOptions(5), 2, func(*nodetest.Cluster) {}, func(*nodetest.Cluster) {})
}

func TestRecoveredRangeNamesNoReleasedObjectOfSpanRecovery(t *testing.T) {
	runWithScheduledGarbage(t, newRangeOptions(5), 2, func(c *nodetest.Cluster) {
		c.RequireNoError(newClient(c).RecoverSpan(keyspace.UserSpan, publishPoint(c)))
	}, func(*nodetest.Cluster) {})
}

// runWithDamagedPoint calls beforeRecovery with the names of the objects that the recovery will copy.
func runWithDamagedPoint(t *testing.T, options nodetest.Options, beforeRecovery func(c *nodetest.Cluster, names []string)) {
	var evictedNames []string
	isEarlier := map[string]bool{}
	runWithScheduledGarbage(t, options, 3, func(c *nodetest.Cluster) {
		for _, object := range c.ListDataObjects() {
			evictedNames = append(evictedNames, object.Name)
		}
		c.PutValue("uploaded", "d")
		c.TierAll()
		for _, object := range c.ListDataObjects() {
			isEarlier[object.Name] = true
		}
	}, func(c *nodetest.Cluster) {
		objects := c.ListDataObjects()
		if len(objects) == len(isEarlier) {
			t.Fatal("the compaction has stored no object")
		}
		for _, object := range objects {
			if !isEarlier[object.Name] {
				damageObject(c, object.Name, false)
			}
		}
		beforeRecovery(c, evictedNames)
	})
}

func TestRecoveredRangeNamesNoReleasedObjectInsteadOfDamagedOne(t *testing.T) {
	runWithDamagedPoint(t, newRangeOptions(5), func(*nodetest.Cluster, []string) {})
}

// observedStore passes the body of each successful Get of a whole object to observeBody.
type observedStore struct {
	objstore.Store
	observeBody func(name string, body []byte)
}

func (s observedStore) Get(name string, offset, length int64, deadline time.Time) ([]byte, error) {
	body, err := s.Store.Get(name, offset, length, deadline)
	if err == nil && offset == 0 && length < 0 {
		s.observeBody(name, body)
	}
	return body, err
}

func TestRecoveryCopiesNoCorruptResponse(t *testing.T) {
	options, intactBodies, corruptCount := newRangeOptions(5), map[string][]byte{}, 0
	options.WrapStore = func(store objstore.Store) objstore.Store {
		return observedStore{store, func(name string, body []byte) {
			if intact, isKnown := intactBodies[name]; isKnown && !slices.Equal(body, intact) {
				corruptCount++
			}
		}}
	}
	runWithDamagedPoint(t, options, func(c *nodetest.Cluster, names []string) {
		intact, err := c.Bucket.Get(names[0], 0, -1, c.GetDeadline())
		c.RequireNoError(err)
		intactBodies[names[0]] = intact
		c.Bucket.SetFaults(objstore.Faults{CorruptedNamePart: names[0]})
		c.Go(func() {
			// The copy starts after the survey and the wait for leases, which take about 21 s, and the watch of the claims.
			c.Sleep(45*time.Second + ownership.ClaimWatchDuration)
			c.Bucket.SetFaults(objstore.Faults{})
		})
	})
	if corruptCount == 0 {
		t.Error("no node received a corrupt response")
	}
}

func TestRecoveryCopiesObjectWithDamagedDirectory(t *testing.T) {
	runWithDamagedPoint(t, newRangeOptions(5), func(c *nodetest.Cluster, names []string) {
		intact, err := c.Bucket.Get(names[0], 0, -1, c.GetDeadline())
		c.RequireNoError(err)
		damaged := slices.Clone(intact)
		damaged[len(damaged)-1] ^= 1
		c.RequireNoError(c.Bucket.Delete(names[:1], c.GetDeadline()))
		c.RequireNoError(c.Bucket.Put(names[0], damaged, c.GetDeadline()))
		c.Bucket.SetFaults(objstore.Faults{OmitsChecksums: true})
		if err := newClient(c).RecoverRanges(nil); err == nil || !strings.Contains(err.Error(), names[0]) {
			t.Errorf("without checksums, RecoverRanges returned %v, expected an error that names %s", err, names[0])
		}
		c.Bucket.SetFaults(objstore.Faults{})
	})
}

// The objects of the first point are older than the newest point, which lacks them.
func TestSpanRecoveryAfterThePointSurvivesTwoRangeRecoveries(t *testing.T) {
	nodetest.Run(t, newRangeOptions(5), func(c *nodetest.Cluster) {
		moveRange(c, keyspace.SystemKey, c.Nodes[:3]...)
		moveRange(c, "a", c.Nodes[3], c.Nodes[4], c.Nodes[2])
		c.PutValue("first", "a", "b")
		pointID, expected := publishAll(c)
		// A rebuild renumbers the deletions, so its last number is below that of the point.
		for range 10 {
			c.PutValue("deleted", "x")
			c.EvictAll()
			c.DeleteRange(keyspace.Span{Start: "x", End: "y"})
		}
		c.PutValue("second", "a", "b")
		c.EvictAll()
		c.CompactSpan(keyspace.UserSpan)
		publishPoint(c)
		c.RequireNoError(newClient(c).RecoverSpan(keyspace.UserSpan, pointID))
		c.RevertExpected(keyspace.UserSpan, expected)
		for range 2 {
			lost := addNodes(c, 2)
			// A move can end before a new voter has caught up, and a transfer of the leadership to it is then refused.
			c.RequireNoError(tryMove(c, "a", c.GetDeadline(), lost[0], lost[1], c.Nodes[2]))
			c.Sleep(100 * time.Millisecond)
			moveRange(c, "a", lost[0], lost[1], c.Nodes[2])
			c.Sleep(time.Second)
			killNodes(c, lost...)
			c.RequireNoError(newClient(c).RecoverRanges(nil))
			c.RequireContents()
		}
	})
}
