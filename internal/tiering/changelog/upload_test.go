package changelog

import (
	"slices"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/feedmeta"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/storage/changeindex"
	"github.com/curlew-grid/tierkv/internal/storage/engine"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// addChangeTable writes puts of keys, which follow the first start changes of generation 1, each in a chunk of its own.
func addChangeTable(t *testing.T, writer *engine.FileWriter, span keyspace.Span, start int, keys []string) engine.Reference {
	memtable := engine.NewMemtable(1)
	for _, key := range keys {
		memtable.Put([]byte(key), make([]byte, 8<<10))
		memtable.MarkEntryEnd()
	}
	earlier := []engine.Reference{{Generation: 1, Changes: engine.ChangeInterval{End: uint32(start)}}}
	changes := engine.ListMemtableChanges([]engine.MemtableSnapshot{memtable.Snapshot()}, earlier)[0]
	reference, _, err := writer.AddTable(changes.NewChunkIterator(0), 1, span, 0)
	requireNoError(t, err)
	return changes.DescribeTable(reference)
}

// uploadOverlappingTables returns the keys that a consumer gets from the segments. Each change has a table, and a merge
// has joined the halves of only the second. An incremental snapshot of the right half has repeated the first repeatedCount.
func uploadOverlappingTables(t *testing.T, process *sched.Process, keys []string, repeatedCount int) (received []string) {
	span, rightSpan := keyspace.Span{Start: "a", End: "z"}, keyspace.Span{Start: "m", End: "z"}
	store, _, err := engine.OpenStore(engine.Options{FS: vfs.NewMemory(process), Directory: "tables", Scheduler: process}, nil)
	requireNoError(t, err)
	writer, err := store.NewFileWriter()
	requireNoError(t, err)
	defer writer.Close()
	hot := []engine.Reference{addChangeTable(t, writer, rightSpan, 0, keys[:repeatedCount])}
	for index := range slices.Backward(keys) {
		reference := addChangeTable(t, writer, span, index, keys[index:index+1])
		if index == 1 {
			hot = append(hot, reference)
		} else {
			hot = engine.AppendClipped(engine.AppendClipped(hot, reference, keyspace.Span{Start: "a", End: "m"}), reference, rightSpan)
		}
	}
	requireNoError(t, writer.Finish())

	var object []byte
	uploader := Uploader{UploaderOptions: UploaderOptions{
		Store: store, Yielder: process.NewYielder(), ObjectSize: 1 << 20,
		NewObjectID: func() changeindex.ObjectID { return changeindex.ObjectID{} },
		PutObject:   func(_ changeindex.ObjectID, data []byte) { object = slices.Clone(data) },
	}}
	state := rangestate.NewState(keyspace.Descriptor{Span: span})
	state.Feeds = &rangestate.FeedState{Registrations: []rangestate.FeedRegistration{{ID: 1, Span: span, FirstGeneration: 1}}}
	segments, err := uploader.AddRange(state, []rangestate.Pair{{Generation: 1, Span: span}}, hot)
	requireNoError(t, err)
	uploader.Flush()

	reader := sourceReader{store: nil, positions: feedmeta.NewPositions(span, 0), addChange: func(change feedmeta.Change) { received = append(received, string(change.Key)) }}
	for _, segment := range segments {
		content, err := decompressSegment(object[segment.Extent.Offset:][:segment.Extent.Size])
		requireNoError(t, err)
		requireNoError(t, reader.readChanges(segment.Span, segment.LastSequence, content))
	}
	return received
}

func TestSegmentsOfOverlappingChangeTablesHideNoChange(t *testing.T) {
	keys := []string{"n1", "a2", "n3", "a4", "n5"}
	requireNoError(t, sched.NewSimulation(1).Run(func(process *sched.Process) {
		for repeatedCount := 1; repeatedCount <= len(keys); repeatedCount++ {
			received := uploadOverlappingTables(t, process, keys, repeatedCount)
			if slices.Sort(received); !slices.Equal(received, slices.Sorted(slices.Values(keys))) {
				t.Errorf("with %d repeated changes, the consumer got the keys %q, expected %q", repeatedCount, received, keys)
			}
		}
	}))
}
