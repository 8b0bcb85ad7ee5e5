// Package blockcache keeps extents of objects on local disk, within a byte limit and across restarts.
//
// The cache is a log of segment files, and eviction removes the oldest file. A hit on a record in the oldest quarter of the log
// appends it again, which approximates LRU with sequential writes only. Nothing is synced: every record has checksums,
// and a damaged record or a disk error is a miss.
package blockcache

import (
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
)

const (
	// A segment holds 1/segmentCount of the limit, within these bounds.
	segmentCount   = 32
	minSegmentSize = pageSize
	maxSegmentSize = 256 << 20

	loadConcurrency = 8
)

// Options configures a Cache.
type Options struct {
	FS vfs.FS
	// Directory belongs to the cache, which deletes whatever it does not recognize there.
	Directory string
	Scheduler sched.Scheduler
	// Limit is the initial bound on allocated bytes.
	Limit int64
	// OnError is told of each disk error and damaged record. The cache carries on without the record.
	OnError func(error)
}

// entry locates a record.
type entry struct {
	key            Key
	segment        *segment
	offset, length int64
}

// Cache is thread-safe. Methods that read or write the disk block.
type Cache struct {
	options        Options
	limit          atomic.Int64
	allocatedBytes atomic.Int64
	appendedBytes  atomic.Int64
	hitBytes       atomic.Int64
	// repeatedBytes counts the records of the extents that OfferExtent has stored again, until LendSpace resets it.
	repeatedBytes atomic.Int64
	misses        recentMisses

	writeMutex *sched.Mutex // guards segments, their size and keys, nextNumber and loan
	segments   []*segment   // oldest first
	nextNumber uint64
	loan       loan

	indexMutex sync.RWMutex
	index      recordIndex
}

// Open loads the records that earlier runs left in the directory.
func Open(options Options) (*Cache, error) {
	// On a full disk, appendRecord creates the directory later.
	if err := options.FS.CreateDirectory(options.Directory); err != nil && !errors.Is(err, vfs.ErrNoSpace) {
		return nil, fmt.Errorf("create cache directory %q: %w", options.Directory, err)
	}
	names, err := options.FS.ListDirectory(options.Directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("list cache directory %q: %w", options.Directory, err)
	}
	segments, entries := make([]*segment, len(names)), make([][]entry, len(names))
	err = sched.RunParallel(options.Scheduler, len(names), loadConcurrency, func(i int) (err error) {
		if segments[i], entries[i], err = loadSegment(options.FS, options.Directory, names[i]); err != nil {
			options.OnError(err)
			return options.FS.RemoveAll(path.Join(options.Directory, names[i]))
		}
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("remove an unreadable file from cache directory %q: %w", options.Directory, err)
	}
	cache := &Cache{
		options: options, writeMutex: sched.NewMutex(options.Scheduler),
		index: recordIndex{},
	}
	for i, loaded := range segments {
		if loaded == nil {
			continue
		}
		loaded.position.Store(cache.GetAppendedBytes())
		cache.recordGrowth(loaded.getAllocatedBytes())
		cache.segments, cache.nextNumber = append(cache.segments, loaded), loaded.number+1
		for _, record := range entries[i] {
			cache.index.setEntry(record)
		}
	}
	cache.SetLimit(options.Limit)
	return cache, nil
}

// GetAllocatedBytes returns the disk space in use. It never blocks.
func (c *Cache) GetAllocatedBytes() int64 { return c.allocatedBytes.Load() }

// GetAppendedBytes returns the disk space of all records loaded and written since Open, evicted ones included.
// A record survives at least until an eighth of the limit has been appended after its last hit.
func (c *Cache) GetAppendedBytes() int64 { return c.appendedBytes.Load() }

func (c *Cache) recordGrowth(byteCount int64) {
	c.allocatedBytes.Add(byteCount)
	c.appendedBytes.Add(byteCount)
}

// GetRecordSize returns the disk space that a value of the given length takes.
func GetRecordSize(valueLength int64) int64 { return headerSize + valueLength }

// SetLimit changes the bound on allocated bytes, and evicts down to it.
func (c *Cache) SetLimit(limit int64) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.limit.Store(limit)
	if err := c.evictSegments(limit); err != nil {
		c.options.OnError(err)
	}
}

