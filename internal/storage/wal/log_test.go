package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/version"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
)

const testSegmentSize = 4096

var requireNoError = testcheck.RequireNoError

func newOptions(disk vfs.FS, scheduler sched.Scheduler) Options {
	return Options{FS: disk, Directory: "wal", Scheduler: scheduler, SegmentSize: testSegmentSize}
}

func ignoreRecord(Sequence, []byte) error { return nil }

func newRecord(random *rand.Rand) []byte {
	record := make([]byte, random.IntN(1500))
	for i := range record {
		record[i] = byte(random.Uint32())
	}
	return record
}

// readLog recovers the log on disk in a process of its own.
func readLog(p *sched.Process, disk vfs.FS) (records [][]byte, err error) {
	reader := p.GetSimulation().NewProcess("reader")
	defer reader.Kill()
	_, err = Open(newOptions(disk, reader), func(_ Sequence, record []byte) error {
		records = append(records, record)
		return nil
	})
	return records, err
}

// crashModel is what a log must hold after a restart.
type crashModel struct {
	records         [][]byte
	synced, minimum Sequence
	isPadded        bool
}

func (m *crashModel) runProcess(t *testing.T, disk vfs.FS, process *sched.Process) {
	options := newOptions(disk, process)
	if m.isPadded {
		options = newPaddedOptions(disk, process)
	}
	options.OnSynced = func(sequence Sequence) { m.synced = sequence }
	var replayedCount Sequence
	log, err := Open(options, func(sequence Sequence, record []byte) error {
		if replayedCount++; !bytes.Equal(record, m.records[sequence-1]) {
			return fmt.Errorf("record %d differs from the appended one", sequence)
		}
		return nil
	})
	if errors.Is(err, vfs.ErrInjected) {
		return
	}
	requireNoError(t, err)
	last := log.GetLastSequence()
	if first := last + 1 - replayedCount; last < m.synced || first > max(m.minimum, 1) {
		t.Fatalf("recovered sequences %d to %d, expected at least %d to %d", first, last, m.minimum, m.synced)
	}
	m.records, m.synced = m.records[:last], last
	for random := process.Random(); ; process.Sleep(time.Duration(random.IntN(1000)) * time.Microsecond) {
		m.records = append(m.records, newRecord(random))
		if sequence := log.Append(m.records[len(m.records)-1]); int(sequence) != len(m.records) {
			t.Fatalf("Append returned sequence %d, expected %d", sequence, len(m.records))
		}
		if random.IntN(8) == 0 {
			m.minimum = max(m.minimum, m.synced+1-Sequence(random.IntN(min(int(m.synced)+1, 10))))
			log.TruncateBefore(m.minimum)
		}
	}
}

func TestSyncedRecordsSurviveKillsAndPowerLosses(t *testing.T) {
	for seed := range uint64(40) {
		requireNoError(t, sched.NewSimulation(seed).Run(func(p *sched.Process) {
			disk, model := vfs.NewMemory(p), &crashModel{}
			disk.SetFaults(vfs.Faults{Latency: 100 * time.Microsecond, SyncLatency: time.Millisecond})
			for range 40 {
				process := p.GetSimulation().NewProcess("writer")
				process.Go(func() { model.runProcess(t, disk, process) })
				p.Sleep(time.Duration(p.Random().IntN(30000)) * time.Microsecond)
				process.Kill()
				if p.Random().IntN(3) > 0 {
					disk.Crash()
				}
			}
			if model.synced < 50 {
				t.Errorf("seed %d synced only %d records", seed, model.synced)
			}
		}))
	}
}

// Most restarts keep the page cache, and with it the group whose sync failed.
func TestSyncedRecordsSurviveFailedSyncs(t *testing.T) {
	for seed := range uint64(40) {
		requireNoError(t, sched.NewSimulation(seed).Run(func(p *sched.Process) {
			disk, model := vfs.NewMemory(p), &crashModel{}
			for range 40 {
				errorRate := []float64{0, 0.03}[p.Random().IntN(2)]
				disk.SetFaults(vfs.Faults{SyncLatency: time.Millisecond, WriteBackErrorRate: errorRate})
				process := p.GetSimulation().NewProcess("writer")
				process.Go(func() { model.runProcess(t, disk, process) })
				p.Sleep(time.Duration(p.Random().IntN(30000)) * time.Microsecond)
				process.Kill()
				if p.Random().IntN(4) == 0 {
					disk.Crash()
				}
			}
			if model.synced < 50 {
				t.Errorf("seed %d synced only %d records", seed, model.synced)
			}
		}))
	}
}

