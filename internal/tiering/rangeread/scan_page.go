package rangeread

import (
	"cmp"
	"errors"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/admission"
	"github.com/curlew-grid/tierkv/internal/replication/hotlist"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/storage/engine"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/storage/table"
	"github.com/curlew-grid/tierkv/internal/tiering/cold"
)

const (
	// A scan page ends at fullPageBytes, or after maxPageVisitCount keys, most of which may be tombstones.
	// Its last entry or block then usually fits in a pooled buffer of maxPageBytes.
	maxPageBytes      = 1 << 20
	fullPageBytes     = maxPageBytes - 48<<10
	maxPageVisitCount = 1 << 16
	// maxDecodedPageBytes bounds the keys and values of a packed page.
	maxDecodedPageBytes = 16 << 20
	// A page that starts with manyTombstonesCount tombstones looks for a way around the rest.
	manyTombstonesCount = 4096
)

// ScanPage implements nodeapi.RangeReader.
func (r *Reader) ScanPage(view nodeapi.View, request *kv.Request, reservation kv.ResponseMemory) (kv.Response, nodeapi.PageReport, error) {
	requested := request.GetSpan()
	span := requested.Intersect(view.State.Descriptor.Span)
	if span.IsEmpty() {
		return kv.Response{}, nodeapi.PageReport{}, nil
	}
	reader := pageReader{Reader: r, view: view, span: span, memory: readMemory{reservation}, limit: request.Limit}
	reader.isPacked = request.MaxPageSize > 0
	reader.maxDecodedSize = int(min(cmp.Or(request.MaxPageSize, maxDecodedPageBytes), maxDecodedPageBytes))
	isInStep := r.Admission.BeginStep(admission.Scan)
	reader.pacer = pagePacer{controller: r.Admission, deadline: r.getDeadline(r.ColdReadTimeout / 2)}
	if reader.pacer.isInStep = isInStep; isInStep && reservation != nil {
		reader.memory.reservation = stepEndingMemory{reservation, &reader.pacer}
	}
	if request.IsReverse {
		reader.direction = table.Reverse
	}
	page, lastKey, err := reader.readPage(span)
	report := nodeapi.PageReport{VisitCount: reader.totalVisitCount}
	if reader.hasOnlyTombstones {
		report.Tombstones = reader.describeTombstonePage(lastKey)
	}
	response := kv.Response{Value: page}
	switch {
	case reader.boundResumeKey != nil:
		response.ResumeKey = reader.boundResumeKey
	case lastKey != nil && request.IsReverse:
		response.ResumeKey = lastKey
	case lastKey != nil:
		response.ResumeKey = append(lastKey, 0)
	case request.IsReverse && span.Start > max(requested.Start, keyspace.MinKey):
		response.ResumeKey = []byte(span.Start)
	case !request.IsReverse && span.End != requested.End:
		response.ResumeKey = []byte(span.End)
	}
	return response, report, err
}

// describeTombstonePage describes a page that has only tombstones, up to lastKey.
func (r *pageReader) describeTombstonePage(lastKey []byte) *nodeapi.TombstonePage {
	page := &nodeapi.TombstonePage{Span: r.span}
	if r.direction == table.Reverse {
		page.Span.Start = keyspace.Key(lastKey)
	} else {
		page.Span.End = keyspace.Key(lastKey) + "\x00"
	}
	if r.hasPendingEntry(lastKey) {
		page.Generation = r.view.State.OpenGeneration
	}
	return page
}

// pageReader reads one page of a scan.
type pageReader struct {
	*Reader
	view           nodeapi.View
	span           keyspace.Span
	memory         readMemory
	direction      table.Direction
	limit          int
	pacer          pagePacer
	isPacked       bool
	maxDecodedSize int

	totalVisitCount int
	// isCold is set from the first read of a cold block on, and coldErr is the result of enterColdRead.
	isCold  bool
	coldErr error
	// isLate ends a page that has used half of its timeout. A retry would read the same blocks, and time out too.
	isLate bool
	// hasOnlyTombstones is set if the page ended early without a live entry.
	hasOnlyTombstones bool
	// boundResumeKey is set if a late page ended between entries, without a live one.
	boundResumeKey []byte
}

