package vfs

import (
	"syscall"
	_ "unsafe" // for go:linkname
)

// The runtime keeps these two for use by other modules (go.dev/issue/67401).
//
//go:linkname enterBlockingCall runtime.entersyscallblock
func enterBlockingCall()

//go:linkname exitCall runtime.exitsyscall
func exitCall()

// callBlocking makes a system call that waits for the disk. Its arguments must not be pointers.
// An ordinary call keeps its processor, and the goroutines queued on it, until the runtime's monitor thread notices the wait.
// That thread then polls every 20 µs, which cost a node 13% of a core (journal/write-path.md).
//
//go:nosplit
//go:norace
func callBlocking(number, first, second, third, fourth uintptr) syscall.Errno {
	enterBlockingCall()
	_, _, errno := syscall.RawSyscall6(number, first, second, third, fourth, 0, 0)
	exitCall()
	return errno
}
