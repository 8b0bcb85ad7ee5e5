package engine

import (
	"container/list"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"sync/atomic"

	"github.com/curlew-grid/tierkv/internal/codec"
	"github.com/curlew-grid/tierkv/internal/table"
	"github.com/curlew-grid/tierkv/internal/vfs"
)

// openFile is closed when the cache and all users have released it.
type openFile struct {
	vfs.File
	id        FileID
	element   *list.Element
	holdCount atomic.Int32
}

func (f *openFile) releaseReference() {
	if f.holdCount.Add(-1) == 0 {
		_ = f.Close() // no data is written through this descriptor
	}
}

// fileCache keeps the most recently used files open.
type fileCache struct {
	fs       vfs.FS
	capacity int

	mutex   sync.Mutex
	entries map[FileID]*openFile
	order   list.List // least recently used first
}

// acquireFile returns an open descriptor of file, which the caller releases.
func (c *fileCache) acquireFile(file *hotFile) (*openFile, error) {
	c.mutex.Lock()
	if entry := c.entries[file.id]; entry != nil {
		entry.holdCount.Add(1)
		c.order.MoveToBack(entry.element)
		c.mutex.Unlock()
		return entry, nil
	}
	c.mutex.Unlock()
	handle, err := c.fs.Open(file.name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: %w", codec.ErrCorrupt, err)
	}
	if err != nil {
		return nil, err
	}
	entry := &openFile{File: handle, id: file.id}
	entry.holdCount.Store(2)
	if displaced := c.insertEntry(entry); displaced != nil {
		displaced.releaseReference()
	}
	return entry, nil
}

// insertEntry returns the entry that made room: one that a concurrent miss inserted, or the least recently used.
func (c *fileCache) insertEntry(entry *openFile) *openFile {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	displaced := c.detachEntry(entry.id)
	if len(c.entries) >= c.capacity {
		displaced = c.detachEntry(c.order.Front().Value.(FileID))
	}
	c.entries[entry.id], entry.element = entry, c.order.PushBack(entry.id)
	return displaced
}

func (c *fileCache) detachEntry(id FileID) *openFile {
	entry := c.entries[id]
	if entry != nil {
		delete(c.entries, id)
		c.order.Remove(entry.element)
	}
	return entry
}

func (c *fileCache) removeFile(id FileID) {
	c.mutex.Lock()
	entry := c.detachEntry(id)
	c.mutex.Unlock()
	if entry != nil {
		entry.releaseReference()
	}
}

// cachedMetadata is a table's slot in the metadataCache. A hit takes no lock.
type cachedMetadata struct {
	metadata atomic.Pointer[table.Metadata]
	isUsed   atomic.Bool
	element  *list.Element // guarded by metadataCache.mutex
}

func (e *cachedMetadata) getMetadata() *table.Metadata {
	if !e.isUsed.Load() {
		e.isUsed.Store(true)
	}
	return e.metadata.Load()
}

// metadataCache bounds the memory of loaded metadata with the CLOCK policy.
type metadataCache struct {
	capacity  int64
	usedBytes atomic.Int64

	mutex sync.Mutex
	order list.List
}

func (c *metadataCache) addEntry(entry *cachedMetadata, metadata *table.Metadata) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if entry.element != nil {
		return
	}
	entry.metadata.Store(metadata)
	entry.element = c.order.PushBack(entry)
	c.usedBytes.Add(metadata.GetMemorySize())
	// Concurrent hits set isUsed again, so second chances are limited to one pass.
	for skipLimit := c.order.Len(); c.usedBytes.Load() > c.capacity; skipLimit-- {
		if oldest := c.order.Front().Value.(*cachedMetadata); oldest.isUsed.Swap(false) && skipLimit > 0 {
			c.order.MoveToBack(oldest.element)
		} else {
			c.detachEntry(oldest)
		}
	}
}

func (c *metadataCache) removeEntry(entry *cachedMetadata) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if entry.element != nil {
		c.detachEntry(entry)
	}
}

func (c *metadataCache) detachEntry(entry *cachedMetadata) {
	c.order.Remove(entry.element)
	entry.element = nil
	c.usedBytes.Add(-entry.metadata.Swap(nil).GetMemorySize())
}
