package transport

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

// configureSocket makes the kernel end a connection whose data stays unacknowledged. Heartbeats alone take minutes to fill the send buffer and block a write.
func configureSocket(_, _ string, socket syscall.RawConn) error {
	var optionErr error
	err := socket.Control(func(descriptor uintptr) {
		optionErr = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(stallTimeout.Milliseconds()))
	})
	return errors.Join(err, optionErr)
}
