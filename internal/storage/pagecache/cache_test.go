package pagecache

import (
	"bytes"
	"math/rand/v2"
	"sync"
	"testing"
)

const testCapacity = 64 << 10

func getTestValue(key int) []byte {
	if key%100 == 99 {
		return bytes.Repeat([]byte{byte(key)}, key*100)
	}
	return bytes.Repeat([]byte{byte(key), byte(key >> 8)}, 1+key%300)
}

func TestPinnedValuesSurviveEvictionAndRemoval(t *testing.T) {
	cache := New[int](testCapacity)
	var group sync.WaitGroup
	for seed := range uint64(4) {
		group.Go(func() {
			random, pinned := rand.New(rand.NewPCG(seed, 0)), map[int]Page{}
			for range 20_000 {
				key := random.IntN(1000)
				page, isFound := cache.Acquire(key)
				if !isFound {
					page = cache.Insert(key, getTestValue(key))
				}
				pinned[key].Release()
				pinned[key] = page
				cache.Remove(random.IntN(5000))
				if random.IntN(50) == 0 {
					for key, page := range pinned {
						if !bytes.Equal(page.Data, getTestValue(key)) || cache.GetAllocatedBytes() > testCapacity {
							t.Errorf("key %d has a wrong value, or %d bytes are allocated", key, cache.GetAllocatedBytes())
						}
						page.Release()
					}
					clear(pinned)
				}
			}
		})
	}
	group.Wait()
	for key := range 1000 {
		cache.Remove(key)
	}
	if allocated := cache.GetAllocatedBytes(); allocated != 0 {
		t.Errorf("%d bytes are allocated after all removals", allocated)
	}
}

func TestHitValueOutlivesNewerValuesAndChunksAreReused(t *testing.T) {
	cache, value, key := New[int](testCapacity), make([]byte, 500), 0
	cache.Insert(key, value).Release()
	insertValue := func() {
		key++
		cache.Insert(key, value).Release()
		page, isFound := cache.Acquire(0)
		if page.Release(); !isFound {
			t.Fatalf("the hit value was evicted after %d insertions", key)
		}
	}
	for range 1000 {
		insertValue()
	}
	firstChunk := cache.chunks[0]
	for cache.chunks[0] == firstChunk {
		insertValue()
	}
	if cache.Contains(1) || cache.chunks[len(cache.chunks)-1] != firstChunk {
		t.Error("an unused value survived, or the evicted chunk was not reused")
	}
}
