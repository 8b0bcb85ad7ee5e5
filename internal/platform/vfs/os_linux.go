package vfs

import (
	"errors"
	"io/fs"

	"golang.org/x/sys/unix"
)

// Sync uses fdatasync, which skips the file system's journal when a write changed neither size nor allocation.
func (f *osFile) Sync() error { return f.waitForDisk("fdatasync", unix.SYS_FDATASYNC, 0, 0, 0) }

func (f *osFile) syncMetadata() error { return f.waitForDisk("fsync", unix.SYS_FSYNC, 0, 0, 0) }

func (f *osFile) WriteBack(offset, length int64) error {
	return f.waitForDisk("sync_file_range", unix.SYS_SYNC_FILE_RANGE, offset, length, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
}

// waitForDisk makes a blocking system call with the descriptor and three further arguments.
func (f *osFile) waitForDisk(operation string, number uintptr, first, second, third int64) error {
	return f.callWithDescriptor(operation, func(descriptor int) error {
		if errno := callBlocking(number, uintptr(descriptor), uintptr(first), uintptr(second), uintptr(third)); errno != 0 {
			return errno
		}
		return nil
	})
}

func (f *osFile) PunchHole(offset, length int64) error {
	first, end := findWholeBlocks(offset, length)
	if first >= end {
		return nil
	}
	return f.waitForDisk("fallocate", unix.SYS_FALLOCATE, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, first*BlockSize, (end-first)*BlockSize)
}

func (f *osFile) Allocate(size int64) error {
	err := f.callWithDescriptor("fallocate", func(descriptor int) error { return unix.Fallocate(descriptor, 0, 0, size) })
	if errors.Is(err, errors.ErrUnsupported) {
		return f.appendZeros(size)
	}
	return err
}

// callWithDescriptor keeps a concurrent Close from releasing the descriptor during call.
func (f *osFile) callWithDescriptor(operation string, call func(descriptor int) error) error {
	connection, err := f.SyscallConn()
	if err != nil {
		return err
	}
	var callErr error
	err = connection.Control(func(descriptor uintptr) {
		for callErr = unix.EINTR; errors.Is(callErr, unix.EINTR); {
			callErr = call(int(descriptor))
		}
	})
	if err = errors.Join(err, callErr); err != nil {
		return classifyError(&fs.PathError{Op: operation, Path: f.Name(), Err: err})
	}
	return nil
}
