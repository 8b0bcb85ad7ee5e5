package vfs

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

// No test on real processes can cut the power, so only this one notices a direct write that is not durable.
func TestSyncedDirectWriteUsesSynchronousDescriptor(t *testing.T) {
	created, err := os.Create(filepath.Join(t.TempDir(), "file"))
	if err != nil {
		t.Fatal(err)
	}
	file := &osFile{File: created}
	defer file.Close()
	for durability, handle := range map[Durability]*directHandle{Synced: &file.directSynced, Unsynced: &file.direct} {
		// The allocator starts a large object at a page.
		if err := file.WriteDirect(make([]byte, 64<<10), 0, durability); errors.Is(err, errors.ErrUnsupported) {
			t.Skip("the temporary directory has no direct writes")
		} else if err != nil {
			t.Fatal(err)
		}
		flags, err := unix.FcntlInt(handle.file.Fd(), unix.F_GETFL, 0)
		if err != nil || Durability(flags&unix.O_DSYNC != 0) != durability {
			t.Errorf("the flags are %#x with error %v, expected O_DSYNC to be %t", flags, err, durability)
		}
	}
}
