package main

import "golang.org/x/sys/unix"

// countUnreadBytes takes either end of a pipe.
func countUnreadBytes(descriptor int) (int, error) { return unix.IoctlGetInt(descriptor, unix.TIOCINQ) }

// peekByte copies the first byte of a pipe to output, and leaves it in the pipe.
func peekByte(descriptor int, output []byte) (int, error) {
	var scratch [2]int
	if err := unix.Pipe2(scratch[:], unix.O_CLOEXEC); err != nil {
		return 0, err
	}
	defer unix.Close(scratch[0])
	defer unix.Close(scratch[1])
	if count, err := unix.Tee(descriptor, scratch[1], 1, unix.SPLICE_F_NONBLOCK); err != nil || count == 0 {
		return 0, err
	}
	return unix.Read(scratch[0], output[:1])
}

// isLocked reports whether another descriptor holds batchEndLock.
func isLocked(descriptor int) bool {
	lock := unix.Flock_t{Type: unix.F_RDLCK, Start: int64(batchEndLock), Len: 1}
	return unix.FcntlFlock(uintptr(descriptor), unix.F_OFD_GETLK, &lock) == nil && lock.Type != unix.F_UNLCK
}
