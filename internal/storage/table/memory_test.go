package table

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"io"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

func measureLiveHeap() int64 {
	var statistics runtime.MemStats
	// The second cycle empties the pools.
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

func TestMergeKeepsNoBlocksOfOverwrittenValues(t *testing.T) {
	const tableCount = 40
	value := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	entries := map[string]testEntry{"doc/body": {key: "doc/body", value: string(value)}, "doc/version": {key: "doc/version", value: "1"}}
	table := buildTable(t, entries, HotOptions)
	for _, direction := range []Direction{Forward, Reverse} {
		var inputs []Iterator
		for range tableCount {
			inputs = append(inputs, table.newIterator(keyspace.NewPrefixSpan("doc/"), direction))
		}
		merged, initialSize, entryCount := Merge(direction, inputs...), measureLiveHeap(), 0
		for ; merged.Next(); entryCount++ {
			if size := measureLiveHeap() - initialSize; size > 10<<20 {
				t.Errorf("in direction %v, the iterator holds %d bytes at entry %d", direction, size, entryCount)
			}
		}
		if err := merged.GetError(); err != nil || entryCount != len(entries) {
			t.Errorf("the iterator returned %d entries and error %v", entryCount, err)
		}
	}
}

func TestMergeOfLargeValuesMatchesModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		span, direction := drawSpan(t), rapid.SampledFrom([]Direction{Forward, Reverse}).Draw(t, "direction")
		var inputs []Iterator
		newest := map[string]testEntry{}
		for index := range rapid.IntRange(2, 8).Draw(t, "tableCount") {
			entries := drawEntries(t)
			for _, entry := range selectEntries(entries, keyspace.Span{}, Forward) {
				if !entry.isTombstone && len(entry.value)%2 == 0 {
					entry.value = strings.Repeat(string(rune('a'+index)), maxSharedValueSize+1)
				}
				entries[entry.key] = entry
				newest[entry.key] = cmp.Or(newest[entry.key], entry)
			}
			inputs = append(inputs, buildTable(t, entries, HotOptions).newIterator(span, direction))
		}
		requireEntries(t, Merge(direction, inputs...), selectEntries(newest, span, direction))
	})
}

func TestIncompressibleLargeValueIsWrittenWithoutCopy(t *testing.T) {
	random := make([]byte, 4<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(random)
	entries := map[string]testEntry{}
	for key, value := range map[string]string{
		"a": "1", "ab": string(random), "abc": "2", strings.Repeat("b", 200): string(random[1:]), "c": hex.EncodeToString(random[:1<<20]), "d": string(random[:2<<20]),
	} {
		entries[key] = testEntry{key: key, value: value}
	}
	if isIncompressible([]byte(entries["c"].value)) || isIncompressible(bytes.Repeat(random[:1000], 2000)) {
		t.Error("a compressible value would be stored as it is")
	}
	for _, options := range []WriterOptions{HotOptions, ColdOptions} {
		table := buildTable(t, entries, options)
		requireEntries(t, table.newIterator(keyspace.Span{}, Reverse), selectEntries(entries, keyspace.Span{}, Reverse))
		for key, entry := range entries {
			if value, _, err := table.getValue(key); err != nil || string(value) != entry.value {
				t.Errorf("key %q has %d other bytes, with the error %v", key, len(value), err)
			}
		}
		writer := NewWriter(io.Discard, options)
		var before, after runtime.MemStats
		measureLiveHeap()
		runtime.ReadMemStats(&before)
		writer.Add([]byte("a"), random, false)
		if runtime.ReadMemStats(&after); after.TotalAlloc-before.TotalAlloc > 2<<20 {
			t.Errorf("Add allocated %d bytes", after.TotalAlloc-before.TotalAlloc)
		}
	}
}
