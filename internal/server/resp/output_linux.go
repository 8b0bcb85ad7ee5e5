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
	if socket, isSocket := unwrapTLS(connection).(syscall.Conn); isSocket {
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

// getUnreadSize returns the bytes of input in the socket.
func getUnreadSize(connection net.Conn) (byteCount int) {
	inspectSocket(connection, func(descriptor int) { byteCount, _ = unix.IoctlGetInt(descriptor, unix.SIOCINQ) })
	return byteCount
}

// getSendCapacity returns the undelivered bytes that the socket accepts. It leaves a quarter for the overhead of the kernel and of TLS.
func getSendCapacity(connection net.Conn) int {
	capacity := defaultSendCapacity
	inspectSocket(connection, func(descriptor int) {
		if size, err := unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_SNDBUF); err == nil {
			capacity = size * 3 / 4
		}
	})
	return capacity
}

// getTimeSinceOutput returns the age of the last output, or of the connection if it has had none. It is zero without a socket.
func getTimeSinceOutput(connection net.Conn) time.Duration {
	if info := getTCPInfo(connection); info != nil {
		return time.Duration(info.Last_data_sent) * time.Millisecond
	}
	return 0
}

// hasRecentInput reports whether the socket has received data within maxAge.
func hasRecentInput(connection net.Conn, maxAge time.Duration) bool {
	info := getTCPInfo(connection)
	return info != nil && time.Duration(info.Last_data_recv)*time.Millisecond < maxAge
}

// getTCPInfo returns nil unless connection has an open socket.
func getTCPInfo(connection net.Conn) (info *unix.TCPInfo) {
	inspectSocket(connection, func(descriptor int) { info, _ = unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO) })
	return info
}

// hasClientTimedOut reports whether the client has closed or reset the connection after waiting for a reply.
// commandAge is the longest time since the arrival of the commands in progress.
func (m *abandonmentMonitor) hasClientTimedOut(commandAge time.Duration) bool {
	info := getTCPInfo(m.connection)
	if info == nil {
		return false
	}
	// Later commands and the closing alert of TLS reset the kernel's age of the input.
	inputAge := max(time.Duration(info.Last_data_recv)*time.Millisecond, commandAge)
	_, isTLS := m.connection.(*tls.Conn)
	wasHalfClosed := m.isHalfClosed
	m.isHalfClosed = info.State == unix.BPF_TCP_CLOSE_WAIT && !isTLS
	if info.State != unix.BPF_TCP_CLOSE_WAIT || wasHalfClosed || info.Unacked+info.Notsent_bytes > 0 {
		// A client that reads no replies also ends with a reset, and the kernel does not report its time.
		return info.State == unix.BPF_TCP_CLOSE && inputAge >= minClientTimeout
	}
	waitDuration := min(inputAge, time.Duration(info.Last_data_sent)*time.Millisecond)
	if !isTLS {
		// The FIN is the last segment with an acknowledgement, at the first check only: a slow reader sends more.
		waitDuration -= time.Duration(info.Last_ack_recv) * time.Millisecond
	}
	return waitDuration >= minClientTimeout
}
