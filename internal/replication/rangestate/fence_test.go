package rangestate

import (
	"errors"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
)

func TestRestoreFenceRefusesWritesUntilANewerRecordEndsIt(t *testing.T) {
	r := newTestRange(t)
	for _, step := range []struct {
		fence    RestoreFence
		expected kv.Status
	}{
		{RestoreFence{5, true}, kv.StatusRetry},
		{RestoreFence{4, false}, kv.StatusRetry},
		{RestoreFence{}, kv.StatusRetry},
		{RestoreFence{7, false}, kv.StatusOK},
		{RestoreFence{6, true}, kv.StatusOK},
	} {
		r.requireAccepted(Command{Fence: &Fence{Restore: step.fence}})
		requireStatuses(t, r.State, &Deduplicator{}, &countingSink{}, encodeBatch(0, newWrite(WritePut, 1, 100, "k")), step.expected)
		r.deleteRange(&Deduplicator{}, newDeleteRange(1, "c", "x"), step.expected)
	}
}

func TestSplitAndMergeKeepTheRestoreFence(t *testing.T) {
	r, fence := newTestRange(t), RestoreFence{5, true}
	r.requireAccepted(Command{Fence: &Fence{Restore: fence}})
	right := r.requireAccepted(Command{Split: &Split{Epoch: 1, Key: "m", ChildID: 9}}).Child
	left := *r.State
	left.RestoreFence, left.Merge.Attempt.LeftID, right.FrozenBy.LeftID = RestoreFence{}, 2, 2
	if merged := Merge(&left, right); merged.RestoreFence != fence {
		t.Errorf("the merged range has fence %+v, expected %+v", merged.RestoreFence, fence)
	}
}

func TestFenceRefusesAnEarlierRecoverSpan(t *testing.T) {
	r := newTestRange(t)
	r.requireAccepted(Command{Fence: &Fence{}})
	if _, err := r.applyCommand(Command{RecoverSpan: &RecoverSpan{Epoch: 1, Span: r.Descriptor.Span}}); !errors.Is(err, ErrRefused) {
		t.Errorf("the recovery returned %v, expected a refusal", err)
	}
}

func TestLoadManifestSupersedesEarlierCompactionAndUpload(t *testing.T) {
	r := newTestRange(t)
	span := r.Descriptor.Span
	loadManifest := func() {
		loaded := manifest.Manifest{Runs: []manifest.Run{newRun(1, 0, span)}}
		r.requireAccepted(Command{LoadManifest: &LoadManifest{PreviousIndex: r.index, Span: span, Manifest: loaded, ReplacesHotData: true}})
	}
	loadManifest()
	r.requireAccepted(Command{Seal: &Seal{Generation: 1}})
	compaction := &CommitCompaction{Epoch: 1, Span: span, Inputs: r.Manifest.Runs}
	upload := &CommitUpload{Epoch: 1, Pairs: r.Pending, Run: newRun(2, 0, span)}
	upload.Run[0].Table.LastDeletion = r.Manifest.Deletions.GetLast()
	loadManifest()
	if _, err := r.applyCommand(Command{CommitCompaction: compaction}); !errors.Is(err, ErrRefused) {
		t.Errorf("the compaction returned %v, expected a refusal", err)
	}
	r.requireAccepted(Command{CommitUpload: upload})
	if runs := r.Manifest.Runs; len(runs) != 1 || runs[0][0].Table.Offset != 1 {
		t.Errorf("the runs are %+v, expected only the loaded one", runs)
	}
}

func TestBeginImportCannotFollowAnEndOrARecovery(t *testing.T) {
	planned := NewState(keyspace.Descriptor{ID: 2, Span: keyspace.UserSpan, Epoch: 1})
	begin := &Command{BeginImport: &BeginImport{ID: 1, AllowsDeletedKeys: true, Fence: new(planned.GetImportFence())}}
	for name, command := range map[string]*Command{
		"upload":   {IsUploadProgress: true},
		"end":      {EndImport: &EndImport{ID: 2, IsCounted: true}},
		"recovery": {RecoverSpan: &RecoverSpan{Epoch: 1, Span: keyspace.UserSpan}},
	} {
		result, err := Apply(planned, command, 10, 5)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := Apply(result.State, begin, 11, 5); (err == nil) != (name == "upload") {
			t.Errorf("after the %s, the begin has the error %v", name, err)
		}
	}
}
