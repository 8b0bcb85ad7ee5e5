// Package loadingcache is an LRU cache in which concurrent misses share one load.
package loadingcache

import (
	"container/list"
	"sync"
	"time"

	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

// Cache is thread-safe. It always keeps its newest value.
type Cache[Key comparable, Value any] struct {
	scheduler sched.Scheduler
	maxBytes  int64

	mutex     sync.Mutex
	byteCount int64
	elements  map[Key]*list.Element
	// items is ordered from the most recently used.
	items list.List
}

type cacheItem[Key comparable, Value any] struct {
	key       Key
	result    *sched.Future[Value]
	byteCount int64
}

// New returns an empty Cache.
func New[Key comparable, Value any](scheduler sched.Scheduler, maxBytes int64) *Cache[Key, Value] {
	return &Cache[Key, Value]{scheduler: scheduler, maxBytes: maxBytes, elements: map[Key]*list.Element{}}
}

// GetValue calls load after a miss. An error is not cached.
func (c *Cache[Key, Value]) GetValue(key Key, load func() (_ Value, byteCount int64, _ error)) (Value, error) {
	c.mutex.Lock()
	element, isFound := c.elements[key]
	if isFound {
		c.items.MoveToFront(element)
	} else {
		element = c.items.PushFront(&cacheItem[Key, Value]{key: key, result: sched.NewFuture[Value](c.scheduler)})
		c.elements[key] = element
	}
	item := c.getItem(element)
	c.mutex.Unlock()
	if !isFound {
		value, byteCount, err := load()
		c.finishLoad(element, byteCount, err)
		item.result.Resolve(value, err)
	}
	return item.result.Wait(time.Time{})
}

// Remove makes the next GetValue of key load it again.
func (c *Cache[Key, Value]) Remove(key Key) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if element, isFound := c.elements[key]; isFound {
		c.removeElement(element)
	}
}

func (c *Cache[Key, Value]) getItem(element *list.Element) *cacheItem[Key, Value] {
	item, _ := element.Value.(*cacheItem[Key, Value])
	return item
}

func (c *Cache[Key, Value]) finishLoad(element *list.Element, byteCount int64, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch item := c.getItem(element); {
	case c.elements[item.key] != element:
	case err != nil:
		c.removeElement(element)
	default:
		c.items.MoveToFront(element)
		for item.byteCount, c.byteCount = byteCount, c.byteCount+byteCount; c.byteCount > c.maxBytes && c.items.Len() > 1; {
			c.removeElement(c.items.Back())
		}
	}
}

func (c *Cache[Key, Value]) removeElement(element *list.Element) {
	item := c.getItem(element)
	c.items.Remove(element)
	delete(c.elements, item.key)
	c.byteCount -= item.byteCount
}
