package ballast

import (
	"errors"
	"slices"
	"testing"

	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
)

func TestCreateTakesReservedInode(t *testing.T) {
	runOnFullDisk(t, func(_ *sched.Process, disk *vfs.Memory, b *FS) {
		disk.SetFaults(vfs.Faults{BeforeOperation: func(operation vfs.Operation, name string) error {
			hasName := func(file vfs.FileInfo) bool { return file.Name == name }
			if operation == vfs.OperationCreate && !slices.ContainsFunc(disk.ListFiles(), hasName) {
				return vfs.ErrNoSpace
			}
			return nil
		}})
		// Another process has deleted the first empty file.
		if err := errors.Join(disk.Remove(b.files.getPath(0)), vfs.ReplaceFile(b, "log", []byte("x"))); err != nil {
			t.Fatal(err)
		}
		if err := b.Resize(ballastSize); !errors.Is(err, vfs.ErrNoSpace) || !b.IsInUse() || b.GetSize() != ballastSize {
			t.Errorf("Resize without a free inode: error %v, in use %t, size %d", err, b.IsInUse(), b.GetSize())
		}
		disk.SetFaults(vfs.Faults{})
		err := b.Resize(ballastSize)
		if names, _ := disk.ListDirectory(InodeDirectory); err != nil || b.IsInUse() || len(names) != reservedInodeCount {
			t.Errorf("Resize with free inodes: error %v, in use %t, %d empty files", err, b.IsInUse(), len(names))
		}
		if stored, err := vfs.ReadFile(disk, "log"); err != nil || string(stored) != "x" {
			t.Errorf("the created file holds %q (error %v)", stored, err)
		}
	})
}

func TestCreateDirectoryTakesReservedDirectories(t *testing.T) {
	runOnFullDisk(t, func(_ *sched.Process, disk *vfs.Memory, b *FS) {
		disk.SetFaults(vfs.Faults{BeforeOperation: func(operation vfs.Operation, name string) error {
			if operation == vfs.OperationCreate {
				if _, err := disk.ListDirectory(name); err != nil {
					return vfs.ErrNoSpace
				}
			}
			return nil
		}})
		err := b.CreateDirectory("parent/child")
		disk.Crash()
		if _, listErr := disk.ListDirectory("parent/child"); err != nil || listErr != nil || b.GetSize() != ballastSize {
			t.Errorf("CreateDirectory returned %v, ListDirectory %v, and the ballast has %d bytes", err, listErr, b.GetSize())
		}
	})
}
