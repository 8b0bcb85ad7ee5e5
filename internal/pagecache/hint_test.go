package pagecache

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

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
			page = cache.Insert(key, expected)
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
			cache.Prefetch(len(hints), func(i int) (*Hint, int) { return &hints[i], i })
		}
	}
	if hitCount < 10_000 {
		t.Errorf("%d lookups were hits, expected at least 10,000", hitCount)
	}
}
