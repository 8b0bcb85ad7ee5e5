package hotlist

import (
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/storage/engine"
)

func newReference(file engine.FileID, generation keyspace.Generation, start, end keyspace.Key) engine.Reference {
	return engine.Reference{File: file, Generation: generation, Span: keyspace.Span{Start: start, End: end}}
}

func TestCountEvictable(t *testing.T) {
	list := []engine.Reference{newReference(4, 3, "a", "z"), newReference(3, 2, "a", "m"), newReference(2, 2, "m", "z"), newReference(1, 1, "a", "m")}
	for name, testCase := range map[string]struct {
		end           keyspace.Key
		pending       []rangestate.Pair
		expectedCount int
	}{
		"open generation":               {"z", nil, 3},
		"pending pair in another span":  {"z", []rangestate.Pair{{Generation: 2, Span: keyspace.Span{Start: "a", End: "m"}}}, 2},
		"uploaded table above pending":  {"z", []rangestate.Pair{{Generation: 2, Span: keyspace.Span{Start: "x", End: "z"}}}, 1},
		"checkpoint older than a merge": {"m", nil, 1},
	} {
		state := &rangestate.State{Descriptor: keyspace.Descriptor{Span: keyspace.Span{Start: "a", End: testCase.end}}, OpenGeneration: 3, Pending: testCase.pending}
		if count := CountEvictable(list, state); count != testCase.expectedCount {
			t.Errorf("%s: %d references are evictable, expected %d", name, count, testCase.expectedCount)
		}
	}
}
