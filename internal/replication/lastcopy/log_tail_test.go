package lastcopy

import (
	"slices"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
)

func newCheckpoint(state *rangestate.State, entryData ...[]byte) *replica.Checkpoint {
	checkpoint := &replica.Checkpoint{State: state, Deduplication: new(rangestate.Deduplicator).AppendEncoded(nil)}
	for index, data := range entryData {
		checkpoint.Entries = append(checkpoint.Entries, consensus.Entry{Index: keyspace.LogIndex(index + 1), Term: 1, Data: data})
	}
	return checkpoint
}

func TestExportHasWritesAfterUnappliedMerge(t *testing.T) {
	state := rangestate.NewState(keyspace.Descriptor{ID: 2, Span: keyspace.Span{Start: "a", End: "m"}})
	state.Merge.Attempt = rangestate.Attempt{LeftID: 2, RightID: 3}
	deleted := keyspace.Span{Start: "b", End: "y"}
	tail, err := replayTail(newCheckpoint(state,
		rangestate.EncodeCommand(&rangestate.Command{CommitMerge: &rangestate.CommitMerge{Attempt: state.Merge.Attempt}}),
		rangestate.EncodeCommand(&rangestate.Command{DeleteRange: &rangestate.DeleteRange{Span: deleted, Epoch: 1, ID: kv.OperationID{Client: 1}}}),
		rangestate.AppendWrite(rangestate.BeginWriteBatch(nil, 0), rangestate.Write{Kind: rangestate.WritePut, Key: []byte("x")})))
	if err != nil || len(tail.writes) != 1 || !slices.Equal(tail.deletedSpans, []keyspace.Span{deleted}) {
		t.Errorf("the tail is %+v with error %v, expected the deletion and the put", tail, err)
	}
}

// capturedReplica implements only CaptureData.
type capturedReplica struct {
	Replica
	checkpoint *replica.Checkpoint
}

func (r capturedReplica) CaptureData(func(ReplicaStatus) bool) *replica.Capture {
	return &replica.Capture{Checkpoint: *r.checkpoint, View: replica.View{State: r.checkpoint.State}}
}

func TestRemovedCopyIncludesUnappliedUpload(t *testing.T) {
	span := keyspace.Span{Start: "a", End: "m"}
	state := &rangestate.State{Descriptor: keyspace.Descriptor{Span: span}, OpenGeneration: 2, Pending: []rangestate.Pair{{Generation: 1, Span: span}}}
	upload := rangestate.EncodeCommand(&rangestate.Command{CommitUpload: &rangestate.CommitUpload{Pairs: state.Pending}})
	for name, test := range map[string]struct {
		preceding  rangestate.Command
		isUploaded bool
	}{
		"progress of the upload": {rangestate.Command{IsUploadProgress: true}, true},
		"leader zone":            {rangestate.Command{SetLeaderZone: &rangestate.SetLeaderZone{Zone: "a"}}, true},
		"refused seal":           {rangestate.Command{Seal: &rangestate.Seal{Generation: 1}}, true},
		"range deletion":         {rangestate.Command{DeleteRange: &rangestate.DeleteRange{Span: span}}, false},
	} {
		view := acquireUploadedView(capturedReplica{checkpoint: newCheckpoint(state, rangestate.EncodeCommand(&test.preceding), upload)})
		if actual := view.tailState.IsUploaded(1, span); actual != test.isUploaded {
			t.Errorf("after a %s, IsUploaded is %t, expected %t", name, actual, test.isUploaded)
		}
	}
}
