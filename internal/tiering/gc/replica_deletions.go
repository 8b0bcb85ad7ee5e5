package gc

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/effect"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/storage/deletion"
	"github.com/curlew-grid/tierkv/internal/tiering/recoverypoint"
)

// listDeletionsTimeout delays each cycle in which a range and a node do not answer.
const listDeletionsTimeout = 5 * time.Second

// Replicas gives access to a node's replicas without a quorum. The caller releases the views.
type Replicas interface {
	// CaptureReplica returns a replica's data and unapplied entries.
	CaptureReplica(keyspace.RangeID) (replica.Capture, bool)
	// CaptureDetachedCopies returns the copies of replaced replicas that overlap a span.
	CaptureDetachedCopies(keyspace.Span) []replica.Capture
}

// listDeletions is the node method that reports the recent range deletions of the replicas in some spans.
var listDeletions = kv.NewQuery[deletionsRequest, deletionsResponse](
	"gc.list_deletions", kv.ForNodes, kv.MetadataMemory)

// readReplicaContent is the node method that returns the cold data of one replica, which may be large.
var readReplicaContent = kv.NewQuery[replicaReference, recoverypoint.ReplicaContent](
	"gc.read_replica_content", kv.ForNodes, kv.MetadataMemory)

type deletionsRequest struct {
	Spans []keyspace.Span `cbor:"1,keyasint"`
}

type deletionsResponse struct {
	Deletions []recoverypoint.ReportedDeletion `cbor:"1,keyasint,omitempty"`
	// Replicas are the sources of Deletions.
	Replicas []replicaReference `cbor:"2,keyasint,omitempty"`
}

// replicaReference identifies a replica or a detached copy.
type replicaReference struct {
	NodeID  keyspace.NodeID  `cbor:"1,keyasint"`
	RangeID keyspace.RangeID `cbor:"2,keyasint"`
	Span    keyspace.Span    `cbor:"3,keyasint"`
}

// addReplicaDeletions asks all nodes for the range deletions in gaps, whose ranges did not answer.
func (c *collector) addReplicaDeletions(state *system.State, gaps []keyspace.Span, writer *recoverypoint.Writer) {
	if len(gaps) == 0 {
		return
	}
	responses, deadline := make([]deletionsResponse, len(state.Nodes)), c.Scheduler.Now().Add(listDeletionsTimeout)
	_ = sched.RunParallel(c.Scheduler, len(responses), len(responses), func(index int) (err error) {
		if nodeID := state.Nodes[index].ID; !state.IsRemoved(nodeID) {
			responses[index], err = router.CallNode(c.Router, listDeletions, nodeID, deletionsRequest{gaps}, deadline)
		}
		return err
	})
	var deletions []recoverypoint.ReportedDeletion
	for _, response := range responses {
		deletions = append(deletions, response.Deletions...)
	}
	writer.SetReportedDeletions(deletions)
	contents := make([][]recoverypoint.ReplicaContent, len(responses))
	_ = sched.RunParallel(c.Scheduler, len(responses), len(responses), func(index int) error {
		contents[index] = c.readReplicaContents(responses[index].Replicas)
		return nil
	})
	writer.SetReplicaContents(slices.Concat(contents...))
}

// readReplicaContents reads replicas of one node, until that fails to answer.
func (c *collector) readReplicaContents(replicas []replicaReference) (contents []recoverypoint.ReplicaContent) {
	for _, reference := range replicas {
		content, err := router.CallNode(c.Router, readReplicaContent, reference.NodeID, reference, c.Scheduler.Now().Add(listDeletionsTimeout))
		if err != nil {
			c.Logger.Warn("the recovery point may lack range deletions", "span", reference.Span, "error", err)
			break
		}
		if content.Span == reference.Span {
			contents = append(contents, content)
		}
	}
	return contents
}

