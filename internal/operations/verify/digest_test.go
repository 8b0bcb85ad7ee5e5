package verify

import (
	"strings"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/storage/deletion"
	"github.com/curlew-grid/tierkv/internal/storage/engine"
	"github.com/curlew-grid/tierkv/internal/storage/table"
)

// source is a memtable or a hot table. A write is "key=value", or a key alone for a tombstone.
type source struct {
	generation keyspace.Generation
	isFlushed  bool
	writes     string
}

// computeTestDigest digests a replica whose generation 1 is uploaded, 2 is pending and 3 is open.
func computeTestDigest(t *testing.T, process *sched.Process, evicted deletion.Map, newestFirst []source) digest {
	t.Helper()
	store, _, err := engine.OpenStore(engine.Options{FS: vfs.NewMemory(process), Directory: "hot", Scheduler: process}, nil)
	requireNoError(t, err)
	writer, err := store.NewFileWriter()
	requireNoError(t, err)
	defer writer.Close()
	span := keyspace.UserSpan
	view := nodeapi.View{EvictedGenerations: evicted, State: &rangestate.State{
		Descriptor: keyspace.Descriptor{Span: span}, OpenGeneration: 3, Pending: []rangestate.Pair{{Generation: 2, Span: span}},
	}}
	var references []engine.Reference
	for _, s := range newestFirst {
		memtable := engine.NewMemtable(s.generation)
		for write := range strings.FieldsSeq(s.writes) {
			if key, value, isPut := strings.Cut(write, "="); isPut {
				memtable.Put([]byte(key), []byte(value))
			} else {
				memtable.Delete([]byte(key))
			}
		}
		if !s.isFlushed {
			view.Memtables = append(view.Memtables, memtable.Snapshot())
			continue
		}
		reference, _, err := writer.AddTable(memtable.Snapshot().NewIterator(span, table.Forward), s.generation, span, 0)
		requireNoError(t, err)
		references = append(references, reference)
	}
	requireNoError(t, writer.Finish())
	view.Hot = store.NewVersion(references)
	defer view.Release()
	result, err := computeDigest(store, view, func() {})
	requireNoError(t, err)
	return result
}

var requireNoError = testcheck.RequireNoError

func TestDigestsDependOnWritesAndNotOnTables(t *testing.T) {
	open, pending, uploaded := source{3, false, "a=1 b"}, source{2, true, "c=2"}, source{1, true, "d=3 e=4"}
	tests := map[string]struct {
		evicted  keyspace.Generation
		sources  []source
		expected string
	}{
		"other flushes":        {0, []source{{3, false, "a=1"}, {3, true, "a=0 b"}, pending, {1, true, "d=3"}, {1, true, "e=4"}}, ""},
		"nothing flushed":      {0, []source{open, {2, false, "c=2"}, {1, false, "d=3 e=4"}}, ""},
		"partly evicted":       {1, []source{open, pending, {1, true, "d=3"}}, ""},
		"empty value":          {0, []source{{3, false, "a=1 b="}, pending, uploaded}, "generation 3"},
		"lost pending write":   {2, []source{open}, "generation 2"},
		"wrong uploaded value": {0, []source{open, pending, {1, true, "d=3 e=5"}}, "generation 1"},
		"lost uploaded table":  {0, []source{open, pending}, "generation 1"},
	}
	requireNoError(t, sched.NewSimulation(1).Run(func(process *sched.Process) {
		reference := computeTestDigest(t, process, deletion.Map{}, []source{open, pending, uploaded})
		for name, test := range tests {
			evicted := deletion.Map{}.RaiseSpan(keyspace.UserSpan, deletion.Number(test.evicted))
			actual := findDifference(reference, computeTestDigest(t, process, evicted, test.sources))
			if !strings.Contains(actual, test.expected) || (actual == "") != (test.expected == "") {
				t.Errorf("%s: the difference is %q, expected %q", name, actual, test.expected)
			}
		}
		other := reference
		if other.StateHash++; findDifference(reference, other) == "" {
			t.Error("different states compare equal")
		}
	}))
}

func TestDigestsCoverKeysThatMergedWithEvictedOnes(t *testing.T) {
	evicted := deletion.Map{}.RaiseSpan(keyspace.Span{Start: "m"}, 1)
	requireNoError(t, sched.NewSimulation(1).Run(func(process *sched.Process) {
		reference := computeTestDigest(t, process, evicted, []source{{1, true, "d=3"}})
		for writes, isEqual := range map[string]bool{"d=3 z=1": true, "d=4": false} {
			if actual := findDifference(reference, computeTestDigest(t, process, evicted, []source{{1, true, writes}})); (actual == "") != isEqual {
				t.Errorf("the difference between d=3 and %s is %q, expected isEqual %t", writes, actual, isEqual)
			}
		}
	}))
}