// writeRecycledLog leaves a log whose newer segments overwrite older ones, and returns its retained records.
func writeRecycledLog(t *testing.T, p *sched.Process) (*vfs.Memory, [][]byte) {
	disk, process := vfs.NewMemory(p), p.GetSimulation().NewProcess("writer")
	log, err := Open(newOptions(disk, process), ignoreRecord)
	requireNoError(t, err)
	for i := range 40 {
		requireNoError(t, log.WaitSynced(log.Append(newRecord(p.Random()))))
		if i == 28 {
			log.TruncateBefore(25)
		}
	}
	p.Sleep(time.Second)
	process.Kill()
	records, err := readLog(p, disk.Clone())
	requireNoError(t, err)
	return disk, records
}

func requireIntactOrCorrupt(t *testing.T, p *sched.Process, disk vfs.FS, expected [][]byte, damage string) (isCorrupt bool) {
	t.Helper()
	actual, err := readLog(p, disk)
	if errors.Is(err, codec.ErrCorrupt) {
		return true
	}
	if err != nil || !bytes.Equal(bytes.Join(actual, []byte{0}), bytes.Join(expected, []byte{0})) {
		t.Fatalf("after %s, recovery returned %d of %d records and error %v", damage, len(actual), len(expected), err)
	}
	return false
}

func TestBitFlipNeverChangesRecoveredRecords(t *testing.T) {
	requireNoError(t, sched.NewSimulation(1).Run(func(p *sched.Process) {
		disk, records := writeRecycledLog(t, p)
		corruptCount := 0
		for _, file := range disk.ListFiles() {
			for bitIndex := int64(0); bitIndex < file.Size*8; bitIndex += 91 {
				damaged := disk.Clone()
				requireNoError(t, damaged.FlipBit(file.Name, bitIndex))
				if requireIntactOrCorrupt(t, p, damaged, records, fmt.Sprintf("a flip of bit %d in %s", bitIndex, file.Name)) {
					corruptCount++
				}
			}
		}
		if corruptCount == 0 {
			t.Error("no flip was reported")
		}
	}))
}

func TestMissingFileNeverChangesRecoveredRecords(t *testing.T) {
	requireNoError(t, sched.NewSimulation(1).Run(func(p *sched.Process) {
		disk, records := writeRecycledLog(t, p)
		for _, file := range disk.ListFiles() {
			damaged := disk.Clone()
			requireNoError(t, damaged.Remove(file.Name))
			requireIntactOrCorrupt(t, p, damaged, records, "the removal of "+file.Name)
		}
	}))
}

// Two passes of rsync without --delete leave the files of the first pass that the log has since renamed or removed.
func TestCopyOverEarlierCopyRecoversAllRecords(t *testing.T) {
	requireNoError(t, sched.NewSimulation(1).Run(func(p *sched.Process) {
		disk, _ := writeRecycledLog(t, p)
		target, process := disk.Clone(), p.GetSimulation().NewProcess("writer")
		log, err := Open(newOptions(disk, process), ignoreRecord)
		requireNoError(t, err)
		log.TruncateBefore(35)
		for range 20 {
			requireNoError(t, log.WaitSynced(log.Append(newRecord(p.Random()))))
		}
		process.Kill()
		expected, err := readLog(p, disk.Clone())
		requireNoError(t, err)
		for _, file := range disk.ListFiles() {
			content, err := vfs.ReadFile(disk, file.Name)
			requireNoError(t, errors.Join(err, vfs.ReplaceFile(target, file.Name, content)))
		}
		for range 2 {
			if requireIntactOrCorrupt(t, p, target, expected, "the second copy") {
				t.Fatal("the complete copy counts as corrupt")
			}
		}
	}))
}

