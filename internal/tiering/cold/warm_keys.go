package cold

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/storage/table"
)

// On a full disk, followers evict tables that their leader still reads. The leader therefore announces the keys that
// it reads repeatedly from hot tables, and a follower that has evicted one caches its cold block.

const (
	maxAnnouncedKeyCount, maxAnnouncedKeyBytes = 2048, 256 << 10
	// maxWarmingGetCount bounds a node's GETs for announced keys in one round.
	maxWarmingGetCount = 64
	// idleRoundCount rounds record no keys after one in which the followers had all of them.
	idleRoundCount = 7
)

// announceKeys reports whether the follower has evicted any of the keys.
var announceKeys = kv.NewCommand[[]rangeKeys, bool](
	"cold.announce_keys", kv.ForNodes, kv.AuditName, kv.NoFence("it only fills a cache"), kv.MetadataMemory)

type rangeKeys struct {
	RangeID keyspace.RangeID `cbor:"1,keyasint"`
	Keys    []keyspace.Key   `cbor:"2,keyasint"`
}

// hotKeyTracker records the keys that are read from hot tables more than once. The zero value is ready.
type hotKeyTracker struct {
	// tags holds hashes of recent keys. A newer one displaces whichever shares its slot.
	tags            [1 << popularitySlotBits]atomic.Uint32
	idleRoundCount  atomic.Int32
	warmingGetCount atomic.Int32

	mutex    sync.Mutex
	keys     map[keyspace.Key]bool
	keyBytes int
}

// RecordHotRead follows a get that a hot table has answered. It never blocks.
func (r *Reader) RecordHotRead(key []byte) {
	t := &r.hotKeys
	if t.idleRoundCount.Load() > 0 {
		return
	}
	hash := xxh3.Hash(key)
	if tag := uint32(hash) | 1; t.tags[hash>>(64-popularitySlotBits)].Swap(tag) != tag || !t.mutex.TryLock() {
		return
	}
	defer t.mutex.Unlock()
	if len(t.keys) < maxAnnouncedKeyCount && t.keyBytes < maxAnnouncedKeyBytes && !t.keys[keyspace.Key(key)] {
		if t.keys == nil {
			t.keys = map[keyspace.Key]bool{}
		}
		t.keys[keyspace.Key(key)], t.keyBytes = true, t.keyBytes+len(key)
	}
}

// announceHotKeys ends a round.
func (r *Reader) announceHotKeys() {
	t, services := &r.hotKeys, r.services
	t.warmingGetCount.Store(0)
	t.idleRoundCount.Store(max(t.idleRoundCount.Load()-1, 0))
	t.mutex.Lock()
	keys := t.keys
	t.keys, t.keyBytes = nil, 0
	t.mutex.Unlock()
	if len(keys) == 0 || !services.Host.GetSystemState().Settings.WarmReplicas {
		return
	}
	requests := map[keyspace.NodeID][]rangeKeys{}
	for _, key := range slices.Sorted(maps.Keys(keys)) {
		route := services.Directory.Find([]byte(key))
		if route == nil {
			continue
		}
		for _, nodeID := range route.Descriptor.ListNodes() {
			if nodeID == services.NodeID || !services.Host.IsNodeAlive(nodeID) {
				continue
			}
			request := requests[nodeID]
			if len(request) == 0 || request[len(request)-1].RangeID != route.Descriptor.ID {
				request = append(request, rangeKeys{RangeID: route.Descriptor.ID})
			}
			request[len(request)-1].Keys, requests[nodeID] = append(request[len(request)-1].Keys, key), request
		}
	}
	var isNeeded atomic.Bool
	nodeIDs := slices.Sorted(maps.Keys(requests))
	_ = sched.RunParallel(services.Scheduler, len(nodeIDs), peerConcurrency, func(i int) error {
		// A failure only leaves that follower cold.
		if hasEvicted, _ := router.CallNode(services.Router, announceKeys, nodeIDs[i], requests[nodeIDs[i]], services.Scheduler.Now().Add(peerTimeout)); hasEvicted {
			isNeeded.Store(true)
		}
		return nil
	})
	if !isNeeded.Load() {
		t.idleRoundCount.Store(idleRoundCount)
	}
}

func (r *Reader) handleAnnouncedKeys(request []rangeKeys) (hasEvicted bool, _ error) {
	var buffer []byte
	for _, announced := range request {
		view, isFound := r.services.Host.AcquireView(announced.RangeID)
		if !isFound {
			continue
		}
		runs, yielder := view.SelectEvictedRuns(), r.services.Scheduler.NewYielder()
		for _, key := range announced.Keys {
			if yielder.YieldIfDue(); !runs.MayContain([]byte(key)) {
				continue
			}
			if _, presence, err := view.Hot.Get([]byte(key)); presence == table.Absent && err == nil {
				hasEvicted = true
				r.warmKey(runs, []byte(key), &buffer)
			}
		}
		view.Release()
	}
	return hasEvicted, nil
}

// warmKey treats the cached blocks of key as hit, and starts to fetch the first that is missing.
func (r *Reader) warmKey(runs manifest.Manifest, key []byte, buffer *[]byte) {
	refuseDownload := func() error { return ErrNotCached }
	deadline := r.services.Scheduler.Now().Add(peerTimeout)
	_, _, _ = r.searchRuns(runs, key, deadline, refuseDownload, func(t *manifest.Table, block table.Block) ([]byte, error) {
		cacheKey := getCacheKey(t, block.Offset)
		if stored, isFound := r.blockCache.GetInto(cacheKey, buffer); isFound {
			return stored, block.Verify(stored)
		}
		limit, _, _ := r.getCacheLimits()
		// A cache that has filled takes only blocks that are announced repeatedly, as for reads.
		isPopular := !r.blockCache.HasFilled() || r.popularity.recordRead(cacheKey, xxh3.Hash(key), r.services.Scheduler.Now()) == repeatedRead
		if block.Length <= limit/announcementDivisor && isPopular && r.services.Objects.GetRecentFailure() == nil && r.hotKeys.warmingGetCount.Add(1) <= maxWarmingGetCount {
			request := r.newReadRequest(t, block.Offset, block.Length, objstore.PriorityWarming)
			r.services.Scheduler.Go(func() {
				if stored, err := r.services.Objects.Read(request, block.Verify, deadline); err == nil {
					r.blockCache.Put(cacheKey, stored)
					r.metrics.warmedBlockBytes.Add(float64(len(stored)))
				}
			})
		}
		return nil, ErrNotCached
	})
}
