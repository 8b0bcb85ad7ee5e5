package vfs

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// OS is the FS of a directory of the operating system.
type OS struct {
	root string
	lock *os.File
}

// OpenOS creates directory if it is missing and locks it against other users until Close or the end of the process.
func OpenOS(directory string) (*OS, error) {
	root, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	if err := CreateOSDirectories(root); err != nil {
		return nil, err
	}
	lock, err := os.OpenFile(root, os.O_RDONLY|unix.O_DIRECTORY, 0)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		lock.Close()
		if errors.Is(err, unix.EWOULDBLOCK) {
			return nil, fmt.Errorf("data directory %s is in use by another process", root)
		}
		return nil, fmt.Errorf("lock data directory %s: %w", root, err)
	}
	return &OS{root: root, lock: lock}, nil
}

// Close releases the directory's lock.
func (o *OS) Close() error { return o.lock.Close() }

// ReplaceOSFile is ReplaceFile for a path outside a data directory.
func ReplaceOSFile(path string, data []byte) error {
	return ReplaceFile(&OS{root: filepath.Dir(path)}, filepath.Base(path), data)
}

func (o *OS) getPath(name string) string { return filepath.Join(o.root, name) }

func (o *OS) openFile(name string, flags int) (File, error) {
	file, err := os.OpenFile(o.getPath(name), os.O_RDWR|flags, 0o600)
	if err != nil {
		return nil, classifyError(err)
	}
	return &osFile{File: file}, nil
}

// Create implements FS.
func (o *OS) Create(name string) (File, error) { return o.openFile(name, os.O_CREATE|os.O_TRUNC) }

// Open implements FS.
func (o *OS) Open(name string) (File, error) { return o.openFile(name, 0) }

// Remove implements FS.
func (o *OS) Remove(name string) error { return os.Remove(o.getPath(name)) }

// RemoveAll implements FS.
func (o *OS) RemoveAll(name string) error { return os.RemoveAll(o.getPath(name)) }

// Rename implements FS.
func (o *OS) Rename(oldName, newName string) error {
	return classifyError(os.Rename(o.getPath(oldName), o.getPath(newName)))
}

// Link implements FS.
func (o *OS) Link(oldName, newName string) error {
	err := os.Link(o.getPath(oldName), o.getPath(newName))
	// EXDEV means that the directory of oldName is a mount of its own.
	if errors.Is(err, unix.EPERM) || errors.Is(err, unix.EXDEV) {
		return fmt.Errorf("%w: %w", errors.ErrUnsupported, err)
	}
	return classifyError(err)
}

// CreateDirectory implements FS.
func (o *OS) CreateDirectory(name string) error {
	if err := os.MkdirAll(o.getPath(name), 0o700); err != nil {
		return classifyError(err)
	}
	return syncParents(o, name)
}

// ListDirectory implements FS.
func (o *OS) ListDirectory(name string) ([]string, error) {
	entries, err := os.ReadDir(o.getPath(name))
	names := make([]string, len(entries))
	for i, entry := range entries {
		names[i] = entry.Name()
	}
	return names, err
}

// SyncDirectory implements FS.
func (o *OS) SyncDirectory(name string) error { return SyncOSDirectory(o.getPath(name)) }

// GetFileStatus implements FS.
func (o *OS) GetFileStatus(name string) (FileStatus, error) {
	return convertFileInfo(os.Stat(o.getPath(name)))
}

func convertFileInfo(info fs.FileInfo, err error) (FileStatus, error) {
	if err != nil {
		return FileStatus{}, err
	}
	return FileStatus{InodeNumber: info.Sys().(*syscall.Stat_t).Ino, Size: info.Size()}, nil
}

// GetSpace implements FS.
func (o *OS) GetSpace() (totalBytes, freeBytes int64, err error) {
	var status unix.Statfs_t
	if err := unix.Statfs(o.root, &status); err != nil {
		return 0, 0, &fs.PathError{Op: "statfs", Path: o.root, Err: err}
	}
	blockBytes := uint64(status.Bsize)
	return int64(status.Blocks * blockBytes), int64(status.Bavail * blockBytes), nil
}

// CreateOSDirectories creates path and its missing parents, and syncs the entry of each one that it creates.
func CreateOSDirectories(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(path)
	if err := CreateOSDirectories(parent); err != nil {
		return err
	}
	if err := os.Mkdir(path, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return classifyError(err)
	}
	return SyncOSDirectory(parent)
}

// SyncOSDirectory makes the entries of the directory at path durable.
func SyncOSDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	defer directory.Close()
	return (&osFile{File: directory}).syncMetadata()
}

// classifyError makes the error of a full disk or an exhausted quota wrap ErrNoSpace.
func classifyError(err error) error {
	if errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT) {
		return fmt.Errorf("%w: %w", ErrNoSpace, err)
	}
	return err
}

// WrapFile returns an open file of the operating system as a File.
func WrapFile(file *os.File) File { return &osFile{File: file} }

type osFile struct {
	*os.File
	direct, directSynced directHandle
}

// directHandle is the same file with O_DIRECT. The first WriteDirect opens it, and leaves file nil if that fails.
type directHandle struct {
	file *osFile
	once sync.Once
}

func (h *directHandle) closeHandle() error {
	if h.once.Do(func() {}); h.file == nil {
		return nil
	}
	return h.file.Close()
}

func (f *osFile) Close() error {
	return errors.Join(f.direct.closeHandle(), f.directSynced.closeHandle(), f.File.Close())
}

// Truncate needs space for metadata on some file systems.
func (f *osFile) Truncate(size int64) error { return classifyError(f.File.Truncate(size)) }

func (f *osFile) WriteAt(data []byte, offset int64) (int, error) {
	count, err := f.File.WriteAt(data, offset)
	return count, classifyError(err)
}

// GetSize avoids fstat. From Linux 6.13 on, the write after an fstat gets a new timestamp, so that its sync may also write the inode
// (journal/steady-state-tail.md). No method uses the file position.
func (f *osFile) GetSize() (int64, error) { return f.Seek(0, io.SeekEnd) }

func (f *osFile) GetStatus() (FileStatus, error) { return convertFileInfo(f.Stat()) }

func (f *osFile) GetAllocatedBytes() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Sys().(*syscall.Stat_t).Blocks * SectorSize, nil
}

// appendZeros is Allocate for a file without holes on a file system without fallocate.
func (f *osFile) appendZeros(size int64) error {
	currentSize, err := f.GetSize()
	if err == nil && currentSize < size {
		_, err = f.WriteAt(make([]byte, size-currentSize), currentSize)
	}
	return err
}
