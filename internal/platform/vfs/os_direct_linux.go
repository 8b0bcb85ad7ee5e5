package vfs

import (
	"errors"
	"fmt"
	"io"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

const directReadBytes = 4 << 20

// ReadSynced prefers O_DIRECT, since the kernel may ignore a request to evict pages.
func (f *osFile) ReadSynced(buffer []byte) error {
	if err := readDirectly(f.Name(), buffer); !errors.Is(err, unix.EINVAL) {
		return err
	}
	evictPages := func(descriptor int) error { return unix.Fadvise(descriptor, 0, 0, unix.FADV_DONTNEED) }
	if err := f.callWithDescriptor("fadvise", evictPages); err != nil {
		return err
	}
	_, err := f.ReadAt(buffer, 0)
	return err
}

// readDirectly fails with EINVAL on a file system without O_DIRECT.
func readDirectly(path string, buffer []byte) error {
	file, err := os.OpenFile(path, os.O_RDONLY|unix.O_DIRECT, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	// O_DIRECT needs aligned memory, offsets and lengths.
	chunk, err := unix.Mmap(-1, 0, directReadBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_SHARED)
	if err != nil {
		return fmt.Errorf("allocate a buffer to read %s: %w", path, err)
	}
	err = (&osFile{File: file}).callWithDescriptor("read", func(descriptor int) error {
		return readChunks(descriptor, buffer, 0, chunk)
	})
	return errors.Join(err, unix.Munmap(chunk))
}

// readChunks fills buffer from offset, through chunk. Until the next mount, ext4 fails a read of a new block whose
// write-back failed. Such a block counts as zeros, as it will then. Any other unreadable block may hold synced data.
func readChunks(descriptor int, buffer []byte, offset int64, chunk []byte) error {
	for start := 0; start < len(buffer); start += len(chunk) {
		part, position := buffer[start:min(start+len(chunk), len(buffer))], offset+int64(start)
		count, err := unix.Pread(descriptor, chunk, position)
		switch {
		case err == nil && copy(part, chunk[:count]) < len(part):
			err = io.ErrUnexpectedEOF
		case errors.Is(err, unix.EIO) && len(chunk) > BlockSize:
			err = readChunks(descriptor, part, position, chunk[:BlockSize])
		case errors.Is(err, unix.EIO) && isBlockUnwritten(descriptor, position):
			clear(part)
			err = nil
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// isBlockUnwritten reports whether the file system knows that the disk has no data for the block at offset.
func isBlockUnwritten(descriptor int, offset int64) bool {
	// These are FS_IOC_FIEMAP, FIEMAP_EXTENT_DELALLOC, FIEMAP_EXTENT_UNWRITTEN, and struct fiemap with one extent.
	const fiemapRequest, delayedFlag, unwrittenFlag = 0xc020660b, 0x4, 0x800
	request := struct {
		start, length                      uint64
		_, mappedCount, maxExtentCount, _  uint32
		extentStart, _, extentLength, _, _ uint64
		extentFlags, _, _, _               uint32
	}{start: uint64(offset), length: BlockSize, maxExtentCount: 1}
	_, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(descriptor), fiemapRequest, uintptr(unsafe.Pointer(&request)))
	return errno == 0 && request.mappedCount == 1 && request.extentFlags&(delayedFlag|unwrittenFlag) != 0 &&
		request.extentStart <= request.start && request.extentStart+request.extentLength >= request.start+BlockSize
}
