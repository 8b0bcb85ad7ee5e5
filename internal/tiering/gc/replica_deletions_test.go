package gc

import (
	"slices"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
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

func TestReportedDeletionsAreThoseThatApplyWouldExecute(t *testing.T) {
	state := rangestate.NewState(keyspace.Descriptor{ID: 2, Span: keyspace.Span{Start: "a", End: "m"}})
	state.Merge.Attempt = rangestate.Attempt{LeftID: 2, RightID: 3}
	encodeDeletion := func(span keyspace.Span) []byte {
		return rangestate.EncodeCommand(&rangestate.Command{DeleteRange: &rangestate.DeleteRange{Span: span, DeduplicationTime: 100, IsNumbered: true}})
	}
	ownSpan, absorbedSpan := keyspace.NewPrefixSpan("b"), keyspace.NewPrefixSpan("x")
	merge := rangestate.EncodeCommand(&rangestate.Command{CommitMerge: &rangestate.CommitMerge{Attempt: state.Merge.Attempt}})
	for name, test := range map[string]struct {
		entries  [][]byte
		expected []keyspace.Span
	}{
		"accepted":              {[][]byte{encodeDeletion(ownSpan)}, []keyspace.Span{ownSpan}},
		"outside the range":     {[][]byte{encodeDeletion(absorbedSpan)}, nil},
		"after a merge":         {[][]byte{merge, encodeDeletion(absorbedSpan)}, []keyspace.Span{absorbedSpan}},
		"expired after a batch": {[][]byte{rangestate.BeginWriteBatch(nil, 200), encodeDeletion(ownSpan)}, nil},
	} {
		deletions, err := listUnappliedDeletions(newCheckpoint(state, test.entries...))
		var actual []keyspace.Span
		for _, reported := range deletions {
			actual = append(actual, reported.Span)
		}
		if err != nil || !slices.Equal(actual, test.expected) {
			t.Errorf("%s: the deletions are %v with error %v, expected %v", name, actual, err, test.expected)
		}
	}
}
