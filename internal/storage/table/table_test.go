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

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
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
	metadata Metadata
}

func buildTable(t rapid.TB, entries map[string]testEntry, options WriterOptions) testTable {
	return buildVersionedTable(t, entries, options, false)
}

func buildVersionedTable(t rapid.TB, entries map[string]testEntry, options WriterOptions, isVersion1 bool) testTable {
	var output bytes.Buffer
	writer := NewWriter(&output, options)
	writer.SetVersion1(isVersion1)
	writer.SetAllowsVersion4(true)
	writer.SetOmitsPrefixes(!options.HasCompactIndex && options.BlockSize%3 == 2)
	for _, entry := range selectEntries(entries, keyspace.Span{}, Forward) {
		writer.Add([]byte(entry.key), []byte(entry.value), entry.isTombstone)
	}
	return finishTestTable(t, writer, &output)
}

func finishTestTable(t rapid.TB, writer *Writer, output *bytes.Buffer) testTable {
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

func (table testTable) newIterator(span keyspace.Span, direction Direction) Iterator {
	return NewIterator(table.metadata.NewCursor(span, direction), NewReadAhead(bytes.NewReader(table.data), nil))
}

func (table testTable) mayContain(key string) bool {
	probe := NewProbe([]byte(key))
	_, isFound, err := table.metadata.FindBlock(&probe)
	return isFound || err != nil
}

func (table testTable) getValue(key string) ([]byte, Presence, error) {
	probe := NewProbe([]byte(key))
	block, isFound, err := table.metadata.FindBlock(&probe)
	if !isFound {
		return nil, Absent, err
	}
	return block.ReadAndGet(bytes.NewReader(table.data), []byte(key), nil)
}

// observedSource calls beforeRead for each block, and fails with its error.
type observedSource struct {
	BlockSource
	beforeRead func() error
}

func (s observedSource) ReadBlock(cursor *Cursor) ([]byte, error) {
	if err := s.beforeRead(); err != nil {
		return nil, err
	}
	return s.BlockSource.ReadBlock(cursor)
}

func (table testTable) newObservedIterator(span keyspace.Span, direction Direction, beforeRead func() error) Iterator {
	source := observedSource{NewReadAhead(bytes.NewReader(table.data), nil), beforeRead}
	return NewIterator(table.metadata.NewCursor(span, direction), source)
}

func createSequentialEntries(count int) map[string]testEntry {
	entries := map[string]testEntry{}
	for i := range count {
		key := fmt.Sprintf("m/%06d/state", 2*i)
		entries[key] = testEntry{key: key, value: fmt.Sprint(i*i, "................")}
	}
	return entries
}

// drawEntityEntries returns keys that share heads and tails, in groups of which some are series.
func drawEntityEntries(t *rapid.T) map[string]testEntry {
	entries := map[string]testEntry{}
	parts := rapid.SampledFrom([]string{
		"h/", "h", "state", "0", "1/", "/", "\xff", strings.Repeat("\xff", 60), strings.Repeat("x", 60),
	})
	tails := rapid.Map(rapid.SliceOfN(parts, 0, 4), func(parts []string) string { return strings.Join(parts, "") })
	commonTails := rapid.SliceOfN(tails, 1, 4).Draw(t, "commonTails")
	for head := range rapid.IntRange(2, 12).Draw(t, "headCount") {
		for _, tail := range append(rapid.SliceOfN(tails, 0, 2).Draw(t, "rareTails"), commonTails...) {
			key := fmt.Sprintf("m/%d/%s", head, tail)
			entries[key] = testEntry{key: key, value: tail}
			for i := range rapid.SampledFrom([]int{0, 0, 0, 0, 0, 0, 2, minSeriesLength}).Draw(t, "groupLength") {
				entries[fmt.Sprint(key, 100+i)] = testEntry{key: fmt.Sprint(key, 100+i)}
			}
		}
	}
	return entries
}

func replaceDelimiters(entries map[string]testEntry, delimiter string) map[string]testEntry {
	replaced := map[string]testEntry{}
	for key, entry := range entries {
		entry.key = strings.ReplaceAll(key, "/", delimiter)
		replaced[entry.key] = entry
	}
	return replaced
}

func TestTableMatchesMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		entries := drawEntries(t)
		if rapid.Bool().Draw(t, "hasEntities") {
			entries = drawEntityEntries(t)
		}
		entries = replaceDelimiters(entries, rapid.SampledFrom([]string{"/", "/", ":", ":", "_", ":-"}).Draw(t, "delimiter"))
		table := buildVersionedTable(t, entries, WriterOptions{
			BlockSize:         rapid.IntRange(0, 600).Draw(t, "blockSize"),
			Compression:       rapid.SampledFrom([]Compression{CompressionNone, CompressionFast, CompressionZstd}).Draw(t, "compression"),
			HasCompactIndex:   rapid.Bool().Draw(t, "hasCompactIndex"),
			ColumnarBlockSize: rapid.SampledFrom([]int{0, 1, 4000}).Draw(t, "columnarBlockSize"),
		}, rapid.IntRange(0, 4).Draw(t, "version") == 4)
		spans := []keyspace.Span{{}, drawSpan(t), drawSpan(t)}
		for _, key := range append(slices.Sorted(maps.Keys(entries)), keyGenerator.Draw(t, "probe")) {
			value, presence, err := table.getValue(key)
			expected, isStored := entries[key]
			if err != nil || isStored != (presence != Absent) || expected.isTombstone != (presence == Deleted) || string(value) != expected.value {
				t.Fatalf("get %q returned %q, %d, %v; expected %#v", key, value, presence, err, expected)
			}
			span := keyspace.NewPrefixSpan(keyspace.Key(key[:rapid.IntRange(0, len(key)).Draw(t, "prefixLength")]))
			if !slices.Contains(spans, span) {
				spans = append(spans, span, keyspace.Span{Start: keyspace.Key(key), End: span.End})
			}
		}
		for _, span := range spans {
			for _, direction := range []Direction{Forward, Reverse} {
				requireEntries(t, table.newIterator(span, direction), selectEntries(entries, span, direction))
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
			newestFirst = slices.Insert(newestFirst, 0, table.newIterator(span, direction))
		}
		requireEntries(t, Merge(direction, newestFirst...), selectEntries(expected, span, direction))
	})
}

