package cold

import (
	"sync"
	"time"

	"github.com/curlew-grid/tierkv/internal/manifest"
	"github.com/curlew-grid/tierkv/internal/table"
)

var blockBuffers = sync.Pool{New: func() any { return new([]byte) }}

// Get returns the newest entry for key. Any error is a *ReadError.
func (r *Reader) Get(
	m manifest.Manifest, key []byte, deadline time.Time, admission table.Admission,
) ([]byte, table.Presence, error) {
	buffer := blockBuffers.Get().(*[]byte)
	defer blockBuffers.Put(buffer)
	return r.searchRuns(m, key, deadline, func(t *manifest.Table, block table.Block) ([]byte, error) {
		return admission.ReadBlock(block, func() ([]byte, error) { return r.readBlock(t, block, key, buffer, deadline) })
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

// searchRuns looks for key in the block that can hold it in each run, newest first.
func (r *Reader) searchRuns(
	m manifest.Manifest, key []byte, deadline time.Time, readBlock func(*manifest.Table, table.Block) ([]byte, error),
) ([]byte, table.Presence, error) {
	search := runSearches.Get().(*runSearch)
	defer runSearches.Put(search)
	search.manifest, search.key = m, append(search.key[:0], key...)
	search.pages = pageSource{reader: r, deadline: deadline, onDownload: search.onDownload}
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