func (c *collector) serveListDeletions(request deletionsRequest) (response deletionsResponse, _ error) {
	addReplica := func(capture replica.Capture) {
		capture.View.Release()
		state := capture.Checkpoint.State
		deletions, err := listUnappliedDeletions(&capture.Checkpoint)
		if err != nil {
			c.Logger.Warn("the recovery point may lack range deletions", "span", state.Descriptor.Span, "error", err)
		}
		for _, purge := range state.Purges {
			// The keys reach this epoch only after the deletion.
			purge = rangestate.Purge{Span: purge.Span.Intersect(state.Descriptor.Span), Epoch: cmp.Or(purge.Epoch, state.GCEpoch+1)}
			deletions = append(deletions, recoverypoint.ReportedDeletion{Purge: purge})
		}
		response.Deletions = append(response.Deletions, deletions...)
		if len(deletions) > 0 && slices.ContainsFunc(request.Spans, state.Descriptor.Span.Overlaps) {
			response.Replicas = append(response.Replicas, replicaReference{c.NodeID, state.Descriptor.ID, state.Descriptor.Span})
		}
	}
	for _, status := range c.Host.ListReplicas() {
		if !slices.ContainsFunc(request.Spans, status.State.Descriptor.Span.Overlaps) {
			continue
		}
		if capture, isFound := c.replicas.CaptureReplica(status.State.Descriptor.ID); isFound {
			addReplica(capture)
		}
	}
	for _, capture := range c.replicas.CaptureDetachedCopies(keyspace.UserSpan) {
		addReplica(capture)
	}
	return response, nil
}

// serveReadReplicaContent returns the zero value if the replica has changed its span, is in the middle of a restore, or has a
// manifest that no point may hold.
func (c *collector) serveReadReplicaContent(reference replicaReference) (content recoverypoint.ReplicaContent, _ error) {
	captures := c.replicas.CaptureDetachedCopies(reference.Span)
	if capture, isFound := c.replicas.CaptureReplica(reference.RangeID); isFound {
		captures = append(captures, capture)
	}
	for _, capture := range captures {
		capture.View.Release()
		state := capture.Checkpoint.State
		if state.Descriptor.ID == reference.RangeID && state.Descriptor.Span == reference.Span && !state.RestoreFence.IsActive && !state.HasExposedImport() {
			content = recoverypoint.ReplicaContent{Span: reference.Span, Epoch: state.GCEpoch, Content: recoverypoint.NewContent(state)}
			content.Content.History = recoverypoint.NewLogHistory(capture.View)
		}
	}
	return content, nil
}

// listUnappliedDeletions replays the entries that a replica has not applied, since a leader may have acknowledged them.
// That omits the refused and repeated deletions, and gives each other its number.
func listUnappliedDeletions(checkpoint *replica.Checkpoint) (deletions []recoverypoint.ReportedDeletion, _ error) {
	// The keys reach the next epoch only after a deletion.
	epoch := checkpoint.State.GCEpoch
	reportSpans := func(step *rangestate.Step, spans ...keyspace.Span) {
		for _, span := range spans {
			purge := rangestate.Purge{Span: span, Epoch: max(epoch, step.Previous.GCEpoch) + 1}
			deletions = append(deletions, recoverypoint.ReportedDeletion{Purge: purge, MaxNumber: getMaxDeletionNumber(step)})
		}
	}
	handleEffect := func(step *rangestate.Step, change effect.Effect) (rangestate.Verdict, error) {
		switch change := change.(type) {
		case effect.SpanDeleted:
			reportSpans(step, change.Span)
		case effect.SpanReplaced:
			var loadedSpans []keyspace.Span
			for reference := range change.Manifest.ListReferences() {
				loadedSpans = append(loadedSpans, reference.Span)
			}
			reportSpans(step, change.Span.ListGaps(loadedSpans)...)
		case effect.GCEpochAdvanced:
			epoch = max(epoch, change.Epoch)
		case effect.MergeCommitted:
			// A cycle in progress may have visited only the absorbed range.
			epoch = max(epoch, step.Previous.GCEpoch) + 1
		case effect.DataExpired:
			// A recovered range expires the same data again.
		case effect.KeysWritten, effect.RowsImported, effect.GenerationSealed, effect.ColdTablesChanged,
			effect.UploadProgressed, effect.OperationBegun, effect.RangeSplit, effect.RangeFrozen, effect.MembersChanged,
			effect.DigestRequested:
		}
		return rangestate.AcceptEntry, nil
	}
	_, err := rangestate.ReplayLog(checkpoint.State, checkpoint.Deduplication, checkpoint.Entries, handleEffect)
	return deletions, err
}

// getMaxDeletionNumber returns the ReportedDeletion.MaxNumber of a deletion in step.
func getMaxDeletionNumber(step *rangestate.Step) deletion.Number {
	if step.IsAssumed {
		// The numbers of the absorbed range are unknown.
		return math.MaxInt64
	}
	if number := step.State.Manifest.Deletions.GetLast(); number > step.Previous.Manifest.Deletions.GetLast() {
		return number
	}
	return 0
}
