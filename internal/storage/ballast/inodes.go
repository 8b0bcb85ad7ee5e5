package ballast

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strconv"

	"github.com/curlew-grid/tierkv/internal/platform/vfs"
)

const (
	// InodeDirectory holds empty files in the data directory. A rename turns one into a new file without a free inode.
	InodeDirectory = "BALLAST-INODES"
	// reservedInodeCount lasts for 16 starts, each of which adds two segments to each of two logs.
	reservedInodeCount = 64
	// directoryReserve holds empty directories in the same way: enough for both logs, their links, and a retirement.
	directoryReserve       = "BALLAST-DIRECTORIES"
	reservedDirectoryCount = 6
)

// inodeReserve is a directory of empty files or of empty directories.
type inodeReserve struct {
	directory   string
	targetCount int
	createInode func(disk vfs.FS, name string) error
	paths       []string
}

func createEmptyFile(disk vfs.FS, name string) error {
	file, err := disk.Create(name)
	if err != nil {
		return err
	}
	return file.Close()
}

func (r *inodeReserve) getPath(index int) string { return path.Join(r.directory, strconv.Itoa(index)) }

// loadInodes adopts the entries that exist.
func (r *inodeReserve) loadInodes(disk vfs.FS) error {
	names, err := disk.ListDirectory(r.directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("list %s: %w", r.directory, err)
	}
	r.paths = r.paths[:0]
	for index := range r.targetCount {
		if name := r.getPath(index); slices.Contains(names, path.Base(name)) {
			r.paths = append(r.paths, name)
		}
	}
	return nil
}

// reserveInodes creates the missing entries. It requires FS.mutex.
func (r *inodeReserve) reserveInodes(disk vfs.FS) error {
	// Another process may have deleted some.
	if err := r.loadInodes(disk); err != nil || len(r.paths) == r.targetCount {
		return err
	}
	if err := disk.CreateDirectory(r.directory); err != nil {
		return err
	}
	for index := range r.targetCount {
		if name := r.getPath(index); !slices.Contains(r.paths, name) {
			if err := r.createInode(disk, name); err != nil {
				return err
			}
			r.paths = append(r.paths, name)
		}
	}
	return disk.SyncDirectory(r.directory)
}

// moveInode renames an entry of reserve to name, and reports whether it did.
func (b *FS) moveInode(reserve *inodeReserve, name string) (isMoved bool, _ error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.markInUse()
	for len(reserve.paths) > 0 && !isMoved {
		err := b.FS.Rename(reserve.paths[0], name)
		if errors.Is(err, vfs.ErrNoSpace) {
			return false, nil
		} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return false, err
		}
		reserve.paths, isMoved = reserve.paths[1:], err == nil
	}
	if !isMoved {
		return false, nil
	}
	// If a power loss brought back the old name too, a later Create of it could truncate the new file.
	if err := b.SyncDirectory(reserve.directory); err != nil {
		// The error must not wrap vfs.ErrNoSpace, since a failed sync is never repeated.
		return true, errors.New(err.Error())
	}
	return true, nil
}

// Create implements vfs.FS.
func (b *FS) Create(name string) (vfs.File, error) {
	hasInode := false
	return b.openFile(name, func(name string) (vfs.File, error) {
		file, err := b.FS.Create(name)
		if hasInode || !errors.Is(err, vfs.ErrNoSpace) {
			return file, err
		}
		var moveErr error
		if hasInode, moveErr = b.moveInode(&b.files, name); moveErr != nil || !hasInode {
			return nil, cmp.Or(moveErr, err)
		}
		return b.FS.Create(name)
	})
}

// CreateDirectory implements vfs.FS.
func (b *FS) CreateDirectory(name string) error {
	return b.retryWhileFull(0, func() error { return b.createOrMoveDirectory(path.Clean(name)) })
}

func (b *FS) createOrMoveDirectory(name string) error {
	err := b.FS.CreateDirectory(name)
	if !errors.Is(err, vfs.ErrNoSpace) {
		return err
	}
	if _, listErr := b.ListDirectory(name); !errors.Is(listErr, fs.ErrNotExist) {
		return err
	}
	if parent := path.Dir(name); parent != "." {
		if err := b.createOrMoveDirectory(parent); err != nil {
			return err
		}
	}
	if isMoved, moveErr := b.moveInode(&b.directories, name); moveErr != nil || !isMoved {
		return cmp.Or(moveErr, err)
	}
	return b.FS.CreateDirectory(name)
}
