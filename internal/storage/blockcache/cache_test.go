package blockcache

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
)

const testLimit = 256 << 10

func getTestKey(index int) Key {
	return Key{Object: [24]byte{byte(index / 100)}, Offset: int64(index % 100)}
}

func getTestValue(index int) []byte {
	return bytes.Repeat([]byte{byte(index), byte(index >> 8)}, 100+index*37%900)
}

func openCache(t *testing.T, fs vfs.FS, scheduler sched.Scheduler) *Cache {
	t.Helper()
	cache, err := Open(Options{FS: fs, Directory: "cache", Scheduler: scheduler, Limit: testLimit, OnError: func(error) {}})
	if err != nil {
		t.Fatal(err)
	}
	return cache
}

// checkGet reports whether the key is cached, and fails the test on a wrong value.
func checkGet(t *testing.T, cache *Cache, index int) bool {
	t.Helper()
	value, isFound := cache.Get(getTestKey(index))
	if isFound && !bytes.Equal(value, getTestValue(index)) {
		t.Errorf("key %d has a wrong value of %d bytes", index, len(value))
	}
	return isFound
}

func runSimulated(t *testing.T, seed uint64, test func(process *sched.Process, fs *vfs.Memory)) {
	t.Helper()
	if err := sched.NewSimulation(seed).Run(func(process *sched.Process) { test(process, vfs.NewMemory(process)) }); err != nil {
		t.Fatalf("seed %d: %v", seed, err)
	}
}

func TestRecordsAndRemovalsSurviveRestart(t *testing.T) {
	runSimulated(t, 1, func(process *sched.Process, fs *vfs.Memory) {
		cache := openCache(t, fs, process)
		for i := range 150 {
			cache.Put(getTestKey(i), getTestValue(i))
		}
		cache.RemoveExtent(getTestKey(10), 20)
		if err := vfs.ReplaceFile(fs, "cache/foreign", []byte("x")); err != nil {
			t.Fatal(err)
		}
		for _, current := range []*Cache{cache, openCache(t, fs, process)} {
			for i := range 150 {
				if isExpected := i < 10 || i >= 30; checkGet(t, current, i) != isExpected {
					t.Fatalf("key %d: expected cached = %t", i, isExpected)
				}
			}
		}
		if actual, reported := fs.GetAllocatedBytes(), cache.GetAllocatedBytes(); actual != reported {
			t.Errorf("the disk holds %d bytes and the cache reports %d", actual, reported)
		}
	})
}

func TestHitRecordsOutliveNewerRecords(t *testing.T) {
	runSimulated(t, 1, func(process *sched.Process, fs *vfs.Memory) {
		cache := openCache(t, fs, process)
		for i := range 3000 {
			cache.Put(getTestKey(i), getTestValue(i))
			if i%10 == 9 && (!checkGet(t, cache, 0) || !cache.Refresh(getTestKey(1))) {
				t.Fatalf("a hit record was evicted after %d puts", i)
			}
		}
		if cache.Contains(getTestKey(2)) || cache.GetAllocatedBytes() < testLimit*9/10 {
			t.Errorf("an unused record survived, or only %d bytes are in use", cache.GetAllocatedBytes())
		}
		cache.SetLimit(0)
		if cache.Put(getTestKey(5), nil); cache.Contains(getTestKey(5)) || fs.GetAllocatedBytes() != 0 {
			t.Errorf("a cache with limit 0 holds a record or %d bytes", fs.GetAllocatedBytes())
		}
	})
}

