package wal

import (
	"errors"
	"path"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
)

// The crash interrupts the creation, truncation and reuse of segments at random steps.
func TestSyncedRecordsSurviveDeletionAndImmediateCrash(t *testing.T) {
	crashAfterCleanup(t, func(disk vfs.FS, name string) error { return disk.Remove(name) })
}

func TestSyncedRecordsSurviveRotationAndImmediateCrash(t *testing.T) {
	crashAfterCleanup(t, func(disk vfs.FS, name string) error {
		requireNoError(t, disk.Remove(name))
		return (&directory{fs: disk}).createEmptyFile(name)
	})
}

func crashAfterCleanup(t *testing.T, cleanFile func(disk vfs.FS, name string) error) {
	for seed := range uint64(40) {
		requireNoError(t, sched.NewSimulation(seed).Run(func(p *sched.Process) {
			disk, model := vfs.NewMemory(p), &crashModel{}
			disk.SetFaults(vfs.Faults{Latency: 100 * time.Microsecond, SyncLatency: time.Millisecond})
			for round := range 10 {
				process := p.GetSimulation().NewProcess("writer")
				process.Go(func() { model.runProcess(t, disk, process) })
				p.Sleep(time.Duration(p.Random().Int64N(int64(100 * time.Millisecond))))
				if process.Kill(); round%2 == 0 {
					disk.Crash()
				}
				names, _ := disk.ListDirectory("wal") // The first process may not have created it.
				for _, name := range names {
					if seed%2 == 0 || p.Random().IntN(2) == 0 {
						requireNoError(t, cleanFile(disk, path.Join("wal", name)))
					}
				}
			}
			if model.synced == 0 {
				t.Errorf("seed %d synced no record", seed)
			}
		}))
	}
}

func TestReplacedSegmentsAreSyncedBeforeTheirLinksAreReplaced(t *testing.T) {
	requireNoError(t, sched.NewSimulation(1).Run(func(p *sched.Process) {
		disk, records := writeRecycledLog(t, p)
		for _, file := range disk.ListFiles() {
			if path.Dir(file.Name) == "wal" && file.Size > 0 {
				content, err := vfs.ReadFile(disk, file.Name)
				requireNoError(t, errors.Join(err, disk.Remove(file.Name)))
				replacement, err := disk.Create(file.Name)
				requireNoError(t, err)
				_, err = replacement.WriteAt(content, 0)
				requireNoError(t, errors.Join(err, replacement.Close()))
			}
		}
		_, err := readLog(p, disk)
		requireNoError(t, err)
		// A crash keeps a random part of the unsynced updates.
		for range 20 {
			crashed := disk.Clone()
			if crashed.Crash(); requireIntactOrCorrupt(t, p, crashed, records, "a power loss") {
				t.Fatal("the log is corrupt after a power loss")
			}
		}
	}))
}
