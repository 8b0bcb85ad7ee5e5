package main

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// requestHugePages asks for transparent huge pages in the first byteCount bytes of the heap. With 12,000 replicas most cache misses are also TLB misses.
// The Go runtime has no such option, but it keeps and reuses the addresses of a freed allocation, and the advice stays with them.
func requestHugePages(byteCount int64) {
	// A kernel without huge pages refuses, and the node works as before.
	_ = unix.Madvise(make([]byte, byteCount), unix.MADV_HUGEPAGE)
	debug.FreeOSMemory()
}
