// Package gc deletes the objects that no range references, and has those rebuilt that are referenced but missing.
//
// There are no reference counts. A cycle takes a new epoch E and raises every range's GCEpoch to E, walking the key space.
// From that entry on, the range refuses new objects with an epoch below E-1, and it reports what it references at that entry.
// A key can gain a reference only through such a commit (I8), so an older object that no reply names is garbage for ever.
// Neither clocks nor the collector's leadership affect safety.
package gc

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/kv"
	"github.com/curlew-grid/tierkv/internal/manifest"
	"github.com/curlew-grid/tierkv/internal/nodeapi"
	"github.com/curlew-grid/tierkv/internal/objstore"
	"github.com/curlew-grid/tierkv/internal/rangestate"
	"github.com/curlew-grid/tierkv/internal/rangewalk"
	"github.com/curlew-grid/tierkv/internal/router"
	"github.com/curlew-grid/tierkv/internal/sched"
	"github.com/curlew-grid/tierkv/internal/system"
	"github.com/curlew-grid/tierkv/internal/tiering"
)

const (
	pollInterval    = time.Second
	walkConcurrency = 64
	// requestTimeout bounds one call to a range, or one request to the bucket, with its retries.
	requestTimeout      = time.Minute
	manifestWalkTimeout = 10 * time.Minute
	// minLiveShare is the referenced share of an object below which its references are rewritten.
	// It keeps the bucket within 1.5 times the referenced bytes (G9).
	minLiveShare = 0.7
	// maxReclaimCount bounds the mostly dead objects that one cycle announces. The others wait for the next cycle.
	maxReclaimCount = 1 << 16
	reclaimTimeout  = 5 * time.Second
)

var errPaused = errors.New("garbage collection is paused by the setting gc_paused")

type collector struct {
	*nodeapi.Services
	cycles                       *prometheus.CounterVec
	deletedObjects, deletedBytes prometheus.Counter
}

// Start registers the collection methods, and runs automatic cycles whenever this node leads the system range.
func Start(services *nodeapi.Services) {
	factory := promauto.With(services.Metrics)
	c := &collector{
		Services:       services,
		cycles:         factory.NewCounterVec(prometheus.CounterOpts{Name: "tierkv_gc_cycles_total", Help: "Collection cycles, by outcome."}, []string{"outcome"}),
		deletedObjects: factory.NewCounter(prometheus.CounterOpts{Name: "tierkv_gc_deleted_objects_total", Help: "Objects deleted by the collector."}),
		deletedBytes:   factory.NewCounter(prometheus.CounterOpts{Name: "tierkv_gc_deleted_bytes_total", Help: "Bytes deleted by the collector."}),
	}
	// A counter that first appears with the value 1 shows no increase.
	c.cycles.WithLabelValues("completed")
	c.cycles.WithLabelValues("failed")
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "tierkv_gc_lost_objects", Help: "Referenced objects that are missing and were not rebuilt."},
		func() float64 { return float64(c.Host.GetSystemState().BucketFindings.LostObjectCount) })
	nodeapi.RegisterRangeMethod(c.Methods, repairObjects, c.serveRepairObjects)
	nodeapi.RegisterRangeMethod(c.Methods, runCollection, c.serveRunCollection)
	nodeapi.RegisterRangeMethod(c.Methods, advanceEpoch, c.serveAdvanceEpoch)
	nodeapi.RegisterRangeMethod(c.Methods, getManifest, func(target nodeapi.RangeTarget, _ kv.Empty) (RangeManifest, error) {
		// A frozen range may already be part of another one, whose manifest is newer.
		if target.State.IsFrozen() {
			return RangeManifest{}, kv.NewError(kv.StatusRetry, "range %d is frozen for a merge", target.State.Descriptor.ID)
		}
		descriptor := &target.State.Descriptor
		return RangeManifest{RangeID: descriptor.ID, Span: descriptor.Span, Manifest: target.State.Manifest, IsManualBoundary: descriptor.IsManualBoundary}, nil
	})
	nodeapi.RegisterNodeMethod(c.Methods, selectReleasedFiles, c.serveSelectReleasedFiles)
	c.Scheduler.Go(c.runAutomaticCycles)
}

// getSystemState prefers the local replica of the system range, which learns of a pause before the node's cached copy does.
func (c *collector) getSystemState() *system.State {
	if replica, isFound := c.Host.GetReplica(keyspace.SystemRangeID); isFound {
		return replica.State.System
	}
	return c.Host.GetSystemState()
}

func (c *collector) runAutomaticCycles() {
	purges := purger{Services: c.Services}
	for lastCheck := c.Scheduler.Now(); ; {
		c.Scheduler.Sleep(pollInterval)
		replica, isFound := c.Host.GetReplica(keyspace.SystemRangeID)
		if !isFound || !replica.IsLeader || replica.State.System.Restore.IsActive() {
			continue
		}
		var err error
		switch state, now := replica.State.System, c.Scheduler.Now(); {
		case !state.Settings.GCPaused:
			lastCheck, err = now, c.runCycleIfDue(state, &purges)
		case now.Sub(lastCheck).Abs() >= state.Settings.GCInterval:
			// Eviction continues during a pause, so missing objects are still repaired. Epoch 0 fences nothing.
			lastCheck = now
			_, err = c.inspectBucket(rangestate.AdvanceGCEpoch{})
		}
		if err != nil {
			c.Logger.Warn("garbage collection cycle failed", "error", err)
		}
	}
}