func TestLostSectorBeforeLaterGroupIsCorruption(t *testing.T) {
	data := make([]byte, vfs.SectorSize)
	group := append(make([]byte, groupHeaderSize), 0)
	setGroupHeader(group, 2)
	parser := segmentParser{data: appendSectors(data, group, 1, vfs.SectorSize), number: 1}
	if _, err := parser.replayRecords(1, ignoreRecord); !errors.Is(err, codec.ErrCorrupt) {
		t.Errorf("replayRecords returned %v", err)
	}
}

func TestTruncationBoundsAllocatedBytes(t *testing.T) {
	requireNoError(t, sched.NewSimulation(1).Run(func(p *sched.Process) {
		disk := vfs.NewMemory(p)
		log, err := Open(newOptions(disk, p), ignoreRecord)
		requireNoError(t, err)
		for range 500 {
			requireNoError(t, log.WaitSynced(log.Append(newRecord(p.Random()))))
		}
		log.TruncateBefore(log.GetLastSequence() + 1)
		p.Sleep(time.Second)
		var fileBytes int64
		for _, file := range disk.ListFiles() {
			fileBytes += file.Size
		}
		if actual := log.GetAllocatedBytes(); actual != fileBytes || actual > (defaultMaxSpareCount+2)*2*testSegmentSize {
			t.Errorf("GetAllocatedBytes returned %d; the files hold %d", actual, fileBytes)
		}
		if end, isFound := log.GetOldestSegmentEnd(); isFound || log.GetUnsyncedBytes() != 0 {
			t.Errorf("a segment that ends at %d and %d unsynced bytes remain", end, log.GetUnsyncedBytes())
		}
	}))
}

func TestStallIsVisibleAndSyncErrorIsPermanent(t *testing.T) {
	requireNoError(t, sched.NewSimulation(1).Run(func(p *sched.Process) {
		disk, failureCount := vfs.NewMemory(p), 0
		options := newOptions(disk, p)
		options.OnFailure = func(error) { failureCount++ }
		log, err := Open(options, ignoreRecord)
		requireNoError(t, err)
		p.Sleep(time.Second)
		disk.SetFaults(vfs.Faults{IsStalled: true})
		sequence, appendTime := log.Append([]byte("record")), p.Now()
		p.Sleep(time.Second)
		if startTime, isInProgress := log.GetSyncStartTime(); !isInProgress || !startTime.Equal(appendTime) {
			t.Errorf("GetSyncStartTime returned %v, %t", startTime, isInProgress)
		}
		disk.SetFaults(vfs.Faults{ErrorRate: 1})
		firstErr := log.WaitSynced(sequence)
		disk.SetFaults(vfs.Faults{})
		secondErr := log.WaitSynced(log.Append(nil))
		if !errors.Is(firstErr, vfs.ErrInjected) || !errors.Is(secondErr, vfs.ErrInjected) || failureCount != 1 {
			t.Errorf("WaitSynced returned %v and %v, with %d calls of OnFailure", firstErr, secondErr, failureCount)
		}
	}))
}

func openOnRealDisk(t testing.TB, directory string, segmentSize int64, replay ReplayFunc) (log *Log, scheduler *sched.Real, closeLog func()) {
	disk, err := vfs.OpenOS(directory)
	requireNoError(t, err)
	scheduler = sched.NewReal()
	log, err = Open(Options{FS: disk, Directory: "wal", Scheduler: scheduler, SegmentSize: segmentSize}, replay)
	requireNoError(t, err)
	return log, scheduler, func() {
		scheduler.Stop()
		requireNoError(t, disk.Close())
	}
}

func TestConcurrentAppendsOnRealDisk(t *testing.T) {
	directory := t.TempDir()
	log, scheduler, closeLog := openOnRealDisk(t, directory, testSegmentSize, ignoreRecord)
	sequences := make([]Sequence, 400)
	requireNoError(t, sched.RunParallel(scheduler, len(sequences), 40, func(index int) error {
		sequences[index] = log.Append(append(binary.AppendUvarint(nil, uint64(index)), strings.Repeat("x", 100)...))
		return log.WaitSynced(sequences[index])
	}))
	closeLog()
	log, _, closeLog = openOnRealDisk(t, directory, testSegmentSize, func(sequence Sequence, record []byte) error {
		if index, _ := binary.Uvarint(record); sequences[index] != sequence {
			return fmt.Errorf("record %d has sequence %d, expected %d", index, sequence, sequences[index])
		}
		return nil
	})
	defer closeLog()
	if last := log.GetLastSequence(); int(last) != len(sequences) {
		t.Errorf("recovered %d records, expected %d", last, len(sequences))
	}
}

