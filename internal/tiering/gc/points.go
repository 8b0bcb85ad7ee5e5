package gc

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/tiering"
	"github.com/curlew-grid/tierkv/internal/tiering/recoverypoint"
)

const (
	// objectSetConcurrency bounds the memory: reading a segment of a set takes 12 MB.
	objectSetConcurrency = 4
	directoryConcurrency = 16
	// directoryReadSize covers the directory of an object with several hundred tables.
	directoryReadSize = 64 << 10
	// deletionUploadTimeout covers an upload in progress and the next one, which get one minute each, including their votes.
	deletionUploadTimeout = 2 * time.Minute
)

func (c *collector) registerPointMetrics() {
	addGauge := func(name, help string, getTime func(system.RecoveryPoint) int64) {
		promauto.With(c.Metrics).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			point, _ := c.Host.GetSystemState().Recovery.GetNewestPoint()
			return c.Scheduler.Now().Sub(time.Unix(0, getTime(point))).Seconds()
		})
	}
	addGauge("tierkv_recovery_point_age_seconds", "Age of the newest recovery point; the Unix time if there is none.",
		func(point system.RecoveryPoint) int64 { return point.Time })
	addGauge("tierkv_recovery_loss_window_seconds", "Age of the oldest write that the newest recovery point lacks.",
		func(point system.RecoveryPoint) int64 { return point.CompleteUntil })
}

// getOldestWriteTime returns the time of the oldest write that the range has not uploaded, or else the current time.
func (c *collector) getOldestWriteTime(rangeID keyspace.RangeID) int64 {
	now := c.Scheduler.Now().UnixNano()
	if replica, _ := c.Host.GetReplica(rangeID); !replica.OldestWriteAt.IsZero() {
		return min(now, replica.OldestWriteAt.UnixNano())
	}
	return now
}

// uploadRangeDeletions uploads a range with recent range deletions. The manifest keeps only those that its tables need,
// so only an upload makes a point supersede the deleted writes of a replica that missed them.
// It also uploads the writes that may hide imported rows.
// Its timeout leaves the caller time to repeat the call on a new leader. A slower upload needs awaitUploads.
func (c *collector) uploadRangeDeletions(state *rangestate.State) error {
	if len(state.Purges) == 0 && !state.HasExposedImport() {
		return nil
	}
	_, err := tiering.TierSpan(c.Router, state.Descriptor.Span, false, c.Scheduler.Now().Add(advanceTimeout/4))
	return err
}

// awaitUploads uploads the spans of responses, on whichever nodes lead them meanwhile.
// A failure does not hold up the point, since the previous one would lack the deletions too.
// The purges of the point then mark the spans in which a replica that precedes it may hold deleted keys.
func (c *collector) awaitUploads(responses []advanceResponse, purgedEpoch keyspace.GCEpoch) (hasFailed []bool) {
	hasFailed = make([]bool, len(responses))
	deadline := c.Scheduler.Now().Add(deletionUploadTimeout)
	// All wait at once, so that a leader packs its ranges into one object.
	_ = sched.RunParallel(c.Scheduler, len(responses), len(responses), func(index int) error {
		if _, err := tiering.TierSpan(c.Router, responses[index].Span, false, deadline); err != nil {
			hasFailed[index] = true
			c.Logger.Warn("the recovery point may lack range deletions", "span", responses[index].Span, "error", err)
		} else if purgedEpoch != 0 {
			// A range whose uploads always outlast uploadRangeDeletions would otherwise keep its purges for ever.
			_ = c.advanceSpan(responses[index].Span, rangestate.AdvanceGCEpoch{PurgedEpoch: purgedEpoch}, func(advanceResponse) {})
		}
		return nil
	})
	return hasFailed
}

func addToPoint(writer *recoverypoint.Writer, epoch keyspace.GCEpoch, response advanceResponse) {
	writer.AddRange(recoverypoint.Entry{
		Span: response.Span, IsManualBoundary: response.IsManualBoundary, Epoch: epoch, CompleteUntil: response.CompleteUntil,
	}, response.Content)
	for _, use := range response.Uses {
		writer.AddObject(use.Object)
	}
}

func (c *collector) serveStorePoint(target nodeapi.RangeTarget, _ kv.Empty) (kv.Empty, error) {
	state := target.State.System
	if state == nil {
		return kv.Empty{}, kv.NewError(kv.StatusInvalid, "a recovery point needs the system key, not key %q", target.Key)
	}
	if state.Settings.GCPaused || state.Restore.IsActive() {
		return kv.Empty{}, nil
	}
	err := c.renewOwnership(c.getDeadline())
	if err == nil {
		_, _, err = c.walkAndPublish(cycleOptions{epochCount: 1, isRequested: true, isPointOnly: true})
	}
	if err != nil && !errors.Is(err, errBusy) {
		err = kv.NewError(kv.StatusFailed, "%v", err)
	}
	return kv.Empty{}, err
}

