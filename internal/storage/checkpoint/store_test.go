package checkpoint

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
)

const testSegmentSize = 4096

var requireNoError = testcheck.RequireNoError

func openStore(disk vfs.FS, scheduler sched.Scheduler) (*Store, map[string][]byte, error) {
	return Open(Options{FS: disk, Directory: "checkpoint", Scheduler: scheduler, SegmentSize: testSegmentSize})
}

// newChanges favours low key numbers, so that the others live long enough to be compacted.
func newChanges(random *rand.Rand, prefix string) []Change {
	changes := make([]Change, 1+random.IntN(3))
	for i := range changes {
		changes[i].Key = fmt.Sprint(prefix, random.IntN(1+random.IntN(12)))
		if random.IntN(5) > 0 {
			changes[i].Value = bytes.Repeat([]byte{byte(random.Uint32())}, random.IntN(4)*150)
		}
	}
	return changes
}

func applyChanges(values map[string][]byte, changes []Change) map[string][]byte {
	result := map[string][]byte{}
	maps.Copy(result, values)
	for _, change := range changes {
		if result[change.Key] = change.Value; change.Value == nil {
			delete(result, change.Key)
		}
	}
	return result
}

// committer changes the keys with one prefix, one commit at a time.
type committer struct {
	prefix              string
	committed, proposed map[string][]byte
}

func (c *committer) verifyRecovered(t *testing.T, values map[string][]byte) {
	own := maps.Clone(values)
	maps.DeleteFunc(own, func(key string, _ []byte) bool { return key[:1] != c.prefix })
	if !maps.EqualFunc(own, c.committed, bytes.Equal) && !maps.EqualFunc(own, c.proposed, bytes.Equal) {
		t.Fatalf("the keys with prefix %q match neither the last commit nor the one in progress", c.prefix)
	}
	c.committed, c.proposed = own, own
}

func (c *committer) runCommits(t *testing.T, store *Store, random *rand.Rand) {
	for {
		changes := newChanges(random, c.prefix)
		c.proposed = applyChanges(c.committed, changes)
		requireNoError(t, store.Commit(changes))
		c.committed = c.proposed
	}
}

func TestCommitsAreAtomicAndDurableDuringCompaction(t *testing.T) {
	for seed := range uint64(25) {
		requireNoError(t, sched.NewSimulation(seed).Run(func(p *sched.Process) {
			disk, committers := vfs.NewMemory(p), []*committer{{prefix: "a"}, {prefix: "b"}, {prefix: "c"}}
			disk.SetFaults(vfs.Faults{Latency: 100 * time.Microsecond, SyncLatency: time.Millisecond})
			for range 30 {
				process := p.GetSimulation().NewProcess("store")
				process.Go(func() {
					store, values, err := openStore(disk, process)
					requireNoError(t, err)
					for _, c := range committers {
						c.verifyRecovered(t, values)
						process.Go(func() { c.runCommits(t, store, process.Random()) })
					}
				})
				p.Sleep(time.Duration(p.Random().IntN(60000)) * time.Microsecond)
				process.Kill()
				if p.Random().IntN(3) > 0 {
					disk.Crash()
				}
			}
		}))
	}
}

func TestCompactionBoundsDiskUse(t *testing.T) {
	requireNoError(t, sched.NewSimulation(1).Run(func(p *sched.Process) {
		disk := vfs.NewMemory(p)
		disk.SetFaults(vfs.Faults{SyncLatency: time.Millisecond})
		store, _, err := openStore(disk, p)
		requireNoError(t, err)
		const keyCount, valueSize = 200, 950
		for i := range 5000 {
			requireNoError(t, store.Commit([]Change{{Key: fmt.Sprint(p.Random().IntN(keyCount)), Value: make([]byte, valueSize)}}))
			if actual, limit := store.GetAllocatedBytes(), int64(keyCount*valueSize*5/2); actual > limit {
				t.Fatalf("%d bytes are allocated after %d commits, expected at most %d", actual, i, limit)
			}
		}
	}))
}

