// Package gc deletes the objects that no range references, and has those rebuilt that are referenced but missing.
//
// There are no reference counts. A cycle takes a new epoch E and raises every range's GCEpoch to E, walking the key space.
// From that entry on, the range refuses new objects with an epoch below E-1, and it reports what it references at that entry.
// A key can gain a reference only through such a commit (I8), so an older object that no reply names is garbage for ever.
// The replies also form a recovery point, and a kept point counts as a reference.
// Neither clocks nor the collector's leadership affect safety.
package gc

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/admission"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/fencing"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/rangewalk"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/tiering"
	"github.com/curlew-grid/tierkv/internal/tiering/deletion"
	"github.com/curlew-grid/tierkv/internal/tiering/recoverypoint"
)

const (
	pollInterval    = time.Second
	walkConcurrency = 64
	// advanceTimeout outlasts an election. A range that takes longer is left to the next cycle.
	advanceTimeout = 15 * time.Second
	// requestTimeout bounds one other call, or one request to the bucket, with its retries.
	requestTimeout      = time.Minute
	manifestWalkTimeout = 10 * time.Minute
	// minLiveShare is the referenced share of an object below which its references are rewritten.
	// It keeps the bucket within 1.5 times the referenced bytes (G9).
	minLiveShare = 0.7
	// maxReclaimCount bounds the mostly dead objects that one cycle announces. The others wait for the next cycle.
	maxReclaimCount = 1 << 16
	reclaimTimeout  = 5 * time.Second
)

var (
	errPaused = deletion.ErrPaused
	errBusy   = kv.NewError(kv.StatusRetry, "another collection cycle or system leader has begun")
)

// segmentLength is recoverypoint.Store.SegmentLength. Only tests set it.
var segmentLength int

type collector struct {
	*nodeapi.Services
	points         recoverypoint.Store
	replicas       Replicas
	renewOwnership func(deadline time.Time) error
	// walkPermit is held from the issue of an epoch until its point is published, since a later epoch supersedes it.
	walkPermit *sched.Semaphore

	cycles                       *prometheus.CounterVec
	deletedObjects, deletedBytes prometheus.Counter
}