func (c *collector) runCycleIfDue(state *system.State, purges *purger) error {
	age, minInterval := c.Scheduler.Now().Sub(time.Unix(0, state.GCEpochIssuedAt)), state.Settings.GCInterval
	if age.Abs() < minInterval {
		return nil
	}
	// The last epoch was issued in the future, so that clock or this one is wrong.
	if age < 0 {
		minInterval = 0
	}
	epoch, err := c.issueEpoch(minInterval)
	if err != nil {
		return err
	}
	advance := rangestate.AdvanceGCEpoch{Epoch: epoch, PurgedEpoch: purges.purgedEpoch}
	found, err := c.runCycle(advance, func() time.Duration { return c.getSystemState().Settings.GCGrace })
	if err != nil {
		return err
	}
	purged, err := purges.selectObjects(found, tiering.NewPurgeSchedule(state.Settings).ObjectAge)
	c.announceRewrites(found, purged)
	return err
}

// serveRunCollection issues two epochs, which puts every existing object below E-1, so one walk is enough.
func (c *collector) serveRunCollection(target nodeapi.RangeTarget, grace time.Duration) (Report, error) {
	if target.State.System == nil || grace < 0 {
		return Report{}, kv.NewError(kv.StatusInvalid, "a collection needs the system key and a grace of 0 or more, not key %q and grace %s", target.Key, grace)
	}
	if target.State.System.Settings.GCPaused {
		return Report{}, errPaused
	}
	if err := target.State.System.Restore.CheckInactive(); err != nil {
		return Report{}, err
	}
	var epoch keyspace.GCEpoch
	for range 2 {
		var err error
		if epoch, err = c.issueEpoch(0); err != nil {
			return Report{}, err
		}
	}
	found, err := c.runCycle(rangestate.AdvanceGCEpoch{Epoch: epoch}, func() time.Duration { return grace })
	if err != nil {
		// The status of the cause would make the caller repeat the cycle without end.
		return Report{}, kv.NewError(kv.StatusFailed, "%v", err)
	}
	return found.report, nil
}

func (c *collector) issueEpoch(minInterval time.Duration) (keyspace.GCEpoch, error) {
	issue := &system.IssueGCEpoch{IssuedAt: c.Scheduler.Now().UnixNano(), MinInterval: minInterval}
	result, err := c.CommitCommand(keyspace.SystemRangeID, &rangestate.Command{System: &system.Command{IssueGCEpoch: issue}})
	return result.System.GCEpoch, err
}

// serveAdvanceEpoch answers from the state at the AdvanceGCEpoch entry. An earlier state could miss a commit that the fence still let through.
func (c *collector) serveAdvanceEpoch(target nodeapi.RangeTarget, advance rangestate.AdvanceGCEpoch) (advanceResponse, error) {
	result, err := c.CommitCommand(target.State.Descriptor.ID, &rangestate.Command{AdvanceGCEpoch: &advance})
	if err != nil {
		return advanceResponse{}, err
	}
	state := result.State
	return advanceResponse{
		Span: state.Descriptor.Span, Nodes: state.Descriptor.ListNodes(), Uses: listObjectUses(state.Manifest), Purges: state.Purges,
	}, nil
}

// findings is the result of a walk and a listing.
type findings struct {
	report  Report
	garbage []objstore.ObjectInfo
	sparse  []sparseObject
	// newest is the referenced object with the highest epoch, if any.
	newest manifest.ObjectID
	// shared lists the fenced objects that may have an unreferenced part.
	shared []manifest.ObjectID
	uses   useIndex
	purges purgeIndex
}

type sparseObject struct {
	id        manifest.ObjectID
	liveShare float64
}

func (c *collector) runCycle(advance rangestate.AdvanceGCEpoch, getGrace func() time.Duration) (*findings, error) {
	found, err := c.inspectBucket(advance)
	if err == nil && len(found.garbage) > 0 {
		// The wait only spares a slow reader its retry on the current manifest.
		for start := c.Scheduler.Now(); c.Scheduler.Now().Sub(start) < getGrace(); {
			c.Scheduler.Sleep(min(pollInterval, getGrace()))
		}
		err = c.deleteGarbage(found)
	}
	if err != nil {
		c.cycles.WithLabelValues("failed").Inc()
		return nil, err
	}
	c.cycles.WithLabelValues("completed").Inc()
	return found, nil
}

