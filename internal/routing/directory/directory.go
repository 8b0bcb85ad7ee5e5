// Package directory caches the routes of ranges in key order. A route is only a hint: the range itself refuses a misrouted request.
package directory

import (
	"encoding/binary"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
)

// minRebuildCount is the number of changed routes from which copying the entries once costs less than inserting each.
const minRebuildCount = 32

// Version counts the changes of one Directory. Versions of different directories are not comparable.
type Version uint64

// Directory is a thread-safe set of routes with disjoint spans, possibly with gaps between them.
type Directory struct {
	mutex   sync.RWMutex
	entries []entry // sorted by start
	version Version

	_ [64]byte // Only changes write the cache line of index.
	// index is nil from a change of the spans until lockedSearchCount justifies a new one.
	index             atomic.Pointer[searchIndex]
	lockedSearchCount atomic.Int64
}

// keyPrefix is the first 16 bytes of a key, padded with zeros. Unequal prefixes order their keys.
type keyPrefix struct{ high, low uint64 }

func getKeyPrefix[T ~string | ~[]byte](key T) keyPrefix {
	var padded [16]byte
	copy(padded[:], key)
	return keyPrefix{binary.BigEndian.Uint64(padded[:8]), binary.BigEndian.Uint64(padded[8:])}
}

type entry struct {
	// The prefixes of the span's bounds save Find the cache misses of reading the keys.
	prefix, endPrefix keyPrefix
	start             keyspace.Key
	route             *kv.Route // immutable
	version           Version
}

// New returns an empty Directory.
func New() *Directory { return &Directory{} }

