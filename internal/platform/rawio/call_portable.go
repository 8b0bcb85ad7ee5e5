//go:build !linux || race

package rawio

import (
	"errors"
	"syscall"
)

// Read is an ordinary read(2), which the race detector knows to follow the write of its data.
func Read(descriptor uintptr, buffer []byte) (int, syscall.Errno) {
	return convertResult(syscall.Read(int(descriptor), buffer))
}

// Write is an ordinary write(2).
func Write(descriptor uintptr, data []byte) (int, syscall.Errno) {
	return convertResult(syscall.Write(int(descriptor), data))
}

func convertResult(count int, err error) (int, syscall.Errno) {
	errno, _ := errors.AsType[syscall.Errno](err)
	return max(count, 0), errno
}
