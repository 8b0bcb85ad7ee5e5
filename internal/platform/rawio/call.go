//go:build linux && !race

package rawio

import (
	"syscall"
	"unsafe"
)

// Read is one read(2) of a descriptor that never blocks. The count is zero after an error.
func Read(descriptor uintptr, buffer []byte) (int, syscall.Errno) {
	return callRaw(syscall.SYS_READ, descriptor, buffer)
}

// Write is the same for write(2).
func Write(descriptor uintptr, data []byte) (int, syscall.Errno) {
	return callRaw(syscall.SYS_WRITE, descriptor, data)
}

func callRaw(number, descriptor uintptr, data []byte) (int, syscall.Errno) {
	count, _, errno := syscall.RawSyscall(number, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)))
	if errno != 0 {
		return 0, errno
	}
	return int(count), 0
}
