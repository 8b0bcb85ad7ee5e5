package cold

import (
	"bytes"
	"container/list"
	"sync"
	"time"

	"github.com/curlew-grid/tierkv/internal/blockcache"
	"github.com/curlew-grid/tierkv/internal/manifest"
	"github.com/curlew-grid/tierkv/internal/objstore"
	"github.com/curlew-grid/tierkv/internal/table"
)

// lruEntryOverhead approximates the list element and map slot of one entry.
const lruEntryOverhead = 160

func getMetadataKey(t *manifest.Table) blockcache.Key {
	return getCacheKey(t, t.Info.GetMetadataOffset())
}

// GetMetadata returns a table's index and filter, from the local copy if there is one.
func (r *Reader) GetMetadata(t manifest.Table, priority objstore.Priority, deadline time.Time) (*table.Metadata, error) {
	if metadata := r.findLocalMetadata(&t); metadata != nil {
		return metadata, nil
	}
	if err := t.Info.Validate(); err != nil {
		return nil, err
	}
	var data []byte
	var err error
	if priority == objstore.PriorityRead {
		data, err = r.fetchMetadata(&t, deadline).waitForBytes(deadline)
	} else {
		// Background reads are not shared, since a user's read must not wait behind their priority. Nor is the result kept:
		// compaction is about to replace the table.
		r.metrics.metadataFromBucket.Inc()
		data, err = r.services.Objects.Read(r.newMetadataRequest(&t, priority), deadline)
	}
	if err != nil {
		return nil, err
	}
	return table.ParseMetadata(t.Info, data)
}

// findLocalMetadata returns nil if the metadata is neither in memory nor on disk.
func (r *Reader) findLocalMetadata(t *manifest.Table) *table.Metadata {
	key := getMetadataKey(t)
	if metadata := r.parsedMetadata.getMetadata(key); metadata != nil {
		return metadata
	}
	data, isFound := r.metadataCache.Get(key)
	if !isFound {
		return nil
	}
	metadata, err := table.ParseMetadata(t.Info, data)
	if err != nil {
		r.reportCacheError(err)
		r.metadataCache.RemoveExtent(key, 1)
		return nil
	}
	r.parsedMetadata.addMetadata(key, metadata)
	return metadata
}

// prefetchMetadata starts the GET that GetMetadata would need. It never blocks.
func (r *Reader) prefetchMetadata(t *manifest.Table, deadline time.Time) {
	if key := getMetadataKey(t); r.parsedMetadata.getMetadata(key) == nil && !r.metadataCache.Contains(key) && t.Info.Validate() == nil {
		r.fetchMetadata(t, deadline)
	}
}

func (r *Reader) fetchMetadata(t *manifest.Table, deadline time.Time) fetch {
	key, request := getMetadataKey(t), r.newMetadataRequest(t, objstore.PriorityRead)
	request.IsHedged = r.shouldHedge(request.Length)
	return r.startFetch(key, request, deadline, func(data []byte) {
		r.metrics.metadataFromBucket.Inc()
		// The buffer of a GET can be twice the size that the memory limit would count.
		if metadata, err := table.ParseMetadata(t.Info, bytes.Clone(data)); err == nil {
			r.parsedMetadata.addMetadata(key, metadata)
		}
		r.metadataCache.Put(key, data)
	})
}

func (r *Reader) newMetadataRequest(t *manifest.Table, priority objstore.Priority) objstore.ReadRequest {
	request := r.newReadRequest(t, t.Info.GetMetadataOffset(), t.Info.MetadataSize, priority)
	request.Verify = func(data []byte) error {
		_, err := table.ParseMetadata(t.Info, data)
		return err
	}
	return request
}

// metadataLRU keeps recently used metadata parsed in memory.
type metadataLRU struct {
	limit    int64
	mutex    sync.Mutex
	size     int64
	order    list.List // of parsedTable, most recent first
	elements map[blockcache.Key]*list.Element
}

type parsedTable struct {
	key      blockcache.Key
	metadata *table.Metadata
}

func (c *metadataLRU) getMetadata(key blockcache.Key) *table.Metadata {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	element := c.elements[key]
	if element == nil {
		return nil
	}
	c.order.MoveToFront(element)
	return element.Value.(parsedTable).metadata
}

func (c *metadataLRU) addMetadata(key blockcache.Key, metadata *table.Metadata) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.elements == nil {
		c.elements = map[blockcache.Key]*list.Element{}
	}
	if c.elements[key] != nil {
		return
	}
	c.elements[key] = c.order.PushFront(parsedTable{key, metadata})
	c.size += metadata.GetMemorySize() + lruEntryOverhead
	for c.size > c.limit {
		oldest := c.order.Remove(c.order.Back()).(parsedTable)
		delete(c.elements, oldest.key)
		c.size -= oldest.metadata.GetMemorySize() + lruEntryOverhead
	}
}
