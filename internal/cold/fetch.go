package cold

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/curlew-grid/tierkv/internal/blockcache"
	"github.com/curlew-grid/tierkv/internal/manifest"
	"github.com/curlew-grid/tierkv/internal/objstore"
	"github.com/curlew-grid/tierkv/internal/sched"
	"github.com/curlew-grid/tierkv/internal/table"
)

const (
	// minFetchTimeout keeps a shared GET alive after the reader that started it has timed out, so that a slow
	// bucket's reply serves the reader's retry instead of a new GET.
	minFetchTimeout = 30 * time.Second
	// maxFetchCount bounds the fetches that pile up while the bucket is down.
	maxFetchCount = 8192
	// maxSmallExtentSize separates point reads and short scans from long scans. Only small extents are hedged or enter the block cache.
	maxSmallExtentSize = 128 << 10
)

var errTooManyFetches = fmt.Errorf("%d object reads are already in flight", maxFetchCount)

// extent identifies a GET that concurrent readers share.
type extent struct {
	start  blockcache.Key
	length int64
}

// fetch is a GET in flight.
type fetch struct {
	name   string
	result *sched.Future[[]byte]
	// holdCount counts the readers that started or joined the fetch, and its task.
	holdCount *atomic.Int32
}

// releaseBytes ends the caller's use of data, the fetch's result. Only if all holders call it is the memory reused.
func (f fetch) releaseBytes(data []byte) {
	if f.holdCount.Add(-1) == 0 {
		objstore.RecycleBuffer(data)
	}
}

// waitForBytes returns the verified bytes, which other readers share.
func (f fetch) waitForBytes(deadline time.Time) ([]byte, error) {
	data, err := f.result.Wait(deadline)
	if err != nil && !f.result.IsResolved() {
		err = fmt.Errorf("read object %q: %w", f.name, err)
	}
	return data, err
}

// newReadRequest returns a request for length bytes at offset in the table.
func (r *Reader) newReadRequest(t *manifest.Table, offset, length int64, priority objstore.Priority) objstore.ReadRequest {
	return objstore.ReadRequest{Priority: priority, Name: t.Object.GetName(r.services.ClusterID), Offset: t.Offset + offset, Length: length}
}

func (r *Reader) shouldHedge(length int64) bool {
	return length <= maxSmallExtentSize && r.services.Host.GetSystemState().Settings.HedgeReads
}

// startFetch reads an extent on its own task, or joins the task that is reading it. It never blocks.
// store runs before the fetch is forgotten, so a later reader finds either the fetch or the cached bytes.
func (r *Reader) startFetch(start blockcache.Key, request objstore.ReadRequest, deadline time.Time, store func(data []byte)) fetch {
	scheduler, key := r.services.Scheduler, extent{start, request.Length}
	r.fetchMutex.Lock()
	defer r.fetchMutex.Unlock()
	if shared, isFound := r.fetches[key]; isFound {
		r.metrics.sharedFetches.Inc()
		shared.holdCount.Add(1)
		return shared
	}
	result := sched.NewFuture[[]byte](scheduler)
	started := fetch{name: request.Name, result: result, holdCount: new(atomic.Int32)}
	started.holdCount.Store(2)
	if len(r.fetches) >= maxFetchCount {
		result.Resolve(nil, errTooManyFetches)
		return started
	}
	if earliest := scheduler.Now().Add(minFetchTimeout); !deadline.IsZero() && deadline.Before(earliest) {
		deadline = earliest
	}
	r.fetches[key] = started
	scheduler.Go(func() {
		data, err := r.services.Objects.Read(request, deadline)
		if err == nil {
			store(data)
		}
		r.fetchMutex.Lock()
		delete(r.fetches, key)
		r.fetchMutex.Unlock()
		result.Resolve(data, err)
		started.releaseBytes(data)
	})
	return started
}

// fetchBlocks starts one GET for blocks, and offers them to cache.
func (r *Reader) fetchBlocks(
	t *manifest.Table, blocks table.BlockList, cache *blockcache.Cache, mayHedge bool, deadline time.Time,
) fetch {
	offset, length := blocks.GetExtent()
	request := r.newReadRequest(t, offset, length, objstore.PriorityRead)
	request.IsHedged, request.Verify = mayHedge && r.shouldHedge(length), blocks.Verify
	return r.startFetch(getCacheKey(t, offset), request, deadline, func(data []byte) {
		for _, block := range blocks {
			cache.Offer(getCacheKey(t, block.Offset), block.Slice(data, offset))
		}
	})
}

// readBlock returns a block's verified bytes from a cache or the bucket. key is a key of the range that reads it.
// The bytes are valid until the next use of buffer.
func (r *Reader) readBlock(
	t *manifest.Table, block table.Block, key []byte, buffer *[]byte, deadline time.Time,
) ([]byte, error) {
	cacheKey := getCacheKey(t, block.Offset)
	for _, cache := range [...]*blockcache.Cache{r.blockCache, r.scanCache} {
		stored, isFound := cache.GetInto(cacheKey, buffer)
		if !isFound {
			continue
		}
		if err := block.Verify(stored); err != nil {
			r.discardRecord(cache, cacheKey, err)
			continue
		}
		r.metrics.blockHits.Inc()
		if cache == r.blockCache {
			r.hits.recordHit(cachedExtent{Key: cacheKey, Length: block.Length, Checksum: block.Checksum}, key)
		}
		return stored, nil
	}
	r.recordMiss()
	blockFetch := r.fetchBlocks(t, table.BlockList{{Block: block}}, r.blockCache, true, deadline)
	stored, err := blockFetch.waitForBytes(deadline)
	if err != nil {
		return nil, err
	}
	defer blockFetch.releaseBytes(stored)
	*buffer = append((*buffer)[:0], stored...)
	return *buffer, nil
}

func (r *Reader) recordMiss() {
	r.metrics.blockMisses.Inc()
	r.hits.missCount.Add(1)
}

func (r *Reader) isBlockCached(t *manifest.Table, block table.Block) bool {
	key := getCacheKey(t, block.Offset)
	return r.blockCache.Contains(key) || r.scanCache.Contains(key)
}
