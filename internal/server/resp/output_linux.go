package resp

import (
	"crypto/tls"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// getUndeliveredSize returns the bytes in the socket that the client has not acknowledged.
func getUndeliveredSize(connection net.Conn) int {
	if secured, isTLS := connection.(*tls.Conn); isTLS {
		connection = secured.NetConn()
	}
	socket, isSocket := connection.(syscall.Conn)
	if !isSocket {
		return 0
	}
	// A socket that fails these calls delivers nothing more.
	var byteCount int
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { byteCount, _ = unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQ) })
	}
	return byteCount
}
