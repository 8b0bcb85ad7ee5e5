package transport

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// configureSocket makes the kernel end a connection whose data stays unacknowledged. Heartbeats alone take minutes to fill the send buffer and block a write.
func configureSocket(_, _ string, socket syscall.RawConn) error {
	var optionErr error
	err := socket.Control(func(descriptor uintptr) {
		optionErr = errors.Join(
			unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(stallTimeout.Milliseconds())),
			// A backlog must form in the sendQueue, where it is measured and urgent frames pass it.
			unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, writeChunkBytes/2),
		)
	})
	return errors.Join(err, optionErr)
}

// delayAcknowledgements returns reader, which reads from connection, with delayed TCP acknowledgements.
// On a connection that never writes, Linux answers each read of a small frame with a packet of its own.
func delayAcknowledgements(connection net.Conn, reader io.Reader) io.Reader {
	if secured, isTLS := connection.(*tls.Conn); isTLS {
		connection = secured.NetConn()
	}
	if provider, hasSocket := connection.(syscall.Conn); hasSocket {
		if socket, err := provider.SyscallConn(); err == nil {
			return &delayedAckReader{Reader: reader, socket: socket}
		}
	}
	return reader
}

type delayedAckReader struct {
	io.Reader
	socket syscall.RawConn
}

// Read sets the option each time, because the kernel resets it whenever a delayed acknowledgement times out.
func (r *delayedAckReader) Read(buffer []byte) (int, error) {
	// A failure costs only packets, and the read reports a closed socket.
	_ = r.socket.Control(disableQuickAck)
	return r.Reader.Read(buffer)
}

// disableQuickAck makes a raw call for the reason that package rawio gives.
func disableQuickAck(descriptor uintptr) {
	var value int32
	_, _, _ = unix.RawSyscall6(unix.SYS_SETSOCKOPT, descriptor, unix.IPPROTO_TCP, unix.TCP_QUICKACK,
		uintptr(unsafe.Pointer(&value)), unsafe.Sizeof(value), 0)
}
