package wal

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
)

const firstSegmentPath, firstLinkPath = "wal/000000000001.log", "wal-links/000000000001"

// runningLog has its records in the first segment, one in each sector.
type runningLog struct {
	*Log
	t       *testing.T
	parent  *sched.Process
	process *sched.Process
	disk    *vfs.Memory
}

func runWithLog(t *testing.T, test func(l *runningLog)) {
	requireNoError(t, sched.NewSimulation(1).Run(func(p *sched.Process) {
		l := &runningLog{t: t, parent: p, process: p.GetSimulation().NewProcess("writer"), disk: vfs.NewMemory(p)}
		options := newOptions(l.disk, l.process)
		options.SegmentSize = 1 << 20
		var err error
		l.Log, err = Open(options, ignoreRecord)
		requireNoError(t, err)
		l.appendRecords(4)
		test(l)
	}))
}

func (l *runningLog) appendRecords(count int) {
	for range count {
		requireNoError(l.t, l.WaitSynced(l.Append([]byte("record"))))
	}
}

func (l *runningLog) readSegment() []byte {
	data, err := vfs.ReadFile(l.disk, firstSegmentPath)
	requireNoError(l.t, err)
	return data
}

// requireAllRecords cuts the power, and removes the directories in removed before the recovery.
func (l *runningLog) requireAllRecords(removed ...string) {
	l.process.Kill()
	l.disk.Crash()
	for _, name := range removed {
		requireNoError(l.t, l.disk.RemoveAll(name))
	}
	recovered, err := Open(newOptions(l.disk, l.parent), ignoreRecord)
	requireNoError(l.t, err)
	if actual, expected := recovered.GetLastSequence(), l.GetSyncedSequence(); actual != expected {
		l.t.Errorf("recovered %d records, expected %d", actual, expected)
	}
}

func TestReplacedSegmentIsRestored(t *testing.T) {
	for name, getContent := range map[string]func(original []byte) []byte{
		"copy":         func(original []byte) []byte { return original },
		"shorter copy": func(original []byte) []byte { return original[:vfs.SectorSize] },
		"longer copy":  func(original []byte) []byte { return append(original, make([]byte, 1<<16)...) },
		"newline":      func([]byte) []byte { return []byte("\n") },
	} {
		for _, isChecked := range []bool{false, true} {
			t.Run(fmt.Sprint(name, "/", isChecked), func(t *testing.T) {
				runWithLog(t, func(l *runningLog) {
					requireNoError(t, vfs.ReplaceFile(l.disk, firstSegmentPath, getContent(l.readSegment())))
					if l.appendRecords(2); !isChecked {
						l.requireAllRecords()
						return
					}
					requireNoError(t, l.RestoreFiles())
					l.appendRecords(2)
					l.requireAllRecords("wal-links")
				})
			})
		}
	}
}

func TestStartKeepsSegmentWithSectorsThatLinkLacks(t *testing.T) {
	runWithLog(t, func(l *runningLog) {
		parser := &segmentParser{data: l.readSegment(), number: 1}
		other := bytes.Clone(parser.data[:3*vfs.SectorSize])
		for parser.countSectors() >= len(other)/vfs.SectorSize {
			other = appendSectors(other, []byte("another history"), 1, int64(len(other)))
		}
		requireNoError(t, vfs.ReplaceFile(l.disk, firstLinkPath, other))
		l.requireAllRecords()
	})
}

func TestRunningLogRestoresLinks(t *testing.T) {
	for name, changeDisk := range map[string]func(*vfs.Memory) error{
		"deleted directory": func(disk *vfs.Memory) error { return disk.RemoveAll("wal-links") },
		"rotated link":      func(disk *vfs.Memory) error { return vfs.ReplaceFile(disk, firstLinkPath, nil) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithLog(t, func(l *runningLog) {
				l.parent.Sleep(time.Second)
				requireNoError(t, errors.Join(changeDisk(l.disk), l.disk.SyncDirectory("."), l.RestoreFiles()))
				l.requireAllRecords("wal")
			})
		})
	}
}

func TestTruncatedSegmentCountsAsErased(t *testing.T) {
	for name, changeFile := range map[string]func(vfs.File) error{
		"truncated": func(file vfs.File) error { return file.Truncate(2 * vfs.SectorSize) },
		"newline": func(file vfs.File) error {
			err := file.Truncate(0)
			_, writeErr := file.WriteAt([]byte("\n"), 0)
			return errors.Join(err, writeErr)
		},
		"overwritten": func(file vfs.File) error {
			_, err := file.WriteAt(bytes.Repeat([]byte{1}, 1<<16), 0)
			return err
		},
	} {
		for laterCount := range 2 {
			t.Run(fmt.Sprint(name, "/", laterCount), func(t *testing.T) {
				runWithLog(t, func(l *runningLog) {
					file, err := l.disk.Open(firstSegmentPath)
					requireNoError(t, errors.Join(err, changeFile(file)))
					l.appendRecords(laterCount)
					if requireNoError(t, l.RestoreFiles()); !l.HasErasedSegment() {
						t.Error("HasErasedSegment returned false")
					}
				})
			})
		}
	}
}

func TestCheckRaisesNoFalseAlarm(t *testing.T) {
	for seed := range uint64(10) {
		requireNoError(t, sched.NewSimulation(seed).Run(func(p *sched.Process) {
			disk, output := vfs.NewMemory(p), &bytes.Buffer{}
			disk.SetFaults(vfs.Faults{Latency: 100 * time.Microsecond, SyncLatency: time.Millisecond})
			options := newOptions(disk, p)
			options.Logger = slog.New(slog.NewTextHandler(output, nil))
			log, err := Open(options, ignoreRecord)
			requireNoError(t, err)
			p.Go(func() {
				for log.RestoreFiles() == nil {
					p.Sleep(100 * time.Microsecond)
				}
			})
			for range 300 {
				sequence := log.Append(newRecord(p.Random()))
				requireNoError(t, log.WaitSynced(sequence))
				log.TruncateBefore(sequence)
			}
			if output.Len() > 0 || log.directory.bounds.first < 10 {
				t.Errorf("seed %d reached segment %d and logged %q, expected 10 and nothing", seed, log.directory.bounds.first, output)
			}
		}))
	}
}
