package engine

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/storage/table"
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
	writer, err := store.NewFlushWriter(dataBytes, len(tables) == 3)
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

func getPosition(version *Version) TablePosition {
	return version.GetReferences()[0].GetTablePosition()
}

func TestSteadyFlushesNeitherAllocateNorFree(t *testing.T) {
	runWithSpares(t, func(store *Store, disk *vfs.Memory, _ *int64) {
		flushTables(t, store, createEntries(largeEntryCount, 0))
		var versions []*Version
		var tables []map[string]string
		for seed := range uint64(30) {
			entries := createEntries(largeEntryCount+int(seed%5)*300, seed)
			versions, tables = append(versions, flushTables(t, store, entries)...), append(tables, entries)
			if len(versions) > 4 {
				requireNoError(t, compareVersion(versions[0], tables[0]))
				releaseAndWait(store, versions[0])
				versions, tables = versions[1:], tables[1:]
			}
		}
		allocatedBytes, liveBytes := disk.GetAllocatedBytes(), store.GetLiveBytes()
		if store.freedBytes.Load() != 0 || allocatedBytes > 2*liveBytes || allocatedBytes != store.GetAllocatedBytes() {
			t.Errorf("%d bytes were freed; the disk has %d bytes, the store counts %d, and %d are live",
				store.freedBytes.Load(), allocatedBytes, store.GetAllocatedBytes(), liveBytes)
		}
	})
}

// The pages of a dead table stay in the cache if its root was evicted first.
func TestTableAtAReusedPositionSharesNoCachedPage(t *testing.T) {
	runWithSpares(t, func(store *Store, _ *vfs.Memory, _ *int64) {
		first, second := createEntries(largeEntryCount, 1), createEntries(largeEntryCount-500, 2)
		dead := flushTables(t, store, first)[0]
		position, deadKey := getPosition(dead), store.findTables(dead.GetReferences(), 0)[0].getPageKey(table.Block{})
		requireNoError(t, compareVersion(dead, first))
		releaseAndWait(store, dead)
		added := flushTables(t, store, second)[0]
		addedKey := store.findTables(added.GetReferences(), 0)[0].getPageKey(table.Block{})
		if getPosition(added) != position || addedKey == deadKey {
			t.Errorf("position is %v and page key is %v, expected %v and another key", getPosition(added), addedKey, position)
		}
		requireNoError(t, compareVersion(added, second))
	})
}

func TestReferenceToADeadTableNeverFindsItsSuccessor(t *testing.T) {
	runWithSpares(t, func(store *Store, _ *vfs.Memory, _ *int64) {
		dead := flushTables(t, store, createEntries(largeEntryCount, 1))[0]
		releaseAndWait(store, dead)
		added := flushTables(t, store, createEntries(largeEntryCount-500, 2))[0]
		if getPosition(added) != getPosition(dead) {
			t.Fatalf("position is %v, expected %v", getPosition(added), getPosition(dead))
		}
		defer func() {
			if recover() == nil {
				t.Error("NewVersion accepted the reference to the dead table")
			}
		}()
		store.NewVersion(dead.GetReferences())
	})
}

func TestFlushLeavesHeldTablesAndOtherRolesAlone(t *testing.T) {
	runWithSpares(t, func(store *Store, _ *vfs.Memory, _ *int64) {
		large, small := createEntries(largeEntryCount, 1), createEntries(10, 2)
		versions := flushTables(t, store, small, large, small, large)
		deadPosition := getPosition(versions[1])
		releaseAndWait(store, versions[1], versions[3])
		if follower := flushTables(t, store, small, small, small)[0]; getPosition(follower).File == deadPosition.File {
			t.Errorf("a direct flush went into file %d, which has cached tables", deadPosition.File)
		}
		expected := TablePosition{deadPosition.File, roundUpToPage(deadPosition.Offset)}
		half := createEntries(largeEntryCount/2, 3)
		added := flushTables(t, store, half, half, half, half)
		if !slices.ContainsFunc(added, func(version *Version) bool { return getPosition(version) == expected }) {
			t.Errorf("no table is at %v", expected)
		}
		for _, version := range added {
			requireNoError(t, compareVersion(version, half))
		}
		requireNoError(t, errors.Join(compareVersion(versions[0], small), compareVersion(versions[2], small)))
	})
}

// createMarkedEntries returns values that are stored as they are, and the first of them.
func createMarkedEntries(count int, seed uint64) (entries map[string]string, marker []byte) {
	entries = map[string]string{}
	random := rand.NewChaCha8([32]byte{byte(seed)})
	for index := range count {
		value := make([]byte, 1000)
		_, _ = random.Read(value)
		entries[fmt.Sprintf("k%06d", index)] = string(value)
	}
	return entries, []byte(entries[fmt.Sprintf("k%06d", count/2)][100:200])
}

func isOnDisk(t *testing.T, disk *vfs.Memory, marker []byte) bool {
	return slices.ContainsFunc(disk.ListFiles(), func(file vfs.FileInfo) bool {
		data, err := vfs.ReadFile(disk, file.Name)
		requireNoError(t, err)
		return bytes.Contains(data, marker)
	})
}

