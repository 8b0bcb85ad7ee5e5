package engine

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
)

// largeEntryCount entries of createEntries make a large table.
const largeEntryCount = 8000

// tryFlushTables is writeFile for a flush that may fail.
func tryFlushTables(store *Store, tables ...map[string]string) (versions []*Version, err error) {
	var dataBytes int64
	for _, entries := range tables {
		for key, value := range entries {
			dataBytes += int64(len(key) + len(value))
		}
	}
	writer, err := store.NewFlushWriter(dataBytes)
	if err != nil {
		return nil, err
	}
	defer writer.Close()
	references := make([]Reference, len(tables))
	for i, entries := range tables {
		writer.SetBypassesCache(len(entries)%2 == 0)
		if references[i], _, err = writer.AddTable(newEntryIterator(entries), 1, keyspace.Span{}, 0); err != nil {
			return nil, err
		}
	}
	if err := writer.Finish(); err != nil {
		return nil, err
	}
	for i := range references {
		versions = append(versions, store.NewVersion(references[i:i+1]))
	}
	return versions, nil
}

func flushTables(t *testing.T, store *Store, tables ...map[string]string) []*Version {
	t.Helper()
	versions, err := tryFlushTables(store, tables...)
	requireNoError(t, err)
	return versions
}

func releaseAndWait(store *Store, versions ...*Version) {
	for _, version := range versions {
		version.Release()
	}
	store.options.Scheduler.Sleep(2 * deferralCheckInterval)
}

func runWithSpares(t *testing.T, test func(store *Store, disk *vfs.Memory, limit *int64)) {
	runWithStore(t, func(store *Store, disk *vfs.Memory) {
		limit := int64(1 << 30)
		store.SetSpareLimit(func() int64 { return limit })
		test(store, disk, &limit)
	})
}

func getInodeNumber(t *testing.T, store *Store, version *Version) uint64 {
	status, err := store.options.FS.GetFileStatus("hot/" + version.GetReferences()[0].File.GetFileName())
	requireNoError(t, err)
	return status.InodeNumber
}

func TestFlushOverwritesTheSpareOfItsSize(t *testing.T) {
	for _, addedCount := range []int{-1500, 0, 1501} {
		runWithSpares(t, func(store *Store, disk *vfs.Memory, _ *int64) {
			larger, fitting := flushTables(t, store, createEntries(4*largeEntryCount, 1))[0], flushTables(t, store, createEntries(largeEntryCount, 2))[0]
			expectedNumber := getInodeNumber(t, store, fitting)
			releaseAndWait(store, larger, fitting)
			if store.GetReleasedBytes() != disk.GetAllocatedBytes() {
				t.Errorf("%d of the spares' %d bytes count as released", store.GetReleasedBytes(), disk.GetAllocatedBytes())
			}
			entries := createEntries(largeEntryCount+addedCount, 3)
			added := flushTables(t, store, entries)[0]
			if actual := getInodeNumber(t, store, added); actual != expectedNumber {
				t.Errorf("the flush wrote inode %d, expected %d", actual, expectedNumber)
			}
			if small := flushTables(t, store, createEntries(10, 4))[0]; len(store.deferredFiles) == 0 {
				t.Errorf("a table of %d bytes took the larger spare", small.GetReferences()[0].Bytes)
			}
			requireAllocatedBytes(t, store, disk, store.GetLiveBytes()+2*pageSize)
			requireNoError(t, compareVersion(added, entries))
		})
	}
}

