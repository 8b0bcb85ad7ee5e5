package cold

import (
	"maps"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/storage/table"
)

const (
	// One announcement may replace at most 1/announcementDivisor of a follower's cache, and at most maxAnnouncementBytes.
	announcementDivisor  = 8
	maxAnnouncementBytes = 16 << 20
	peerConcurrency      = 8
	// With more than maxMissesPerHit, the hits are chance, and losing all of them would raise the GET rate by less than half.
	// Only blocks with minSelectiveHitCount hits in one round are announced then.
	maxMissesPerHit      = 2
	minSelectiveHitCount = 3
)

// announceHits tells the other replicas of each range which of its blocks were hit since the last round.
// Announcements only add to a cache, so a new and cold leader cannot erase what its followers hold.
func (r *Reader) announceHits() {
	hits, services := r.hits.takeHits(), r.services
	var hitCount int64
	for _, hit := range hits {
		hitCount += int64(hit.count)
	}
	if r.hits.missCount.Swap(0) > maxMissesPerHit*hitCount {
		hits = slices.DeleteFunc(hits, func(hit blockHit) bool { return hit.count < minSelectiveHitCount })
	}
	if !services.Host.GetSystemState().Settings.WarmReplicas {
		return
	}
	blocks := map[keyspace.NodeID][]cachedExtent{}
	for _, hit := range hits {
		route := services.Directory.Find([]byte(hit.key))
		if route == nil {
			continue
		}
		for _, replica := range route.Descriptor.Replicas {
			if replica.NodeID != services.NodeID && services.Host.IsNodeAlive(replica.NodeID) {
				blocks[replica.NodeID] = append(blocks[replica.NodeID], hit.block)
			}
		}
	}
	nodeIDs := slices.Sorted(maps.Keys(blocks))
	err := sched.RunParallel(services.Scheduler, len(nodeIDs), peerConcurrency, func(i int) error {
		return r.peers.sendAnnouncement(nodeIDs[i], announcement{Sender: services.NodeID, Blocks: blocks[nodeIDs[i]]}, services.Scheduler.Now().Add(peerTimeout))
	})
	if err != nil {
		services.Logger.Debug("announcement of cold blocks failed", "error", err)
	}
}

// handleAnnouncement treats each block as a local hit, so that the cache ages as the leader's does, and copies those that it lacks.
func (r *Reader) handleAnnouncement(request announcement) (kv.Empty, error) {
	limit, _, _ := r.getCacheLimits()
	budget := min(limit/announcementDivisor, maxAnnouncementBytes)
	var missing []cachedExtent
	for _, block := range request.Blocks {
		if !r.blockCache.Refresh(block.Key) && block.Length > 0 && block.Length <= min(budget, maxCopySize) {
			missing, budget = append(missing, block), budget-block.Length
		}
	}
	_, copiedBytes := r.copyExtents(request.Sender, false, missing)
	r.metrics.copiedBlockBytes.Add(float64(copiedBytes))
	return kv.Empty{}, nil
}

// AdoptTable caches parts of a table that this node has just uploaded, before its manifest edit is proposed. data is the whole table
// and is not retained. The metadata is kept, for the other replicas to copy. So are the blocks that take over recently hit keys
// from replaced, a compaction's inputs; they are announced in the next round.
func (r *Reader) AdoptTable(t manifest.Table, data []byte, replaced []manifest.Run) {
	metadata, err := table.ParseMetadata(t.Info, data[t.Info.GetMetadataOffset():t.Info.Size])
	if err != nil {
		r.reportCacheError(err)
		return
	}
	r.metadataCache.Put(getMetadataKey(&t), data[t.Info.GetMetadataOffset():t.Info.Size])
	for input := range (manifest.Manifest{Runs: replaced}).ListReferences() {
		start := getCacheKey(&input.Table, 0)
		for _, recent := range r.hits.listRecentKeys(input.Span) {
			isInInput := recent.block.Object == start.Object && recent.block.Offset >= start.Offset && recent.block.Offset < start.Offset+input.Table.Info.Size
			if !isInInput || !r.blockCache.Contains(recent.block) {
				continue
			}
			key := []byte(recent.key)
			// The key of a scan's hit is only a bound, which the filter would reject.
			block := metadata.NewCursor(keyspace.Span{Start: recent.key}, table.Forward).PeekBlock(0)
			if block == nil {
				continue
			}
			if cacheKey := getCacheKey(&t, block.Offset); !r.blockCache.Contains(cacheKey) {
				r.blockCache.Put(cacheKey, block.Slice(data, 0))
				r.hits.recordHit(cachedExtent{Key: cacheKey, Length: block.Length, Checksum: block.Checksum}, key)
				r.metrics.refilledBytes.Add(float64(block.Length))
			}
		}
	}
}
