package vfs

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

func getVolatilePath(root string) string {
	digest := sha256.Sum256([]byte(root))
	return fmt.Sprintf("/dev/shm/tierkv-%d-%x", os.Geteuid(), digest[:8])
}

// RemoveVolatile does to the volatile directory of the absolute path root what a reboot would.
func RemoveVolatile(root string) error { return os.RemoveAll(getVolatilePath(root)) }

// RemoveVolatileFile removes name, if it exists, from the volatile directory of otherRoot, unless that is the path of o.
func (o *OS) RemoveVolatileFile(otherRoot, name string) error {
	if otherRoot == o.root {
		return nil
	}
	err := os.Remove(filepath.Join(getVolatilePath(otherRoot), name))
	// OpenVolatile opens no directory that this user cannot write.
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) {
		return nil
	}
	return err
}

// OpenVolatile opens a directory in the kernel's memory that belongs to the path of o. Its files outlive the process,
// vanish at a reboot, and are in no copy or snapshot of a disk.
func (o *OS) OpenVolatile() (FS, error) {
	directory := getVolatilePath(o.root)
	if err := os.Mkdir(directory, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	var status unix.Stat_t
	var fileSystem unix.Statfs_t
	if err := errors.Join(unix.Lstat(directory, &status), unix.Statfs(directory, &fileSystem)); err != nil {
		return nil, fmt.Errorf("inspect %s: %w", directory, err)
	}
	// Every user may create entries in the parent directory.
	if int(status.Uid) != os.Geteuid() || status.Mode&(unix.S_IFMT|0o077) != unix.S_IFDIR {
		return nil, fmt.Errorf("%s is not a private directory of user %d", directory, os.Geteuid())
	}
	if fileSystem.Type != unix.TMPFS_MAGIC {
		return nil, fmt.Errorf("%s is not on a tmpfs", directory)
	}
	volatile, err := OpenOS(directory)
	if err != nil {
		return nil, err
	}
	return volatile, nil
}