// Update offers a route and reports whether the directory changed. The higher Epoch wins an overlap, and the losers are removed whole.
// Within one range, the descriptor with the higher Epoch and ConfigVersion and the leader of the higher Term are kept independently.
func (d *Directory) Update(route kv.Route) bool {
	if !d.isUpdateNeeded(&route) {
		return false
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.applyRoute(route)
}

// Replace stores route, and removes the routes that it overlaps whatever their versions.
func (d *Directory) Replace(route kv.Route) {
	if route.Descriptor.Span.IsEmpty() {
		return
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	first, end := d.findOverlap(route.Descriptor.Span)
	d.discardIndex()
	d.entries = slices.Delete(d.entries, first, end)
	d.applyRoute(route)
}

// UpdateAll is Update for each route. If they are in key order, it moves every entry once, instead of once for each new range.
func (d *Directory) UpdateAll(routes []kv.Route) {
	var needed []*kv.Route
	for i := range routes {
		// A new leader or member moves no entry.
		if cached := d.Find([]byte(routes[i].Descriptor.Span.Start)); cached != nil && cached.Descriptor.Span == routes[i].Descriptor.Span {
			d.Update(routes[i])
		} else if !routes[i].Descriptor.Span.IsEmpty() {
			needed = append(needed, &routes[i])
		}
	}
	if len(needed) < minRebuildCount {
		for _, route := range needed {
			d.Update(*route)
		}
		return
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.discardIndex()
	remaining := d.entries
	d.entries = make([]entry, 0, len(remaining)+len(needed))
	for _, route := range needed {
		end := route.Descriptor.Span.End
		count := sort.Search(len(remaining), func(i int) bool { return end != "" && remaining[i].start >= end })
		d.entries, remaining = append(d.entries, remaining[:count]...), remaining[count:]
		d.applyRoute(*route)
	}
	d.entries = append(d.entries, remaining...)
}

// isUpdateNeeded takes only the read lock. After a leader change every queued request brings the same route, and a write lock for each would stop all routing.
func (d *Directory) isUpdateNeeded(route *kv.Route) bool {
	if cached := d.Find([]byte(route.Descriptor.Span.Start)); cached != nil && cached.Descriptor.ID == route.Descriptor.ID {
		if _, isNewer := combineRoutes(cached, *route); !isNewer {
			return false
		}
	}
	return !route.Descriptor.Span.IsEmpty()
}

// applyRoute requires the write lock.
func (d *Directory) applyRoute(route kv.Route) bool {
	first, end := d.findOverlap(route.Descriptor.Span)
	if first < end && d.entries[first].route.Descriptor.ID == route.Descriptor.ID {
		var isNewer bool
		if route, isNewer = combineRoutes(d.entries[first].route, route); !isNewer {
			return false
		}
		first, end = d.findOverlap(route.Descriptor.Span)
	}
	for _, overlapped := range d.entries[first:end] {
		if cached := &overlapped.route.Descriptor; cached.ID != route.Descriptor.ID && cached.Epoch >= route.Descriptor.Epoch {
			return false
		}
	}
	d.version++
	stored, start := route, route.Descriptor.Span.Start
	if index := d.index.Load(); index != nil && end == first+1 && d.entries[first].route.Descriptor.Span == route.Descriptor.Span {
		index.targets[first].route.Store(&stored)
	} else {
		d.discardIndex()
	}
	d.entries = slices.Replace(d.entries, first, end, entry{prefix: getKeyPrefix(start), endPrefix: getKeyPrefix(route.Descriptor.Span.End), start: start, route: &stored, version: d.version})
	return true
}

// combineRoutes returns the newest parts of two routes of one range, and whether offered contributed any.
func combineRoutes(cached *kv.Route, offered kv.Route) (kv.Route, bool) {
	hasNewerDescriptor := isNewerDescriptor(&offered.Descriptor, &cached.Descriptor)
	// A term without a leader proves nothing: its candidate can lose it in a crash, and the range then continues in a lower one.
	hasNewerLeader := offered.Leader != 0 && (cached.Leader == 0 || offered.Term > cached.Term)
	if !hasNewerDescriptor {
		offered.Descriptor = cached.Descriptor
	}
	if !hasNewerLeader {
		offered.Leader, offered.Term = cached.Leader, cached.Term
	}
	return offered, hasNewerDescriptor || hasNewerLeader
}

func isNewerDescriptor(offered, cached *keyspace.Descriptor) bool {
	if offered.Epoch != cached.Epoch {
		return offered.Epoch > cached.Epoch
	}
	if offered.ConfigVersion != cached.ConfigVersion {
		return offered.ConfigVersion > cached.ConfigVersion
	}
	// No counter versions the flag, and it is set far more often than cleared.
	return offered.IsManualBoundary && !cached.IsManualBoundary
}

// findOverlap returns the interval of entries that overlap span. An empty interval is the insertion index.
func (d *Directory) findOverlap(span keyspace.Span) (first, end int) {
	first = sort.Search(len(d.entries), func(i int) bool { return d.entries[i].start > span.Start })
	if first > 0 && d.entries[first-1].route.Descriptor.Span.ContainsKey(span.Start) {
		first--
	}
	end = len(d.entries)
	if span.End != "" {
		end = sort.Search(end, func(i int) bool { return d.entries[i].start >= span.End })
	}
	return first, max(first, end)
}

// Find returns the route whose span contains key, or nil. The caller must not modify it.
func (d *Directory) Find(key []byte) *kv.Route {
	if index := d.index.Load(); index != nil {
		return index.findRoute(key)
	}
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	if d.lockedSearchCount.Add(1) == int64(len(d.entries)/rebuildDivisor+1) {
		d.index.Store(newSearchIndex(d.entries))
	}
	prefix := getKeyPrefix(key)
	index := sort.Search(len(d.entries), func(i int) bool {
		switch entry := &d.entries[i]; {
		case entry.prefix.high != prefix.high:
			return entry.prefix.high > prefix.high
		case entry.prefix.low != prefix.low:
			return entry.prefix.low > prefix.low
		default:
			return string(entry.start) > string(key)
		}
	})
	if index == 0 {
		return nil
	}
	return selectIfBelowEnd(d.entries[index-1].route, d.entries[index-1].endPrefix, key, prefix)
}

// FindForRequest returns the route of the range that must serve request, or nil. The caller must not modify it.
func (d *Directory) FindForRequest(request *kv.Request) *kv.Route {
	if request.Kind != kv.KindScan || !request.IsReverse {
		return d.Find(request.Key)
	}
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	_, end := d.findOverlap(keyspace.Span{End: keyspace.Key(request.End)})
	if end == 0 || !request.IsOwnedBy(d.entries[end-1].route.Descriptor.Span) {
		return nil
	}
	return d.entries[end-1].route
}

// List returns the routes that overlap span, in key order.
func (d *Directory) List(span keyspace.Span) []kv.Route {
	if span.IsEmpty() {
		return nil
	}
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	first, end := d.findOverlap(span)
	routes := make([]kv.Route, end-first)
	for i := range routes {
		routes[i] = *d.entries[first+i].route
	}
	return routes
}

// AppendAll appends all routes, in key order. The caller must not modify them.
func (d *Directory) AppendAll(routes []*kv.Route) []*kv.Route {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	for i := range d.entries {
		routes = append(routes, d.entries[i].route)
	}
	return routes
}

// ListChanges returns, in key order, up to maxCount routes that start at or after first and changed after version since, and the current version.
// Zero selects all routes. Removals are implied: Update removes the routes that a change overlaps.
func (d *Directory) ListChanges(since Version, first keyspace.Key, maxCount int) ([]kv.Route, Version) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	if since == d.version {
		return nil, since
	}
	routes := make([]kv.Route, 0, min(Version(min(maxCount, len(d.entries))), d.version-since))
	for i := sort.Search(len(d.entries), func(i int) bool { return d.entries[i].start >= first }); i < len(d.entries) && len(routes) < maxCount; i++ {
		if d.entries[i].version > since {
			routes = append(routes, *d.entries[i].route)
		}
	}
	return routes, d.version
}

// GetVersion returns the number of changes so far.
func (d *Directory) GetVersion() Version {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.version
}
