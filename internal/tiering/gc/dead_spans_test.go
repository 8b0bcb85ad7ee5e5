package gc

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/storage/table"
)

func TestDeadSpansIncludeEveryUnreferencedKey(t *testing.T) {
	const tableCount, keysPerTable, tableSize = 4, 5, 1 << 20
	random := rand.New(rand.NewPCG(1, 2))
	getKey := func(index int) keyspace.Key { return keyspace.Key(fmt.Sprintf("k%02d", index)) }
	drawKey := func() keyspace.Key { return getKey(random.IntN(tableCount*keysPerTable + 1)) }
	for range 5000 {
		var run manifest.Run
		for index := range tableCount {
			run = append(run, manifest.Reference{
				Table: manifest.Table{ObjectSize: tableCount * tableSize, Offset: int64(index * tableSize), Info: table.Info{Size: tableSize}},
				Span:  keyspace.Span{Start: getKey(index * keysPerTable), End: getKey((index+1)*keysPerTable-1) + "\x00"},
				Bytes: tableSize,
			})
		}
		m := manifest.Manifest{}.AddRun(run)
		for range random.IntN(4) {
			if span := (keyspace.Span{Start: drawKey(), End: drawKey()}); !span.IsEmpty() {
				m = m.ReplaceSpan(span, manifest.Manifest{})
			}
		}
		parts, boundary := map[manifest.ObjectID][]referencedPart{{}: nil}, drawKey()
		addParts(parts, m.Clip(keyspace.Span{Start: boundary}))
		addParts(parts, m.Clip(keyspace.Span{End: boundary}))
		deadSpans, deadKeyCount := spanSet(findDeadSpans(parts[manifest.ObjectID{}])), 0
		deadSpans.sortSpans()
		for index := range tableCount * keysPerTable {
			if key := getKey(index); !m.MayContain([]byte(key)) && len(m.Runs) > 0 {
				if deadKeyCount++; !deadSpans.overlapsSpan(keyspace.Span{Start: key, End: key + "\x00"}) {
					t.Fatalf("the dead spans %v of %+v lack key %q", deadSpans, m, key)
				}
			}
		}
		if deadKeyCount == 0 && len(deadSpans) > 0 {
			t.Fatalf("a split at %q gave a fully referenced object the dead spans %v", boundary, deadSpans)
		}
	}
}
