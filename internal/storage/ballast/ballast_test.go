package ballast

import (
	"bytes"
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
)

const ballastSize = 1 << 20

// runOnFullDisk gives test a reopened ballast on a disk with no free block.
func runOnFullDisk(t *testing.T, test func(process *sched.Process, disk *vfs.Memory, b *FS)) {
	t.Helper()
	err := sched.NewSimulation(1).Run(func(process *sched.Process) {
		disk, logger := vfs.NewMemory(process), slog.New(slog.DiscardHandler)
		b, err := Open(disk, process, logger)
		if err := errors.Join(err, b.Resize(ballastSize)); err != nil {
			t.Fatal(err)
		}
		disk.Crash()
		disk.SetFaults(vfs.Faults{Capacity: disk.GetAllocatedBytes()})
		if b, err = Open(disk, process, logger); err != nil || b.GetSize() != ballastSize || disk.GetAllocatedBytes() != ballastSize {
			t.Fatalf("after a crash the disk holds %d bytes (error %v), expected a ballast of %d", disk.GetAllocatedBytes(), err, ballastSize)
		}
		test(process, disk, b)
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestWriteToFullDiskUsesBallast(t *testing.T) {
	runOnFullDisk(t, func(_ *sched.Process, disk *vfs.Memory, b *FS) {
		data := bytes.Repeat([]byte("x"), ballastSize/4)
		if err := vfs.ReplaceFile(b, "log", data); err != nil {
			t.Fatal(err)
		}
		if stored, err := vfs.ReadFile(disk, "log"); err != nil || !bytes.Equal(stored, data) {
			t.Fatalf("read %d bytes (error %v), expected the %d written", len(stored), err, len(data))
		}
		if expected := int64(ballastSize - len(data) - marginBytes); b.GetSize() != expected {
			t.Errorf("the ballast has %d bytes, expected %d", b.GetSize(), expected)
		}
		if err := b.Resize(ballastSize); !errors.Is(err, vfs.ErrNoSpace) || !b.IsInUse() {
			t.Errorf("Resize on a full disk: error %v, in use %v", err, b.IsInUse())
		}
		disk.SetFaults(vfs.Faults{})
		if err := b.Resize(ballastSize); err != nil || b.IsInUse() || disk.GetAllocatedBytes() != int64(ballastSize+len(data)) {
			t.Errorf("Resize with free space: error %v, in use %v, %d bytes allocated", err, b.IsInUse(), disk.GetAllocatedBytes())
		}
	})
}

func TestWriteWaitsOnceBallastIsUsedUp(t *testing.T) {
	runOnFullDisk(t, func(process *sched.Process, disk *vfs.Memory, b *FS) {
		written := sched.NewFuture[struct{}](process)
		process.Go(func() { written.Resolve(struct{}{}, vfs.ReplaceFile(b, "log", make([]byte, 2*ballastSize))) })
		if _, err := written.Wait(process.Now().Add(time.Minute)); !errors.Is(err, sched.ErrTimeout) {
			t.Fatalf("the write returned %v, expected it to wait", err)
		}
		disk.SetFaults(vfs.Faults{})
		if _, err := written.Wait(process.Now().Add(time.Second)); err != nil {
			t.Fatal(err)
		}
	})
}

func TestFailedSyncIsNotRepeated(t *testing.T) {
	runOnFullDisk(t, func(_ *sched.Process, disk *vfs.Memory, b *FS) {
		disk.SetFaults(vfs.Faults{BeforeOperation: func(operation vfs.Operation, _ string) error {
			if operation == vfs.OperationSync {
				return vfs.ErrNoSpace
			}
			return nil
		}})
		if err := vfs.ReplaceFile(b, "log", []byte("x")); !errors.Is(err, vfs.ErrNoSpace) {
			t.Fatalf("got %v, expected the sync's error", err)
		}
	})
}

func TestSparseCopyIsAllocatedAgain(t *testing.T) {
	runOnFullDisk(t, func(process *sched.Process, disk *vfs.Memory, b *FS) {
		disk.SetFaults(vfs.Faults{})
		file, err := disk.Open(FileName)
		if err == nil {
			err = errors.Join(file.PunchHole(0, ballastSize), file.Close())
		}
		reopened, openErr := Open(disk, process, b.logger)
		if err := errors.Join(err, openErr, reopened.Resize(ballastSize)); err != nil || disk.GetAllocatedBytes() != ballastSize {
			t.Errorf("the disk holds %d bytes (error %v), expected a ballast of %d", disk.GetAllocatedBytes(), err, ballastSize)
		}
	})
}
