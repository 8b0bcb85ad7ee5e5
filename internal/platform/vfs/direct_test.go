package vfs_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/curlew-grid/tierkv/internal/platform/vfs"
)

// newAlignedData relies on the allocator, which starts a large object at a page.
func newAlignedData(value byte, length int) []byte {
	return bytes.Repeat([]byte{value}, max(length, 64<<10))[:length]
}

func TestDirectWriteReplacesCachedSectors(t *testing.T) {
	runOnBothImplementations(t, func(t *testing.T, disk vfs.FS) {
		expected := newAlignedData(1, 4*vfs.BlockSize)
		file := createFile(t, disk, "file", expected)
		// The write must follow the open file, not its name.
		requireNoError(t, errors.Join(file.Sync(), disk.Rename("file", "renamed")))
		createFile(t, disk, "file", nil)
		for index, durability := range []vfs.Durability{vfs.Synced, vfs.Unsynced} {
			sectors, offset := newAlignedData(byte(2+index), 9*vfs.SectorSize), (3+9*index)*vfs.SectorSize
			err := file.WriteDirect(sectors, int64(offset), durability)
			if errors.Is(err, errors.ErrUnsupported) {
				t.Skip("the temporary directory has no direct writes of single sectors")
			}
			requireNoError(t, err)
			copy(expected[offset:], sectors)
			requireContents(t, disk, "renamed", expected)
		}
		requireContents(t, disk, "file", nil)
		requireNoError(t, file.Close())
		if err := file.WriteDirect(expected, 0, vfs.Synced); err == nil {
			t.Error("a direct write to a closed file succeeded")
		}
	})
}

func TestAppenderMixesDirectAndBufferedWrites(t *testing.T) {
	runOnBothImplementations(t, func(t *testing.T, disk vfs.FS) {
		const size = 64 * vfs.BlockSize
		parts := [][]byte{
			newAlignedData(1, size), newAlignedData(2, size), newAlignedData(3, size+1)[1:], newAlignedData(4, 100),
			newAlignedData(5, size), newAlignedData(6, size-100), newAlignedData(7, size), newAlignedData(8, 1),
		}
		appender := vfs.NewAppender(createFile(t, disk, "file", nil))
		for index, part := range parts {
			appender.BypassesCache = index != 1
			if length, err := appender.Write(part); length != len(part) || err != nil {
				t.Fatalf("part %d of %d bytes: Write returned %d, %v", index, len(part), length, err)
			}
		}
		requireContents(t, disk, "file", slices.Concat(parts...))
	})
}
