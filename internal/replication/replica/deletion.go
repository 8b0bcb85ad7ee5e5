package replica

import (
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/storage/deletion"
	"github.com/curlew-grid/tierkv/internal/storage/engine"
)

// DeletionBacklogMessage explains the refusal of a range deletion for the size of the earlier ones.
const DeletionBacklogMessage = "too many range deletions await compaction"

// IsDeletionMapFull reports whether a tier's map would reach its limit with addedBytes.
func (r *Replica) IsDeletionMapFull(addedBytes int64) bool {
	hot, cold := r.hot.Version.GetDeletions().GetSize(), r.state.Manifest.Deletions.GetSize()
	return max(hot.EncodedBytes, cold.EncodedBytes)+addedBytes >= deletion.MaxEncodedBytes
}

// hasRoomForDeletion includes the range deletions that are proposed but not applied.
func (r *Replica) hasRoomForDeletion(span keyspace.Span) bool {
	addedBytes := r.proposedDeletionBytes + deletion.MeasureSpan(span).EncodedBytes
	if r.state.Import.HoldsAnyKey(span) {
		// No compaction prunes these, so they leave room for those of other keys.
		addedBytes += deletion.MaxEncodedBytes / 4
	}
	return !r.IsDeletionMapFull(addedBytes)
}

// proposeDeleteRange logs an admitted call of kind kv.KindDeleteRange.
func (r *Replica) proposeDeleteRange(call *kv.Call) {
	command := &rangestate.DeleteRange{
		Span: call.GetSpan(), Epoch: call.Epoch, ID: call.ID, DeduplicationTime: call.DeduplicationTime, IsNumbered: true, ShouldPurge: true,
		ShouldShortenPurge: true, Horizon: min(r.getNextHorizon(), call.DeduplicationTime),
	}
	byteCount := deletion.MeasureSpan(command.Span).EncodedBytes
	r.proposedDeletionBytes += byteCount
	r.ProposeCommand(&rangestate.Command{DeleteRange: command}, func(_ rangestate.Result, err error) {
		r.proposedDeletionBytes -= byteCount
		switch status := kv.GetStatus(err); status {
		case kv.StatusWrongRange:
			r.host.RedirectCall(call)
		case kv.StatusStampExpired:
			r.host.CompleteCall(call, kv.Response{Status: status, DeduplicationTime: r.getFreshStamp()})
		default:
			r.host.CompleteCall(call, kv.Response{Status: status, Route: r.GetRoute()})
		}
	})
	r.host.ScheduleProcessing()
}

// restartLatches makes the conditional writes in span read their keys again, after the end of the log.
func (r *Replica) restartLatches(span keyspace.Span) {
	if r.versions != nil {
		r.versions.MarkInexact(len(r.writes.calls))
	}
	for i, latch := range r.latches {
		if span.Contains(latch.key) {
			r.restartLatch(i)
		}
	}
}

func (r *Replica) deleteLocalSpan(span keyspace.Span) {
	r.additiveSince = r.applied.Index
	for i := range r.memtables {
		memtable := &r.memtables[i]
		if memtable.DeleteSpan(span); span == r.state.Descriptor.Span {
			memtable.deletedBytes = memtable.GetDataBytes()
		}
	}
	// A flush in progress may be turning a memtable into a table, and a backfill may be adding tables.
	if version := r.hot.Version; len(version.GetReferences())+len(r.memtables) > 0 || r.hot.NeedsBackfill {
		r.hot.Version = version.AttachDeletions(version.GetDeletions().Add(span))
	}
}

// HasUnsavedDeletions reports whether the hot tables have range deletions that no checkpoint includes.
func (r *Replica) HasUnsavedDeletions() bool {
	return r.hot.Version.GetDeletions().GetLast() > r.durableDeletions.GetLast()
}

// IsDeletionCheckpointDue reports whether the hot map has outgrown what a checkpoint, which prunes it, would write again.
func (r *Replica) IsDeletionCheckpointDue() bool {
	const minGrowthBytes = 1 << 20
	if !r.HasUnsavedDeletions() {
		return false
	}
	savedBytes, coldBytes := r.durableDeletions.GetSize().MemoryBytes, r.state.Manifest.Deletions.GetSize().MemoryBytes
	return r.hot.Version.GetDeletions().GetSize().MemoryBytes-savedBytes >= minGrowthBytes+(savedBytes+coldBytes)/2
}

// DeletionSizes divides a replica's deleted spans by what will remove them.
type DeletionSizes struct {
	// Due sums the maps that are large enough for their tables to be rewritten.
	Due deletion.Size
	// Deferred is the other maps of the hot and the cold tier, as far as this node can rewrite their tables.
	Deferred [2]deletion.Size
}

// MeasureDeletions returns the sizes of the maps of both tiers.
func (r *Replica) MeasureDeletions() (sizes DeletionSizes) {
	if r.state == nil {
		return sizes
	}
	hot, cold := r.hot.Version.GetDeletions(), r.state.Manifest.Deletions
	if hot.IsRewriteDue(0) && hot.IsRewriteDue(engine.SumBytes(r.hot.Version.GetReferences())) {
		sizes.Due = hot.GetSize()
	} else {
		sizes.Deferred[0] = hot.GetSize()
	}
	if cold.IsRewriteDue(0) && cold.IsRewriteDue(r.state.Manifest.GetBytes()) {
		sizes.Due = sizes.Due.Add(cold.GetSize())
	} else if r.isLeader && len(r.state.Manifest.Runs)+len(r.state.Pending) > 0 {
		sizes.Deferred[1] = cold.GetSize()
	}
	return sizes
}

// SumDeferred returns the total of Deferred.
func (s DeletionSizes) SumDeferred() deletion.Size { return s.Deferred[0].Add(s.Deferred[1]) }

// GetDurableHot is GetHot as of the last checkpoint. An edit of the stored list starts from it, so that the list never
// reflects a log entry that the rest of the checkpoint lacks.
func (r *Replica) GetDurableHot() HotTier {
	hot := r.hot
	hot.Version = hot.Version.AttachDeletions(r.durableDeletions)
	return hot
}

// HasBlockedDeletion reports whether the range has refused a range deletion for the capture that it still awaits.
func (r *Replica) HasBlockedDeletion() bool {
	return r.state.IsAwaitingCapture() && r.state.Snapshot.Barrier.ID == r.blockingBarrier
}