func (c *Cache) findEntry(key Key) (entry, bool) {
	c.indexMutex.RLock()
	defer c.indexMutex.RUnlock()
	return c.index.findEntry(key)
}

// Contains reports whether key has a record, without counting as a hit. It never blocks.
func (c *Cache) Contains(key Key) bool {
	_, isFound := c.findEntry(key)
	return isFound
}

// Get returns the value of key, which then belongs to the caller.
func (c *Cache) Get(key Key) ([]byte, bool) { return c.GetInto(key, new([]byte)) }

// GetInto is Get for a value that is valid until the next use of buffer.
func (c *Cache) GetInto(key Key, buffer *[]byte) ([]byte, bool) {
	for {
		found, isFound := c.findEntry(key)
		if !isFound {
			return nil, false
		}
		*buffer = slices.Grow((*buffer)[:0], int(found.length))
		record := (*buffer)[:found.length]
		length, err := found.segment.file.ReadAt(record, found.offset)
		if length == len(record) {
			var value []byte
			if value, err = decodeRecord(key, record); err == nil {
				c.hitBytes.Add(found.length)
				if c.isNearEviction(found) {
					c.Put(key, value)
				}
				return value, true
			}
		}
		c.dropUnreadableEntry(found, err)
	}
}

// ReadPart is GetInto for length bytes at offset of the value. It is no hit, and the caller must verify the bytes.
func (c *Cache) ReadPart(key Key, offset, length int64, buffer *[]byte) ([]byte, bool) {
	for {
		found, isFound := c.findEntry(key)
		if !isFound || headerSize+offset+length > found.length {
			return nil, false
		}
		*buffer = slices.Grow((*buffer)[:0], int(length))[:length]
		readLength, err := found.segment.file.ReadAt(*buffer, found.offset+headerSize+offset)
		if readLength == len(*buffer) {
			return *buffer, true
		}
		c.dropUnreadableEntry(found, err)
	}
}

func (c *Cache) dropUnreadableEntry(e entry, err error) {
	// If the entry is no longer in the index, the read only lost a race with eviction.
	if c.deleteEntry(e.key, e.segment) {
		c.options.OnError(fmt.Errorf("read cache segment %x at offset %d: %w", e.segment.number, e.offset, err))
	}
}

// Refresh counts as a hit on key, but reads the value only if that is needed to keep it. It reports whether key has a record.
func (c *Cache) Refresh(key Key) bool {
	found, isFound := c.findEntry(key)
	c.hitBytes.Add(found.length)
	if isFound && c.isNearEviction(found) {
		buffer := recordBuffers.Get().(*[]byte)
		defer recordBuffers.Put(buffer)
		_, isFound = c.GetInto(key, buffer)
	}
	return isFound
}

func (c *Cache) isNearEviction(e entry) bool {
	return c.appendedBytes.Load()-e.segment.position.Load() > c.limit.Load()/4*3
}

// deleteEntry removes key from the index if its record is in the given segment, and reports whether it did.
func (c *Cache) deleteEntry(key Key, holder *segment) bool {
	c.indexMutex.Lock()
	defer c.indexMutex.Unlock()
	current, isFound := c.index.findEntry(key)
	if !isFound || current.segment != holder {
		return false
	}
	c.index.deleteEntry(key)
	return true
}

var recordBuffers = sync.Pool{New: func() any { return new([]byte) }}