// inspectBucket compares the manifests with a listing. It finds the garbage, and repairs what is missing.
func (c *collector) inspectBucket(advance rangestate.AdvanceGCEpoch) (*findings, error) {
	found := &findings{report: Report{Epoch: advance.Epoch}, purges: purgeIndex{}}
	options := rangewalk.Options{Span: keyspace.UserSpan, Concurrency: walkConcurrency, CallTimeout: requestTimeout}
	err := rangewalk.CallAll(c.Router, advanceEpoch, advance, options, func(response advanceResponse) {
		found.uses.addRange(holder{response.Span, response.Nodes}, response.Uses)
		found.purges.addPurges(response.Purges)
	})
	if err != nil {
		return nil, fmt.Errorf("nothing was deleted, because a range did not report its references: %w", err)
	}
	found.uses.sortUses()
	prefix := manifest.GetObjectPrefix(c.ClusterID)
	if err := c.visitObjects(prefix, func(object objstore.ObjectInfo) { found.classifyObject(object, prefix) }); err != nil {
		return nil, err
	}
	if err := c.repairMissingObjects(found); err != nil {
		return nil, fmt.Errorf("nothing was deleted, because the repair of missing objects did not finish: %w", err)
	}
	found.report.IsVersioned = c.detectVersioning(found.newest)
	return found, errors.Join(c.publishFindings(found.report), c.findOverflowGarbage(found))
}

func (c *collector) visitObjects(prefix string, visit func(objstore.ObjectInfo)) (err error) {
	for token := ""; ; {
		var page []objstore.ObjectInfo
		if page, token, err = c.Objects.List(objstore.PriorityCollection, prefix, token, c.Scheduler.Now().Add(requestTimeout)); err != nil {
			return fmt.Errorf("nothing was deleted, because listing %s failed: %w", prefix, err)
		}
		for _, object := range page {
			visit(object)
		}
		if token == "" {
			return nil
		}
	}
}

func (f *findings) classifyObject(object objstore.ObjectInfo, prefix string) {
	text, hasPrefix := strings.CutPrefix(object.Name, prefix)
	id, err := manifest.ParseObjectID(text)
	if !hasPrefix || err != nil {
		f.report.ForeignObjects++
		return
	}
	uses := f.uses.findUses(id)
	isFenced := f.report.Epoch > 1 && id.GCEpoch < f.report.Epoch-1
	if isFenced && len(uses) == 0 {
		f.garbage = append(f.garbage, object)
		return
	}
	var bytes int64
	// An erasure leaves the referenced bytes overestimated by an unknown amount.
	isPartlyErased, isPartial := false, false
	for i, use := range uses {
		uses[i].isStored = object.Size >= int64(use.objectSize)
		bytes, isPartlyErased, isPartial = bytes+int64(use.bytes), isPartlyErased || use.isPartlyErased, isPartial || use.isPartial
	}
	if isFenced && (isPartial || isPartlyErased) {
		f.shared = append(f.shared, id)
	}
	if len(uses) > 0 && id.Compare(f.newest) > 0 {
		f.newest = id
	}
	f.report.KeptObjects++
	f.report.KeptBytes += object.Size
	f.report.ReferencedBytes += bytes
	// A young object is left alone: ordinary compaction is still releasing its tables.
	if share := float64(bytes) / float64(max(1, object.Size)); isFenced && (share < minLiveShare || isPartlyErased) {
		f.sparse = append(f.sparse, sparseObject{id, share})
	}
}

func (c *collector) deleteGarbage(found *findings) error {
	for batch := range slices.Chunk(found.garbage, objstore.MaxDeleteCount) {
		if c.getSystemState().Settings.GCPaused {
			return errPaused
		}
		names, bytes := make([]string, len(batch)), int64(0)
		for i, object := range batch {
			names[i], bytes = object.Name, bytes+object.Size
		}
		if err := c.Objects.Delete(objstore.PriorityCollection, names, c.Scheduler.Now().Add(requestTimeout)); err != nil {
			return fmt.Errorf("deleted %d of %d objects: %w", found.report.DeletedObjects, len(found.garbage), err)
		}
		found.report.DeletedObjects += len(batch)
		found.report.DeletedBytes += bytes
		c.deletedObjects.Add(float64(len(batch)))
		c.deletedBytes.Add(float64(bytes))
	}
	return nil
}

// announceRewrites tells each node which objects of its ranges are in ids or mostly dead, which no range can see alone.
// A node that misses it gets the next cycle's list.
func (c *collector) announceRewrites(found *findings, ids []manifest.ObjectID) {
	slices.SortStableFunc(found.sparse, func(a, b sparseObject) int { return cmp.Compare(a.liveShare, b.liveShare) })
	for _, object := range found.sparse {
		ids = append(ids, object.id)
	}
	groups := found.uses.groupByNode(ids[:min(len(ids), maxReclaimCount)])
	nodeIDs := slices.Sorted(maps.Keys(groups))
	err := sched.RunParallel(c.Scheduler, len(nodeIDs), walkConcurrency, func(index int) error {
		_, err := router.CallNode(c.Router, tiering.ReclaimObjects, nodeIDs[index], groups[nodeIDs[index]], c.Scheduler.Now().Add(reclaimTimeout))
		return err
	})
	if err != nil {
		c.Logger.Info("a node did not receive the list of mostly dead objects", "error", err)
	}
}
