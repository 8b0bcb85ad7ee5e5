package deletion

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/storage/table"
)

const keyCount = 1500

var (
	testKeys = func() (keys [keyCount + 1]keyspace.Key) {
		// The first and the last element stay empty, and stand for no bound.
		for index := 1; index < keyCount; index++ {
			keys[index] = keyspace.Key(fmt.Sprintf("key/%04d", index))
		}
		return keys
	}()
	// testValue makes an iterator seek after four deleted entries.
	testValue = make([]byte, maxSkippedBytes/4)
)

func drawSpan(random *rand.Rand, maxLength int) (span keyspace.Span, start, end int) {
	start = max(random.IntN(keyCount+keyCount/20)-keyCount/20, 0)
	end = min(start+1+random.IntN(maxLength), keyCount)
	return keyspace.Span{Start: testKeys[start], End: testKeys[end]}, start, end
}

// keyIterator stands for a table that holds every key.
type keyIterator struct {
	keys      []keyspace.Key
	current   keyspace.Key
	readCount *int
}

func openKeys(span keyspace.Span, direction table.Direction, readCount *int) table.Iterator {
	keys := slices.Clone(testKeys[:keyCount])
	keys = slices.DeleteFunc(keys, func(key keyspace.Key) bool { return !span.ContainsKey(key) })
	if direction == table.Reverse {
		slices.Reverse(keys)
	}
	return &keyIterator{keys: keys, readCount: readCount}
}

func (it *keyIterator) Next() bool {
	if len(it.keys) == 0 {
		return false
	}
	it.current, it.keys = it.keys[0], it.keys[1:]
	*it.readCount++
	return true
}

func (it *keyIterator) GetEntry() (key, value []byte, isTombstone bool) {
	return []byte(it.current), testValue, false
}

func (it *keyIterator) GetError() error { return nil }

func collectKeys(entries table.Iterator) (keys []keyspace.Key) {
	for entries.Next() {
		key, _, _ := entries.GetEntry()
		keys = append(keys, keyspace.Key(key))
	}
	return keys
}

func checkMap(t *testing.T, random *rand.Rand, m Map, model []Number) {
	for index, expected := range model {
		if actual := m.Find([]byte(testKeys[index])); actual != expected {
			t.Fatalf("key %q has number %d, expected %d", testKeys[index], actual, expected)
		}
	}
	span, start, end := drawSpan(random, 1<<random.IntN(12))
	seen := Number(random.IntN(int(m.GetLast()) + 1))
	var expected []keyspace.Key
	for index := start; index < end; index++ {
		if model[index] <= seen {
			expected = append(expected, testKeys[index])
		}
	}
	if m.OverlapsSpan(span, seen) != (len(expected) < end-start) || m.CoversSpan(span, seen) != (len(expected) == 0) {
		t.Fatalf("OverlapsSpan or CoversSpan is wrong for %s, which has %d visible keys", span, len(expected))
	}
	for _, direction := range []table.Direction{table.Forward, table.Reverse} {
		open := func(part keyspace.Span) table.Iterator { return openKeys(part, direction, new(int)) }
		for _, entries := range []table.Iterator{
			m.NewIterator(span, seen, direction, open), m.Filter(open(span), span, seen, direction),
		} {
			if actual := collectKeys(entries); !slices.Equal(actual, expected) {
				t.Fatalf("span %s in direction %d has the keys %q, expected %q", span, direction, actual, expected)
			}
		}
		slices.Reverse(expected)
	}
}

func TestMapMatchesModel(t *testing.T) {
	for seed := range uint64(8) {
		random := rand.New(rand.NewPCG(seed, 0))
		m, model := Map{}, make([]Number, keyCount)
		for step := range 1500 {
			span, start, end := drawSpan(random, 3)
			if random.IntN(50) == 0 {
				span, start, end = drawSpan(random, 2<<seed*3)
			}
			m = m.Add(span)
			copy(model[start:end], slices.Repeat([]Number{Number(step + 1)}, end-start))
			switch key := testKeys[1+random.IntN(keyCount-1)]; random.IntN(300) {
			case 0:
				m = Concatenate(m.Clip(keyspace.Span{End: key}), m.Clip(keyspace.Span{Start: key}))
			case 1:
				if err := codec.Unmarshal(codec.Marshal(m), &m); err != nil {
					t.Fatal(err)
				}
			}
			if step%15 == 0 {
				checkMap(t, random, m, model)
			}
		}
	}
}

