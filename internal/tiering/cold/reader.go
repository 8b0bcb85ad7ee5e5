// Package cold reads the tables that a manifest names, with as few object requests as possible, also just after a failover.
//
// Every replica keeps its tables' metadata on local disk, so an uncached get is one ranged GET. Blocks are cached on disk,
// and concurrent misses share a GET. A leader announces the blocks that it hits, and its followers copy them from it.
// Cached and copied bytes are verified against the manifest's checksums before use, so no cache state can change an answer.
package cold

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/memorybudget"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/storage/blockcache"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/storage/pagecache"
)

// scanCacheDivisor gives long scans their own share of the block budget, so that they cannot evict the blocks of point reads.
// They also borrow the space that those do not use.
const scanCacheDivisor = 8

// Options tunes a Reader. Zero values select the defaults.
type Options struct {
	// WarmingInterval is the time between announcements of hit blocks, and between searches for missing metadata. The default is 1 s.
	WarmingInterval time.Duration
	// MetadataMemoryBytes bounds the index pages in memory. The default is 64 MiB.
	MetadataMemoryBytes int64
	// MemoryBudget, if set, can shrink the caches in memory.
	MemoryBudget *memorybudget.Budget
	// ReadAheadBytes bounds what all scans read ahead. Half as much is kept between pages. The default is 64 MiB.
	ReadAheadBytes int64
}

// ReadError reports that the keys of Span could not be read. objstore.IsDamage tells a missing or corrupt object from an outage.
// A missing object is normal if the manifest has changed since the read began.
type ReadError struct {
	Span keyspace.Span
	// Object holds the table that could not be read.
	Object manifest.ObjectID
	Err    error
}

// Error implements error.
func (e *ReadError) Error() string { return fmt.Sprintf("cold data in span %s: %v", e.Span, e.Err) }

// Unwrap returns the cause, which names the object.
func (e *ReadError) Unwrap() error { return e.Err }

// Reader is a node's access to cold data. Its methods are thread-safe, and block unless they say otherwise.
type Reader struct {
	services *nodeapi.Services
	options  Options
	peers    peerCaller
	metrics  metrics

	getObjectName    func(manifest.ObjectID) string
	isHedgingEnabled func() bool

	blockCache, scanCache, metadataCache *blockcache.Cache
	pages                                *pagecache.Cache[blockcache.Key]
	pageMissCount                        atomic.Uint64
	retainedBlocks                       retainedBlocks
	prefetched                           prefetchedExtents
	readAhead                            readAheadBudget
	hits                                 hitTracker
	popularity                           popularityTracker
	hotKeys                              hotKeyTracker

	fetchMutex sync.Mutex
	fetches    map[extent]*fetch
}

// Start opens the caches, registers the warming methods and starts the warming tasks.
func Start(services *nodeapi.Services, options Options) (*Reader, error) {
	return startReader(services, options, routerCaller{services.Router})
}

func newReader(services *nodeapi.Services, options Options) *Reader {
	options.WarmingInterval = cmp.Or(options.WarmingInterval, time.Second)
	options.ReadAheadBytes = cmp.Or(options.ReadAheadBytes, 64<<20)
	r := &Reader{services: services, options: options, metrics: newMetrics(services.Metrics), fetches: map[extent]*fetch{}}
	r.pages = pagecache.NewWithin[blockcache.Key](options.MemoryBudget, cmp.Or(options.MetadataMemoryBytes, 64<<20))
	r.retainedBlocks.cache = pagecache.NewWithin[blockcache.Key](options.MemoryBudget, options.ReadAheadBytes/2)
	r.readAhead.capacity = options.ReadAheadBytes
	r.readAhead.permits = sched.NewSemaphore(services.Scheduler, options.ReadAheadBytes)
	return r
}

func (r *Reader) openCaches(blockLimit, scanLimit, metadataLimit int64) error {
	services := r.services
	var errs []error
	openCache := func(directory string, limit int64) *blockcache.Cache {
		cache, err := blockcache.Open(blockcache.Options{FS: services.FS, Directory: directory, Scheduler: services.Scheduler, Limit: limit, OnError: r.reportCacheError})
		errs = append(errs, err)
		return cache
	}
	r.blockCache, r.metadataCache = openCache("cache/blocks", blockLimit), openCache("cache/metadata", metadataLimit)
	r.scanCache = openCache("cache/scans", blockLimit+scanLimit)
	if errors.Join(errs...) == nil {
		r.blockCache.LendSpace(r.scanCache, blockLimit, blockLimit+scanLimit)
	}
	return errors.Join(errs...)
}