// Put stores a copy of value, unless it exceeds a quarter of the limit.
func (c *Cache) Put(key Key, value []byte) {
	if len(value) > maxValueSize || int64(headerSize+len(value)) > c.limit.Load()/4 {
		return
	}
	buffer := recordBuffers.Get().(*[]byte)
	defer recordBuffers.Put(buffer)
	record := encodeRecord(*buffer, key, value)
	*buffer = record
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if found, isFound := c.findEntry(key); isFound && !c.isNearEviction(found) {
		return
	}
	if err := c.appendRecord(key, record); err != nil {
		c.options.OnError(fmt.Errorf("write to cache directory %q: %w", c.options.Directory, err))
	}
}

func (c *Cache) appendRecord(key Key, record []byte) error {
	length, limit := int64(len(record)), c.limit.Load()
	// The file can grow by up to a page more than the record.
	available := limit - length - pageSize
	if err := c.evictSegments(max(available, 0)); err != nil || available < 0 {
		return err
	}
	c.reclaimSpace(c.allocatedBytes.Load() + length + pageSize)
	segmentSize := min(max(limit/segmentCount/pageSize*pageSize, minSegmentSize), maxSegmentSize)
	if count := len(c.segments); count == 0 || c.segments[count-1].size > max(segmentSize-length, 0) {
		if count > 0 {
			// This frees what XFS has allocated beyond the end of a file that stays open.
			if err := c.segments[count-1].file.Truncate(c.segments[count-1].size); err != nil {
				c.options.OnError(err)
			}
		}
		file, err := vfs.CreateWithDirectory(c.options.FS, getSegmentName(c.options.Directory, c.nextNumber))
		if err != nil {
			return err
		}
		c.segments = append(c.segments, &segment{number: c.nextNumber, file: file})
		c.segments[count].position.Store(c.appendedBytes.Load())
		c.nextNumber++
	}
	last := c.segments[len(c.segments)-1]
	// After a failure the next record overwrites whatever part of this one was written.
	if _, err := last.file.WriteAt(record, last.size); err != nil {
		return err
	}
	appended, allocatedBefore := entry{key: key, segment: last, offset: last.size, length: length}, last.getAllocatedBytes()
	last.size, last.keys, last.writtenAt = last.size+length, append(last.keys, key), c.options.Scheduler.Now()
	c.recordGrowth(last.getAllocatedBytes() - allocatedBefore)
	c.indexMutex.Lock()
	defer c.indexMutex.Unlock()
	c.index.setEntry(appended)
	return nil
}

// evictSegments removes the oldest segments until at most limit bytes are allocated.
func (c *Cache) evictSegments(limit int64) error {
	for c.allocatedBytes.Load() > limit && len(c.segments) > 0 {
		if err := c.removeSegment(c.segments[0]); err != nil {
			return err
		}
	}
	return nil
}

// removeSegment does nothing if the segment is already removed.
func (c *Cache) removeSegment(removed *segment) error {
	index := slices.Index(c.segments, removed)
	if index < 0 {
		return nil
	}
	if err := c.options.FS.RemoveAll(getSegmentName(c.options.Directory, removed.number)); err != nil {
		return err
	}
	for _, key := range removed.keys {
		c.deleteEntry(key, removed)
	}
	for _, older := range c.segments[:index] {
		older.position.Add(removed.getAllocatedBytes())
	}
	c.segments = slices.Delete(c.segments, index, index+1)
	defer c.allocatedBytes.Add(-removed.getAllocatedBytes())
	return removed.file.Close()
}

// RemoveExtent removes the records whose keys lie in the length bytes from start. Their space is freed when their segments are evicted.
func (c *Cache) RemoveExtent(start Key, length int64) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.indexMutex.RLock()
	removed := c.index.listEntries(start, length)
	c.indexMutex.RUnlock()
	for _, e := range removed {
		c.deleteEntry(e.key, e.segment)
		if _, err := e.segment.file.WriteAt([]byte{1}, e.offset+flagOffset); err != nil {
			c.options.OnError(fmt.Errorf("remove a record from cache segment %x: %w", e.segment.number, err))
		}
	}
}
