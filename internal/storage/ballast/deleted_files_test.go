package ballast

import (
	"errors"
	"testing"

	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
)

func TestResizeRecreatesDeletedFiles(t *testing.T) {
	runOnFullDisk(t, func(_ *sched.Process, disk *vfs.Memory, b *FS) {
		disk.SetFaults(vfs.Faults{})
		if err := errors.Join(disk.Remove(b.files.getPath(0)), disk.Remove(b.files.getPath(7)), disk.Remove(FileName), b.Resize(ballastSize)); err != nil {
			t.Fatal(err)
		}
		if names, err := disk.ListDirectory(InodeDirectory); err != nil || len(names) != reservedInodeCount {
			t.Errorf("%d empty files (error %v), expected %d", len(names), err, reservedInodeCount)
		}
		if data, err := vfs.ReadFile(disk, FileName); err != nil || len(data) != ballastSize {
			t.Errorf("the ballast file has %d bytes (error %v), expected %d", len(data), err, ballastSize)
		}
	})
}

func TestResizeRefillsEmptiedFile(t *testing.T) {
	runOnFullDisk(t, func(_ *sched.Process, disk *vfs.Memory, b *FS) {
		disk.SetFaults(vfs.Faults{})
		if err := errors.Join(createEmptyFile(disk, FileName), b.Resize(ballastSize)); err != nil {
			t.Fatal(err)
		}
		if status, err := disk.GetFileStatus(FileName); err != nil || status.Size != ballastSize {
			t.Errorf("the ballast file has %d bytes (error %v), expected %d", status.Size, err, ballastSize)
		}
	})
}
