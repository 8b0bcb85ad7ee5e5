package engine

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/storage/table"
)

// tombstone stands for a deleted key in the tests' maps.
const tombstone = "<tombstone>"

func writeEntry(memtable *Memtable, key, value string) {
	if value == tombstone {
		memtable.Delete([]byte(key))
	} else {
		memtable.Put([]byte(key), []byte(value))
	}
}

func formatValue(value []byte, presence table.Presence) string {
	return map[table.Presence]string{table.Absent: "<absent>", table.Deleted: tombstone, table.Present: string(value)}[presence]
}

// compareIterator returns an error unless iterator yields exactly the entries of expected that lie in span.
func compareIterator(iterator table.Iterator, expected map[string]string, span keyspace.Span, direction table.Direction) error {
	keys := slices.DeleteFunc(slices.Sorted(maps.Keys(expected)), func(key string) bool { return !span.Contains([]byte(key)) })
	if direction == table.Reverse {
		slices.Reverse(keys)
	}
	for ; iterator.Next(); keys = keys[1:] {
		key, value, isTombstone := iterator.GetEntry()
		if isTombstone {
			value = []byte(tombstone)
		}
		if len(keys) == 0 || string(key) != keys[0] || string(value) != expected[keys[0]] {
			return fmt.Errorf("scan of %s in direction %d returned %q = %.40q, expected the keys %.3q", span, direction, key, value, keys[:min(len(keys), 1)])
		}
	}
	if err := iterator.GetError(); err != nil || len(keys) == 0 {
		return err
	}
	return fmt.Errorf("scan of %s in direction %d omitted %q", span, direction, keys[0])
}

// generateKey draws keys that are prefixes of each other, differ in trailing zero bytes, and tie for several digests.
func generateKey(random *rand.Rand) string {
	parts := []string{"\x00", "a", "\xff", "meters/", "0123456789abcdef"}
	var key strings.Builder
	for range random.IntN(8) {
		key.WriteString(parts[random.IntN(len(parts))])
	}
	return key.String()
}

func generateValue(random *rand.Rand) string {
	switch draw := random.IntN(1000); {
	case draw < 200:
		return tombstone
	case draw < 250:
		return ""
	case draw == 999:
		return strings.Repeat("v", random.IntN(2*maxChunkSize))
	default:
		return fmt.Sprint(random.Uint64())
	}
}

func TestMemtableAndSnapshotsMatchMap(t *testing.T) {
	for seed, writeCount := range []int{0, 1, 2, 30, 100, 1000, 3 * maxUnindexedCount} {
		random := rand.New(rand.NewPCG(uint64(seed), 0))
		memtable, expected := NewMemtable(1), map[string]string{}
		snapshots, contents := []MemtableSnapshot{{}, memtable.Snapshot()}, []map[string]string{nil, nil}
		checkSnapshot := func(i int) {
			span := keyspace.Span{Start: keyspace.Key(generateKey(random)), End: keyspace.Key(generateKey(random))}
			for direction, span := range []keyspace.Span{span, span, {}, {}} {
				direction := table.Direction(direction % 2)
				if err := compareIterator(snapshots[i].NewIterator(span, direction), contents[i], span, direction); err != nil {
					t.Fatalf("seed %d, snapshot %d: %v", seed, i, err)
				}
			}
		}
		for range writeCount {
			key, value := generateKey(random), generateValue(random)
			writeEntry(memtable, key, value)
			expected[key] = value
			if random.IntN(writeCount) < 8 {
				snapshots, contents = append(snapshots, memtable.Snapshot()), append(contents, maps.Clone(expected))
				checkSnapshot(len(snapshots) - 1 - random.IntN(2))
			}
			if random.IntN(writeCount) < 4 && formatValue(memtable.Get([]byte(key))) != value {
				t.Fatalf("seed %d: Get(%q) missed the latest write", seed, key)
			}
		}
		for i := range snapshots {
			checkSnapshot(i)
		}
		expected["absent"] = "<absent>"
		for key, value := range expected {
			if actual := formatValue(memtable.Get([]byte(key))); actual != value {
				t.Fatalf("seed %d: Get(%q) returned %.40q, expected %.40q", seed, key, actual, value)
			}
		}
	}
}

func TestSnapshotsAreReadableDuringWrites(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	memtable, expected := NewMemtable(1), map[string]string{}
	var readers sync.WaitGroup
	for i := range 4 * minSortedRunLength {
		key, value := generateKey(random), generateValue(random)
		writeEntry(memtable, key, value)
		expected[key] = value
		if i%2000 == 0 {
			snapshot, content := memtable.Snapshot(), maps.Clone(expected)
			readers.Go(func() {
				if err := compareIterator(snapshot.NewIterator(keyspace.Span{}, table.Forward), content, keyspace.Span{}, table.Forward); err != nil {
					t.Error(err)
				}
			})
		}
	}
	readers.Wait()
}

func TestMemtableSizeFollowsItsData(t *testing.T) {
	memtable := NewMemtable(1)
	if memtable.GetSize() != 0 {
		t.Fatalf("empty memtable has size %d", memtable.GetSize())
	}
	for i := range 5000 {
		key := fmt.Appendf(nil, "%032d", i)
		memtable.Put(key, make([]byte, 128))
		size, dataBytes := memtable.GetSize(), memtable.GetDataBytes()
		memtable.Get(key)
		if dataBytes != int64(160*(i+1)) || size < dataBytes || size > dataBytes*8/5 || memtable.GetSize() != size {
			t.Fatalf("after %d writes: %d data bytes, size %d, and %d after Get", i+1, dataBytes, size, memtable.GetSize())
		}
	}
}

func TestSnapshotKeepsChunksOfReleasedMemtable(t *testing.T) {
	const entryCount = 5000
	fillMemtable := func(value []byte) *Memtable {
		memtable := NewMemtable(1)
		for i := range entryCount {
			memtable.Put(fmt.Appendf(nil, "%032d", i), value)
		}
		return memtable
	}
	expected := bytes.Repeat([]byte{1}, 128)
	memtable := fillMemtable(expected)
	snapshot, released := memtable.Snapshot(), memtable.Snapshot()
	released.Release()
	memtable.Release()
	fillMemtable(make([]byte, 128))
	matchCount := 0
	for iterator := snapshot.NewIterator(keyspace.Span{}, table.Forward); iterator.Next(); {
		if _, value, _ := iterator.GetEntry(); bytes.Equal(value, expected) {
			matchCount++
		}
	}
	snapshot.Release()
	if matchCount != entryCount {
		t.Errorf("after the reuse of chunks, %d of %d entries are intact", matchCount, entryCount)
	}
}
