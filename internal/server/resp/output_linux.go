package resp

import (
	"crypto/tls"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// hasUndeliveredOutput reports whether the socket holds bytes that the client has not acknowledged.
func hasUndeliveredOutput(connection net.Conn) bool {
	if secured, isTLS := connection.(*tls.Conn); isTLS {
		connection = secured.NetConn()
	}
	socket, isSocket := connection.(syscall.Conn)
	if !isSocket {
		return false
	}
	// A socket that fails these calls delivers nothing more.
	var byteCount int
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { byteCount, _ = unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQ) })
	}
	return byteCount > 0
}
