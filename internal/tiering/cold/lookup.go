package cold

import (
	"errors"
	"sync"
	"time"

	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/storage/table"
)

// ErrNotCached is the cause of a GetCached that needs the bucket.
var ErrNotCached = errors.New("the data is not cached")

var blockBuffers = sync.Pool{New: func() any { return new([]byte) }}

// Get returns the newest entry for key. Any error is a *ReadError.
func (r *Reader) Get(
	m manifest.Manifest, key []byte, deadline time.Time, admission table.Admission,
) ([]byte, table.Presence, error) {
	buffer := blockBuffers.Get().(*[]byte)
	defer blockBuffers.Put(buffer)
	return r.searchRuns(m, key, deadline, nil, func(t *manifest.Table, block table.Block) ([]byte, error) {
		return admission.ReadBlock(block, func() ([]byte, error) { return r.readBlock(t, block, key, true, buffer, deadline) })
	})
}

// GetCached is Get without the bucket. Its error wraps ErrNotCached if a page or block is not on this node.
func (r *Reader) GetCached(m manifest.Manifest, key []byte, admission table.Admission) ([]byte, table.Presence, error) {
	buffer := blockBuffers.Get().(*[]byte)
	defer blockBuffers.Put(buffer)
	refuseDownload := func() error { return ErrNotCached }
	return r.searchRuns(m, key, time.Time{}, refuseDownload, func(t *manifest.Table, block table.Block) ([]byte, error) {
		// This precedes the admission, whose memory may be held by reads that wait for the bucket.
		if !r.isBlockCached(t, block) {
			return nil, ErrNotCached
		}
		return admission.ReadBlock(block, func() ([]byte, error) {
			if stored, isFound := r.readCachedBlock(t, block, key, true, buffer); isFound {
				return stored, nil
			}
			return nil, ErrNotCached
		})
	})
}

// runSearch is the reused state of searchRuns.
type runSearch struct {
	manifest   manifest.Manifest
	key        []byte
	pages      pageSource
	pageBuffer []byte
	onDownload func() error
}

var runSearches = sync.Pool{New: func() any {
	s := new(runSearch)
	s.onDownload = func() error {
		s.pages.onDownload = nil
		s.pages.reader.prefetchOlderPages(s.manifest, string(s.key), s.pages.table, s.pages.deadline)
		return nil
	}
	return s
}}

// searchRuns looks for key in the block that can hold it in each run, newest first. onDownload, if set, precedes each GET of a page.
func (r *Reader) searchRuns(
	m manifest.Manifest, key []byte, deadline time.Time, onDownload func() error,
	readBlock func(*manifest.Table, table.Block) ([]byte, error),
) ([]byte, table.Presence, error) {
	search := runSearches.Get().(*runSearch)
	defer runSearches.Put(search)
	search.manifest, search.key = m, append(search.key[:0], key...)
	search.pages = pageSource{reader: r, deadline: deadline, onDownload: search.onDownload}
	if onDownload != nil {
		search.pages.onDownload = onDownload
	}
	probe, pages := table.NewProbe(key), &search.pages
	for reference := range m.FindReferences(key) {
		// The root of a version 1 table can take megabytes, which each waiting get would keep.
		if pages.table, pages.buffer = &reference.Table, nil; !pages.table.Info.IsVersion1() {
			pages.buffer = &search.pageBuffer
		}
		block, isFound, err := pages.getMetadata().FindBlock(&probe)
		if err != nil {
			return nil, table.Absent, newReadError(reference, err)
		}
		if !isFound {
			continue
		}
		stored, err := readBlock(&reference.Table, block)
		if err != nil {
			return nil, table.Absent, newReadError(reference, err)
		}
		value, presence, err := block.Get(stored, key)
		if err != nil {
			return nil, table.Absent, newReadError(reference, err)
		}
		if presence != table.Absent {
			return value, presence, nil
		}
	}
	return nil, table.Absent, nil
}

// prefetchOlderPages loads the pages for key of the tables below current. When one table's pages are not local,
// theirs probably are not either, and waiting for each in turn would add up the latencies. It never blocks.
func (r *Reader) prefetchOlderPages(m manifest.Manifest, key string, current *manifest.Table, deadline time.Time) {
	isOlder := false
	for reference := range m.FindReferences([]byte(key)) {
		if isOlder {
			r.prefetchPages(&reference.Table, deadline, func(metadata *table.Metadata) {
				probe := table.NewProbe([]byte(key))
				_, _, _ = metadata.FindBlock(&probe)
			})
		}
		isOlder = isOlder || &reference.Table == current
	}
}

// prefetchPages runs search on a new task, unless all of the table's metadata is local.
func (r *Reader) prefetchPages(t *manifest.Table, deadline time.Time, search func(*table.Metadata)) {
	if !r.hasLocalMetadata(t) {
		r.services.Scheduler.Go(func() { search((&pageSource{reader: r, table: t, deadline: deadline}).getMetadata()) })
	}
}
