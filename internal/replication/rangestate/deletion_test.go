package rangestate

import (
	"fmt"
	"slices"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
)

// deleteRange applies command as a replica does, and reports whether it deleted keys.
func (r *testRange) deleteRange(deduplicator *Deduplicator, command DeleteRange, expected kv.Status) bool {
	r.t.Helper()
	status, next := ApplyDeleteRange(r.State, deduplicator, &command)
	if status != expected {
		r.t.Fatalf("%+v has status %q, expected %q", command, status, expected)
	}
	if next != nil {
		r.State = next
	}
	return next != nil
}

// newDeleteRange returns a command of format version 1.
func newDeleteRange(sequence uint64, start, end keyspace.Key) DeleteRange {
	return DeleteRange{Span: newSpan(start, end), ID: kv.OperationID{Sequence: sequence}, DeduplicationTime: 100, Horizon: 50}
}

func TestDeleteRangeKeepsItsFirstOutcomeWhenBoundsChange(t *testing.T) {
	r, deduplicator := newTestRange(t), &Deduplicator{}
	applied, refused := newDeleteRange(1, "c", "x"), newDeleteRange(2, "c", "x")
	r.deleteRange(deduplicator, applied, kv.StatusOK)
	whole := r.State
	r.requireAccepted(Command{Split: &Split{Epoch: 1, Key: "m", ChildID: 9}})
	if r.deleteRange(deduplicator, applied, kv.StatusOK) {
		t.Error("a retry deleted keys again")
	}
	r.deleteRange(deduplicator, refused, kv.StatusConditionFailed)
	r.deleteRange(deduplicator, newDeleteRange(3, "m", "x"), kv.StatusWrongRange)
	staleEpoch, expired := newDeleteRange(4, "c", "d"), newDeleteRange(5, "c", "d")
	staleEpoch.Epoch, expired.DeduplicationTime = 1, 49
	r.deleteRange(deduplicator, staleEpoch, kv.StatusConditionFailed)
	r.deleteRange(deduplicator, expired, kv.StatusStampExpired)
	r.State = whole
	r.deleteRange(deduplicator, refused, kv.StatusConditionFailed)
	r.FrozenBy.LeftID = 7
	r.deleteRange(deduplicator, newDeleteRange(6, "c", "d"), kv.StatusRetry)
}

func TestUploadIsCutOnlyByLaterVersion1Deletions(t *testing.T) {
	r, deduplicator := newTestRange(t), &Deduplicator{}
	r.requireAccepted(Command{Seal: &Seal{Generation: 1}})
	r.deleteRange(deduplicator, newDeleteRange(1, "b", "c"), kv.StatusOK)
	// Generation 2 can hold writes that follow the first erasure.
	r.requireAccepted(Command{Seal: &Seal{Generation: 2}})
	upload := &CommitUpload{Epoch: 1, Pairs: r.Pending, Run: newRun(1, 0, r.Descriptor.Span), ErasureCount: r.Erasures.Count}
	r.deleteRange(deduplicator, newDeleteRange(2, "e", "f"), kv.StatusOK)
	r.requireAccepted(Command{CommitUpload: upload})
	var spans []keyspace.Span
	for reference := range r.Manifest.ListReferences() {
		spans = append(spans, reference.Span)
	}
	if expected := []keyspace.Span{newSpan("a", "e"), newSpan("f", "z")}; !slices.Equal(spans, expected) || len(r.Erasures.Recent) > 0 {
		t.Errorf("spans are %v with erasures %v, expected %v", spans, r.Erasures.Recent, expected)
	}
}

func TestUploadIsRefusedOnceAVersion1DeletionIsForgotten(t *testing.T) {
	for _, erasureCount := range []uint64{MaxRecentErasureCount, MaxRecentErasureCount + 1} {
		r, deduplicator := newTestRange(t), &Deduplicator{}
		r.requireAccepted(Command{Seal: &Seal{Generation: 1}})
		upload := &CommitUpload{Epoch: 1, Pairs: r.Pending, Run: newRun(1, 0, r.Descriptor.Span)}
		for sequence := range erasureCount {
			key := keyspace.Key(fmt.Sprintf("k%03d", sequence))
			r.deleteRange(deduplicator, newDeleteRange(sequence, key, key+"\x00"), kv.StatusOK)
		}
		_, err := r.applyCommand(Command{CommitUpload: upload})
		if (err != nil) != (erasureCount > MaxRecentErasureCount) || r.Manifest.MayContain([]byte("k000")) {
			t.Errorf("after %d erasures, the commit returned %v and left %d references", erasureCount, err, r.Manifest.CountReferences())
		}
	}
}
