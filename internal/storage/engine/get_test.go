package engine

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/storage/table"
)

// TestCachedFiltersExcludeOnlyAbsentKeys reads more tables than one batch, with factored, plain and multi-page filters.
func TestCachedFiltersExcludeOnlyAbsentKeys(t *testing.T) {
	const tableCount = filterBatchLength + 8
	store := openDiskStore(t, Options{})
	writer, err := store.NewFileWriter()
	requireNoError(t, err)
	defer writer.Close()
	references, expected := make([]Reference, tableCount), map[string][]byte{}
	for index := tableCount - 1; index >= 0; index-- {
		memtable, meterCount := NewMemtable(1), 20
		if index%16 == 5 {
			meterCount = 20000
		}
		for meter := index * 15; meter < index*15+meterCount; meter++ {
			for _, format := range []string{"m/%06d/h/0800", "m/%06d/state", "p%06d"} {
				key, value := fmt.Sprintf(format, meter), fmt.Append(nil, index)
				memtable.Put([]byte(key), value)
				expected[key] = value
			}
		}
		writer.SetOmitsPrefixes(index%3 == 0)
		references[index], _, err = writer.AddTable(memtable.Snapshot().NewIterator(keyspace.Span{}, table.Forward), 1, keyspace.Span{}, 0)
		requireNoError(t, err)
	}
	requireNoError(t, writer.Finish())
	version := store.NewVersion(references)
	defer version.Release()
	for range 2 {
		store.DropCachedPages()
		for key, value := range expected {
			if actual, presence, err := version.Get([]byte(key)); !bytes.Equal(actual, value) {
				t.Fatalf("Get(%q) returned %q, %d, %v; expected %q", key, actual, presence, err, value)
			}
		}
	}
	probe := table.NewProbe([]byte("m/999999/state"))
	if candidates := store.selectCandidates(version.tables[:filterBatchLength], &probe); candidates != 1<<5|1<<21 {
		t.Errorf("the candidates of an absent key are %032b, expected the tables with several index pages", candidates)
	}
}
