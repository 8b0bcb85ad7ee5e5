package wal

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"
	"unsafe"

	"github.com/prometheus/client_golang/prometheus"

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

// directRecorder counts direct writes, and those that a disk with sectors of vfs.BlockSize would refuse.
type directRecorder struct {
	vfs.FS
	isUnsupported              bool
	writeCount, unalignedCount int
}

type recordedFile struct {
	vfs.File
	recorder *directRecorder
}

func (r *directRecorder) Create(name string) (vfs.File, error) {
	file, err := r.FS.Create(name)
	return recordedFile{file, r}, err
}

func (r *directRecorder) Open(name string) (vfs.File, error) {
	file, err := r.FS.Open(name)
	return recordedFile{file, r}, err
}

func (f recordedFile) WriteDirect(data []byte, offset int64, durability vfs.Durability) error {
	f.recorder.writeCount++
	if address := int64(uintptr(unsafe.Pointer(&data[0]))); (address|int64(len(data))|offset)%vfs.BlockSize != 0 {
		f.recorder.unalignedCount++
	}
	if f.recorder.isUnsupported {
		return errors.ErrUnsupported
	}
	return f.File.WriteDirect(data, offset, durability)
}

func readCounter(t *testing.T, registry *prometheus.Registry, name string) float64 {
	families, err := registry.Gather()
	requireNoError(t, err)
	for _, family := range families {
		if family.GetName() == name {
			return family.GetMetric()[0].GetCounter().GetValue()
		}
	}
	t.Fatalf("no metric is named %s", name)
	return 0
}

func TestDirectWritesFitLargeSectorsAndFallbacksAreCounted(t *testing.T) {
	for _, isUnsupported := range []bool{false, true} {
		err := sched.NewSimulation(1).Run(func(p *sched.Process) {
			disk, random := &directRecorder{FS: vfs.NewMemory(p), isUnsupported: isUnsupported}, rand.New(rand.NewPCG(1, 1))
			options, registry := newPaddedOptions(disk, p), prometheus.NewRegistry()
			options.Metrics = registry
			log, err := Open(options, ignoreRecord)
			const recordCount = 300
			for range recordCount {
				if err == nil {
					err = log.WaitSynced(log.Append(make([]byte, random.IntN(900))))
				}
			}
			if err != nil || disk.writeCount < recordCount/2 || disk.unalignedCount > 0 {
				t.Fatalf("%d of %d direct writes are unaligned; error is %v", disk.unalignedCount, disk.writeCount, err)
			}
			expectedCount := 0
			if isUnsupported {
				expectedCount = disk.writeCount
			}
			if actual := readCounter(t, registry, "tierkv_wal_direct_write_fallbacks_total"); actual != float64(expectedCount) {
				t.Errorf("%v fallbacks were counted, expected %d", actual, expectedCount)
			}
			if records, err := readLog(p, disk); err != nil || len(records) != recordCount {
				t.Errorf("recovery found %d records; error is %v", len(records), err)
			}
		})
		if err != nil {
			t.Fatal(err)
		}
	}
}
