package table

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

func TestScanOfACorrectedDayReadsNoBlock(t *testing.T) {
	const meterCount, correctedMeterCount = 1200, 8
	for name, options := range map[string]WriterOptions{"columnar": ColdOptions, "small blocks": {BlockSize: 100, ColumnarBlockSize: 1, HasCompactIndex: true}} {
		random, entries := rand.New(rand.NewPCG(1, 1)), map[string]testEntry{}
		addEntry := func(key string, isTombstone bool) {
			if entries[key] = (testEntry{key: key, isTombstone: true}); !isTombstone {
				entries[key] = testEntry{key: key, value: fmt.Sprint(random.Uint64())}
			}
		}
		for meter := range meterCount {
			for reading := range 10 {
				addEntry(getReadingKey(meter, 7200+reading), false)
			}
			addEntry(fmt.Sprintf("m/0042/%08d/state", meter), false)
			for index := 0; meter%(meterCount/correctedMeterCount) == 7 && index < 9; index++ {
				addEntry(getReadingKey(meter, 720+random.IntN(720)), index%3 == 0)
			}
		}
		table, readCount := buildTable(t, entries, options), 0
		requireSpan := func(span keyspace.Span) {
			for _, direction := range []Direction{Forward, Reverse} {
				cursor := table.metadata.NewCursor(span, direction)
				if cursor.EnableInlineEntries(); cursor.PeekBlock(0) != nil {
					readCount++
				}
				requireEntries(t, NewIterator(cursor, NewReadAhead(bytes.NewReader(table.data), nil)), selectEntries(entries, span, direction))
			}
		}
		for meter := 7; meter < meterCount; meter += meterCount / correctedMeterCount {
			requireSpan(keyspace.NewPrefixSpan(keyspace.Key(defaultDelimiter.trimLastPart([]byte(getReadingKey(meter, 720))))))
			requireSpan(keyspace.Span{Start: keyspace.Key(getReadingKey(meter, 900)), End: keyspace.Key(getReadingKey(meter, 1500))})
		}
		if name == "columnar" && readCount > 0 {
			t.Errorf("%d scans of a corrected day listed a block, expected none", readCount)
		}
		for meter := 7; meter < meterCount; meter += 2 * meterCount / correctedMeterCount {
			previous, next := keyspace.Key(fmt.Sprintf("m/0042/%08d/state", meter-1)), keyspace.Key(getReadingKey(meter, 7200))
			for _, span := range []keyspace.Span{{Start: previous, End: next}, {Start: previous + "\x00", End: next}, {Start: previous + "\x00", End: next + "\x00"}} {
				requireSpan(span)
			}
		}
	}
}

func FuzzInlineEntries(f *testing.F) {
	entries := appendEntry(appendEntry(nil, []byte("k1"), []byte("value"), false, 0), []byte("k2"), nil, true, 1)
	f.Add(codec.AppendBytes(codec.AppendBytes(codec.AppendBytes(nil, "a"), "z"), entries))
	f.Fuzz(func(t *testing.T, groups []byte) {
		span := keyspace.Span{Start: "k", End: "l"}
		entries, _ := findInlineEntries(groups, span)
		iterator := NewIterator(&Cursor{span: span, isListed: true, inlineEntries: entries}, NewReadAhead(nil, nil))
		if _, err := collectEntries(iterator); err != nil && !errors.Is(err, codec.ErrCorrupt) {
			t.Fatalf("the error is %v, expected codec.ErrCorrupt", err)
		}
	})
}