func TestFileIsNoSpareWhileOneTableIsHeld(t *testing.T) {
	runWithSpares(t, func(store *Store, disk *vfs.Memory, _ *int64) {
		large, small := createEntries(largeEntryCount, 1), createEntries(10, 2)
		versions := flushTables(t, store, large, small)
		inodeNumber, allocatedBytes := getInodeNumber(t, store, versions[0]), disk.GetAllocatedBytes()
		if releaseAndWait(store, versions[0]); disk.GetAllocatedBytes() != allocatedBytes {
			t.Errorf("the file has %d of its %d bytes, expected no hole yet", disk.GetAllocatedBytes(), allocatedBytes)
		}
		flushTables(t, store, large)
		requireNoError(t, compareVersion(versions[1], small))
		releaseAndWait(store, versions[1])
		if actual := getInodeNumber(t, store, flushTables(t, store, large)[0]); actual != inodeNumber {
			t.Errorf("the flush wrote inode %d, expected %d", actual, inodeNumber)
		}
	})
}

func TestDeferredFilesAreFreed(t *testing.T) {
	large := createEntries(largeEntryCount, 1)
	for name, wait := range map[string]func(store *Store, limit *int64){
		"when the limit falls": func(_ *Store, limit *int64) { *limit = 0 },
		"when flushes stop":    func(store *Store, _ *int64) { store.options.Scheduler.Sleep(maxFlushPause) },
		"when no flush fits": func(store *Store, _ *int64) {
			for range maxDeferral / (maxFlushPause / 2) {
				store.options.Scheduler.Sleep(maxFlushPause / 2)
				flushTables(t, store, large)
			}
		},
	} {
		runWithSpares(t, func(store *Store, disk *vfs.Memory, limit *int64) {
			releaseAndWait(store, append(flushTables(t, store, large, large, large), flushTables(t, store, large, large)[0])...)
			if store.GetReleasedBytes() < 4*store.GetLiveBytes() {
				t.Fatalf("%s: only %d bytes were deferred", name, store.GetReleasedBytes())
			}
			wait(store, limit)
			releaseAndWait(store)
			if deadBytes := disk.GetAllocatedBytes() - store.GetLiveBytes(); store.GetReleasedBytes() != 0 || deadBytes > 16*pageSize {
				t.Errorf("%s: %d bytes count as released, and the disk has %d dead bytes", name, store.GetReleasedBytes(), deadBytes)
			}
		})
	}
}

func TestFlushAvoidsASpareThatAnotherProcessChanged(t *testing.T) {
	for name, change := range map[string]func(disk *vfs.Memory, fileName string) error{
		"deleted":   (*vfs.Memory).Remove,
		"truncated": func(disk *vfs.Memory, fileName string) error { _, err := disk.Create(fileName); return err },
		"replaced": func(disk *vfs.Memory, fileName string) error {
			data, err := vfs.ReadFile(disk, fileName)
			return errors.Join(err, vfs.ReplaceFile(disk, fileName, data))
		},
	} {
		runWithSpares(t, func(store *Store, disk *vfs.Memory, _ *int64) {
			entries := createEntries(largeEntryCount, 1)
			dead := flushTables(t, store, entries)[0]
			releaseAndWait(store, dead)
			requireNoError(t, change(disk, "hot/"+dead.GetReferences()[0].File.GetFileName()))
			added := flushTables(t, store, entries)[0]
			requireAllocatedBytes(t, store, disk, store.GetLiveBytes()+pageSize)
			if err := compareVersion(added, entries); err != nil || store.GetReleasedBytes() != 0 {
				t.Errorf("%s: error is %v, and %d bytes count as released", name, err, store.GetReleasedBytes())
			}
		})
	}
}

func TestTruncationOfAReusedFileFailsItsFlush(t *testing.T) {
	runWithSpares(t, func(store *Store, disk *vfs.Memory, _ *int64) {
		entries := createEntries(2*largeEntryCount, 1)
		releaseAndWait(store, flushTables(t, store, entries)...)
		writer, err := store.NewFlushWriter(50 * int64(len(entries)))
		requireNoError(t, err)
		_, _, err = writer.AddTable(newEntryIterator(createEntries(largeEntryCount, 2)), 1, keyspace.Span{}, 0)
		_, createErr := disk.Create(writer.file.name)
		requireNoError(t, errors.Join(err, createErr))
		if err := writer.Finish(); !errors.Is(err, ErrTruncated) {
			t.Errorf("error is %v, expected %v", err, ErrTruncated)
		}
		writer.Close()
		requireAllocatedBytes(t, store, disk, 0)
	})
}