func TestUnusableExtentIsFreedWithinMaxDeferral(t *testing.T) {
	for _, delay := range []time.Duration{0, sweepInterval - time.Second, sweepInterval + time.Second} {
		runWithSpares(t, func(store *Store, disk *vfs.Memory, _ *int64) {
			large, _ := createMarkedEntries(300, 1)
			small, marker := createMarkedEntries(20, 2)
			current := flushTables(t, store, large)
			versions := flushTables(t, store, large, small, large, large)
			flushFor := func(duration time.Duration) {
				for end := store.options.Scheduler.Now().Add(duration); store.options.Scheduler.Now().Before(end); {
					releaseAndWait(store, current...)
					current = flushTables(t, store, large)
				}
			}
			flushFor(delay)
			releaseAndWait(store, versions[1])
			if !isOnDisk(t, disk, marker) {
				t.Fatal("the dead table was freed at once")
			}
			if flushFor(maxDeferral - time.Second); isOnDisk(t, disk, marker) {
				t.Errorf("a table that died after %s is still on the disk", delay)
			}
			if store.freedBytes.Load() > 400<<10 {
				t.Errorf("%d bytes were freed, expected little more than that table", store.freedBytes.Load())
			}
			requireNoError(t, errors.Join(compareVersion(versions[0], large), compareVersion(versions[2], large)))
		})
	}
}

func TestEraseDeadExtents(t *testing.T) {
	runWithSpares(t, func(store *Store, disk *vfs.Memory, _ *int64) {
		live, _ := createMarkedEntries(300, 1)
		large, largeMarker := createMarkedEntries(300, 2)
		tiny, tinyMarker := createMarkedEntries(1, 3)
		versions := flushTables(t, store, live, tiny, live, large)
		releaseAndWait(store, versions[1], versions[3])
		if !isOnDisk(t, disk, largeMarker) || !isOnDisk(t, disk, tinyMarker) {
			t.Fatal("a dead table was freed at once")
		}
		requireNoError(t, store.EraseDeadExtents())
		crashed := disk.Clone()
		if crashed.Crash(); isOnDisk(t, crashed, largeMarker) || isOnDisk(t, crashed, tinyMarker) {
			t.Error("a dead table is on the disk after a power loss")
		}
		requireNoError(t, errors.Join(compareVersion(versions[0], live), compareVersion(versions[2], live)))
	})
}

func TestSpareFileIsRestoredAfterADeletionDuringAFlush(t *testing.T) {
	runWithSpares(t, func(store *Store, disk *vfs.Memory, _ *int64) {
		entries := createEntries(largeEntryCount, 1)
		versions := flushTables(t, store, entries, entries)
		releaseAndWait(store, versions[0])
		writer, err := store.NewFlushWriter(1000, false)
		requireNoError(t, err)
		file, checkDirectory := writer.file, func() error { return nil }
		reference, _, err := writer.AddTable(newEntryIterator(entries), 1, keyspace.Span{}, 0)
		requireNoError(t, errors.Join(err, disk.Remove(file.name), disk.Remove(store.getLinkPath(file))))
		requireNoError(t, errors.Join(store.RestoreFiles(checkDirectory), writer.Finish()))
		lists := [][]Reference{store.NewVersion([]Reference{reference}).GetReferences(), versions[1].GetReferences()}
		writer.Close()
		requireNoError(t, store.RestoreFiles(checkDirectory))
		crashed := disk.Clone()
		crashed.Crash()
		_, reopened, err := OpenStore(Options{FS: crashed, Directory: "hot", Scheduler: store.options.Scheduler}, lists)
		requireNoError(t, err)
		requireNoError(t, errors.Join(compareVersion(reopened[0], entries), compareVersion(reopened[1], entries)))
		if file.id != getPosition(versions[1]).File {
			t.Errorf("the flush wrote file %d, expected the spare file", file.id)
		}
	})
}

func TestDeferredFilesAreFreed(t *testing.T) {
	large := createEntries(largeEntryCount, 1)
	for name, wait := range map[string]func(store *Store, limit *int64){
		"when the limit falls": func(_ *Store, limit *int64) { *limit = 0 },
		"when flushes stop":    func(store *Store, _ *int64) { store.options.Scheduler.Sleep(maxFlushPause) },
	} {
		runWithSpares(t, func(store *Store, disk *vfs.Memory, limit *int64) {
			releaseAndWait(store, append(flushTables(t, store, large, large, large), flushTables(t, store, large, large)[0])...)
			// The page that a dead table shares with a live one does not count.
			if store.GetReleasedBytes() < 4*store.GetLiveBytes()-pageSize {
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

func TestFlushAvoidsAFileThatAnotherProcessChanged(t *testing.T) {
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
		writer, err := store.NewFlushWriter(50*int64(len(entries)), false)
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
				store.SetSpareLimit(func() int64 { return random.Int64N(1600 << 10) })
				var crashed *vfs.Memory
				var crashedLive []liveTable
				remainingCount := random.IntN(400)
				disk.SetFaults(vfs.Faults{Latency: time.Millisecond, ErrorRate: 0.01, BeforeOperation: func(vfs.Operation, string) error {
					if remainingCount--; remainingCount == -1 {
						crashed, crashedLive = disk.Clone(), slices.Clone(live)
					}
					return nil
				}})
				for crashed == nil {
					tables := []map[string]string{createEntries(1+random.IntN(1500), random.Uint64()), createEntries(1+random.IntN(200), random.Uint64())}
					overwrittenBytes := store.overwrittenBytes.Load()
					added, _ := tryFlushTables(store, tables...)
					if store.overwrittenBytes.Load() > overwrittenBytes {
						reuseCount++
					}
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
		t.Errorf("only %d flushes overwrote a dead extent", reuseCount)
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
