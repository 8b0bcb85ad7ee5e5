package engine

import (
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

func TestSnapshotsDifferAfterEachChange(t *testing.T) {
	memtable, other := NewMemtable(1), NewMemtable(1)
	memtable.Put([]byte("key"), []byte("old"))
	other.Put([]byte("key"), []byte("other"))
	if !memtable.Snapshot().HasSameEntries(memtable.Snapshot()) || memtable.Snapshot().HasSameEntries(other.Snapshot()) {
		t.Error("HasSameEntries must be true exactly for the snapshots of one memtable")
	}
	for index, change := range []func(){
		func() { memtable.Put([]byte("key"), []byte("new")) },
		func() { memtable.DeleteSpan(keyspace.Span{Start: "k", End: "l"}) },
	} {
		before := memtable.Snapshot()
		if change(); before.HasSameEntries(memtable.Snapshot()) {
			t.Errorf("HasSameEntries is true after change %d", index)
		}
	}
}
