package pagecache

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

// checkExtents reads the second half of each value. The value of a key is that many bytes equal to it.
func checkExtents(t *testing.T, cache *Cache[int], hints []Hint) {
	extents := make([]Extent, len(hints))
	for key := range extents {
		extents[key] = Extent{Hint: &hints[key], Offset: key / 2, Length: key - key/2}
	}
	cache.ReadExtents(extents, func() {
		for key, extent := range extents {
			if extent.Data != nil && !bytes.Equal(extent.Data, bytes.Repeat([]byte{byte(key)}, extent.Length)) {
				t.Fatalf("the extent of key %d is %v", key, extent.Data)
			}
		}
	})
}

func TestStaleHintNeverReturnsAnotherValue(t *testing.T) {
	random, cache := rand.New(rand.NewPCG(1, 2)), New[int](4096)
	var hints [128]Hint
	hitCount := 0
	for range 100_000 {
		key := random.IntN(len(hints))
		expected := bytes.Repeat([]byte{byte(key)}, key)
		page, isFound := cache.AcquireHinted(key, &hints[key], key)
		if isFound {
			hitCount++
		} else {
			page = cache.InsertHinted(key, &hints[key], expected)
		}
		if !bytes.Equal(page.Data, expected) {
			t.Fatalf("key %d has the value %v", key, page.Data)
		}
		page.Release()
		switch choice := random.IntN(500); {
		case choice == 0:
			cache.Clear()
		case choice < 50:
			cache.Remove(key)
			checkExtents(t, cache, hints[:])
		}
	}
	if hitCount < 10_000 {
		t.Errorf("%d lookups were hits, expected at least 10,000", hitCount)
	}
}