// Start registers the collection methods, and runs automatic cycles whenever this node leads the system range.
// renewOwnership fails unless this history owns the cluster's objects (I14).
func Start(services *nodeapi.Services, replicas Replicas, renewOwnership func(deadline time.Time) error) {
	factory := promauto.With(services.Metrics)
	c := &collector{
		Services: services, replicas: replicas, renewOwnership: renewOwnership, walkPermit: sched.NewSemaphore(services.Scheduler, 1),
		points: recoverypoint.Store{
			Objects: services.Objects, Scheduler: services.Scheduler, Priority: objstore.PriorityCollection, SegmentLength: segmentLength,
		},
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
	c.registerPointMetrics()
	nodeapi.RegisterRangeMethod(c.Methods, storePoint, c.serveStorePoint)
	nodeapi.RegisterRangeMethod(c.Methods, runCollection, c.serveRunCollection)
	nodeapi.RegisterRangeMethod(c.Methods, runFullCollection, c.serveRunFullCollection)
	nodeapi.RegisterRangeMethod(c.Methods, unpinObjects, c.serveUnpinObjects)
	nodeapi.RegisterRangeMethod(c.Methods, advanceEpoch, c.serveAdvanceEpoch)
	nodeapi.RegisterRangeMethod(c.Methods, getManifest, func(target nodeapi.RangeTarget, caller nodeapi.CallerVersion) (RangeManifest, error) {
		// Earlier releases take their backups through this method.
		if err := caller.CheckSupport(c.ActiveVersion); err != nil {
			return RangeManifest{}, err
		}
		// A frozen range may already be part of another one, whose manifest is newer.
		if target.State.IsFrozen() {
			return RangeManifest{}, kv.NewError(kv.StatusRetry, "range %d is frozen for a merge", target.State.Descriptor.ID)
		}
		c.Admission.AwaitAllowance(admission.Maintenance, admission.EstimateTransfers(1, 0))
		descriptor := &target.State.Descriptor
		return RangeManifest{RangeID: descriptor.ID, Span: descriptor.Span, Manifest: target.State.Manifest, IsManualBoundary: descriptor.IsManualBoundary}, nil
	})
	nodeapi.RegisterNodeMethod(c.Methods, selectReleasedFiles, c.serveSelectReleasedFiles)
	nodeapi.RegisterNodeMethod(c.Methods, listDeletions, c.serveListDeletions)
	nodeapi.RegisterNodeMethod(c.Methods, readReplicaContent, c.serveReadReplicaContent)
	c.Scheduler.Go(newCycleRunner(c).runCycles)
	c.Scheduler.Go(c.watchExpiration)
}

// getSystemState prefers the local replica of the system range, which learns of a pause before the node's cached copy does.
func (c *collector) getSystemState() *system.State {
	if replica, isFound := c.Host.GetReplica(keyspace.SystemRangeID); isFound {
		return replica.State.System
	}
	return c.Host.GetSystemState()
}

type cycleOptions struct {
	epochCount  int
	minInterval time.Duration
	purgedEpoch keyspace.GCEpoch
	isRequested bool
	// isPointOnly is set if no listing follows the walk.
	isPointOnly bool
	// dropTicket, if set, is the ticket under which the cycle drops all earlier points.
	dropTicket *system.Ticket
}

func (c *collector) serveRunCollection(target nodeapi.RangeTarget, grace time.Duration) (Report, error) {
	return c.runRequestedCycle(target, grace, nil)
}

func (c *collector) serveRunFullCollection(target nodeapi.RangeTarget, request fencing.Request[kv.Empty]) (Report, error) {
	return c.runRequestedCycle(target, 0, &request.Ticket)
}

// runRequestedCycle issues two epochs, which puts every existing object below E-1, so one walk is enough.
func (c *collector) runRequestedCycle(target nodeapi.RangeTarget, grace time.Duration, dropTicket *system.Ticket) (Report, error) {
	if target.State.System == nil || grace < 0 {
		return Report{}, kv.NewError(kv.StatusInvalid, "a collection needs the system key and a grace of 0 or more, not key %q and grace %s", target.Key, grace)
	}
	if target.State.System.Settings.GCPaused {
		return Report{}, errPaused
	}
	if err := target.State.System.Restore.CheckInactive(); err != nil {
		return Report{}, err
	}
	var found *findings
	var err error
	if dropTicket != nil {
		_, err = target.State.System.Commands.CheckTicket(*dropTicket)
	}
	if err == nil {
		if found, err = c.findGarbage(cycleOptions{epochCount: 2, isRequested: true, dropTicket: dropTicket}); err == nil {
			err = c.deleteAfterGrace(found, func() time.Duration { return grace })
		}
		c.countCycle(err)
	}
	switch {
	case err == nil:
		return found.report, nil
	case errors.Is(err, errBusy):
		return Report{}, err
	case errors.Is(err, system.ErrTicketSuperseded):
		return Report{}, kv.NewError(kv.StatusConditionFailed, "%v", err)
	}
	// The status of the cause would make the caller repeat the cycle without end.
	return Report{}, kv.NewError(kv.StatusFailed, "%v", err)
}

func (c *collector) issueEpochs(options cycleOptions) (state *system.State, _ error) {
	for range options.epochCount {
		issue := &system.IssueGCEpoch{IssuedAt: c.Scheduler.Now().UnixNano(), MinInterval: options.minInterval, IsRequested: options.isRequested}
		command := &rangestate.Command{System: &system.Command{IssueGCEpoch: issue}}
		result, err := c.CommitCommand(keyspace.SystemRangeID, command)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", errBusy, err)
		}
		state = result.State.System
	}
	return state, nil
}

func (c *collector) getDeadline() time.Time { return c.Scheduler.Now().Add(requestTimeout) }

