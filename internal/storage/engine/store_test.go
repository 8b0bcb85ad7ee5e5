package engine

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/storage/table"
)

var requireNoError = testcheck.RequireNoError

// runWithStore runs test in a simulation, with an empty Store on a memory disk.
func runWithStore(t *testing.T, test func(store *Store, disk *vfs.Memory)) {
	requireNoError(t, sched.NewSimulation(1).Run(func(process *sched.Process) {
		disk := vfs.NewMemory(process)
		store, _, err := OpenStore(Options{FS: disk, Directory: "hot", Scheduler: process}, nil)
		requireNoError(t, err)
		test(store, disk)
	}))
}

// createEntries returns count entries of about 50 stored bytes each. The seed selects their values.
func createEntries(count int, seed uint64) map[string]string {
	random, entries := rand.New(rand.NewPCG(seed, 0)), map[string]string{}
	for i := range count {
		entries[fmt.Sprintf("%05d", i)] = fmt.Sprintf("%x%x%x", random.Uint64(), random.Uint64(), random.Uint64())
	}
	return entries
}

func newEntryIterator(entries map[string]string) table.Iterator {
	memtable := NewMemtable(1)
	for key, value := range entries {
		writeEntry(memtable, key, value)
	}
	return memtable.Snapshot().NewIterator(keyspace.Span{}, table.Forward)
}

// writeFile packs one table per map into a file, and returns one Version per table.
func writeFile(t testing.TB, store *Store, tables ...map[string]string) (versions []*Version) {
	writer, err := store.NewFileWriter()
	requireNoError(t, err)
	defer writer.Close()
	for _, entries := range tables {
		reference, _, err := writer.AddTable(newEntryIterator(entries), 1, keyspace.Span{}, 0)
		requireNoError(t, err)
		versions = append(versions, store.NewVersion([]Reference{reference}))
	}
	requireNoError(t, writer.Finish())
	return versions
}

func compareVersion(version *Version, expected map[string]string) error {
	return compareIterator(version.NewIterator(keyspace.Span{}, table.Forward), expected, keyspace.Span{}, table.Forward)
}

// requireAllocatedBytes waits for the reclaim task, and checks the Store's count against the disk and against maxBytes.
func requireAllocatedBytes(t *testing.T, store *Store, disk *vfs.Memory, maxBytes int64) {
	t.Helper()
	store.options.Scheduler.Sleep(time.Minute)
	if actual := disk.GetAllocatedBytes(); actual != store.GetAllocatedBytes() || actual > maxBytes {
		t.Fatalf("disk has %d bytes and the store counts %d, expected at most %d", actual, store.GetAllocatedBytes(), maxBytes)
	}
}

func TestReleaseFreesOnlyDeadExtents(t *testing.T) {
	runWithStore(t, func(store *Store, disk *vfs.Memory) {
		random := rand.New(rand.NewPCG(1, 0))
		var tables []map[string]string
		for i := range 30 {
			tables = append(tables, createEntries(1+random.IntN(1+20*i), uint64(i)))
		}
		versions := writeFile(t, store, tables...)
		order := random.Perm(len(tables))
		for i, released := range order {
			versions[released].Release()
			requireAllocatedBytes(t, store, disk, store.GetLiveBytes()+int64(len(order)-i-1)*3*pageSize)
			for _, live := range order[i+1:] {
				requireNoError(t, compareVersion(versions[live], tables[live]))
			}
		}
		if files := disk.ListFiles(); len(files) != 0 || store.pages.GetAllocatedBytes() != 0 || len(store.openFiles.entries) != 0 {
			t.Fatalf("after the last release: files %v, %d metadata bytes, %d descriptors", files, store.pages.GetAllocatedBytes(), len(store.openFiles.entries))
		}
	})
}

func TestSharedTableOutlivesOneHolder(t *testing.T) {
	runWithStore(t, func(store *Store, disk *vfs.Memory) {
		parent := writeFile(t, store, map[string]string{"a": "1", "z": tombstone})[0]
		child := store.NewVersion(ClipReferences(parent.GetReferences(), keyspace.Span{Start: "m"}))
		parent.Release()
		reader := child.Acquire()
		child.Release()
		requireAllocatedBytes(t, store, disk, pageSize)
		for key, expected := range map[string]table.Presence{"a": table.Absent, "y": table.Absent, "z": table.Deleted} {
			if _, presence, err := reader.Get([]byte(key)); presence != expected || err != nil {
				t.Fatalf("Get(%q) returned %d, %v; expected %d", key, presence, err, expected)
			}
		}
		reader.Release()
		requireAllocatedBytes(t, store, disk, 0)
	})
}