// Each seed flushes, releases and loses power at random, also in the middle of a flush, on a disk that fails at times.
func TestReusedFilesSurviveFaults(t *testing.T) {
	type liveTable struct {
		version *Version
		entries map[string]string
	}
	reuseCount := 0
	for seed := range uint64(20) {
		requireNoError(t, sched.NewSimulation(seed).Run(func(main *sched.Process) {
			random, disk := rand.New(rand.NewPCG(seed, 1)), vfs.NewMemory(main)
			var live []liveTable
			for start := range 6 {
				var lists [][]Reference
				for _, table := range live {
					lists = append(lists, table.version.GetReferences())
				}
				disk.SetFaults(vfs.Faults{})
				store, versions, err := OpenStore(Options{FS: disk, Directory: "hot", Scheduler: main, BlockSize: 64}, lists)
				requireNoError(t, err)
				for i := range live {
					live[i].version = versions[i]
					if err := compareVersion(versions[i], live[i].entries); err != nil {
						t.Fatalf("seed %d, start %d: %v", seed, start, err)
					}
				}
				store.SetSpareLimit(func() int64 { return random.Int64N(400 << 10) })
				var crashed *vfs.Memory
				var crashedLive []liveTable
				remainingCount := random.IntN(400)
				disk.SetFaults(vfs.Faults{Latency: time.Millisecond, ErrorRate: 0.01, BeforeOperation: func(operation vfs.Operation, _ string) error {
					if operation == vfs.OperationRename {
						reuseCount++
					}
					if remainingCount--; remainingCount == -1 {
						crashed, crashedLive = disk.Clone(), slices.Clone(live)
					}
					return nil
				}})
				for crashed == nil {
					tables := []map[string]string{createEntries(1+random.IntN(400), random.Uint64()), createEntries(1+random.IntN(200), random.Uint64())}
					added, _ := tryFlushTables(store, tables...)
					for i := range added {
						live = append(live, liveTable{added[i], tables[i]})
					}
					for len(live) > 4 {
						index := random.IntN(3)
						live[index].version.Release()
						live = slices.Delete(live, index, index+1)
					}
					main.Sleep(reclaimDelay)
				}
				disk.SetFaults(vfs.Faults{})
				for _, table := range live {
					requireNoError(t, compareVersion(table.version, table.entries))
					table.version.Release()
				}
				if requireAllocatedBytes(t, store, disk, 0); store.GetReleasedBytes() != 0 || len(disk.ListFiles()) > 0 {
					t.Fatalf("seed %d: %d bytes count as released; files are %v", seed, store.GetReleasedBytes(), disk.ListFiles())
				}
				disk, live = crashed, crashedLive
				disk.Crash()
			}
		}))
	}
	if reuseCount < 100 {
		t.Errorf("only %d flushes reused a file", reuseCount)
	}
}

// The latency stands for the wait for a processor on a saturated node.
func TestUrgentReclaimHasNoSerialPhase(t *testing.T) {
	const fileCount, latency = 30, 20 * time.Millisecond
	runWithStore(t, func(store *Store, disk *vfs.Memory) {
		var versions []*Version
		for range fileCount {
			versions = append(versions, writeFile(t, store, createEntries(10, 1))...)
		}
		releaseAndWait(store)
		store.SetUrgentBytes(store.GetLiveBytes() / 2)
		disk.SetFaults(vfs.Faults{Latency: latency})
		for _, version := range versions {
			version.Release()
		}
		if store.options.Scheduler.Sleep(reclaimDelay + 5*latency); store.GetAllocatedBytes() > 0 {
			t.Errorf("%d bytes of dead files remain after %s", store.GetAllocatedBytes(), reclaimDelay+5*latency)
		}
	})
}