// serveAdvanceEpoch answers from the state at the AdvanceGCEpoch entry. An earlier state could miss a commit that the fence still let through.
func (c *collector) serveAdvanceEpoch(target nodeapi.RangeTarget, advance rangestate.AdvanceGCEpoch) (advanceResponse, error) {
	// A walk without an epoch stores no point.
	isForPoint, current := advance.Epoch != 0, target.State
	if isForPoint && len(current.Import.Holds) > 0 {
		// Rows that were committed between the upload and the entry would need another upload.
		_, release := c.Host.HoldExpiry(current.Descriptor.ID)
		defer release()
		if replica, isFound := c.Host.GetReplica(current.Descriptor.ID); isFound {
			current = replica.State
		}
	}
	needsUpload := isForPoint && c.uploadRangeDeletions(current) != nil
	// An upload may commit right after the entry, so a later measurement could miss writes that the manifest lacks.
	completeUntil := c.getOldestWriteTime(target.State.Descriptor.ID)
	state, uploadedSpans, err := c.commitAdvance(target.State.Descriptor.ID, advance, needsUpload)
	if err != nil {
		return advanceResponse{}, err
	}
	if !target.State.Descriptor.Span.ContainsSpan(state.Descriptor.Span) {
		return advanceResponse{}, kv.NewError(kv.StatusRetry, "range %d has absorbed another range", state.Descriptor.ID)
	}
	var history recoverypoint.LogHistory
	if view, isFound := c.Host.AcquireView(state.Descriptor.ID); isFound {
		history = recoverypoint.NewLogHistory(view)
		view.Release()
	}
	hasExposedImport := isForPoint && state.HasExposedImport()
	return advanceResponse{
		Span: state.Descriptor.Span, Nodes: state.Descriptor.ListNodes(), Uses: listObjectUses(state.Manifest), Purges: state.Purges,
		Content: recoverypoint.EncodeContent(state, history, uploadedSpans...), IsManualBoundary: state.Descriptor.IsManualBoundary,
		CompleteUntil: completeUntil, Leader: c.NodeID, NeedsUpload: needsUpload || hasExposedImport, HasExposedImport: hasExposedImport,
	}, nil
}

// commitAdvance returns the state at the entry and, if needsUpload is set, its uploaded spans.
func (c *collector) commitAdvance(
	rangeID keyspace.RangeID, advance rangestate.AdvanceGCEpoch, needsUpload bool,
) (*rangestate.State, []keyspace.Span, error) {
	command := &rangestate.Command{AdvanceGCEpoch: &advance}
	if !needsUpload {
		result, err := c.CommitCommand(rangeID, command)
		return result.State, nil, err
	}
	// Until an upload commits, only the purges make later cycles record the deleted spans.
	command.AdvanceGCEpoch.PurgedEpoch = 0
	// A range deletion after the entry would remove hot writes, but not the older values in the entry's manifest.
	view, err := c.Host.CommitWithView(rangeID, command, c.Scheduler.Now().Add(nodeapi.CommitTimeout))
	if err != nil {
		return nil, nil, kv.NewError(kv.StatusRetry, "range %d: %v", rangeID, err)
	}
	defer view.Release()
	return view.State, findUploadedSpans(view), nil
}

// findings is the result of a walk and a listing.
type findings struct {
	report Report
	// lostObjects is system.BucketFindings.LostObjects.
	lostObjects []manifest.ObjectID
	// gaps holds the keys whose ranges did not answer.
	gaps []keyspace.Span
	// lastCopies lists the points that the state does not keep, but that hold a gap for which the cycle's point has no
	// manifest, as after a return to snapshots. They stay in the bucket with their objects (I15).
	lastCopies []system.RecoveryPoint
	// pointDeletionErr is set if single objects of the dropped points remain.
	pointDeletionErr error
	// unreferenced lists the fenced objects that no answer names.
	unreferenced []listedObject
	garbage      []objstore.ObjectInfo
	sparse       []sparseObject
	// newest is the referenced object with the highest epoch, if any.
	newest manifest.ObjectID
	// extremes are referenced.
	extremes sizeExtremes
	// shared lists the fenced objects that may have an unreferenced part.
	shared []manifest.ObjectID
	// allUses is nil unless a listing follows the walk.
	allUses *useStore
	uses    useIndex
	purges  purgeIndex
}

type listedObject struct {
	id   manifest.ObjectID
	size int64
	// clusterID is that of the object's prefix.
	clusterID *keyspace.ClusterID
}

func (o listedObject) getInfo() objstore.ObjectInfo {
	return objstore.ObjectInfo{Name: o.id.GetName(*o.clusterID), Size: o.size}
}

