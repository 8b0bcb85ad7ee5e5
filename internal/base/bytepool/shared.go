package bytepool

import (
	"runtime"
	"slices"
	"sync"
)

// Shared replaces sync.Pool for large values. That keeps a private value for each processor, so one user ends up with
// as many copies as there are processors. The zero value is ready, and its methods are thread-safe.
type Shared[T any] struct {
	mutex sync.Mutex
	// The first unusedCount of values have not been taken since the last garbage collection.
	values        []*T
	unusedCount   int
	isDropPending bool
}

// Take returns a value that was recycled, or a new one.
func (p *Shared[T]) Take() *T {
	if value := p.takeRecycled(); value != nil {
		return value
	}
	return new(T)
}

func (p *Shared[T]) takeRecycled() *T {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	last := len(p.values) - 1
	if last < 0 {
		return nil
	}
	value := p.values[last]
	p.values, p.unusedCount = slices.Delete(p.values, last, last+1), min(p.unusedCount, last)
	return value
}

// Recycle keeps value until it is taken, or has been unused from one garbage collection to the next.
func (p *Shared[T]) Recycle(value *T) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.values = append(p.values, value); !p.isDropPending {
		p.scheduleDrop()
	}
}

func (p *Shared[T]) scheduleDrop() {
	if p.isDropPending = len(p.values) > 0; p.isDropPending {
		runtime.AddCleanup(new(*T), (*Shared[T]).dropUnused, p)
	}
}

func (p *Shared[T]) dropUnused() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.values = slices.Delete(p.values, 0, p.unusedCount)
	p.unusedCount = len(p.values)
	p.scheduleDrop()
}
