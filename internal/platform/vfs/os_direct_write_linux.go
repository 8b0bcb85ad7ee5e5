package vfs

import (
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/sys/unix"
)

func (f *osFile) WriteDirect(data []byte, offset int64, durability Durability) error {
	if !isAligned(data, offset) {
		return errors.ErrUnsupported
	}
	direct := f.getDirectFile(durability)
	if direct == nil {
		return errors.ErrUnsupported
	}
	context, err := acquireAIOContext()
	if err != nil {
		return errors.ErrUnsupported
	}
	defer context.releaseContext()
	err = direct.callWithDescriptor("write", func(descriptor int) error {
		return context.writeAt(descriptor, data, offset)
	})
	// EINVAL comes from a disk with larger sectors. A buffered write tells a full file system from a failed sync.
	if errors.Is(err, unix.EINVAL) || errors.Is(err, ErrNoSpace) || errors.Is(err, io.ErrShortWrite) {
		return errors.ErrUnsupported
	}
	return err
}

// getDirectFile returns nil if the file system lacks O_DIRECT.
func (f *osFile) getDirectFile(durability Durability) *osFile {
	handle, flags := &f.direct, unix.O_WRONLY|unix.O_DIRECT|unix.O_CLOEXEC
	if durability == Synced {
		// RWF_DSYNC would need no second descriptor, but gVisor's io_submit ignores it without an error.
		handle, flags = &f.directSynced, flags|unix.O_DSYNC
	}
	handle.once.Do(func() {
		_ = f.callWithDescriptor("open", func(descriptor int) error {
			// The file's name may lead to another file by now.
			direct, err := unix.Open(fmt.Sprintf("/proc/self/fd/%d", descriptor), flags, 0)
			if err == nil {
				handle.file = &osFile{File: os.NewFile(uintptr(direct), f.Name())}
			}
			return err
		})
	})
	return handle.file
}