type sparseObject struct {
	id        manifest.ObjectID
	liveShare float64
}

// deleteAfterGrace waits only to spare a slow reader its retry on the current manifest.
func (c *collector) deleteAfterGrace(found *findings, getGrace func() time.Duration) error {
	for start := c.Scheduler.Now(); len(found.garbage) > 0 && c.Scheduler.Now().Sub(start) < getGrace(); {
		c.Scheduler.Sleep(min(pollInterval, getGrace()))
	}
	return c.deleteGarbage(found)
}

func (c *collector) countCycle(err error) {
	if err == nil {
		c.cycles.WithLabelValues("completed").Inc()
	} else if !errors.Is(err, errBusy) && !errors.Is(err, system.ErrTicketSuperseded) {
		c.cycles.WithLabelValues("failed").Inc()
	}
}

func (c *collector) findGarbage(options cycleOptions) (*findings, error) {
	// A copy of the cluster must publish no point, and an outage of the bucket should use up no epoch.
	if err := c.renewOwnership(c.getDeadline()); err != nil {
		return nil, err
	}
	snapshotContent, err := c.getSnapshotStore().ListContent(c.getSystemState().ListObjectClusters())
	if err != nil {
		return nil, fmt.Errorf("no data object was deleted: %w", err)
	}
	found, state, err := c.walkAndPublish(options)
	if err == nil {
		err = c.inspectBucket(state, found)
	}
	if found != nil {
		found.allUses.release()
	}
	if err == nil {
		err = c.keepSnapshotObjects(state, snapshotContent, found)
	}
	if err == nil {
		found.keepPinnedObjects(state)
		c.keepObjectsOfExports(state, found)
		err = c.selectGarbage(found, slices.Concat(found.lastCopies, state.Recovery.Points))
	}
	if err == nil && found.report.RepairedObjects > 0 {
		// The cycle's point names the objects that were missing.
		_, state, err = c.walkAndPublish(cycleOptions{epochCount: 1, isRequested: true, isPointOnly: true})
	}
	if err != nil {
		return nil, fmt.Errorf("no data object was deleted: %w", err)
	}
	found.report.PointID = state.GCEpoch
	return found, nil
}

// walkAndPublish returns the system state at the entry that added the cycle's recovery point.
func (c *collector) walkAndPublish(options cycleOptions) (*findings, *system.State, error) {
	if !c.walkPermit.Acquire(1, c.Scheduler.Now().Add(2*pollInterval)) {
		return nil, nil, errBusy
	}
	defer c.walkPermit.Release(1)
	state, err := c.issueEpochs(options)
	if err != nil {
		return nil, nil, err
	}
	c.waitForProtectedJobs(state)
	writer := c.points.NewWriter(state)
	var allUses *useStore
	if !options.isPointOnly {
		allUses = c.newUseStore(writer)
	}
	found := c.walkRanges(rangestate.AdvanceGCEpoch{Epoch: state.GCEpoch, PurgedEpoch: options.purgedEpoch}, writer, allUses)
	state, err = c.publishPoint(state, writer, found, options.dropTicket)
	return found, state, err
}

