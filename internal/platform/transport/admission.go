package transport

import (
	"crypto/tls"
	"net"
)

// LimitedConnection is a connection of a listener that prefers nodes to clients when it is full.
type LimitedConnection interface {
	// AdmitSender never blocks. If it returns false, the connection is closed.
	AdmitSender(isNode bool) bool
}

// AdmitConnection reports whether a connection may be served, now that the kind of its sender is known.
// It finds a LimitedConnection below TLS and SplitListener, and admits any other connection.
func AdmitConnection(connection net.Conn, isNode bool) bool {
	switch connection := connection.(type) {
	case *prefixedConnection:
		return AdmitConnection(connection.Conn, isNode)
	case *tls.Conn:
		return AdmitConnection(connection.NetConn(), isNode)
	case LimitedConnection:
		return connection.AdmitSender(isNode)
	default:
		return true
	}
}
