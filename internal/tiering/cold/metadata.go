package cold

import (
	"time"

	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/storage/blockcache"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/storage/pagecache"
	"github.com/curlew-grid/tierkv/internal/storage/table"
)

// The metadata cache on disk has two kinds of record. Warming stores all metadata of a table as one, from which reads
// take single pages. A read that finds no such record downloads and stores only the pages that it needs.

// maxWholeDownloadSize is the size up to which a read downloads all metadata, which saves the GET of the root.
const maxWholeDownloadSize = 16 << 10

// A full memory cache takes one of missesPerCachedPage pages that gets read from disk. Frequent pages soon get in, and
// uniform reads save the insertions and evictions, which cost as much as the read.
const missesPerCachedPage = 8

func getMetadataKey(t *manifest.Table) blockcache.Key {
	return getCacheKey(t, t.Info.GetMetadataOffset())
}

// hasLocalMetadata reports whether the disk has all of the table's metadata. It reads nothing.
func (r *Reader) hasLocalMetadata(t *manifest.Table) bool {
	return r.metadataCache.Contains(getMetadataKey(t))
}

// getPageKey names a page by its last byte, since the first page starts where the record of all metadata does.
func getPageKey(t *manifest.Table, page table.Block) blockcache.Key {
	return getCacheKey(t, page.Offset+page.Length-1)
}

// GetMetadata returns all of a table's metadata, from the local copy if there is one. It is for background work:
// its GET is not shared, since a user's read must not wait behind its priority, and it caches nothing.
func (r *Reader) GetMetadata(t manifest.Table, priority objstore.Priority, deadline time.Time) (table.Metadata, error) {
	if err := t.Info.Validate(); err != nil {
		return table.Metadata{}, err
	}
	if data, isFound := r.metadataCache.ReadPart(getMetadataKey(&t), 0, t.Info.MetadataSize, new([]byte)); isFound {
		metadata, err := table.ParseMetadata(t.Info, data)
		if err == nil {
			return metadata, nil
		}
		r.discardRecord(r.metadataCache, getMetadataKey(&t), err)
	}
	r.metrics.metadataFromBucket.Inc()
	request, verify := r.newMetadataRequest(&t, priority)
	data, err := r.services.Objects.Read(request, verify, deadline)
	if err != nil {
		return table.Metadata{}, err
	}
	return table.ParseMetadata(t.Info, data)
}

func (r *Reader) newMetadataRequest(t *manifest.Table, priority objstore.Priority) (objstore.ReadRequest, objstore.Verifier) {
	request := r.newReadRequest(t, t.Info.GetMetadataOffset(), t.Info.MetadataSize, priority)
	return request, func(data []byte) error { return verifyMetadata(t, data) }
}

func verifyMetadata(t *manifest.Table, data []byte) error {
	_, err := table.ParseMetadata(t.Info, data)
	return err
}

// pageSource is the table.PageSource of a cold table. It tries memory, the disk and the bucket in turn.
type pageSource struct {
	reader   *Reader
	table    *manifest.Table
	deadline time.Time
	// onDownload, if set, is called before each GET.
	onDownload func() error
	// buffer, if set, may hold a page until the next AcquirePage.
	buffer *[]byte
}

func (s *pageSource) getMetadata() *table.Metadata {
	return &table.Metadata{Info: s.table.Info, Pages: s}
}

// AcquirePage implements table.PageSource.
func (s *pageSource) AcquirePage(page table.Block) (pagecache.Page, error) {
	if cached, isFound := s.reader.pages.Acquire(getPageKey(s.table, page)); isFound {
		return cached, nil
	}
	if err := s.table.Info.Validate(); err != nil {
		return pagecache.Page{}, err
	}
	if stored, isFound := s.readRecord(getMetadataKey(s.table), s.table.Info.GetMetadataOffset(), page); isFound {
		return stored, nil
	}
	if stored, isFound := s.readRecord(getPageKey(s.table, page), page.Offset, page); isFound {
		return stored, nil
	}
	if s.onDownload != nil {
		if err := s.onDownload(); err != nil {
			return pagecache.Page{}, err
		}
	}
	return s.downloadPage(page)
}

// readRecord loads page into memory from a record of the metadata cache, whose value starts at offset in the table.
func (s *pageSource) readRecord(key blockcache.Key, offset int64, page table.Block) (pagecache.Page, bool) {
	r, buffer := s.reader, s.buffer
	if buffer == nil {
		buffer = blockBuffers.Get().(*[]byte)
		defer blockBuffers.Put(buffer)
	}
	data, isFound := r.metadataCache.ReadPart(key, page.Offset-offset, page.Length, buffer)
	if !isFound {
		return pagecache.Page{}, false
	}
	r.metrics.metadataReadBytes.Add(float64(page.Length))
	if err := page.Verify(data); err != nil {
		r.discardRecord(r.metadataCache, key, err)
		return pagecache.Page{}, false
	}
	if s.buffer != nil && r.pages.IsFull() && r.pageMissCount.Add(1)%missesPerCachedPage != 0 {
		return pagecache.Page{Data: data}, true
	}
	return r.pages.Insert(getPageKey(s.table, page), data), true
}

func (s *pageSource) downloadPage(page table.Block) (pagecache.Page, error) {
	r, t := s.reader, s.table
	recordKey := getMetadataKey(t)
	request, verify := r.newMetadataRequest(t, objstore.PriorityRead)
	if t.Info.MetadataSize > max(maxWholeDownloadSize, page.Length) {
		recordKey, request = getPageKey(t, page), r.newReadRequest(t, page.Offset, page.Length, objstore.PriorityRead)
		verify = page.Verify
	}
	request.IsHedged = r.shouldHedge(request.Length)
	download, err := r.startFetch(recordKey, request, nil, verify, r.metadataCache, 0, s.deadline)
	if err != nil {
		return pagecache.Page{}, err
	}
	defer download.Release()
	data, err := download.Wait(s.deadline)
	if err != nil {
		return pagecache.Page{}, err
	}
	insertPage := func(page table.Block) pagecache.Page {
		return r.pages.Insert(getPageKey(t, page), page.Slice(data, request.Offset-t.Offset))
	}
	// The disk may have declined the record, and the caller needs one of the root's pages next.
	if request.Length == t.Info.MetadataSize && page == t.Info.GetRoot() {
		_ = table.VisitPages(t.Info, page.Slice(data, request.Offset-t.Offset), func(child table.Block) error {
			insertPage(child).Release()
			return nil
		})
	}
	return insertPage(page), nil
}

// DropCachedPages frees the memory of the indexes, filters and blocks that scans have read ahead.
func (r *Reader) DropCachedPages() {
	r.pages.Clear()
	r.retainedBlocks.cache.Clear()
}
