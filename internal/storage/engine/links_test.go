package engine

import (
	"errors"
	"testing"

	"github.com/curlew-grid/tierkv/internal/platform/vfs"
)

const firstFilePath, firstLinkPath = "hot/0000000000000001.hot", "hot-links/0000000000000001"

func TestOpenStoreRestoresFilesAndLinks(t *testing.T) {
	for name, changeDisk := range map[string]func(*vfs.Memory) error{
		"deleted file":      func(disk *vfs.Memory) error { return disk.Remove(firstFilePath) },
		"deleted directory": func(disk *vfs.Memory) error { return disk.RemoveAll("hot") },
		"no links":          func(disk *vfs.Memory) error { return disk.RemoveAll("hot-links") },
		"rotated file":      func(disk *vfs.Memory) error { return vfs.ReplaceFile(disk, firstFilePath, nil) },
		"separate copy":     func(disk *vfs.Memory) error { return vfs.ReplaceFile(disk, firstLinkPath, []byte("other inode")) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithStore(t, func(store *Store, disk *vfs.Memory) {
				entries := createEntries(10, 1)
				references := writeFile(t, store, entries)[0].GetReferences()
				reopenStore := func(disk *vfs.Memory, lists ...[]Reference) {
					reopened, versions, err := OpenStore(Options{FS: disk, Directory: "hot", Scheduler: store.options.Scheduler}, lists)
					requireNoError(t, err)
					requireAllocatedBytes(t, reopened, disk, int64(len(lists))*pageSize)
					for _, version := range versions {
						requireNoError(t, compareVersion(version, entries))
					}
				}
				disk.Crash()
				requireNoError(t, changeDisk(disk))
				// Without a reference, as after a crash between the two removals, no name may keep the space.
				reopenStore(disk.Clone())
				reopenStore(disk, references)
				disk.Crash()
				requireNoError(t, disk.Remove(firstFilePath))
				reopenStore(disk, references)
			})
		})
	}
}

func TestRefusedLinkFailsNoWriteAndIsCreatedLater(t *testing.T) {
	for _, linkErr := range []error{vfs.ErrNoSpace, errors.ErrUnsupported} {
		runWithStore(t, func(store *Store, disk *vfs.Memory) {
			disk.SetFaults(vfs.Faults{BeforeOperation: func(operation vfs.Operation, _ string) error {
				if operation == vfs.OperationLink {
					return linkErr
				}
				return nil
			}})
			entries, checkDirectory := createEntries(10, 1), func() error { return nil }
			version := writeFile(t, store, entries)[0]
			requireNoError(t, store.RestoreFiles(checkDirectory))
			disk.SetFaults(vfs.Faults{})
			requireNoError(t, store.RestoreFiles(checkDirectory))
			// Without a descriptor, only the link has the content.
			store.openFiles.removeFile(1)
			requireNoError(t, errors.Join(disk.Remove(firstFilePath), store.RestoreFiles(checkDirectory), compareVersion(version, entries)))
			version.Release()
			requireAllocatedBytes(t, store, disk, 0)
		})
	}
}
