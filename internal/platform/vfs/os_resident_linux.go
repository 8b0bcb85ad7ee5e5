package vfs

import (
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// osResidentReader makes raw system calls. An ordinary one wakes the runtime's monitor thread, which costs more than the read.
type osResidentReader struct {
	descriptor uintptr
	// flags is the last argument of preadv2.
	flags uintptr
}

func (f *osFile) NewResidentReader() ResidentReader {
	reader := &osResidentReader{flags: unix.RWF_NOWAIT}
	err := f.callWithDescriptor("prepare resident reads", func(descriptor int) error {
		reader.descriptor = uintptr(descriptor)
		var status unix.Statfs_t
		if err := unix.Fstatfs(descriptor, &status); err != nil {
			return err
		}
		if status.Type == unix.TMPFS_MAGIC {
			// A tmpfs refuses RWF_NOWAIT. isAbsentFromCache finds the pages that are swapped out.
			reader.flags = 0
		}
		// An update of the access time could wait for the file system's journal.
		flags, err := unix.FcntlInt(reader.descriptor, unix.F_GETFL, 0)
		if err == nil {
			_, err = unix.FcntlInt(reader.descriptor, unix.F_SETFL, flags|unix.O_NOATIME)
		}
		return err
	})
	if err != nil {
		return noResidentReader{}
	}
	return reader
}

func (r *osResidentReader) TryRead(buffer []byte, offset int64) bool {
	if r.isAbsentFromCache(offset, int64(len(buffer))) {
		return false
	}
	vector := unix.Iovec{Base: unsafe.SliceData(buffer)}
	vector.SetLen(len(buffer))
	// The kernel ignores the offset's high half on a 64-bit processor.
	length, _, errno := syscall.RawSyscall6(unix.SYS_PREADV2, r.descriptor, uintptr(unsafe.Pointer(&vector)), 1,
		uintptr(offset), uintptr(offset>>32), r.flags)
	return errno == 0 && int(length) == len(buffer)
}

// isAbsentFromCache precedes each read. With RWF_NOWAIT, a miss still starts the disk read on recent kernels, which waits
// while the device's queue is full. Before Linux 6.5 cachestat fails, and only RWF_NOWAIT applies.
func (r *osResidentReader) isAbsentFromCache(offset, length int64) bool {
	extent := unix.CachestatRange{Off: uint64(offset), Len: uint64(length)}
	var status unix.Cachestat_t
	_, _, errno := syscall.RawSyscall6(unix.SYS_CACHESTAT, r.descriptor,
		uintptr(unsafe.Pointer(&extent)), uintptr(unsafe.Pointer(&status)), 0, 0, 0)
	pageSize := int64(os.Getpagesize())
	pageCount := (offset+length-1)/pageSize - offset/pageSize + 1
	return errno == 0 && int64(status.Cache) < pageCount
}
