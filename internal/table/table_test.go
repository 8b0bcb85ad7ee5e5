package table

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/curlew-grid/tierkv/internal/codec"
	"github.com/curlew-grid/tierkv/internal/keyspace"
)

// TestMain fixes the default seed; -rapid.seed overrides it.
func TestMain(m *testing.M) {
	if err := flag.Set("rapid.seed", "1"); err != nil {
		panic(err)
	}
	m.Run()
}

type testEntry struct {
	key, value  string
	isTombstone bool
}

// The small alphabet produces shared prefixes, delimiters and their successor '0'.
var keyGenerator = rapid.Map(rapid.SliceOfN(rapid.SampledFrom([]byte("\x00/0a\xff")), 0, 12), func(key []byte) string { return string(key) })

func drawEntries(t *rapid.T) map[string]testEntry {
	entries := map[string]testEntry{}
	for _, key := range rapid.SliceOfN(keyGenerator, 0, 80).Draw(t, "keys") {
		entry := testEntry{key: key, isTombstone: rapid.Bool().Draw(t, "isTombstone")}
		if !entry.isTombstone {
			entry.value = strings.Repeat(keyGenerator.Draw(t, "value"), rapid.IntRange(0, 30).Draw(t, "repeatCount"))
		}
		entries[key] = entry
	}
	return entries
}

func drawSpan(t *rapid.T) keyspace.Span {
	start := keyspace.Key(keyGenerator.Draw(t, "start"))
	if rapid.Bool().Draw(t, "isPrefix") {
		return keyspace.NewPrefixSpan(start)
	}
	return keyspace.Span{Start: start, End: keyspace.Key(keyGenerator.Draw(t, "end"))}
}

func selectEntries(entries map[string]testEntry, span keyspace.Span, direction Direction) (selected []testEntry) {
	for _, key := range slices.Sorted(maps.Keys(entries)) {
		if span.Contains([]byte(key)) {
			selected = append(selected, entries[key])
		}
	}
	if direction == Reverse {
		slices.Reverse(selected)
	}
	return selected
}

func collectEntries(iterator Iterator) (entries []testEntry, err error) {
	for iterator.Next() {
		key, value, isTombstone := iterator.GetEntry()
		entries = append(entries, testEntry{string(key), string(value), isTombstone})
	}
	return entries, iterator.GetError()
}

func requireEntries(t rapid.TB, iterator Iterator, expected []testEntry) {
	t.Helper()
	if actual, err := collectEntries(iterator); err != nil || !slices.Equal(actual, expected) {
		t.Fatalf("iterator returned %#v, %v; expected %#v", actual, err, expected)
	}
}

type testTable struct {
	data     []byte
	info     Info
	metadata *Metadata
}

func buildTable(t rapid.TB, entries map[string]testEntry, options WriterOptions) testTable {
	var output bytes.Buffer
	writer := NewWriter(&output, options)
	for _, entry := range selectEntries(entries, keyspace.Span{}, Forward) {
		writer.Add([]byte(entry.key), []byte(entry.value), entry.isTombstone)
	}
	info, err := writer.Finish()
	if err != nil {
		t.Fatal(err)
	}
	metadata, err := ReadMetadata(info, bytes.NewReader(output.Bytes()))
	if err != nil {
		t.Fatal(err)
	}
	return testTable{output.Bytes(), info, metadata}
}

func (table testTable) readBlock(block Block) ([]byte, error) {
	return table.data[block.Offset:][:block.Length], nil
}

func (table testTable) getValue(key string) ([]byte, Presence, error) {
	block, isFound := table.metadata.FindBlock([]byte(key))
	if !isFound || !table.metadata.MayContain([]byte(key)) {
		return nil, Absent, nil
	}
	return block.ReadAndGet(bytes.NewReader(table.data), []byte(key))
}

func createSequentialEntries(count int) map[string]testEntry {
	entries := map[string]testEntry{}
	for i := range count {
		key := fmt.Sprintf("m/%06d/state", 2*i)
		entries[key] = testEntry{key: key, value: fmt.Sprint(i*i, "................")}
	}
	return entries
}

func TestTableMatchesMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		entries := drawEntries(t)
		table := buildTable(t, entries, WriterOptions{
			BlockSize:       rapid.IntRange(0, 600).Draw(t, "blockSize"),
			Compression:     rapid.SampledFrom([]Compression{CompressionNone, CompressionFast, CompressionZstd}).Draw(t, "compression"),
			HasPrefixFilter: rapid.Bool().Draw(t, "hasPrefixFilter"),
		})
		spans := []keyspace.Span{{}, drawSpan(t), drawSpan(t)}
		for _, key := range append(slices.Sorted(maps.Keys(entries)), keyGenerator.Draw(t, "probe")) {
			value, presence, err := table.getValue(key)
			expected, isStored := entries[key]
			if err != nil || isStored != (presence != Absent) || expected.isTombstone != (presence == Deleted) || string(value) != expected.value {
				t.Fatalf("get %q returned %q, %d, %v; expected %#v", key, value, presence, err, expected)
			}
			spans = append(spans, keyspace.NewPrefixSpan(keyspace.Key(key[:rapid.IntRange(0, len(key)).Draw(t, "prefixLength")])))
		}
		for _, span := range spans {
			for _, direction := range []Direction{Forward, Reverse} {
				requireEntries(t, NewIterator(table.metadata, table.readBlock, span, direction), selectEntries(entries, span, direction))
			}
		}
	})
}

func TestMergePrefersNewestInput(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		span, direction := drawSpan(t), Direction(rapid.IntRange(0, 1).Draw(t, "direction"))
		expected := map[string]testEntry{}
		var newestFirst []Iterator
		for range rapid.IntRange(0, 9).Draw(t, "inputCount") {
			entries := drawEntries(t)
			maps.Copy(expected, entries)
			table := buildTable(t, entries, WriterOptions{BlockSize: 100})
			newestFirst = slices.Insert(newestFirst, 0, NewIterator(table.metadata, table.readBlock, span, direction))
		}
		requireEntries(t, Merge(direction, newestFirst...), selectEntries(expected, span, direction))
	})
}

// An input that failed may have shadowed the next key of another input, so nothing may follow the failure.
func TestMergeStopsAtInputError(t *testing.T) {
	table := buildTable(t, createSequentialEntries(10), WriterOptions{})
	errRead := errors.New("read failed")
	for failedBlock := range 10 {
		failing := NewIterator(table.metadata, func(block Block) ([]byte, error) {
			if block.Index == failedBlock {
				return nil, errRead
			}
			return table.readBlock(block)
		}, keyspace.Span{}, Forward)
		merged := Merge(Forward, failing, NewIterator(table.metadata, table.readBlock, keyspace.Span{}, Forward))
		if entries, err := collectEntries(merged); len(entries) != failedBlock || !errors.Is(err, errRead) || merged.Next() {
			t.Fatalf("failure at block %d: %d entries, error %v", failedBlock, len(entries), err)
		}
	}
}

func TestConcatenateOpensInputsInOrder(t *testing.T) {
	entries := createSequentialEntries(100)
	table := buildTable(t, entries, HotOptions)
	bounds := []keyspace.Key{"", "a", "m/000050", "m/000120", ""}
	for _, direction := range []Direction{Forward, Reverse} {
		requireEntries(t, Concatenate(direction, 4, func(i int) (Iterator, error) {
			return NewIterator(table.metadata, table.readBlock, keyspace.Span{Start: bounds[i], End: bounds[i+1]}, direction), nil
		}), selectEntries(entries, keyspace.Span{}, direction))
	}
	errOpen := errors.New("open failed")
	if _, err := collectEntries(Concatenate(Forward, 2, func(int) (Iterator, error) { return nil, errOpen })); !errors.Is(err, errOpen) {
		t.Fatalf("error is %v, expected %v", err, errOpen)
	}
}

func TestReadAheadCrossesBuffers(t *testing.T) {
	entries := createSequentialEntries(30000)
	table := buildTable(t, entries, WriterOptions{BlockSize: 1000})
	for _, span := range []keyspace.Span{{}, {Start: "m/001001", End: "m/050000"}} {
		for _, direction := range []Direction{Forward, Reverse} {
			requireEntries(t, NewReadAheadIterator(table.metadata, bytes.NewReader(table.data), span, direction), selectEntries(entries, span, direction))
		}
	}
}

