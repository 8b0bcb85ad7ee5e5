package server

import (
	"context"
	"crypto/tls"
	"errors"
	"net"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"

	"github.com/curlew-grid/tierkv/internal/responsebudget"
	"github.com/curlew-grid/tierkv/internal/transport"
)

// grpcConnection is an accepted connection. It is its own credentials.AuthInfo, the only way for a call to reach it.
type grpcConnection struct {
	net.Conn
	tlsState *tls.ConnectionState
	account  *responsebudget.Account
}

// getConnection returns the connection of a call to a server of NewGRPC.
func getConnection(ctx context.Context) *grpcConnection {
	remote, _ := peer.FromContext(ctx)
	return remote.AuthInfo.(*grpcConnection)
}

func (*grpcConnection) AuthType() string { return "tierkv" }

func (c *grpcConnection) Close() error {
	defer c.account.Close()
	return c.Conn.Close()
}

// Abort is Close without blocking, which closing a TLS connection can do.
func (c *grpcConnection) Abort() { go c.Close() }

// connectionAcceptor wraps each connection in a grpcConnection. Any TLS handshake is already complete: the listener
// had to decrypt a first byte to tell peers from gRPC.
type connectionAcceptor struct {
	credentials.TransportCredentials
	budget   *responsebudget.Budget
	needsTLS bool
}

func (a connectionAcceptor) ServerHandshake(accepted net.Conn) (net.Conn, credentials.AuthInfo, error) {
	connection := &grpcConnection{Conn: accepted, tlsState: transport.GetTLSState(accepted)}
	if a.needsTLS && (connection.tlsState == nil || !connection.tlsState.HandshakeComplete) {
		return nil, nil, errors.New("the connection has not completed a TLS handshake")
	}
	connection.account = a.budget.OpenAccount(connection.Abort)
	return connection, connection, nil
}

func (a connectionAcceptor) Clone() credentials.TransportCredentials { return a }
