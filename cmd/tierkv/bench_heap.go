package main

import "strings"

// generatorHeapBytesPerRate is the heap, for each put per second, that holds a backlog of a few seconds.
const generatorHeapBytesPerRate = 4 << 10

// reserveGeneratorHeap maps the heap of a load generator in advance, and returns a ballast that the caller must keep.
// In a virtual machine, the page faults of a growing backlog slow the generator and so prolong that backlog.
func reserveGeneratorHeap(peakRate int) *strings.Builder {
	heapBytes := min(int64(peakRate+1)*generatorHeapBytesPerRate, measureMemory()/4)
	// Unlike make, Grow never writes the memory.
	ballast := new(strings.Builder)
	ballast.Grow(int(heapBytes / 4))
	go requestHugePages(heapBytes).populatePages(0, heapBytes)
	return ballast
}
