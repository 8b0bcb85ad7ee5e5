// Package ballast lets a node's logs keep writing on a full disk. A preallocated file holds the space and gives it up piece by piece.
package ballast

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
)

const (
	// FileName is the ballast file in the data directory.
	FileName = "BALLAST"
	// marginBytes is released beyond a write's length, for the file system's metadata. Releasing more would only give it to other writers.
	marginBytes = 16 * vfs.BlockSize
	// retryInterval is the pause between attempts once the ballast is used up.
	retryInterval = 200 * time.Millisecond
)

// FS is a file system whose writes, creations and renames never fail with vfs.ErrNoSpace: they shrink the ballast, and then wait for free space.
// A failed sync is never repeated, since the kernel may have dropped the data.
type FS struct {
	vfs.FS
	scheduler sched.Scheduler
	logger    *slog.Logger

	// mutex orders changes of the file's size, and guards the reserves.
	mutex              *sched.Mutex
	files, directories inodeReserve
	size, targetSize   atomic.Int64
	isInUse            atomic.Bool
	isWaiting          atomic.Bool
}

// Open adopts the ballast file of an earlier run, if there is one. It needs no free space.
func Open(disk vfs.FS, scheduler sched.Scheduler, logger *slog.Logger) (*FS, error) {
	b := &FS{FS: disk, scheduler: scheduler, logger: logger, mutex: sched.NewMutex(scheduler)}
	b.files = inodeReserve{directory: InodeDirectory, targetCount: reservedInodeCount, createInode: createEmptyFile}
	b.directories = inodeReserve{directory: directoryReserve, targetCount: reservedDirectoryCount, createInode: vfs.FS.CreateDirectory}
	if err := errors.Join(b.files.loadInodes(disk), b.directories.loadInodes(disk)); err != nil {
		return nil, err
	}
	file, err := disk.Open(FileName)
	if errors.Is(err, fs.ErrNotExist) {
		return b, nil
	} else if err != nil {
		return nil, fmt.Errorf("open the ballast file: %w", err)
	}
	defer file.Close()
	size, sizeErr := file.GetSize()
	allocatedBytes, err := file.GetAllocatedBytes()
	// A sparse copy of the file holds less space than its size, and Resize then allocates it again.
	b.size.Store(min(size, allocatedBytes))
	return b, errors.Join(sizeErr, err)
}

// GetSize returns the space that the ballast holds.
func (b *FS) GetSize() int64 { return b.size.Load() }

// GetSpareBytes returns the space that the ballast holds beyond half of its target size.
func (b *FS) GetSpareBytes() int64 { return max(b.GetSize()-b.targetSize.Load()/2, 0) }

// IsInUse reports whether a write has found the disk full since the last complete Resize.
func (b *FS) IsInUse() bool { return b.isInUse.Load() }

// Resize gives the ballast the target size, and all its empty files and directories. It fails with vfs.ErrNoSpace unless as much again stays free, so it never fills the disk itself.
func (b *FS) Resize(target int64) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.targetSize.Store(target)
	if status, err := b.GetFileStatus(FileName); err == nil || errors.Is(err, fs.ErrNotExist) {
		// Another process may have deleted or truncated it.
		b.size.Store(min(b.GetSize(), status.Size))
	}
	if growth := target - b.GetSize(); growth > 0 || b.IsInUse() {
		_, freeBytes, err := b.GetSpace()
		if err != nil {
			return err
		}
		if freeBytes < growth+target {
			return fmt.Errorf("%d bytes are free for a ballast of %d bytes: %w", freeBytes, target, vfs.ErrNoSpace)
		}
	}
	if err := b.setSize(target); err != nil {
		return err
	}
	if err := errors.Join(b.files.reserveInodes(b.FS), b.directories.reserveInodes(b.FS)); err != nil {
		return err
	}
	b.isInUse.Store(false)
	return nil
}

// setSize requires b.mutex.
func (b *FS) setSize(size int64) error {
	previousSize := b.GetSize()
	if size == previousSize {
		return nil
	}
	openFile := b.FS.Open
	if previousSize == 0 {
		openFile = b.FS.Create
	}
	file, err := openFile(FileName)
	if errors.Is(err, fs.ErrNotExist) {
		// An operator deleted it to make room.
		b.size.Store(0)
	}
	if err != nil {
		return err
	}
	defer file.Close()
	if size < previousSize {
		if err := file.Truncate(size); err != nil {
			return err
		}
		b.size.Store(size)
		// Otherwise a power loss could bring back the old size, beside the files that have taken its place under the limit.
		return file.Sync()
	}
	if err := file.Allocate(size); err != nil {
		return errors.Join(err, file.Truncate(previousSize))
	}
	b.size.Store(size)
	return errors.Join(file.Sync(), b.SyncDirectory("."))
}

func (b *FS) markInUse() {
	if !b.isInUse.Swap(true) {
		b.logger.Warn("the disk is full; writes are refused until it has free space", "ballast_bytes", b.GetSize())
	}
}

// releaseSpace frees room for a write of byteCount bytes, and reports whether any ballast was left to free.
func (b *FS) releaseSpace(byteCount int64) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.markInUse()
	return b.GetSize() > 0 && b.setSize(max(b.GetSize()-byteCount-marginBytes, 0)/vfs.BlockSize*vfs.BlockSize) == nil
}

// retryWhileFull runs an idempotent operation that needs byteCount bytes.
func (b *FS) retryWhileFull(byteCount int64, operation func() error) error {
	for {
		if err := operation(); !errors.Is(err, vfs.ErrNoSpace) {
			return err
		}
		if b.releaseSpace(byteCount) {
			b.isWaiting.Store(false)
			continue
		}
		if !b.isWaiting.Swap(true) {
			b.logger.Error("the disk is full and the ballast is used up; waiting for free space")
		}
		b.scheduler.Sleep(retryInterval)
	}
}

func (b *FS) openFile(name string, open func(string) (vfs.File, error)) (vfs.File, error) {
	wrapped := &file{disk: b}
	err := b.retryWhileFull(0, func() (err error) {
		wrapped.File, err = open(name)
		return err
	})
	if err != nil {
		return nil, err
	}
	return wrapped, nil
}

// Open implements vfs.FS.
func (b *FS) Open(name string) (vfs.File, error) { return b.openFile(name, b.FS.Open) }

// Link implements vfs.FS.
func (b *FS) Link(oldName, newName string) error {
	return b.retryWhileFull(0, func() error { return b.FS.Link(oldName, newName) })
}

// Rename implements vfs.FS.
func (b *FS) Rename(oldName, newName string) error {
	return b.retryWhileFull(0, func() error { return b.FS.Rename(oldName, newName) })
}

type file struct {
	vfs.File
	disk *FS
}

func (f *file) WriteAt(data []byte, offset int64) (length int, err error) {
	err = f.disk.retryWhileFull(int64(len(data)), func() (err error) {
		length, err = f.File.WriteAt(data, offset)
		return err
	})
	return length, err
}

func (f *file) Truncate(size int64) error {
	return f.disk.retryWhileFull(0, func() error { return f.File.Truncate(size) })
}
