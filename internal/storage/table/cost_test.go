package table

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/storage/pagecache"
)

// getReadingKey returns the key of a meter's reading. Each meter reports at its own second of a two-minute interval.
func getReadingKey(meter, reading int) string {
	second := reading%720*120 + meter*37%120
	return fmt.Sprintf("m/0042/%08d/h/2027%04d/%02d%02d%02d", meter, reading/720, second/3600, second/60%60, second%60)
}

// buildPeriod returns a cold table with the state and the readings [first, end) of each meter.
func buildPeriod(t *testing.T, meterCount, first, end int) testTable {
	var output bytes.Buffer
	writer, value := NewWriter(&output, ColdOptions), make([]byte, 128)
	writer.SetBlockFormat(ColdOptions.BlockSize, CompressionFast)
	for meter := range meterCount {
		for reading := first; reading < end; reading++ {
			writer.Add([]byte(getReadingKey(meter, reading)), value, false)
		}
		writer.Add(fmt.Appendf(nil, "m/0042/%08d/state", meter), value, false)
	}
	return finishTestTable(t, writer, &output)
}

func TestMetadataOfTimeSeriesIsSmallAndExcludesOtherPeriods(t *testing.T) {
	for _, shape := range []struct {
		meterCount, readingCount int
		maxBytesPerReading       float64
	}{{3333, 1, 1.5}, {3333, 15, 0.8}, {200, 230, 0.4}, {4, 20000, 0.15}} {
		const first = 20_000
		end, random := first+shape.readingCount, rand.New(rand.NewPCG(1, 1))
		table := buildPeriod(t, shape.meterCount, first, end)
		const probeCount = 4000
		matchCount := 0
		for range probeCount / 2 {
			meter, offset := random.IntN(shape.meterCount), random.IntN(shape.readingCount)
			if !table.mayContain(getReadingKey(meter, first+offset)) {
				t.Fatalf("%+v: reading %d of meter %d is excluded", shape, first+offset, meter)
			}
			for _, reading := range []int{first - 1 - offset, end + offset} {
				if table.mayContain(getReadingKey(meter, reading)) {
					matchCount++
				}
			}
		}
		size := float64(table.info.MetadataSize) / float64(shape.meterCount*shape.readingCount)
		t.Logf("%+v: %.3f bytes per reading, %d false positives in %d", shape, size, matchCount, probeCount)
		if size > shape.maxBytesPerReading || matchCount > probeCount/100 {
			t.Errorf("%+v: the metadata is too large or matches over 1%% of the readings of adjacent periods", shape)
		}
	}
}

func TestMergeReadsOnlyTablesWhoseBoundIsReached(t *testing.T) {
	for _, readingCount := range []int{10, 40, 250} {
		const meterCount, tableCount = 30, 6
		var newestFirst []testTable
		for i := tableCount - 1; i >= 0; i-- {
			newestFirst = append(newestFirst, buildPeriod(t, meterCount, i*readingCount, (i+1)*readingCount))
		}
		for meter := range meterCount {
			span := keyspace.NewPrefixSpan(keyspace.Key(fmt.Sprintf("m/0042/%08d/h/", meter)))
			iterators := []Iterator{newestFirst[0].newIterator(span, Reverse)}
			for i, table := range newestFirst[1:] {
				failRead := func() error { return fmt.Errorf("older table %d was read", i) }
				iterators = append(iterators, table.newObservedIterator(span, Reverse, failRead))
			}
			merged := Merge(Reverse, iterators[0], Merge(Reverse, iterators[1:]...))
			for i := range 10 {
				if !merged.Next() {
					t.Fatalf("%d readings per table, meter %d: %v", readingCount, meter, merged.GetError())
				}
				if key, _, _ := merged.GetEntry(); string(key) != getReadingKey(meter, tableCount*readingCount-1-i) {
					t.Fatalf("entry %d of meter %d has key %q", i, meter, key)
				}
			}
		}
	}
}

func TestKeysWrittenOutOfOrderKeepTheirHashes(t *testing.T) {
	for _, groupLength := range []int{20, 400} {
		parts, random := [3]map[string]testEntry{{}, {}, {}}, rand.New(rand.NewPCG(1, 1))
		for i := range 12_000 {
			key := fmt.Sprintf("tenant/%04d/order/%04d", i/groupLength, i%groupLength)
			parts[random.IntN(len(parts))][key] = testEntry{key: key}
		}
		openPart := func(i int) Iterator { return buildTable(t, parts[i], HotOptions).newIterator(keyspace.Span{}, Forward) }
		var output bytes.Buffer
		writer, merged := NewWriter(&output, ColdOptions), Merge(Forward, openPart(0), openPart(1))
		for writer.SetSource(merged); merged.Next(); {
			writer.Add(merged.GetEntry())
		}
		table, matchCount := finishTestTable(t, writer, &output), 0
		for key := range parts[2] {
			if table.mayContain(key) {
				matchCount++
			}
		}
		if matchCount > len(parts[2])/100 {
			t.Errorf("groups of %d: %d of %d absent keys match", groupLength, matchCount, len(parts[2]))
		}
	}
}

type countingPages struct {
	PageSource
	byteCount int64
}

func (p *countingPages) AcquirePage(page Block) (pagecache.Page, error) {
	p.byteCount += page.Length
	return p.PageSource.AcquirePage(page)
}

func TestLookupReadsFewPagesAndAllocatesNothing(t *testing.T) {
	for padding, count := range map[string]int{"": 100_000, strings.Repeat("k", 4080): 3000} {
		var output bytes.Buffer
		writer := NewWriter(&output, HotOptions)
		for i := range count {
			writer.Add(fmt.Appendf(nil, "%s%08d", padding, i), nil, false)
		}
		table := finishTestTable(t, writer, &output)
		pages := &countingPages{PageSource: table.metadata.Pages}
		metadata, probe := Metadata{Info: table.info, Pages: pages}, NewProbe(fmt.Appendf(nil, "%s%08d", padding, count/2))
		allocationCount := testing.AllocsPerRun(10, func() {
			pages.byteCount = 0
			if _, isFound, err := metadata.FindBlock(&probe); !isFound {
				t.Fatalf("the key was not found: %v", err)
			}
		})
		if allocationCount > 0 || pages.byteCount > int64(5<<10+2*len(padding)) {
			t.Errorf("keys of %d bytes: %v allocations and %d bytes of pages", len(padding)+8, allocationCount, pages.byteCount)
		}
	}
}
