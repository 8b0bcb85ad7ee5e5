package wal

import (
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
)

func newPaddedOptions(disk vfs.FS, scheduler sched.Scheduler) Options {
	options := newOptions(disk, scheduler)
	options.SegmentSize, options.PadsSegments = 1<<20, true
	return options
}

func TestSmallWritesRarelyExtendPaddedSegment(t *testing.T) {
	requireNoError(t, sched.NewSimulation(1).Run(func(p *sched.Process) {
		log, err := Open(newPaddedOptions(vfs.NewMemory(p), p), ignoreRecord)
		requireNoError(t, err)
		sizes := map[int64]bool{}
		for range 200 {
			requireNoError(t, log.WaitSynced(log.Append([]byte("record"))))
			sizes[log.GetAllocatedBytes()] = true
		}
		if len(sizes) != 2 || log.GetAllocatedBytes() > 130<<10 {
			t.Errorf("200 sectors gave the log the sizes %v, expected two steps of 64 KiB", sizes)
		}
	}))
}

func TestPaddedSegmentsSurvivePowerLossesAndFailedSyncs(t *testing.T) {
	for seed := range uint64(20) {
		requireNoError(t, sched.NewSimulation(seed).Run(func(p *sched.Process) {
			disk, model := vfs.NewMemory(p), &crashModel{isPadded: true}
			for range 20 {
				errorRate := []float64{0, 0.03}[p.Random().IntN(2)]
				disk.SetFaults(vfs.Faults{Latency: 100 * time.Microsecond, SyncLatency: time.Millisecond, WriteBackErrorRate: errorRate})
				process := p.GetSimulation().NewProcess("writer")
				process.Go(func() { model.runProcess(t, disk, process) })
				p.Sleep(time.Duration(p.Random().IntN(100_000)) * time.Microsecond)
				if process.Kill(); p.Random().IntN(2) == 0 {
					disk.Crash()
				}
			}
			if model.synced < 50 {
				t.Errorf("seed %d synced only %d records", seed, model.synced)
			}
		}))
	}
}