func FuzzSegmentParser(f *testing.F) {
	group := codec.AppendBytes(make([]byte, groupHeaderSize), strings.Repeat("record", 100))
	setGroupHeader(group, 1)
	f.Add(group)
	f.Add(appendSectors(nil, group, 1, 0))
	f.Fuzz(func(t *testing.T, data []byte) {
		// The second form has valid checksums, which lets the input reach the group decoder.
		for _, segmentData := range [][]byte{data, appendSectors(nil, data, 1, 0)} {
			_, err := (&segmentParser{data: segmentData, number: 1}).replayRecords(1, ignoreRecord)
			if _, isUnsupported := errors.AsType[*version.UnsupportedError](err); err != nil && !isUnsupported && !errors.Is(err, codec.ErrCorrupt) {
				t.Errorf("replayRecords returned %v, expected ErrCorrupt or an UnsupportedError", err)
			}
		}
	})
}

func FuzzParseBounds(f *testing.F) {
	f.Add(bounds{first: 3, last: 7, firstSequence: 100}.formatName())
	f.Fuzz(func(t *testing.T, name string) {
		if b, isValid := parseBounds(name); isValid && b.formatName() != name {
			t.Errorf("%q parsed as %+v", name, b)
		}
	})
}

func BenchmarkGroupCommit(b *testing.B) {
	record := bytes.Repeat([]byte{1}, 64<<10)
	for _, mode := range []string{"append", "recycle"} {
		b.Run(mode, func(b *testing.B) {
			log, _, closeLog := openOnRealDisk(b, b.TempDir(), defaultSegmentSize, ignoreRecord)
			defer closeLog()
			b.SetBytes(int64(len(record)))
			for b.Loop() {
				sequence := log.Append(record)
				requireNoError(b, log.WaitSynced(sequence))
				if mode == "recycle" {
					log.TruncateBefore(sequence)
				}
			}
		})
	}
}

func TestGroupOfSeveralCompressedBlocksIsRecovered(t *testing.T) {
	requireNoError(t, sched.NewSimulation(1).Run(func(p *sched.Process) {
		for _, size := range []int{compressionBlockBytes - 2, compressionBlockBytes - 1, 40 * compressionBlockBytes} {
			var record []byte
			for len(record) < size {
				record = append(record, bytes.Repeat(newRecord(p.Random()), 3)...)
			}
			group := codec.AppendBytes(make([]byte, groupHeaderSize), record[:size])
			stored, isCompressed := compressGroup(nil, group)
			records, err := new(segmentParser).getRecords(stored)
			if requireNoError(t, err); !isCompressed || !bytes.Equal(records, group[groupHeaderSize:]) {
				t.Errorf("a record of %d bytes was changed or not compressed (compressed: %t)", size, isCompressed)
			}
		}
	}))
}

func TestSparesFollowTheRecyclingLimit(t *testing.T) {
	const limit = 30 * testSegmentSize
	requireNoError(t, sched.NewSimulation(1).Run(func(p *sched.Process) {
		log, err := Open(newOptions(vfs.NewMemory(p), p), ignoreRecord)
		requireNoError(t, err)
		log.SetRecyclingLimit(limit)
		for range 500 {
			requireNoError(t, log.WaitSynced(log.Append(newRecord(p.Random()))))
		}
		log.TruncateBefore(log.GetLastSequence() + 1)
		if p.Sleep(time.Second); log.GetAllocatedBytes() > limit || log.GetAllocatedBytes() < limit-2*testSegmentSize {
			t.Errorf("the log keeps %d bytes, expected just below %d", log.GetAllocatedBytes(), limit)
		}
		log.SetRecyclingLimit(0)
		if p.Sleep(time.Second); log.GetAllocatedBytes() > limit/2 {
			t.Errorf("the log keeps %d bytes without a recycling limit", log.GetAllocatedBytes())
		}
	}))
}