func TestOpenStoreFreesUnreferencedData(t *testing.T) {
	runWithStore(t, func(store *Store, disk *vfs.Memory) {
		entries := createEntries(1000, 1)
		kept := writeFile(t, store, entries, entries, entries)[1].GetReferences()
		writeFile(t, store, entries)
		disk = disk.Clone()
		disk.Crash()
		store, versions, err := OpenStore(Options{FS: disk, Directory: "hot", Scheduler: store.options.Scheduler}, [][]Reference{kept, nil, kept})
		requireNoError(t, err)
		requireAllocatedBytes(t, store, disk, kept[0].Info.Size+3*pageSize)
		writeFile(t, store, createEntries(10, 2))
		versions[0].Release()
		requireAllocatedBytes(t, store, disk, kept[0].Info.Size+4*pageSize)
		requireNoError(t, compareVersion(versions[2], entries))
	})
}

func TestDamageIsReportedAsCorruption(t *testing.T) {
	runWithStore(t, func(store *Store, disk *vfs.Memory) {
		references := writeFile(t, store, createEntries(10, 1))[0].GetReferences()
		file := disk.ListFiles()[0]
		for name, damage := range map[string]func(*vfs.Memory) error{
			"block":     func(disk *vfs.Memory) error { return disk.FlipBit(file.Name, 80) },
			"metadata":  func(disk *vfs.Memory) error { return disk.FlipBit(file.Name, 8*file.Size-1) },
			"removed":   func(disk *vfs.Memory) error { return errors.Join(disk.RemoveAll("hot"), disk.RemoveAll("hot-links")) },
			"truncated": func(disk *vfs.Memory) error { _, err := disk.Create(file.Name); return err },
		} {
			damaged := disk.Clone()
			requireNoError(t, damage(damaged))
			reopened, versions, err := OpenStore(Options{FS: damaged, Directory: "hot", Scheduler: store.options.Scheduler}, [][]Reference{references})
			errs := []error{err}
			if err == nil {
				_, _, err = versions[0].Get([]byte("00001"))
				errs = []error{err, compareVersion(versions[0], nil), reopened.VerifyTable(references[0])}
			}
			if slices.ContainsFunc(errs, func(err error) bool { return !errors.Is(err, codec.ErrCorrupt) }) {
				t.Errorf("%s: errors are %v", name, errs)
			}
		}
	})
}

func TestImportTableVerifiesItsSource(t *testing.T) {
	runWithStore(t, func(store *Store, _ *vfs.Memory) {
		entries := createEntries(8000, 1)
		source := writeFile(t, store, entries, entries)[1].GetReferences()[0]
		data := make([]byte, source.Info.Size)
		requireNoError(t, errors.Join(store.ReadTable(source, data[:100], 0), store.ReadTable(source, data[100:], 100)))
		if err := store.ReadTable(source, data, 1); err == nil {
			t.Fatal("ReadTable read past the table")
		}
		damaged := bytes.Clone(data)
		damaged[len(data)/2] ^= 1

		writer, err := store.NewFileWriter()
		requireNoError(t, err)
		defer writer.Close()
		for expected, input := range map[error][]byte{codec.ErrCorrupt: damaged, io.EOF: data[:len(data)-1]} {
			if _, err := writer.ImportTable(source, bytes.NewReader(input)); !errors.Is(err, expected) {
				t.Fatalf("error is %v, expected %v", err, expected)
			}
		}
		imported, err := writer.ImportTable(source, bytes.NewReader(data))
		requireNoError(t, errors.Join(err, writer.Finish()))
		requireNoError(t, compareVersion(store.NewVersion([]Reference{imported}), entries))
	})
}

func TestFullDiskFailsTheWriterAndLeaksNothing(t *testing.T) {
	runWithStore(t, func(store *Store, disk *vfs.Memory) {
		disk.SetFaults(vfs.Faults{Capacity: writeBufferSize + 10*pageSize})
		for _, entryCount := range []int{8000, 20000} {
			writer, err := store.NewFileWriter()
			requireNoError(t, err)
			if _, _, err = writer.AddTable(newEntryIterator(createEntries(entryCount, 1)), 1, keyspace.Span{}, 0); err == nil {
				err = writer.Finish()
			}
			if !errors.Is(err, vfs.ErrNoSpace) {
				t.Fatalf("%d entries: error is %v", entryCount, err)
			}
			writer.Close()
			requireAllocatedBytes(t, store, disk, 0)
		}
	})
}

func TestReclaimRetriesAfterErrors(t *testing.T) {
	runWithStore(t, func(store *Store, disk *vfs.Memory) {
		entries := createEntries(1000, 1)
		released := []*Version{writeFile(t, store, entries, entries)[0], writeFile(t, store, entries)[0]}
		allocatedBytes := store.GetAllocatedBytes()
		disk.SetFaults(vfs.Faults{ErrorRate: 1})
		for _, version := range released {
			version.Release()
		}
		requireAllocatedBytes(t, store, disk, allocatedBytes)
		disk.SetFaults(vfs.Faults{})
		requireAllocatedBytes(t, store, disk, store.GetLiveBytes()+2*pageSize)
	})
}

