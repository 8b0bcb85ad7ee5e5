package transport

import (
	"context"
	"crypto/tls"
	"net"
)

// secureConnection runs the client's side of the TLS handshake, if the Network uses TLS.
func (t *TCP) secureConnection(socket net.Conn, address string) (_ net.Conn, err error) {
	if t.newTLSConfig == nil {
		return socket, nil
	}
	config := t.newTLSConfig()
	if config.ServerName, _, err = net.SplitHostPort(address); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(t.context, stallTimeout)
	defer cancel()
	connection := tls.Client(socket, config)
	return connection, connection.HandshakeContext(ctx)
}

// GetTLSState returns the result of the handshake of a connection from a TLS listener or a SplitListener around one, and otherwise nil.
func GetTLSState(connection net.Conn) *tls.ConnectionState {
	switch connection := connection.(type) {
	case *prefixedConnection:
		return GetTLSState(connection.Conn)
	case *tls.Conn:
		return new(connection.ConnectionState())
	default:
		return nil
	}
}

func (l *ClientListener) isPeerAllowed(connection net.Conn) bool {
	state := GetTLSState(connection)
	return state == nil || l.isNode(state)
}