// The merge compares the 8 bytes after a common prefix first, which shrinks as the keys advance.
func TestMergeOrdersKeysWithLongCommonParts(t *testing.T) {
	parts := rapid.SampledFrom([]string{"\x00", "a", "\xff", "1234567", "12345678", strings.Repeat("p", maxMergePrefixLength)})
	rapid.Check(t, func(t *rapid.T) {
		direction, prefix := Direction(rapid.IntRange(0, 1).Draw(t, "direction")), parts.Draw(t, "prefix")
		expected := map[string]testEntry{}
		var newestFirst []Iterator
		for inputIndex := range rapid.IntRange(2, 6).Draw(t, "inputCount") {
			entries := map[string]testEntry{}
			for _, keyParts := range rapid.SliceOfN(rapid.SliceOfN(parts, 0, 4), 0, 20).Draw(t, "keys") {
				key := prefix + strings.Join(keyParts, "")
				entries[key] = testEntry{key: key, value: strings.Repeat("v", 60*inputIndex)}
			}
			maps.Copy(expected, entries)
			newestFirst = slices.Insert(newestFirst, 0, buildTable(t, entries, WriterOptions{BlockSize: 500}).newIterator(keyspace.Span{}, direction))
		}
		requireEntries(t, Merge(direction, newestFirst...), selectEntries(expected, keyspace.Span{}, direction))
	})
}

// An input that failed may have shadowed the next key of another input, so nothing may follow the failure.
func TestMergeStopsAtInputError(t *testing.T) {
	table := buildTable(t, createSequentialEntries(10), WriterOptions{})
	errRead := errors.New("read failed")
	for failedBlock := range 10 {
		readCount := 0
		failing := table.newObservedIterator(keyspace.Span{}, Forward, func() error {
			if readCount++; readCount > failedBlock {
				return errRead
			}
			return nil
		})
		merged := Merge(Forward, failing, table.newIterator(keyspace.Span{}, Forward))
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
			return table.newIterator(keyspace.Span{Start: bounds[i], End: bounds[i+1]}, direction), nil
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
			requireEntries(t, table.newIterator(span, direction), selectEntries(entries, span, direction))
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
		_, err := collectEntries(testTable{damaged, table.info, table.metadata}.newIterator(keyspace.Span{}, Forward))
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
		if table.mayContain(prefix + "state") {
			keyMatchCount++
		}
		if table.metadata.NewCursor(keyspace.NewPrefixSpan(keyspace.Key(prefix)), Forward).PeekBlock(0) != nil {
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
	for _, blockSize := range []int{30, 300} {
		for _, isVersion1 := range []bool{false, true} {
			options := WriterOptions{BlockSize: blockSize, HasCompactIndex: true}
			table := buildVersionedTable(f, createSequentialEntries(20), options, isVersion1)
			f.Add(table.data[table.info.GetMetadataOffset():], table.info.Size, table.info.RootSize, "m/000004/")
		}
	}
	f.Fuzz(func(t *testing.T, data []byte, size int64, rootSize uint32, key string) {
		info := Info{Size: size, MetadataSize: int64(len(data)), RootSize: rootSize}
		if info.Validate() != nil {
			return
		}
		info.Checksum = codec.ComputeChecksum(info.GetRoot().Slice(data, info.GetMetadataOffset()))
		_, _ = ParseMetadata(info, data)
		metadata := Metadata{Info: info, Pages: &loadedPages{data, info.GetMetadataOffset()}}
		requireInside := func(block Block) {
			if block.Offset < 0 || block.Length <= 0 || block.Offset+block.Length > info.GetMetadataOffset() {
				t.Fatalf("block %+v is outside table %+v", block, info)
			}
		}
		probe := NewProbe([]byte(key))
		if block, isFound, _ := metadata.FindBlock(&probe); isFound {
			requireInside(block)
		}
		for _, span := range []keyspace.Span{{}, keyspace.NewPrefixSpan(keyspace.Key(key))} {
			for _, direction := range []Direction{Forward, Reverse} {
				for cursor := metadata.NewCursor(span, direction); cursor.PeekBlock(0) != nil; cursor.SkipBlocks(1) {
					requireInside(cursor.PeekBlock(0).Block)
				}
			}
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
