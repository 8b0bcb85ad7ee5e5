package cold

import (
	"fmt"
	"iter"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/storage/blockcache"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/storage/table"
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

// fetch is a GET in flight, or one whose bytes readers still use.
type fetch struct {
	objstore.SharedRead
	reader *Reader
	extent extent
	// cache is offered each of blocks, or without blocks the whole extent.
	cache  *blockcache.Cache
	blocks table.BlockList
	// keyHash identifies the key or span whose read started the fetch.
	keyHash uint64
	// retainingScanBytes, unless it is 0, is the fetchedBytes of a scan whose next page needs blocks. Reader.fetchMutex guards it.
	retainingScanBytes int64
	// verifyBlocks is created once, since a fetch is reused.
	verifyBlocks func(data []byte) error
}

var fetchPool = sync.Pool{New: func() any {
	f := new(fetch)
	f.verifyBlocks = func(data []byte) error { return f.blocks.Verify(data) }
	return f
}}

// FinishRead implements objstore.ReadOwner. It caches the bytes before the fetch is forgotten, so a later reader finds
// one or the other.
func (f *fetch) FinishRead(data []byte, err error) {
	r := f.reader
	if err == nil && len(f.blocks) == 0 {
		r.metrics.metadataFromBucket.Inc()
		f.cache.Offer(f.extent.start, data)
	} else if err == nil && f.cache == r.blockCache {
		for key, stored := range f.listBlocks(data) {
			r.offerBlock(key, stored, f.keyHash)
		}
	} else if err == nil {
		f.cache.OfferExtent(f.listBlocks(data))
	}
	r.fetchMutex.Lock()
	defer r.fetchMutex.Unlock()
	if err == nil && f.retainingScanBytes > 0 {
		for key, stored := range f.listBlocks(data) {
			r.retainedBlocks.addBlock(key, stored, f.retainingScanBytes)
		}
	}
	f.retainingScanBytes = 0
	delete(r.fetches, f.extent)
}

// listBlocks yields the cache key and the bytes of each block in data, the result of the fetch.
func (f *fetch) listBlocks(data []byte) iter.Seq2[blockcache.Key, []byte] {
	return func(yield func(blockcache.Key, []byte) bool) {
		start := f.extent.start
		offset, _ := f.blocks.GetExtent()
		for _, block := range f.blocks {
			if !yield(blockcache.Key{Object: start.Object, Offset: start.Offset + block.Offset - offset}, block.Slice(data, offset)) {
				return
			}
		}
	}
}

// retainOnFinish keeps the blocks of a GET that has outlasted its page. The caller holds f.
func (f *fetch) retainOnFinish(fetchedBytes int64) {
	f.reader.fetchMutex.Lock()
	defer f.reader.fetchMutex.Unlock()
	if f.reader.fetches[f.extent] == f {
		f.retainingScanBytes = fetchedBytes
	}
}

// RecycleRead implements objstore.ReadOwner.
func (f *fetch) RecycleRead() { fetchPool.Put(f) }

// newReadRequest returns a request for length bytes at offset in the table.
func (r *Reader) newReadRequest(t *manifest.Table, offset, length int64, priority objstore.Priority) objstore.ReadRequest {
	return objstore.ReadRequest{Priority: priority, Name: r.getObjectName(t.Object), Offset: t.Offset + offset, Length: length}
}

func (r *Reader) shouldHedge(length int64) bool {
	return length <= maxSmallExtentSize && r.isHedgingEnabled()
}

// startFetch reads blocks, or without any a piece of metadata, on its own task, or joins the task that is reading the
// same extent. It never blocks. The caller releases the fetch.
func (r *Reader) startFetch(
	start blockcache.Key, request objstore.ReadRequest, blocks table.BlockList, verifyMetadata objstore.Verifier,
	cache *blockcache.Cache, keyHash uint64, deadline time.Time,
) (*fetch, error) {
	key := extent{start, request.Length}
	r.fetchMutex.Lock()
	defer r.fetchMutex.Unlock()
	if shared, isFound := r.fetches[key]; isFound {
		r.metrics.sharedFetches.Inc()
		shared.Acquire()
		return shared, nil
	}
	if len(r.fetches) >= maxFetchCount {
		return nil, errTooManyFetches
	}
	if earliest := r.services.Scheduler.Now().Add(minFetchTimeout); !deadline.IsZero() && deadline.Before(earliest) {
		deadline = earliest
	}
	started := fetchPool.Get().(*fetch)
	started.reader, started.extent, started.cache, started.keyHash = r, key, cache, keyHash
	started.blocks = append(started.blocks[:0], blocks...)
	verify := verifyMetadata
	if len(blocks) > 0 {
		verify = started.verifyBlocks
	}
	r.fetches[key] = started
	started.Start(r.services.Objects, request, verify, deadline, started)
	return started, nil
}

// fetchBlocks starts one GET for blocks, and offers them to cache.
func (r *Reader) fetchBlocks(
	t *manifest.Table, blocks table.BlockList, cache *blockcache.Cache, keyHash uint64, mayHedge bool, deadline time.Time,
) (*fetch, error) {
	offset, length := blocks.GetExtent()
	request := r.newReadRequest(t, offset, length, objstore.PriorityRead)
	request.IsHedged = mayHedge && r.shouldHedge(length)
	return r.startFetch(getCacheKey(t, offset), request, blocks, nil, cache, keyHash, deadline)
}

// readCachedBlock is readBlock without the bucket.
func (r *Reader) readCachedBlock(t *manifest.Table, block table.Block, key []byte, isGet bool, buffer *[]byte) (_ []byte, isFound bool) {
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
		} else if isGet {
			r.promoteBlock(cacheKey, stored, key)
		}
		return stored, true
	}
	return nil, false
}

// readBlock returns a block's verified bytes from a cache or the bucket. key is a key of the range that reads it.
// The bytes are valid until the next use of buffer.
func (r *Reader) readBlock(
	t *manifest.Table, block table.Block, key []byte, isGet bool, buffer *[]byte, deadline time.Time,
) ([]byte, error) {
	if stored, isFound := r.readCachedBlock(t, block, key, isGet, buffer); isFound {
		return stored, nil
	}
	r.recordMiss()
	blockFetch, err := r.fetchBlocks(t, table.BlockList{{Block: block}}, r.blockCache, xxh3.Hash(key), true, deadline)
	if err != nil {
		return nil, err
	}
	defer blockFetch.Release()
	stored, err := blockFetch.Wait(deadline)
	if err != nil {
		return nil, err
	}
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
