package bytepool

import (
	"math/bits"
	"sync"
	"unsafe"
)

// Sized reuses slices by powers of two. The garbage collector empties it. The zero value is ready, and its methods are thread-safe.
type Sized[T any] struct {
	// classes holds, at index n, the first elements of slices with a capacity of at least getClassCapacity(n). A slice in an interface would need an allocation.
	classes [bits.UintSize]sync.Pool
	// largeClasses replaces classes from minSharedBytes on.
	largeClasses [bits.UintSize]Shared[T]
}

const (
	minSharedBytes = 256 << 10
	// The classes from minPaddedClass on are larger by 1/paddingDivisor. Values of 4 MiB and their headers would otherwise take twice their size.
	minPaddedClass, paddingDivisor = 22, 32
)

func getClassCapacity(class int) int {
	if class >= minPaddedClass {
		return 1<<class + 1<<class/paddingDivisor
	}
	return 1 << class
}

// Take returns an empty slice with room for count elements, which have arbitrary values.
func (p *Sized[T]) Take(count int) []T {
	class := bits.Len(uint(max(count, 1) - 1))
	if class > minPaddedClass && count <= getClassCapacity(class-1) {
		class--
	}
	var first *T
	if p.isShared(class) {
		first = p.largeClasses[class].takeRecycled()
	} else {
		first, _ = p.classes[class].Get().(*T)
	}
	if first == nil {
		return make([]T, 0, getClassCapacity(class))
	}
	return unsafe.Slice(first, getClassCapacity(class))[:0]
}

func (*Sized[T]) isShared(class int) bool { return unsafe.Sizeof(*new(T))<<class >= minSharedBytes }

// Recycle takes a slice to whose memory nothing else refers. Calling it is optional.
func (p *Sized[T]) Recycle(slice []T) {
	class := bits.Len(uint(cap(slice))) - 1
	if class >= minPaddedClass && cap(slice) < getClassCapacity(class) {
		class--
	}
	switch {
	case class < 0:
	case p.isShared(class):
		p.largeClasses[class].Recycle(unsafe.SliceData(slice))
	default:
		p.classes[class].Put(unsafe.SliceData(slice))
	}
}

// ClearAndRecycle is Recycle for elements with pointers, whose targets the pool must not keep alive.
func (p *Sized[T]) ClearAndRecycle(slice []T) {
	clear(slice)
	p.Recycle(slice)
}

// Append is append for a slice to which the caller has the only reference.
func (p *Sized[T]) Append(slice []T, element T) []T {
	if len(slice) == cap(slice) {
		defer p.ClearAndRecycle(slice)
		slice = append(p.Take(len(slice)+1), slice...)
	}
	return append(slice, element)
}
