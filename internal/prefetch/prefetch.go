// Package prefetch starts loading memory into the CPU cache. A node's 12,000 replicas do not fit there, and following one pointer after another costs
// 200 to 500 ns each, whereas loads that do not depend on each other overlap and cost 10 to 35 ns (journal/write-path.md).
// So a worker touches one level of pointers for many replicas before it touches the next.
package prefetch

import "unsafe"

const cacheLineSize = 64

// maxSliceBytes limits LoadSlice to the part that the hardware's own prefetcher would miss.
const maxSliceBytes = 4 * cacheLineSize

// LoadValue loads *pointer, which must not be nil.
func LoadValue[T any](pointer *T) { touchBytes(unsafe.Pointer(pointer), unsafe.Sizeof(*pointer)) }

// LoadFields loads the fields of *pointer that precede the field at end.
func LoadFields[T, Field any](pointer *T, end *Field) {
	touchBytes(unsafe.Pointer(pointer), uintptr(unsafe.Pointer(end))-uintptr(unsafe.Pointer(pointer)))
}

// LoadSlice loads the first elements of slice.
func LoadSlice[T any](slice []T) {
	if len(slice) > 0 {
		touchBytes(unsafe.Pointer(&slice[0]), min(uintptr(len(slice))*unsafe.Sizeof(slice[0]), maxSliceBytes))
	}
}

// LoadString loads the first bytes of text.
func LoadString[T ~string](text T) {
	if len(text) > 0 {
		touchBytes(unsafe.Pointer(unsafe.StringData(string(text))), 1)
	}
}

// touchBytes is not inlined, so that its loads survive although nothing uses their values. For the same reason a concurrent write is harmless.
//
//go:noinline
//go:norace
//go:nosplit
func touchBytes(start unsafe.Pointer, size uintptr) (sum byte) {
	for offset := uintptr(0); offset < size; offset += cacheLineSize {
		sum += *(*byte)(unsafe.Add(start, offset))
	}
	return sum + *(*byte)(unsafe.Add(start, size-1))
}
