package cold

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/google/btree"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/storage/blockcache"
)

const (
	// maxHitCount bounds the distinct blocks recorded per round.
	maxHitCount = 8192
	// maxGenerationSize bounds each of the two generations of recent keys, counting recentKeyOverhead per key.
	maxGenerationSize = 4 << 20
	recentKeyOverhead = 64
	recentKeyDegree   = 16
	keyChunkBytes     = 8 << 10
)

// blockHit is a block that reads found in the cache, and the first key that they read in it.
type blockHit struct {
	block cachedExtent
	key   keyspace.Key
	count int
}

// recentKey remembers where a key was hit, so that its block can be found again in a compaction's output.
type recentKey struct {
	key   keyspace.Key
	block blockcache.Key
}

// hitTracker records cache hits. The zero value is ready.
type hitTracker struct {
	// missCount counts the misses of the round.
	missCount atomic.Int64

	hitMutex sync.Mutex
	hits     map[blockcache.Key]blockHit

	recentMutex    sync.Mutex
	generations    []*btree.BTreeG[recentKey] // newest first
	generationSize int
	keyChunk       strings.Builder
}

func (t *hitTracker) recordHit(block cachedExtent, key []byte) {
	t.hitMutex.Lock()
	defer t.hitMutex.Unlock()
	hit, isFound := t.hits[block.Key]
	if !isFound {
		if len(t.hits) >= maxHitCount {
			return
		}
		if t.hits == nil {
			t.hits = map[blockcache.Key]blockHit{}
		}
		hit = blockHit{block: block, key: keyspace.Key(key)}
	}
	hit.count++
	t.hits[block.Key] = hit
}

// takeHits ends a round. It returns the round's hits, the most frequent first, and adds them to the recent keys.
func (t *hitTracker) takeHits() []blockHit {
	t.hitMutex.Lock()
	taken := t.hits
	t.hits = nil
	t.hitMutex.Unlock()
	hits := slices.SortedFunc(maps.Values(taken), func(a, b blockHit) int {
		return cmp.Or(b.count-a.count, blockcache.CompareKeys(a.block.Key, b.block.Key))
	})
	t.recentMutex.Lock()
	defer t.recentMutex.Unlock()
	for _, hit := range hits {
		if len(t.generations) == 0 || t.generationSize > maxGenerationSize {
			newest := btree.NewG(recentKeyDegree, func(a, b recentKey) bool {
				return cmp.Or(cmp.Compare(a.key, b.key), blockcache.CompareKeys(a.block, b.block)) < 0
			})
			t.generations, t.generationSize = append([]*btree.BTreeG[recentKey]{newest}, t.generations[:min(len(t.generations), 1)]...), 0
		}
		if !t.generations[0].Has(recentKey{hit.key, hit.block.Key}) {
			t.generations[0].ReplaceOrInsert(recentKey{t.packKey(hit.key), hit.block.Key})
			t.generationSize += len(hit.key) + recentKeyOverhead
		}
	}
	return hits
}

// packKey copies key into a shared chunk. Each small, long-lived allocation would keep a page of the heap resident.
func (t *hitTracker) packKey(key keyspace.Key) keyspace.Key {
	if t.keyChunk.Cap()-t.keyChunk.Len() < len(key) {
		t.keyChunk.Reset()
		t.keyChunk.Grow(max(keyChunkBytes, len(key)))
	}
	offset := t.keyChunk.Len()
	t.keyChunk.WriteString(string(key))
	return keyspace.Key(t.keyChunk.String()[offset:])
}

// listRecentKeys returns the recently hit keys in span, possibly with repeats.
func (t *hitTracker) listRecentKeys(span keyspace.Span) []recentKey {
	t.recentMutex.Lock()
	defer t.recentMutex.Unlock()
	var keys []recentKey
	for _, generation := range t.generations {
		generation.AscendGreaterOrEqual(recentKey{key: span.Start}, func(recent recentKey) bool {
			isInside := span.ContainsKey(recent.key)
			if isInside {
				keys = append(keys, recent)
			}
			return isInside
		})
	}
	return keys
}