func TestEveryBitFlipAndTruncationIsDetected(t *testing.T) {
	table := buildTable(t, createSequentialEntries(20), WriterOptions{BlockSize: 200, Compression: CompressionFast})
	if err := VerifyTable(table.info, bytes.NewReader(table.data)); err != nil {
		t.Fatal(err)
	}
	for bit := range 8 * len(table.data) {
		damaged := bytes.Clone(table.data)
		damaged[bit/8] ^= 1 << (bit % 8)
		for _, data := range [][]byte{damaged, table.data[:bit/8]} {
			if err := VerifyTable(table.info, bytes.NewReader(data)); !errors.Is(err, codec.ErrCorrupt) {
				t.Fatalf("bit %d, length %d: VerifyTable returned %v", bit, len(data), err)
			}
		}
		_, err := collectEntries(NewReadAheadIterator(table.metadata, bytes.NewReader(damaged), keyspace.Span{}, Forward))
		if int64(bit/8) < table.info.GetMetadataOffset() && !errors.Is(err, codec.ErrCorrupt) {
			t.Fatalf("bit %d: iterator returned %v", bit, err)
		}
	}
}

func TestFilterRejectsMostAbsentKeysAndPrefixes(t *testing.T) {
	const count = 50000
	table := buildTable(t, createSequentialEntries(count), ColdOptions)
	keyMatchCount, prefixMatchCount := 0, 0
	for i := range count {
		prefix := fmt.Sprintf("m/%06d/", 2*i+1)
		if table.metadata.MayContain([]byte(prefix + "state")) {
			keyMatchCount++
		}
		if first, end := table.metadata.FindBlocks(keyspace.NewPrefixSpan(keyspace.Key(prefix))); first < end {
			prefixMatchCount++
		}
	}
	t.Logf("false positives in %d probes: %d keys, %d prefixes", count, keyMatchCount, prefixMatchCount)
	if max(keyMatchCount, prefixMatchCount) > count*6/1000 {
		t.Fatal("false positive rate exceeds 0.6%")
	}
}

func TestWriterRejectsInvalidEntriesAndRecovers(t *testing.T) {
	var output bytes.Buffer
	writer := NewWriter(&output, HotOptions)
	for _, entry := range []testEntry{{key: "bb"}, {key: "b"}, {key: "ba"}, {key: "c", value: strings.Repeat("v", maxEntrySize)}} {
		writer.Add([]byte("bb"), nil, false)
		writer.Add([]byte(entry.key), []byte(entry.value), false)
		if _, err := writer.Finish(); err == nil {
			t.Fatalf("key %q with %d value bytes was accepted after \"bb\"", entry.key, len(entry.value))
		}
	}
	writer.Add([]byte("a"), nil, true)
	if info, err := writer.Finish(); err != nil || info.EntryCount != 1 || VerifyTable(info, bytes.NewReader(output.Bytes())) != nil {
		t.Fatalf("table after a failure: %+v, %v", info, err)
	}
}

// The fuzz targets compute valid checksums, so that the input reaches the parsers.
func FuzzParseMetadata(f *testing.F) {
	table := buildTable(f, createSequentialEntries(20), WriterOptions{BlockSize: 100, HasPrefixFilter: true})
	f.Add(table.data[table.info.GetMetadataOffset():], table.info.Size, "m/000004/")
	f.Fuzz(func(t *testing.T, data []byte, size int64, key string) {
		info := Info{Size: size, MetadataSize: int64(len(data)), Checksum: codec.ComputeChecksum(data)}
		metadata, err := ParseMetadata(info, data)
		if err != nil {
			return
		}
		metadata.FindBlocks(keyspace.NewPrefixSpan(keyspace.Key(key)))
		if block, isFound := metadata.FindBlock([]byte(key)); isFound && (block.Length <= 0 || block.Offset+block.Length > info.GetMetadataOffset()) {
			t.Fatalf("block %+v is outside table %+v", block, info)
		}
	})
}

func FuzzDecodeBlock(f *testing.F) {
	for _, compression := range []Compression{CompressionNone, CompressionFast, CompressionZstd} {
		table := buildTable(f, createSequentialEntries(20), WriterOptions{BlockSize: 4096, Compression: compression})
		f.Add(table.data[:table.info.GetMetadataOffset()], []byte("m/000004/state"))
	}
	f.Fuzz(func(t *testing.T, stored, key []byte) {
		block := Block{Length: max(int64(len(stored)), 1), Checksum: codec.ComputeChecksum(stored)}
		if _, _, err := block.Get(stored, key); err != nil && !errors.Is(err, codec.ErrCorrupt) {
			t.Fatalf("error %v does not wrap ErrCorrupt", err)
		}
	})
}