// walkRanges adds the manifests of the ranges that answer to writer, and their references to allUses. Either may be nil.
func (c *collector) walkRanges(advance rangestate.AdvanceGCEpoch, writer *recoverypoint.Writer, allUses *useStore) *findings {
	found := &findings{report: Report{Epoch: advance.Epoch}, purges: purgeIndex{}, allUses: allUses}
	var covered []keyspace.Span
	addResponse := func(response advanceResponse, later ...advanceResponse) {
		if response.HasExposedImport {
			// The point keeps the range's previous manifest, as if it had not answered.
			c.Logger.Warn("the recovery point omits a range that could not upload the writes before an import's rows", "span", response.Span)
			return
		}
		covered = append(covered, response.Span)
		if allUses != nil {
			for _, use := range response.Uses {
				allUses.addUse(use, len(found.uses.holders))
			}
			found.uses.holders = append(found.uses.holders, holder{response.Span, response.Nodes})
		}
		if found.purges.addPurges(response.Purges); writer != nil {
			for _, part := range clipToGaps(response, later) {
				addToPoint(writer, advance.Epoch, part)
			}
		}
	}
	var deferred []advanceResponse
	lastErr := c.advanceSpan(keyspace.UserSpan, advance, func(response advanceResponse) {
		if response.NeedsUpload {
			deferred = append(deferred, response)
		} else {
			addResponse(response)
		}
	})
	if len(deferred) > 0 {
		hasFailed := c.awaitUploads(deferred, advance.PurgedEpoch)
		mutex := sched.NewMutex(c.Scheduler)
		_ = sched.RunParallel(c.Scheduler, len(deferred), walkConcurrency, func(index int) error {
			var responses []advanceResponse
			err := c.advanceSpan(deferred[index].Span, advance, func(response advanceResponse) { responses = append(responses, response) })
			mutex.Lock()
			defer mutex.Unlock()
			for _, response := range responses {
				addResponse(response)
			}
			if err != nil {
				// The first response is still newer than the previous point.
				addResponse(deferred[index], responses...)
			}
			if err != nil || hasFailed[index] && slices.ContainsFunc(responses, func(r advanceResponse) bool { return r.NeedsUpload }) {
				found.report.UnuploadedDeletions++
			}
			return nil
		})
	}
	found.gaps = keyspace.UserSpan.ListGaps(covered)
	if found.report.UnavailableSpans = len(found.gaps); len(found.gaps) > 0 {
		c.Logger.Warn("keeping all objects of ranges that did not answer", "span_count", len(found.gaps), "error", lastErr)
	}
	return found
}

// clipToGaps returns the parts of first whose keys no later response covers, as after a split.
func clipToGaps(first advanceResponse, later []advanceResponse) (parts []advanceResponse) {
	var covered []keyspace.Span
	for _, response := range later {
		covered = append(covered, response.Span)
	}
	for _, gap := range first.Span.ListGaps(covered) {
		part := first
		part.Span, part.IsManualBoundary = gap, first.IsManualBoundary && gap.Start == first.Span.Start
		parts = append(parts, part)
	}
	return parts
}

// advanceSpan passes the responses of the ranges in span to collect, one at a time. It returns the last error of a range.
func (c *collector) advanceSpan(span keyspace.Span, advance rangestate.AdvanceGCEpoch, collect func(advanceResponse)) (lastErr error) {
	options := rangewalk.Options{
		Span: span, Concurrency: walkConcurrency, CallTimeout: advanceTimeout,
		OnFailure: func(err error) { lastErr = err },
	}
	// With OnFailure, the walk returns no error.
	_ = rangewalk.CallAll(c.Router, advanceEpoch, advance, options, func(response advanceResponse) {
		// Lost nodes that return can still lead a range that a recovery has replaced.
		if !c.getSystemState().IsLost(response.Leader) {
			collect(response)
		}
	})
	return lastErr
}

// deleteGarbage continues after the failure of single objects, which the next cycle finds again.
func (c *collector) deleteGarbage(found *findings) error {
	var lastErr error
	for batch := range slices.Chunk(found.garbage, objstore.MaxDeleteCount) {
		if c.getSystemState().Settings.GCPaused {
			return errPaused
		}
		if lastErr = cmp.Or(c.deleteBatch(batch, &found.report), lastErr); lastErr != nil && !objstore.IsPartialDelete(lastErr) {
			break
		}
	}
	if lastErr != nil {
		return fmt.Errorf("deleted %d of %d objects: %w", found.report.DeletedObjects, len(found.garbage), lastErr)
	}
	return found.pointDeletionErr
}

func (c *collector) deleteBatch(batch []objstore.ObjectInfo, report *Report) error {
	names, deletedSizes := make([]string, len(batch)), map[string]int64{}
	for i, object := range batch {
		names[i], deletedSizes[object.Name] = object.Name, object.Size
	}
	err := c.Objects.Delete(objstore.PriorityCollection, names, c.getDeadline())
	for _, failure := range objstore.ListDeleteFailures(names, err) {
		delete(deletedSizes, failure.Name)
	}
	for _, size := range deletedSizes {
		report.DeletedObjects++
		report.DeletedBytes += size
		c.deletedObjects.Inc()
		c.deletedBytes.Add(float64(size))
	}
	return err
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
