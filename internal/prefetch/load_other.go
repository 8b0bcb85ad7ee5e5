//go:build !amd64

package prefetch

import "unsafe"

// loadBytes is not inlined, so that its loads survive although nothing uses their values. For the same reason a concurrent write is harmless.
//
//go:noinline
//go:norace
//go:nosplit
func loadBytes(start unsafe.Pointer, size uintptr) (sum byte) {
	for offset := uintptr(0); offset < size; offset += cacheLineSize {
		sum += *(*byte)(unsafe.Add(start, offset))
	}
	return sum + *(*byte)(unsafe.Add(start, size-1))
}

func acquireBytes(start unsafe.Pointer, size uintptr) { loadBytes(start, size) }