func TestPruneKeepsDeletionsThatHideEntries(t *testing.T) {
	first, second := keyspace.Span{Start: "a", End: "b"}, keyspace.Span{Start: "c", End: "d"}
	m := Map{}.Add(first).Add(second)
	for expectedCount, tables := range []map[keyspace.Span]Number{
		{{Start: "b", End: "c"}: 0, {}: 2},
		{first: 1, second: 1},
		{{}: 0},
	} {
		if pruned := m.Prune(maps.All(tables)); pruned.CountSpans() != expectedCount || pruned.GetLast() != 2 {
			t.Errorf("tables %v leave %d spans, expected %d", tables, pruned.CountSpans(), expectedCount)
		}
	}
}

func TestIteratorSeeksPastLongDeletedSpan(t *testing.T) {
	m := Map{}.Add(keyspace.Span{Start: testKeys[1], End: testKeys[keyCount-1]})
	for _, direction := range []table.Direction{table.Forward, table.Reverse} {
		readCount := 0
		open := func(part keyspace.Span) table.Iterator { return openKeys(part, direction, &readCount) }
		if keys := collectKeys(m.NewIterator(keyspace.Span{}, 0, direction, open)); len(keys) != 2 || readCount > 10 {
			t.Errorf("direction %d returned %d keys and read %d, expected 2 and at most 10", direction, len(keys), readCount)
		}
	}
}

func TestAddAllocatesLogarithmically(t *testing.T) {
	var m Map
	for index := range 50_000 {
		m = m.Add(keyspace.NewPrefixSpan(keyspace.Key(fmt.Sprintf("m/%06d/", index))))
	}
	span := keyspace.NewPrefixSpan("m/025000/old")
	if count := testing.AllocsPerRun(10, func() { m.Add(span) }); count > 40 {
		t.Errorf("Add made %v allocations in a map of %d spans, expected at most 40", count, m.CountSpans())
	}
}

func FuzzUnmarshalMap(f *testing.F) {
	seed, _ := Map{}.Add(keyspace.Span{Start: "key/1"}).Add(keyspace.NewPrefixSpan("key/2")).MarshalBinary()
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		var m, decoded Map
		if err := m.UnmarshalBinary(data); err != nil {
			if !errors.Is(err, codec.ErrCorrupt) {
				t.Fatalf("error %v does not wrap ErrCorrupt", err)
			}
			return
		}
		for _, leaf := range m.root.appendLeaves(nil, keyspace.Span{}, 0) {
			if number := m.Find([]byte(leaf.span.Start)); number != leaf.maxNumber {
				t.Fatalf("the start of %s has number %d, expected %d", leaf.span, number, leaf.maxNumber)
			}
		}
		encoded := codec.Marshal(m)
		if err := codec.Unmarshal(encoded, &decoded); err != nil || !bytes.Equal(codec.Marshal(decoded), encoded) {
			t.Fatalf("%x changed in a round trip, with error %v", encoded, err)
		}
	})
}

func TestKeepSpansRestoresOnlyLaterDeletionsInsideThem(t *testing.T) {
	var original Map
	for _, span := range []keyspace.Span{{Start: "b", End: "c"}, {Start: "c", End: "f"}, {Start: "g", End: "h"}, {Start: "a", End: "b"}, {Start: "x"}} {
		original = original.Add(span)
	}
	pruned := original.Prune(maps.All(map[keyspace.Span]Number{{Start: "a", End: "b"}: 3}))
	kept := pruned.KeepSpans(original, maps.All(map[keyspace.Span]Number{{Start: "a1", End: "d"}: 1}))
	for key, expected := range map[string]Number{"a": 4, "a2": 4, "b": 0, "c": 2, "d": 0, "g": 0, "y": 5} {
		if actual := kept.Find([]byte(key)); actual != expected || kept.GetLast() != 5 {
			t.Errorf("key %q has deletion %d of %d, expected %d of 5", key, actual, kept.GetLast(), expected)
		}
	}
}