func TestReclaimPausesAfterLargeFilesWithinItsBudget(t *testing.T) {
	const fileCount = 4
	for _, test := range []struct {
		entryCount int
		latency    time.Duration
		isPaced    bool
	}{{100, time.Millisecond, false}, {40_000, time.Millisecond, true}, {40_000, time.Second, false}} {
		runWithStore(t, func(store *Store, disk *vfs.Memory) {
			var versions []*Version
			for range fileCount {
				versions = append(versions, writeFile(t, store, createEntries(test.entryCount, 1))...)
			}
			scheduler := store.options.Scheduler
			scheduler.Sleep(time.Minute)
			disk.SetFaults(vfs.Faults{Latency: test.latency})
			startTime := scheduler.Now()
			for _, version := range versions {
				version.Release()
			}
			for store.GetAllocatedBytes() > 0 {
				scheduler.Sleep(test.latency / 10)
			}
			// Each file has two names, and an operation takes at most twice the latency.
			elapsed, maxRemovalTime := scheduler.Now().Sub(startTime)-reclaimDelay, 2*2*fileCount*test.latency
			if isPaced := elapsed > maxRemovalTime; isPaced != test.isPaced {
				t.Errorf("freeing %d files took %s with %+v", fileCount, elapsed, test)
			}
		})
	}
}

func TestFindMiddleKey(t *testing.T) {
	runWithStore(t, func(store *Store, _ *vfs.Memory) {
		versions := writeFile(t, store, createEntries(2000, 1), createEntries(10000, 2))
		version := store.NewVersion(slices.Concat(versions[0].GetReferences(), versions[1].GetReferences()))
		for span, expected := range map[keyspace.Span]keyspace.Span{{}: {Start: "03800", End: "04200"}, {Start: "06000"}: {Start: "07800", End: "08200"}} {
			if key, _ := version.FindMiddleKey(span); !expected.ContainsKey(key) {
				t.Errorf("middle key of %s is %q, expected one in %s", span, key, expected)
			}
		}
		if key, isFound := version.FindMiddleKey(keyspace.Span{Start: "09999"}); isFound {
			t.Errorf("a span with one key has the middle key %q", key)
		}
	})
}

func TestConcurrentUseWithSmallCaches(t *testing.T) {
	store := openDiskStore(t, Options{MaxOpenFiles: 2, MetadataCacheBytes: 2000})
	entries := createEntries(300, 1)
	keys := slices.Sorted(maps.Keys(entries))
	var shared []*Version
	for range 6 {
		shared = append(shared, writeFile(t, store, entries)...)
	}
	var tasks sync.WaitGroup
	for task := range 4 {
		tasks.Go(func() {
			for i := range 2000 {
				version, key := store.NewVersion(shared[(i/3+task)%len(shared)].GetReferences()), keys[i%len(keys)]
				if value, _, err := version.Get([]byte(key)); err != nil || string(value) != entries[key] {
					t.Errorf("Get(%q) returned %q, %v", key, value, err)
				}
				version.Release()
			}
		})
	}
	for range 5 {
		versions := writeFile(t, store, entries, entries)
		versions[0].Release()
		requireNoError(t, compareVersion(versions[1], entries))
	}
	tasks.Wait()
	store.openFiles.mutex.Lock()
	defer store.openFiles.mutex.Unlock()
	if fileCount, usedBytes := len(store.openFiles.entries), store.pages.GetAllocatedBytes(); fileCount > 2 || usedBytes > 2000 {
		t.Fatalf("caches hold %d descriptors and %d bytes", fileCount, usedBytes)
	}
}

// openDiskStore returns a Store in a temporary directory, with real goroutines.
func openDiskStore(t testing.TB, options Options) *Store {
	disk, err := vfs.OpenOS(t.TempDir())
	requireNoError(t, err)
	scheduler := sched.NewReal()
	t.Cleanup(func() {
		scheduler.Stop()
		requireNoError(t, disk.Close())
	})
	options.FS, options.Directory, options.Scheduler = disk, "hot", scheduler
	store, _, err := OpenStore(options, nil)
	requireNoError(t, err)
	return store
}

// The latency stands for the wait for a processor on a saturated node.
func TestReclaimKeepsUpWithSlowCalls(t *testing.T) {
	const fileCount, latency = 500, 20 * time.Millisecond
	runWithStore(t, func(store *Store, disk *vfs.Memory) {
		var versions []*Version
		for range fileCount {
			versions = append(versions, writeFile(t, store, createEntries(10, 1))...)
		}
		disk.SetFaults(vfs.Faults{Latency: latency})
		for _, version := range versions {
			version.Release()
		}
		if store.options.Scheduler.Sleep(2 * maxSerialDuration); store.GetAllocatedBytes() > 0 {
			t.Errorf("%d bytes of dead files remain after %s", store.GetAllocatedBytes(), 2*maxSerialDuration)
		}
	})
}

func TestLastReleaseThroughAShortenedVersionFreesAllTables(t *testing.T) {
	runWithStore(t, func(store *Store, disk *vfs.Memory) {
		version := writeFile(t, store, createEntries(100, 1))[0]
		shortened := version.Acquire().OmitOldest(1)
		version.Release()
		shortened.Release()
		requireAllocatedBytes(t, store, disk, 0)
	})
}