func TestCommitsWaitForCompactionThatIsFarBehind(t *testing.T) {
	requireNoError(t, sched.NewSimulation(1).Run(func(p *sched.Process) {
		disk := vfs.NewMemory(p)
		disk.SetFaults(vfs.Faults{Latency: time.Millisecond, SyncLatency: time.Millisecond})
		store, _, err := openStore(disk, p)
		requireNoError(t, err)
		const valueSize = 20 * testSegmentSize
		for i := range 200 {
			requireNoError(t, store.Commit([]Change{{Key: "key", Value: make([]byte, valueSize)}}))
			if actual := store.log.GetClosedBytes(); actual > 10*valueSize {
				t.Fatalf("closed segments hold %d bytes after %d commits of %d bytes", actual, i, valueSize)
			}
		}
	}))
}

// slowDirectoryFS delays every directory sync by one second.
type slowDirectoryFS struct {
	vfs.FS
	scheduler sched.Scheduler
}

func (f slowDirectoryFS) SyncDirectory(name string) error {
	f.scheduler.Sleep(time.Second)
	return f.FS.SyncDirectory(name)
}

func TestCommitsWaitForSlowSegmentMaintenance(t *testing.T) {
	requireNoError(t, sched.NewSimulation(1).Run(func(p *sched.Process) {
		store, _, err := openStore(slowDirectoryFS{vfs.NewMemory(p), p}, p)
		requireNoError(t, err)
		const valueSize = 20 * testSegmentSize
		for i := range 50 {
			value := make([]byte, valueSize)
			for index := range value {
				value[index] = byte(p.Random().Uint32())
			}
			requireNoError(t, store.Commit([]Change{{Key: "key", Value: value}}))
			if actual := store.GetAllocatedBytes(); actual > 5*valueSize {
				t.Fatalf("the store has allocated %d bytes after %d commits of %d bytes", actual, i+1, valueSize)
			}
		}
	}))
}

func TestBitFlipIsNeverSilentRollback(t *testing.T) {
	requireNoError(t, sched.NewSimulation(1).Run(func(p *sched.Process) {
		disk, process := vfs.NewMemory(p), p.GetSimulation().NewProcess("store")
		store, expected, err := openStore(disk, process)
		requireNoError(t, err)
		for range 60 {
			changes := newChanges(p.Random(), "key")
			requireNoError(t, store.Commit(changes))
			expected = applyChanges(expected, changes)
		}
		process.Kill()
		for _, file := range disk.ListFiles() {
			for bitIndex := int64(0); bitIndex < file.Size*8; bitIndex += 331 {
				damaged, reader := disk.Clone(), p.GetSimulation().NewProcess("reader")
				requireNoError(t, damaged.FlipBit(file.Name, bitIndex))
				_, actual, err := openStore(damaged, reader)
				reader.Kill()
				if !errors.Is(err, codec.ErrCorrupt) && !maps.EqualFunc(actual, expected, bytes.Equal) {
					t.Fatalf("after a flip of bit %d in %s, Open returned other contents and error %v", bitIndex, file.Name, err)
				}
			}
		}
	}))
}

func FuzzDecodeChanges(f *testing.F) {
	f.Add(appendChanges(nil, []Change{{Key: "set", Value: []byte("value")}, {Key: "empty", Value: []byte{}}, {Key: "deleted"}}))
	f.Fuzz(func(t *testing.T, record []byte) {
		changes, err := decodeChanges(record)
		if err != nil {
			return
		}
		if decoded, err := decodeChanges(appendChanges(nil, changes)); err != nil || !reflect.DeepEqual(decoded, changes) {
			t.Errorf("changes %v decoded as %v, %v", changes, decoded, err)
		}
	})
}

// BenchmarkOverwrite commits 1 MB at a time to 36,000 keys with 200 MB of values.
func BenchmarkOverwrite(b *testing.B) {
	const keyCount, valueSize, changeCount = 36000, 5500, 180
	disk, err := vfs.OpenOS(b.TempDir())
	requireNoError(b, err)
	defer disk.Close()
	scheduler := sched.NewReal()
	defer scheduler.Stop()
	store, _, err := Open(Options{FS: disk, Directory: "checkpoint", Scheduler: scheduler})
	requireNoError(b, err)
	value, changes, peakBytes := make([]byte, valueSize), make([]Change, changeCount), int64(0)
	b.SetBytes(valueSize * changeCount)
	for b.Loop() {
		for i := range changes {
			changes[i] = Change{Key: fmt.Sprint(rand.IntN(keyCount)), Value: value}
		}
		requireNoError(b, store.Commit(changes))
		peakBytes = max(peakBytes, store.GetAllocatedBytes())
	}
	b.ReportMetric(float64(peakBytes)/(keyCount*valueSize), "peak/live")
}
