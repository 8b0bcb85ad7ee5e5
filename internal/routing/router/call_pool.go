package router

import (
	"sync"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/prefetch"
)

// callBatch holds unused calls, which are not cleared. One operation of a sync.Pool costs more than decoding a request.
type callBatch struct {
	calls [63]*sessionCall
	count int
}

var (
	filledBatches sync.Pool
	emptyBatches  = sync.Pool{New: func() any { return new(callBatch) }}
)

// callCache is one task's access to the unused calls. It must be flushed before the task waits.
type callCache struct{ batch *callBatch }

// takeCall returns a call whose kv.Call is zero. Other cores used it last, so it loads later ones in advance.
func (c *callCache) takeCall() *sessionCall {
	if c.batch == nil || c.batch.count == 0 {
		c.flushCalls()
		if c.batch, _ = filledBatches.Get().(*callBatch); c.batch == nil {
			return new(sessionCall)
		}
	}
	b := c.batch
	b.count--
	call := b.calls[b.count]
	if b.calls[b.count] = nil; b.count >= prefetchDistance {
		prefetch.AcquireValue(b.calls[b.count-prefetchDistance])
	}
	call.Call = kv.Call{}
	return call
}

// addCall takes a call that refers to no large value.
func (c *callCache) addCall(call *sessionCall) {
	if c.batch == nil {
		c.batch = emptyBatches.Get().(*callBatch)
	}
	c.batch.calls[c.batch.count] = call
	if c.batch.count++; c.batch.count == len(c.batch.calls) {
		c.flushCalls()
	}
}

func (c *callCache) flushCalls() {
	switch {
	case c.batch == nil:
	case c.batch.count == 0:
		emptyBatches.Put(c.batch)
	default:
		filledBatches.Put(c.batch)
	}
	c.batch = nil
}
