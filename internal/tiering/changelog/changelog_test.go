package changelog

import (
	"errors"
	"slices"
	"testing"

	"github.com/klauspost/compress/s2"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/feedmeta"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/storage/changeindex"
	"github.com/curlew-grid/tierkv/internal/storage/engine"
)

func TestMissingChangeTableIsReported(t *testing.T) {
	memtable := engine.NewMemtable(3)
	memtable.Put([]byte("a"), nil)
	earlier := []engine.Reference{{Generation: 3, Changes: engine.ChangeInterval{End: 5}}}
	changes := engine.ListMemtableChanges([]engine.MemtableSnapshot{memtable.Snapshot()}, earlier)[0]
	source := newHotSource(keyspace.UserSpan, 3, changes.Interval)
	source.memtable = changes
	for readCount, expected := range map[uint32][]feedmeta.Kind{4: {feedmeta.KindSpanLost, feedmeta.KindPut}, 5: {feedmeta.KindPut}, 6: nil} {
		var kinds []feedmeta.Kind
		reader := sourceReader{positions: feedmeta.NewPositions(keyspace.UserSpan, feedmeta.NewSequence(3, readCount)), addChange: func(change feedmeta.Change) {
			kinds = append(kinds, change.Kind)
		}}
		if err := reader.readSource(&source, func(feedmeta.Sequence) bool { return true }); err != nil || !slices.Equal(kinds, expected) {
			t.Errorf("after %d changes, the kinds are %v, expected %v; error: %v", readCount, kinds, expected, err)
		}
	}
}

func FuzzDecodeIndexSegment(f *testing.F) {
	f.Add(s2.Encode(nil, codec.Marshal(changeindex.List{{Span: keyspace.UserSpan, LastSequence: 1 << 33}})))
	f.Fuzz(func(t *testing.T, stored []byte) {
		content, err := decompressSegment(stored)
		if err == nil {
			_, err = decodeIndex(content, 1)
		}
		if err != nil && !errors.Is(err, codec.ErrCorrupt) {
			t.Errorf("the error %v does not wrap codec.ErrCorrupt", err)
		}
	})
}
