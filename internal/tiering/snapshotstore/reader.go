package snapshotstore

import (
	"math"
	"unsafe"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/snapshotmeta"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/storage/deletion"
	"github.com/curlew-grid/tierkv/internal/storage/engine"
	"github.com/curlew-grid/tierkv/internal/storage/loadingcache"
	"github.com/curlew-grid/tierkv/internal/tiering/rangeread"
)

// cacheDivisor gives the share of the memory limit for cached indexes, and again for cached manifests.
const cacheDivisor = 64

// allEvicted makes a view read every run from the bucket.
var allEvicted = deletion.Map{}.AddNumbered(keyspace.Span{}, math.MaxInt64)

// Reader answers gets and scans of snapshots with the code that reads a range's own cold data. It is thread-safe.
type Reader struct {
	store   Store
	ranges  *rangeread.Reader
	indexes *loadingcache.Cache[Location, *Index]
	states  *loadingcache.Cache[rangeKey, *rangestate.State]
}

type rangeKey struct {
	location Location
	start    keyspace.Key
}

// NewReader returns a Reader that shares the caches and budgets of ranges, whose cold reader must know the object names of the snapshots.
func NewReader(store Store, ranges *rangeread.Reader) *Reader {
	cacheBytes := ranges.MemoryLimit / cacheDivisor
	return &Reader{
		store: store, ranges: ranges,
		indexes: loadingcache.New[Location, *Index](store.Scheduler, cacheBytes),
		states:  loadingcache.New[rangeKey, *rangestate.State](store.Scheduler, cacheBytes),
	}
}

// GetIndex is Store.ReadIndex with a cache. The caller must not modify the result.
func (r *Reader) GetIndex(descriptor snapshotmeta.Descriptor) (*Index, error) {
	return r.indexes.GetValue(GetLocation(descriptor), func() (_ *Index, byteCount int64, _ error) {
		index, err := r.store.ReadIndex(descriptor)
		if err != nil {
			return nil, 0, err
		}
		for _, entry := range index.Entries {
			byteCount += int64(unsafe.Sizeof(entry)) + int64(len(entry.Span.Start)+len(entry.Span.End))
		}
		return index, byteCount, nil
	})
}

// getView returns an entry as a range without hot data.
func (r *Reader) getView(location Location, entry Entry) (nodeapi.View, error) {
	state, err := r.states.GetValue(rangeKey{location, entry.Span.Start}, func() (*rangestate.State, int64, error) {
		content, err := r.store.ReadContent(location, entry)
		state := &rangestate.State{Descriptor: keyspace.Descriptor{Span: entry.Span}, Manifest: content.Manifest}
		return state, int64(unsafe.Sizeof(*state)) + content.EstimateMemory(), err
	})
	return nodeapi.View{State: state, Hot: new(engine.Version), EvictedGenerations: allEvicted}, err
}

// ExecuteRead runs a valid get, or one page of a valid scan. A missing object is an error, never "not found".
func (r *Reader) ExecuteRead(descriptor snapshotmeta.Descriptor, request kv.Request) (kv.Response, error) {
	span := request.GetSpan()
	if request.Kind == kv.KindGet {
		span.End = span.Start + "\x00"
	}
	span, err := descriptor.ClipReadSpan(span)
	if err != nil {
		return kv.Response{}, err
	}
	index, err := r.GetIndex(descriptor)
	if err != nil {
		return kv.Response{}, err
	}
	entries := index.SelectOverlapping(span)
	if request.IsReverse {
		entries = entries[len(entries)-1:]
	}
	response, err := r.readEntry(GetLocation(descriptor), entries[0], span, request)
	if objstore.IsDamage(err) {
		// The cached manifest may precede a repair.
		r.states.Remove(rangeKey{GetLocation(descriptor), entries[0].Span.Start})
		return r.readEntry(GetLocation(descriptor), entries[0], span, request)
	}
	return response, err
}

func (r *Reader) readEntry(location Location, entry Entry, span keyspace.Span, request kv.Request) (kv.Response, error) {
	view, err := r.getView(location, entry)
	if err != nil {
		return kv.Response{}, err
	}
	if request.Kind == kv.KindGet {
		return r.ranges.GetValue(view, request.Key, nil, false)
	}
	request.Key, request.End = []byte(span.Start), []byte(span.End)
	response, _, err := r.ranges.ScanPage(view, &request, nil)
	return response, err
}