func TestFaultsCauseMissesButNoWrongValuesOrExcessSpace(t *testing.T) {
	for seed := range uint64(10) {
		runSimulated(t, seed, func(process *sched.Process, fs *vfs.Memory) {
			random, hitCount := process.Random(), 0
			for range 6 {
				cache := openCache(t, fs, process)
				fs.SetFaults(vfs.Faults{Latency: time.Millisecond, ErrorRate: 0.02})
				_ = sched.RunParallel(process, 1000, 8, func(int) error {
					if index := random.IntN(500); checkGet(t, cache, index) {
						hitCount++
					} else {
						cache.Put(getTestKey(index), getTestValue(index))
					}
					if allocated := fs.GetAllocatedBytes(); allocated > testLimit {
						t.Fatalf("seed %d: %d bytes are allocated, above the limit of %d", seed, allocated, testLimit)
					}
					return nil
				})
				fs.SetFaults(vfs.Faults{})
				damageDisk(t, fs, random)
			}
			if hitCount < 1000 {
				t.Errorf("seed %d: only %d of 6000 reads hit", seed, hitCount)
			}
		})
	}
}

func damageDisk(t *testing.T, fs *vfs.Memory, random *rand.Rand) {
	if random.IntN(2) == 0 {
		fs.Crash()
	}
	for _, file := range fs.ListFiles() {
		if file.Size > 0 && random.IntN(2) == 0 {
			if err := fs.FlipBit(file.Name, random.Int64N(8*file.Size)); err != nil {
				t.Fatal(err)
			}
		}
	}
}

func TestConcurrentUseOnRealDisk(t *testing.T) {
	fs, err := vfs.OpenOS(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer fs.Close()
	scheduler := sched.NewReal()
	defer scheduler.Stop()
	cache := openCache(t, fs, scheduler)
	defer cache.SetLimit(0)
	_ = sched.RunParallel(scheduler, 10_000, 8, func(i int) error {
		if index := i * i % 701; !checkGet(t, cache, index) {
			cache.Put(getTestKey(index), getTestValue(index))
		} else if i%50 == 0 {
			cache.RemoveExtent(getTestKey(index), 5)
		}
		return nil
	})
	if allocated := cache.GetAllocatedBytes(); allocated == 0 || allocated > testLimit {
		t.Errorf("%d bytes are allocated, expected 1 to %d", allocated, testLimit)
	}
}

func FuzzLoadSegment(f *testing.F) {
	f.Add(append(encodeRecord(nil, getTestKey(1), []byte("first")), encodeRecord(nil, getTestKey(2), nil)...))
	f.Fuzz(func(t *testing.T, data []byte) {
		runSimulated(t, 1, func(process *sched.Process, fs *vfs.Memory) {
			_ = fs.CreateDirectory("cache")
			if err := vfs.ReplaceFile(fs, getSegmentName("cache", 0), data); err != nil {
				t.Fatal(err)
			}
			cache := openCache(t, fs, process)
			for _, key := range []Key{getTestKey(1), getTestKey(2)} {
				if value, isFound := cache.Get(key); isFound && !bytes.Contains(data, encodeRecord(nil, key, value)) {
					t.Errorf("key %v has value %q, which no record in the file holds", key, value)
				}
			}
		})
	})
}

func TestFullCacheStoresOnlyKeysOfferedTwice(t *testing.T) {
	runSimulated(t, 1, func(process *sched.Process, fs *vfs.Memory) {
		cache := openCache(t, fs, process)
		for i := range 2000 {
			cache.Offer(getTestKey(i), getTestValue(i))
		}
		if !cache.Contains(getTestKey(0)) || cache.Contains(getTestKey(1999)) {
			t.Error("keys that were offered once displaced earlier ones")
		}
		if cache.Offer(getTestKey(1999), getTestValue(1999)); !checkGet(t, cache, 1999) {
			t.Error("a key that was offered twice is not cached")
		}
	})
}

func TestOpenNeedsNoSpaceForDirectory(t *testing.T) {
	err := sched.NewSimulation(1).Run(func(p *sched.Process) {
		disk := vfs.NewMemory(p)
		disk.SetFaults(vfs.Faults{BeforeOperation: func(operation vfs.Operation, _ string) error {
			if operation == vfs.OperationCreate {
				return vfs.ErrNoSpace
			}
			return nil
		}})
		cache := openCache(t, disk, p)
		disk.SetFaults(vfs.Faults{})
		if cache.Put(getTestKey(1), getTestValue(1)); !checkGet(t, cache, 1) {
			t.Error("the cache stored nothing after space had returned")
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}