// publishPoint completes the cycle's point, deletes the points that this drops, and returns the new state.
// It sets found.lastCopies.
func (c *collector) publishPoint(
	state *system.State, writer *recoverypoint.Writer, found *findings, dropTicket *system.Ticket,
) (*system.State, error) {
	c.addReplicaDeletions(state, found.gaps, writer)
	// If the command is accepted, no later cycle has begun, so the listing holds no point in progress.
	names, err := c.points.ListObjectNames(state)
	if err != nil {
		return nil, err
	}
	// The walk may have met objects of a later epoch, which a recovery from this summary would not adopt.
	current, err := c.CommitCommand(keyspace.SystemRangeID, &rangestate.Command{System: &system.Command{IsEmpty: true}})
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errBusy, err)
	} else if current.State.System.GCEpoch != state.GCEpoch {
		return nil, errBusy
	}
	point, err := writer.Finish(current.State.System, found.gaps)
	if err != nil {
		return nil, fmt.Errorf("store recovery point %d: %w", point.ID, err)
	}
	found.report.UnuploadedDeletions += writer.CountEntriesBeforeDeletions()
	state, ticketErr, err := c.addPoint(point, dropTicket)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errBusy, err)
	}
	if err := c.points.Publish(state.Recovery.Points); err != nil {
		return nil, fmt.Errorf("publish recovery point %d: %w", point.ID, err)
	}
	if ticketErr != nil {
		return nil, ticketErr
	}
	if c.getSystemState().Settings.GCPaused {
		return nil, errPaused
	}
	found.lastCopies, err = c.points.ListIgnoredPoints(state.ClusterID, state.Recovery.Points, writer.ListMissingSpans())
	if err != nil {
		return nil, err
	}
	// The original of a pinned cluster still lists its points, whose data objects are pinned too.
	err = c.points.DeleteDropped(selectDeletable(state, names), slices.Concat(found.lastCopies, state.Recovery.Points))
	if objstore.IsPartialDelete(err) {
		// The publication record already hides the dropped points, so their data objects may be deleted.
		found.pointDeletionErr, err = fmt.Errorf("delete the dropped recovery points: %w", err), nil
	}
	return state, err
}

// addPoint commits point. With a current dropTicket it drops all earlier points, and otherwise those that the settings
// do not keep. ticketErr is set if no attempt with the ticket is known to have dropped them.
func (c *collector) addPoint(point system.RecoveryPoint, dropTicket *system.Ticket) (_ *system.State, ticketErr, _ error) {
	add := &system.AddRecoveryPoint{Point: point, KeptCount: c.computeKeptPointCount(c.getSystemState())}
	command := &system.Command{Recovery: &system.RecoveryCommand{AddPoint: add}}
	if dropTicket != nil {
		var isAccepted bool
		if isAccepted, ticketErr = c.getSystemState().Commands.CheckTicket(*dropTicket); !isAccepted && ticketErr == nil {
			command.Ticket, add.KeptCount = dropTicket, 1
		}
	}
	result, err := c.CommitCommand(keyspace.SystemRangeID, &rangestate.Command{System: command})
	if err != nil {
		return nil, nil, err
	}
	// A ticket that was accepted meanwhile makes the command succeed without an effect.
	if newest, _ := result.State.System.Recovery.GetNewestPoint(); newest != point {
		return nil, nil, fmt.Errorf("point %d was not added", point.ID)
	}
	return result.State.System, ticketErr, nil
}

// selectGarbage moves to found.garbage the unreferenced objects that neither a point nor a silent range can need.
func (c *collector) selectGarbage(found *findings, points []system.RecoveryPoint) error {
	candidates := found.unreferenced
	if len(candidates) == 0 {
		return nil
	}
	isKept := newCandidateFlags(candidates)
	// The newest point names only what the walk found and what overlaps its gaps.
	err := sched.RunParallel(c.Scheduler, len(points)-1, objectSetConcurrency, func(index int) error {
		err := c.points.VisitFingerprints(points[index], func(named manifest.Fingerprint) {
			if flag := isKept.findFlag(named); flag != nil {
				flag.Store(true)
			}
		})
		if !objstore.IsDamage(err) {
			return err
		}
		c.Logger.Warn("keeping every object that a damaged recovery point may name", "error", err)
		for _, candidate := range candidates {
			if candidate.id.GCEpoch <= points[index].ID {
				isKept.findFlag(candidate.id.GetFingerprint()).Store(true)
			}
		}
		return nil
	})
	if err == nil && len(found.gaps) > 0 {
		err = sched.RunParallel(c.Scheduler, len(candidates), directoryConcurrency, func(index int) error {
			flag := isKept.findFlag(candidates[index].id.GetFingerprint())
			if !flag.Load() && (c.Objects.IsUnavailable() || c.mayHoldKeys(candidates[index].getInfo(), found.gaps)) {
				flag.Store(true)
			}
			return nil
		})
	}
	if err != nil {
		return err
	}
	for _, candidate := range candidates {
		if isKept.findFlag(candidate.id.GetFingerprint()).Load() {
			found.report.RetainedObjects++
			found.report.RetainedBytes += candidate.size
		} else {
			found.garbage = append(found.garbage, candidate.getInfo())
		}
	}
	return nil
}

// mayHoldKeys returns false only if the object's directory proves that none of its tables overlaps spans.
func (c *collector) mayHoldKeys(object objstore.ObjectInfo, spans []keyspace.Span) bool {
	for length := int64(directoryReadSize); ; length *= 16 {
		offset := max(0, object.Size-length)
		request := objstore.ReadRequest{Priority: objstore.PriorityCollection, Name: object.Name, Offset: offset, Length: object.Size - offset}
		body, err := c.Objects.ReadParts(request, c.getDeadline())
		if err != nil {
			return true
		}
		var entries []manifest.DirectoryEntry
		err = body.Verify(func(data []byte) (err error) {
			entries, err = manifest.DecodeDirectoryAt(data, offset)
			return err
		})
		if err == nil {
			return slices.ContainsFunc(entries, func(entry manifest.DirectoryEntry) bool {
				return slices.ContainsFunc(spans, entry.Span.Overlaps)
			})
		}
		if offset == 0 || errors.Is(err, manifest.ErrNoDirectory) {
			return true
		}
	}
}
