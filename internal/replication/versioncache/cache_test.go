package versioncache

import (
	"encoding/binary"
	"fmt"
	"math"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

func requireDecision(t *testing.T, cache *Cache, key, version string, expected Decision) {
	t.Helper()
	if actual := cache.DecideWrite([]byte(key), []byte(version)); actual != expected {
		t.Fatalf("version %q of key %q gave decision %d, expected %d", version, key, actual, expected)
	}
}

func TestCacheRejectsOnlyOnAppliedVersion(t *testing.T) {
	cache, key := New(&Budget{LimitBytes: 1 << 20}, keyspace.Span{Start: "m/1", End: "m/2"}), []byte("m/1")
	cache.RaiseVersion(key, []byte("1"), 1)
	requireDecision(t, cache, "m/1", "9", DecisionUnknown)
	cache.StoreLookup(key, 1, nil, false)
	requireDecision(t, cache, "m/1", "\x00", DecisionNewer)
	cache.RaiseVersion(key, []byte("5"), 2)
	cache.CompleteWrites(1)
	requireDecision(t, cache, "m/1", "5", DecisionUnknown)
	requireDecision(t, cache, "m/1", "6", DecisionNewer)
	cache.CompleteWrites(1)
	requireDecision(t, cache, "m/1", "5", DecisionNotNewer)
	requireDecision(t, cache, "m/1", "60", DecisionUnknown)
	cache.RaiseVersion(key, []byte("6"), 1)
	cache.MarkInexact(1)
	cache.CompleteWrites(1)
	requireDecision(t, cache, "m/1", "6", DecisionUnknown)
	requireDecision(t, cache, "m/1", "7", DecisionNewer)
	cache.CompleteWrites(math.MaxInt32)
	requireDecision(t, cache, "m/1", "7", DecisionUnknown)
}

func TestFullCacheKeepsHitsOfCycleAndAdmitsNewKeys(t *testing.T) {
	budget := &Budget{LimitBytes: 64 << 10}
	cache := New(budget, keyspace.UserSpan)
	countHits := func(prefix string, keyCount int) (hitCount int) {
		for index := range keyCount {
			key, version := fmt.Appendf(nil, "%s%d", prefix, index), binary.BigEndian.AppendUint32(nil, uint32(index))
			switch cache.DecideWrite(key, version) {
			case DecisionUnknown:
				cache.StoreLookup(key, len(version), version, true)
			case DecisionNotNewer:
				hitCount++
			default:
				t.Fatalf("key %q has lost its version", key)
			}
			if budget.GetUsedBytes() > budget.LimitBytes {
				t.Fatalf("the cache uses %d bytes", budget.GetUsedBytes())
			}
		}
		return hitCount
	}
	for round := range 20 {
		if hitCount := countHits("a", 5000); round > 0 && hitCount < 1500 {
			t.Fatalf("round %d had %d hits", round, hitCount)
		}
	}
	for range 30 {
		countHits("b", 1000)
	}
	if hitCount := countHits("b", 1000); hitCount != 1000 {
		t.Errorf("%d of 1,000 later keys are cached", hitCount)
	}
	if cache.Clear(); budget.GetUsedBytes() != 0 {
		t.Errorf("an empty cache uses %d bytes", budget.GetUsedBytes())
	}
}

// BenchmarkDecideAndRaise has the 4,000 ranges and 13 million meters that a node of the dense layout leads.
func BenchmarkDecideAndRaise(b *testing.B) {
	const rangeCount, metersPerRange, keySize = 4000, 3333, len("m/0000/00000000/state")
	budget, caches, version := &Budget{LimitBytes: 1 << 30}, make([]*Cache, rangeCount), make([]byte, 12)
	var keys []byte
	for meter := range rangeCount*metersPerRange + 1 {
		keys = fmt.Appendf(keys, "m/%04d/%08d/state", meter/40_000, meter)
	}
	getKey := func(meter int) []byte { return keys[meter*keySize:][:keySize] }
	for index := range caches {
		first := index * metersPerRange
		caches[index] = New(budget, keyspace.Span{Start: keyspace.Key(getKey(first)), End: keyspace.Key(getKey(first + metersPerRange))})
		for offset := range metersPerRange {
			caches[index].StoreLookup(getKey(first+offset), len(version), nil, false)
		}
	}
	for count := 1; b.Loop(); count++ {
		meter := count * 7_368_787 % (rangeCount * metersPerRange)
		binary.BigEndian.PutUint64(version, uint64(count))
		if cache := caches[meter/metersPerRange]; cache.DecideWrite(getKey(meter), version) == DecisionNewer {
			cache.RaiseVersion(getKey(meter), version, 1)
		}
	}
	b.ReportMetric(float64(budget.GetUsedBytes())/rangeCount/metersPerRange, "bytes/meter")
}