// readPage encodes live entries. lastKey is nil if span has no further entry, or r.boundResumeKey is set.
func (r *pageReader) readPage(span keyspace.Span) (page, lastKey []byte, err error) {
	defer func() {
		if r.pacer.endStep(); r.isCold {
			r.leaveColdRead()
		}
	}()
	// Hot tables keep their tombstones until they are evicted, even if compaction has dropped them from the bucket.
	prefersCold := false
	page, lastKey, err = r.readEntries(r.mergeSources(span, r.view.Hot, r.selectEvictedReferences(span)), func(key []byte) bool {
		prefersCold = r.isDroppedFromBucket(key) && !r.Cold.IsBucketFailing()
		return prefersCold
	})
	if prefersCold {
		entries := r.mergeSources(span, r.selectPendingTables(), r.view.State.Manifest)
		if coldPage, coldLastKey, coldErr := r.readEntries(entries, nil); coldErr == nil {
			page, lastKey = coldPage, coldLastKey
		}
	}
	r.hasOnlyTombstones = len(page) == 0 && lastKey != nil
	if err != nil && r.coldErr != nil {
		err = r.coldErr
	} else if errors.Is(err, table.ErrNotAdmitted) && r.pacer.isRefused {
		err = nodeapi.ErrOverloaded
	}
	return page, lastKey, err
}

// selectEvictedReferences also leaves out those references of the newest evicted run that are still hot, as a join leaves many.
func (r *pageReader) selectEvictedReferences(span keyspace.Span) manifest.Manifest {
	selected := r.view.SelectEvictedRuns()
	if len(selected.Runs) == 0 {
		return selected
	}
	isHot := func(reference manifest.Reference) bool {
		return reference.HasHotCopies(r.view.EvictedGenerations, r.view.State.GenerationFloors)
	}
	if newest := selected.Runs[0].SelectOverlapping(span); slices.ContainsFunc(newest, isHot) {
		selected.Runs = slices.Clone(selected.Runs)
		selected.Runs[0] = slices.DeleteFunc(slices.Clone(newest), isHot)
	}
	return selected
}

func (r *pageReader) mergeSources(span keyspace.Span, hot *engine.Version, runs manifest.Manifest) table.Iterator {
	sources := r.view.OpenMemtables(span, r.direction)
	sources = append(sources, hot.NewAdmittedIterator(span, r.direction, r.memory.admitHotBlock))
	if len(runs.Runs) > 0 {
		sources = append(sources, r.Cold.NewIterator(runs, cold.ScanRequest{
			Span: span, Direction: r.direction, Limit: r.limit, Deadline: r.getDeadline(r.ColdReadTimeout),
			Admission: r.admitColdBlock, AwaitFetch: r.pacer.awaitFetch,
		}))
	}
	return table.Merge(r.direction, sources...)
}

// admitColdBlock counts the page as a cold read only now, so that a slow bucket cannot hold up one that stays hot.
func (r *pageReader) admitColdBlock(size int) bool {
	if r.pacer.endStep(); !r.isCold {
		r.isCold, r.coldErr = true, r.enterColdRead(r.memory)
	}
	r.isLate = r.Scheduler.Now().After(r.pacer.deadline)
	return r.coldErr == nil && (size == 0 || r.pacer.awaitColdBlocks(r.limit)) && r.memory.admitColdBlock(size)
}

// selectPendingTables returns the hot tables that an eviction would leave.
func (r *pageReader) selectPendingTables() *engine.Version {
	return r.view.Hot.OmitOldest(hotlist.CountEvictable(r.view.Hot.GetReferences(), r.view.State))
}

// hasPendingEntry reports whether key has an entry that is not uploaded.
func (r *pageReader) hasPendingEntry(key []byte) bool {
	span := keyspace.Span{Start: keyspace.Key(key), End: keyspace.Key(key) + "\x00"}
	entries := r.mergeSources(span, r.selectPendingTables(), manifest.Manifest{})
	defer table.Close(entries)
	return entries.Next()
}

// isDroppedFromBucket reports whether the cold tables probably lack the many tombstones that end at key.
func (r *pageReader) isDroppedFromBucket(key []byte) bool {
	var tombstoneCount int64
	for reference := range r.view.State.Manifest.FindReferences(key) {
		tombstoneCount += reference.Table.TombstoneCount
	}
	return tombstoneCount < manyTombstonesCount && !r.hasPendingEntry(key)
}

// resumeAtBound sets r.boundResumeKey, unless the next page would not start further on. The entry at bound is unread,
// so the next page includes it in either direction.
func (r *pageReader) resumeAtBound(bound []byte) (isSet bool) {
	key := keyspace.Key(bound)
	if r.direction == table.Reverse {
		key += "\x00"
	}
	if len(bound) == 0 || len(key) > kv.MaxBoundSize || key <= r.span.Start || !r.span.ContainsKey(key) {
		return false
	}
	r.boundResumeKey = []byte(key)
	return true
}