func startReader(services *nodeapi.Services, options Options, peers peerCaller) (*Reader, error) {
	r := newReader(services, options)
	r.peers, r.getObjectName = peers, services.GetObjectName
	r.isHedgingEnabled = func() bool { return services.Host.GetSystemState().Settings.HedgeReads }
	if err := r.openCaches(r.getCacheLimits()); err != nil {
		return nil, err
	}
	nodeapi.RegisterNodeMethod(services.Methods, announceBlocks, r.handleAnnouncement)
	nodeapi.RegisterNodeMethod(services.Methods, announceKeys, r.handleAnnouncedKeys)
	nodeapi.RegisterNodeMethod(services.Methods, copyCached, r.handleCopy)
	r.repeatRound(func() {
		r.applyCacheLimits()
		r.expirePrefetched()
	})
	r.repeatRound(func() {
		r.announceHits()
		r.announceHotKeys()
	})
	r.repeatRound(newMetadataWarmer(r).runRound)
	return r, nil
}

// repeatRound gives run its own task, so that a slow peer or bucket delays only the work that needs it.
func (r *Reader) repeatRound(run func()) {
	r.services.Scheduler.Go(func() {
		for {
			r.services.Scheduler.Sleep(r.options.WarmingInterval)
			run()
		}
	})
}

func (r *Reader) getCacheLimits() (blockLimit, scanLimit, metadataLimit int64) {
	blockLimit, metadataLimit = r.services.Host.GetCacheLimit()
	scanLimit = blockLimit / scanCacheDivisor
	return blockLimit - scanLimit, scanLimit, metadataLimit
}

func (r *Reader) applyCacheLimits() {
	blockLimit, scanLimit, metadataLimit := r.getCacheLimits()
	r.blockCache.LendSpace(r.scanCache, blockLimit, blockLimit+scanLimit)
	r.metadataCache.SetLimit(metadataLimit)
	r.metrics.blockCacheBytes.Set(float64(r.blockCache.GetAllocatedBytes() + r.scanCache.GetAllocatedBytes()))
	r.metrics.metadataCacheBytes.Set(float64(r.metadataCache.GetAllocatedBytes()))
}

// reportCacheError logs at debug level because a full disk would otherwise log once per read.
func (r *Reader) reportCacheError(err error) {
	r.metrics.cacheErrors.Inc()
	r.services.Logger.Debug("cold cache error", "error", err)
}

// discardRecord removes a record whose value failed verification with err.
func (r *Reader) discardRecord(cache *blockcache.Cache, key blockcache.Key, err error) {
	r.reportCacheError(err)
	cache.RemoveExtent(key, 1)
}

// GetAllocatedBytes returns the disk space of the caches. It never blocks.
func (r *Reader) GetAllocatedBytes() int64 {
	return r.blockCache.GetAllocatedBytes() + r.scanCache.GetAllocatedBytes() + r.metadataCache.GetAllocatedBytes()
}

// IsBucketFailing reports whether requests to the bucket keep failing. It never blocks.
func (r *Reader) IsBucketFailing() bool { return r.services.Objects.IsUnavailable() }

// DropCachedBlocks forgets the cached blocks of the manifest's tables. Their metadata stays.
func (r *Reader) DropCachedBlocks(m manifest.Manifest) {
	r.retainedBlocks.cache.Clear()
	r.releasePrefetched(func(*prefetchedExtent) bool { return true })
	for reference := range m.ListReferences() {
		start := getCacheKey(&reference.Table, 0)
		r.blockCache.RemoveExtent(start, reference.Table.Info.Size)
		r.scanCache.RemoveExtent(start, reference.Table.Info.Size)
	}
}

func newReadError(reference *manifest.Reference, err error) error {
	return &ReadError{Span: reference.Span, Object: reference.Table.Object, Err: err}
}

// getCacheKey returns the key of the bytes at offset in the table. It does not name a range, so splits and merges keep the cache.
func getCacheKey(t *manifest.Table, offset int64) blockcache.Key {
	key := blockcache.Key{Offset: t.Offset + offset}
	length := copy(key.Object[:], t.Object.Random[:])
	binary.LittleEndian.PutUint64(key.Object[length:], uint64(t.Object.GCEpoch))
	return key
}
