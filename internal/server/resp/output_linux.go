package resp

import (
	"crypto/tls"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// inspectSocket does not call inspect unless connection has an open socket.
func inspectSocket(connection net.Conn, inspect func(descriptor int)) {
	if secured, isTLS := connection.(*tls.Conn); isTLS {
		connection = secured.NetConn()
	}
	if socket, isSocket := connection.(syscall.Conn); isSocket {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(func(descriptor uintptr) { inspect(int(descriptor)) })
		}
	}
}

// getUndeliveredSize returns the bytes in the socket that the client has not acknowledged.
func getUndeliveredSize(connection net.Conn) (byteCount int) {
	// A socket that fails this call delivers nothing more.
	inspectSocket(connection, func(descriptor int) { byteCount, _ = unix.IoctlGetInt(descriptor, unix.SIOCOUTQ) })
	return byteCount
}

// hasClientTimedOut reports whether the client has reset the connection, or closed it after waiting for a reply.
// readAge is the time since the session's last read. The kernel's times also cover a pause of the process.
func hasClientTimedOut(connection net.Conn, readAge time.Duration) bool {
	var info *unix.TCPInfo
	inspectSocket(connection, func(descriptor int) { info, _ = unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO) })
	if info == nil {
		return false
	} else if info.State != unix.BPF_TCP_CLOSE_WAIT || info.Unacked+info.Notsent_bytes > 0 {
		return info.State == unix.BPF_TCP_CLOSE
	}
	inputAge, outputAge := time.Duration(info.Last_data_recv)*time.Millisecond, time.Duration(info.Last_data_sent)*time.Millisecond
	if _, isTLS := connection.(*tls.Conn); isTLS {
		// The closing alert counts as input, which hides how long the client waited before it.
		return min(max(inputAge, readAge), outputAge) >= minClientTimeout
	}
	// The FIN is the last segment with an acknowledgement.
	return min(inputAge, outputAge)-time.Duration(info.Last_ack_recv)*time.Millisecond >= minClientTimeout
}
