package main

import (
	"fmt"
	"os"
	"runtime/debug"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// heapRegion is an interval of addresses that the heap uses first. It holds no pointer, so the runtime is free to reuse them.
type heapRegion struct{ address, byteCount uintptr }

// requestHugePages asks for transparent huge pages in the first byteCount bytes of the heap. With 12,000 replicas most cache misses are also TLB misses.
// The Go runtime has no such option, but it keeps and reuses the addresses of a freed allocation, and the advice stays with them.
func requestHugePages(byteCount int64) heapRegion {
	// Grow does not zero the memory. If any page of it was used before, make would write all of it, which takes many seconds.
	var allocation strings.Builder
	allocation.Grow(int(byteCount))
	allocation.WriteByte(0)
	region := heapRegion{uintptr(unsafe.Pointer(unsafe.StringData(allocation.String()))), uintptr(byteCount)}
	allocation.Reset()
	region.adviseHugePages(true)
	debug.FreeOSMemory()
	return region
}

func (r heapRegion) adviseHugePages(isEnabled bool) {
	advice := uintptr(unix.MADV_NOHUGEPAGE)
	if isEnabled {
		advice = unix.MADV_HUGEPAGE
	}
	// A kernel without huge pages refuses, and the node works as before.
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, r.address, r.byteCount, advice)
}

// populatePages maps the pages between two offsets without changing their contents. Kernels before 5.14 refuse, and map them on first use.
func (r heapRegion) populatePages(start, end int64) {
	// Each call holds the address space's lock, for which the runtime's own mapping calls would wait.
	const stepBytes = 2 << 20
	for offset := uintptr(start) &^ (stepBytes - 1); offset+stepBytes <= min(uintptr(end), r.byteCount); offset += stepBytes {
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, r.address+offset, stepBytes, unix.MADV_POPULATE_WRITE)
	}
}

// getOffset returns the position of buffer relative to the start of the region.
func (r heapRegion) getOffset(buffer []byte) int64 {
	return int64(uintptr(unsafe.Pointer(unsafe.SliceData(buffer)))) - int64(r.address)
}

// discardPages unmaps a page-aligned buffer of zeros. The kernel rounds the length up, which would erase the next
// objects on a machine whose pages are larger than the runtime's.
func discardPages(buffer []byte) {
	_ = unix.Madvise(buffer[:len(buffer)-len(buffer)%unix.Getpagesize()], unix.MADV_DONTNEED)
}

// measureResidentSize returns zero if the size is unknown.
func measureResidentSize() int64 {
	var virtualPageCount, residentPageCount int64
	statistics, _ := os.ReadFile("/proc/self/statm")
	_, _ = fmt.Sscan(string(statistics), &virtualPageCount, &residentPageCount)
	return residentPageCount * int64(unix.Getpagesize())
}
