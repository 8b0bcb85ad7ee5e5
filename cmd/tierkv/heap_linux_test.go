package main

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"runtime/debug"
	"strings"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/curlew-grid/tierkv/internal/platform/parallelism"
)

func measureResidentBytes(t *testing.T, region heapRegion) int {
	pages := make([]byte, int(region.byteCount)/os.Getpagesize())
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, region.address, region.byteCount, uintptr(unsafe.Pointer(&pages[0])))
	if errno != 0 {
		t.Skipf("mincore failed: %v", errno)
	}
	return bytes.Count(pages, []byte{1}) * os.Getpagesize()
}

// runInChild repeats the test in a new process with that GOMAXPROCS. In that process, it returns false.
func runInChild(t *testing.T, processorCount string) bool {
	if os.Getenv("HEAP_TEST_CHILD") != "" {
		return false
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), "HEAP_TEST_CHILD=1", "GOMAXPROCS="+processorCount)
	if output, err := child.CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, output)
	}
	return true
}

func TestMemoryLimitBoundsTheCores(t *testing.T) {
	if runInChild(t, "") {
		return
	}
	runtime.GOMAXPROCS(32)
	if startHeapManager(t.Context(), 256<<20); parallelism.GetCoreCount() != 8 {
		t.Errorf("the process uses %d cores, expected 8", parallelism.GetCoreCount())
	}
}

// isAdvisedHuge reports whether the mapping at the start of region has MADV_HUGEPAGE.
func isAdvisedHuge(t *testing.T, region heapRegion) bool {
	mappings, err := os.ReadFile("/proc/self/smaps")
	_, mapping, _ := strings.Cut(string(mappings), fmt.Sprintf("\n%08x-", region.address))
	flags := regexp.MustCompile("VmFlags:.*").FindString(mapping)
	if err != nil || !strings.Contains(flags, " hg") && !strings.Contains(flags, " nh") {
		t.Skipf("the kernel has no huge pages: the flags are %q, and the error is %v", flags, err)
	}
	return strings.Contains(flags, " hg")
}

func TestPopulationAndHugePagesEndAtTheResidentLimit(t *testing.T) {
	const softLimit, stepBytes = 64 << 20, 2 << 20
	memory, err := unix.Mmap(-1, 0, softLimit+2*stepBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = unix.Munmap(memory) }()
	region := heapRegion{uintptr(unsafe.Pointer(&memory[stepBytes])) &^ (stepBytes - 1), softLimit}
	var populatedBytes int64
	for _, step := range []struct {
		spareBytes, populatedBytes int64
		isHuge                     bool
	}{{8 << 20, 8 << 20, true}, {-1 << 20, 8 << 20, true}, {-2 << 20, 8 << 20, false}, {4 << 20, 12 << 20, true}} {
		populatedBytes = populateHeap(region, heapSizes{}, populatedBytes, softLimit, step.spareBytes)
		isHuge, residentBytes := isAdvisedHuge(t, region), int64(measureResidentBytes(t, region))
		if populatedBytes != step.populatedBytes || residentBytes > step.populatedBytes || isHuge != step.isHuge {
			t.Errorf("%+v populated %d bytes, with %d resident and isHuge %t", step, populatedBytes, residentBytes, isHuge)
		}
	}
}

func TestPopulatedGapsBetweenLiveObjectsAreReturned(t *testing.T) {
	// As in a node, the region must be at the start of the heap, which takes a new process.
	if runInChild(t, "4") {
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
