package wal

import (
	"errors"
	"io/fs"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
)

// removeLinks makes recovery depend on the log's own directory.
func removeLinks(t *testing.T, disk *vfs.Memory) {
	requireNoError(t, errors.Join(disk.RemoveAll("wal"+LinkDirectorySuffix), disk.SyncDirectory(".")))
}

func removeEmptyFiles(t *testing.T, disk *vfs.Memory) {
	removeLinks(t, disk)
	for _, file := range disk.ListFiles() {
		if file.Size == 0 {
			requireNoError(t, disk.Remove(file.Name))
		}
	}
}

func TestSyncedRecordsSurviveDeletedFiles(t *testing.T) {
	for seed := range uint64(6) {
		requireNoError(t, sched.NewSimulation(seed).Run(func(p *sched.Process) {
			disk, model := vfs.NewMemory(p), &crashModel{}
			disk.SetFaults(vfs.Faults{Latency: 100 * time.Microsecond, SyncLatency: time.Millisecond})
			for range 4 {
				process := p.GetSimulation().NewProcess("writer")
				process.Go(func() { model.runProcess(t, disk, process) })
				p.Sleep(100 * time.Millisecond)
				for _, file := range disk.ListFiles() {
					if seed%2 == 0 || p.Random().IntN(2) == 0 {
						requireNoError(t, disk.RemoveAll(file.Name))
					}
				}
				syncedBefore := model.synced
				if p.Sleep(fileCheckInterval * 3 / 2); model.synced < syncedBefore+1000 {
					t.Fatalf("seed %d synced only %d records after the deletion", seed, model.synced-syncedBefore)
				}
				process.Kill()
				removeLinks(t, disk)
				disk.Crash()
			}
		}))
	}
}

func TestMissingEmptyFilesAreInferred(t *testing.T) {
	requireNoError(t, sched.NewSimulation(1).Run(func(p *sched.Process) {
		disk, records := writeRecycledLog(t, p)
		for round := range 60 {
			removeEmptyFiles(t, disk)
			if requireIntactOrCorrupt(t, p, disk, records, "the removal of the empty files") {
				t.Fatalf("in round %d, a log without its empty files counts as corrupt", round)
			}
			process := p.GetSimulation().NewProcess("writer")
			log, err := Open(newOptions(disk, process), ignoreRecord)
			requireNoError(t, err)
			for range p.Random().IntN(20) {
				requireNoError(t, log.WaitSynced(log.Append(newRecord(p.Random()))))
			}
			// This group has no room for a trailer.
			log.TruncateBefore(log.Append(make([]byte, sectorPayloadSize-groupHeaderSize-2)) - 10)
			p.Sleep(time.Second)
			process.Kill()
			records, err = readLog(p, disk.Clone())
			requireNoError(t, err)
		}
	}))
}

func TestInferenceRefusesMissingSegment(t *testing.T) {
	requireNoError(t, sched.NewSimulation(1).Run(func(p *sched.Process) {
		disk, records := writeRecycledLog(t, p)
		d, _, err := openDirectory(disk, "wal")
		requireNoError(t, err)
		for number := d.bounds.first; number < d.bounds.last-1; number++ {
			damaged := disk.Clone()
			removeEmptyFiles(t, damaged)
			requireNoError(t, damaged.Remove(d.getSegmentPath(number)))
			if !requireIntactOrCorrupt(t, p, damaged, records, "the removal of the bounds and a segment") {
				t.Errorf("the log opened without segment %d", number)
			}
		}
	}))
}

func TestExchangedDirectoryIsNotOverwritten(t *testing.T) {
	requireNoError(t, sched.NewSimulation(1).Run(func(p *sched.Process) {
		disk := vfs.NewMemory(p)
		log, err := Open(newOptions(disk, p), ignoreRecord)
		requireNoError(t, err)
		p.Sleep(time.Millisecond)
		other := &directory{fs: disk, path: "wal"}
		requireNoError(t, errors.Join(disk.RemoveAll("wal"), disk.CreateDirectory("wal"),
			other.createBounds(bounds{first: 7, last: 8, firstSequence: 9})))
		if err := log.RestoreFiles(); err == nil || !strings.Contains(err.Error(), "replaced") {
			t.Errorf("RestoreFiles returned %v, expected a refusal", err)
		}
		if _, err := disk.Open(other.getSegmentPath(1)); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("the other directory has the files %v", disk.ListFiles())
		}
	}))
}
