package ballast

import (
	"cmp"
	"errors"
	"io/fs"
	"path"
	"slices"
	"strconv"

	"github.com/curlew-grid/tierkv/internal/vfs"
)

const (
	// InodeDirectory holds empty files in the data directory. A rename turns one into a new file without a free inode.
	InodeDirectory = "BALLAST-INODES"
	// reservedInodeCount lasts for 16 starts, each of which adds two segments to each of two logs.
	reservedInodeCount = 64
)

func getInodePath(index int) string { return path.Join(InodeDirectory, strconv.Itoa(index)) }

// loadInodes adopts the empty files that exist.
func (b *FS) loadInodes() error {
	names, err := b.ListDirectory(InodeDirectory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	b.inodePaths = b.inodePaths[:0]
	for index := range reservedInodeCount {
		if name := getInodePath(index); slices.Contains(names, path.Base(name)) {
			b.inodePaths = append(b.inodePaths, name)
		}
	}
	return nil
}

// reserveInodes creates the missing empty files. It requires b.mutex.
func (b *FS) reserveInodes() error {
	// Another process may have deleted some.
	if err := b.loadInodes(); err != nil || len(b.inodePaths) == reservedInodeCount {
		return err
	}
	if err := b.FS.CreateDirectory(InodeDirectory); err != nil {
		return err
	}
	for index := range reservedInodeCount {
		if name := getInodePath(index); !slices.Contains(b.inodePaths, name) {
			file, err := b.FS.Create(name)
			if err != nil {
				return err
			}
			if err := file.Close(); err != nil {
				return err
			}
			b.inodePaths = append(b.inodePaths, name)
		}
	}
	return b.SyncDirectory(InodeDirectory)
}

// moveInode renames an empty file to name, and reports whether it did.
func (b *FS) moveInode(name string) (isMoved bool, _ error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.markInUse()
	for len(b.inodePaths) > 0 && !isMoved {
		err := b.FS.Rename(b.inodePaths[0], name)
		if errors.Is(err, vfs.ErrNoSpace) {
			return false, nil
		} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return false, err
		}
		b.inodePaths, isMoved = b.inodePaths[1:], err == nil
	}
	if !isMoved {
		return false, nil
	}
	// If a power loss brought back the old name too, a later Create of it could truncate the new file.
	if err := b.SyncDirectory(InodeDirectory); err != nil {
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
		if hasInode, moveErr = b.moveInode(name); moveErr != nil || !hasInode {
			return nil, cmp.Or(moveErr, err)
		}
		return b.FS.Create(name)
	})
}
