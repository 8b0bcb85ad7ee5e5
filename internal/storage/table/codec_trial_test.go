package table

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

func TestColumnarBlocksAreWrittenOnlyWhereTheySaveSpace(t *testing.T) {
	getNoise := func(index, length int) string {
		noise := make([]byte, length)
		_, _ = rand.NewChaCha8([32]byte{byte(index), byte(index >> 8)}).Read(noise)
		return string(noise)
	}
	getReading := func(index int) string {
		return fmt.Sprintf(`{"wh":%d,"kw":0.%03d}`, 1e7+index*index/50, getNoise(index, 1)[0])
	}
	for name, test := range map[string]struct {
		getValue   func(index int) string
		maxPercent int64
	}{
		"readings":   {getReading, 40},
		"random":     {func(index int) string { return getNoise(index, 100) }, 100},
		"periodic":   {func(index int) string { return fmt.Sprintf("%d", []byte(getNoise(index%7, 30))) }, 100},
		"wide noise": {func(index int) string { return fmt.Sprintf("%d", []byte(getNoise(index, 60))) }, 90},
		"mixed sizes": {func(index int) string {
			if index%997 == 0 {
				return strings.Repeat("x", 50_000)
			}
			return getReading(index)
		}, 60},
	} {
		entries := map[string]testEntry{}
		for index := range 8000 {
			entry := testEntry{key: getReadingKey(index/3000, index%3000), isTombstone: index%101 == 100}
			if !entry.isTombstone {
				entry.value = test.getValue(index)
			}
			entries[entry.key] = entry
		}
		options, rowOptions := ColdOptions, ColdOptions
		options.OnCodecMismatch, rowOptions.ColumnarBlockSize = func(err error) { t.Errorf("%s: codec mismatch: %v", name, err) }, 0
		table, rowBytes := buildTable(t, entries, options), buildTable(t, entries, rowOptions).info.Size
		if 100*table.info.Size > test.maxPercent*rowBytes {
			t.Errorf("%s: the table has %d bytes, expected at most %d%% of %d", name, table.info.Size, test.maxPercent, rowBytes)
		}
		for _, direction := range []Direction{Forward, Reverse} {
			requireEntries(t, table.newIterator(keyspace.Span{}, direction), selectEntries(entries, keyspace.Span{}, direction))
		}
		for index := 0; index < 8000; index += 10 {
			expected := entries[getReadingKey(index/3000, index%3000)]
			if value, presence, err := table.getValue(expected.key); err != nil || string(value) != expected.value || expected.isTombstone != (presence == Deleted) {
				t.Fatalf("%s: get %q returned %q, %d and %v, expected %+v", name, expected.key, value, presence, err, expected)
			}
		}
	}
}
