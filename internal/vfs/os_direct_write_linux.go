package vfs

import (
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/sys/unix"
)

func (f *osFile) WriteDirect(data []byte, offset int64, durability Durability) error {
	if len(data) == 0 || (getAddress(data)|uintptr(len(data))|uintptr(offset))%SectorSize != 0 {
		return errors.ErrUnsupported
	}
	f.directOnce.Do(f.openDirect)
	if f.direct == nil {
		return errors.ErrUnsupported
	}
	context, err := acquireAIOContext()
	if err != nil {
		return errors.ErrUnsupported
	}
	defer context.releaseContext()
	var writeFlags uint32
	if durability == Synced {
		writeFlags = unix.RWF_DSYNC
	}
	err = f.direct.callWithDescriptor("write", func(descriptor int) error {
		return context.writeAt(descriptor, data, offset, writeFlags)
	})
	// EINVAL comes from a disk with larger sectors. A buffered write tells a full file system from a failed sync.
	if errors.Is(err, unix.EINVAL) || errors.Is(err, ErrNoSpace) || errors.Is(err, io.ErrShortWrite) {
		return errors.ErrUnsupported
	}
	return err
}

// openDirect sets f.direct if the file system has O_DIRECT. The file's name may lead to another file by now.
func (f *osFile) openDirect() {
	_ = f.callWithDescriptor("open", func(descriptor int) error {
		path := fmt.Sprintf("/proc/self/fd/%d", descriptor)
		direct, err := unix.Open(path, unix.O_WRONLY|unix.O_DIRECT|unix.O_CLOEXEC, 0)
		if err == nil {
			f.direct = &osFile{File: os.NewFile(uintptr(direct), f.Name())}
		}
		return err
	})
}
