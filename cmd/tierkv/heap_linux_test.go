package main

import (
	"bytes"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

func measureResidentBytes(t *testing.T, region heapRegion) int {
	pages := make([]byte, int(region.byteCount)/os.Getpagesize())
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, region.address, region.byteCount, uintptr(unsafe.Pointer(&pages[0])))
	if errno != 0 {
		t.Skipf("mincore failed: %v", errno)
	}
	return bytes.Count(pages, []byte{1}) * os.Getpagesize()
}

func TestPopulatedGapsBetweenLiveObjectsAreReturned(t *testing.T) {
	// As in a node, the region must be at the start of the heap, which takes a new process.
	if os.Getenv("HEAP_TEST_CHILD") == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), "HEAP_TEST_CHILD=1", "GOMAXPROCS=4")
		if output, err := child.CombinedOutput(); err != nil {
			t.Errorf("%v: %s", err, output)
		}
		return
	}
	const regionBytes, objectBytes = 128 << 20, 8 << 10
	region := requestHugePages(regionBytes)
	region.adviseHugePages(false)
	var objects [][]byte
	for len(objects) == 0 || region.getOffset(objects[len(objects)-1]) < regionBytes {
		objects = append(objects, make([]byte, objectBytes))
	}
	for index := range objects {
		if objects[index][0], objects[index][objectBytes-1] = 1, 1; index%4 != 0 {
			objects[index] = nil
		}
	}
	debug.FreeOSMemory()
	expectedBytes := measureResidentBytes(t, region)
	region.populatePages(0, regionBytes)
	returnFreePages(region, regionBytes)
	if byteCount := measureResidentBytes(t, region); byteCount > expectedBytes+regionBytes/4 {
		t.Errorf("%d bytes are resident, expected about %d as before they were populated", byteCount, expectedBytes)
	}
	runtime.KeepAlive(objects)
}

func TestDiscardPagesKeepsTheRestOfTheLastPage(t *testing.T) {
	pageSize := unix.Getpagesize()
	memory, err := unix.Mmap(-1, 0, 2*pageSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		t.Fatal(err)
	}
	memory[pageSize+1] = 1
	if discardPages(memory[:pageSize+1]); memory[pageSize+1] != 1 {
		t.Error("the byte after the buffer was erased")
	}
	if err := unix.Munmap(memory); err != nil {
		t.Error(err)
	}
}
