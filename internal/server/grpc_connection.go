package server

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"

	"github.com/curlew-grid/tierkv/internal/platform/certificate"
	"github.com/curlew-grid/tierkv/internal/platform/transport"
	"github.com/curlew-grid/tierkv/internal/routing/responsebudget"
	"github.com/curlew-grid/tierkv/internal/routing/rpc"
)

// grpcConnection is an accepted connection. It is its own credentials.AuthInfo, the only way for a call to reach it.
type grpcConnection struct {
	net.Conn
	tlsState          *tls.ConnectionState
	account           *responsebudget.Account
	frames            *frameReader
	writes, batchGets writeAccount
	calls             callAccounts
	refusals          pendingRefusals
	// inputs maps the ID of each router's stream to its *streamInput.
	inputs             sync.Map
	isWaitingForMemory atomic.Bool
	// receivedSize counts the bytes that Read has returned.
	receivedSize atomic.Int64
	// These are used only by the connection's reader, on which taps run.
	isAdmitted, isNode bool
}

// getConnection returns the connection of a call to a server of NewGRPC.
func getConnection(ctx context.Context) *grpcConnection {
	remote, _ := peer.FromContext(ctx)
	return remote.AuthInfo.(*grpcConnection)
}

// admitSender decides at the first call, whose header identifies a node without TLS.
func (c *grpcConnection) admitSender(header metadata.MD) bool {
	if !c.isAdmitted {
		c.isNode = certificate.HasNodeCertificate(c.tlsState) || c.tlsState == nil && len(header.Get(rpc.NodeHeader)) > 0
		if c.isNode {
			transport.SetCallerKind(c.Conn, transport.CallerNode)
		}
		c.isAdmitted = transport.AdmitConnection(c.Conn, c.isNode)
	}
	return c.isAdmitted
}

func (*grpcConnection) AuthType() string { return "tierkv" }

func (c *grpcConnection) Read(buffer []byte) (int, error) {
	c.refusals.waitForCapacity()
	count, err := c.frames.Read(buffer)
	c.receivedSize.Add(int64(count))
	return count, err
}

// GetReceivedSize implements router.ByteCounter. A wait for memory counts as input, since the link has not stalled.
func (c *grpcConnection) GetReceivedSize() int64 {
	if c.isWaitingForMemory.Load() {
		return c.receivedSize.Add(1)
	}
	return c.receivedSize.Load()
}

func (c *grpcConnection) recordPayload(streamID uint32, payload []byte) {
	if input, isFound := c.inputs.Load(streamID); isFound {
		input.(*streamInput).recordPayload(payload)
	}
}

func (c *grpcConnection) Close() error {
	defer c.account.Close()
	defer c.inputs.Range(func(_, input any) bool {
		input.(*streamInput).cancelWait()
		return true
	})
	return c.Conn.Close()
}

// Abort is Close without blocking, which closing a TLS connection can do.
func (c *grpcConnection) Abort() { go c.Close() }

// connectionAcceptor wraps each connection in a grpcConnection. Any TLS handshake is already complete: the listener
// had to decrypt a first byte to tell peers from gRPC.
type connectionAcceptor struct {
	credentials.TransportCredentials
	budget                      *responsebudget.Budget
	writeBudget, batchGetBudget *writeBudget
	needsTLS                    bool
}

func (a connectionAcceptor) ServerHandshake(accepted net.Conn) (net.Conn, credentials.AuthInfo, error) {
	connection := &grpcConnection{Conn: accepted, tlsState: transport.GetTLSState(accepted)}
	if a.needsTLS && (connection.tlsState == nil || !connection.tlsState.HandshakeComplete) {
		return nil, nil, errors.New("the connection has not completed a TLS handshake")
	}
	connection.writes = writeAccount{budget: a.writeBudget, refusals: &connection.refusals, calls: map[uint32]*writeCall{}}
	connection.batchGets = writeAccount{budget: a.batchGetBudget, refusals: &connection.refusals, calls: map[uint32]*writeCall{}}
	connection.frames = newFrameReader(accepted, func(streamID uint32, size int) {
		connection.writes.recordData(streamID, size)
		if connection.batchGets.recordData(streamID, size); size > maxUnrefusedSize {
			connection.refusals.waitUntilEmpty()
		}
	})
	connection.frames.recordPayload, connection.calls = connection.recordPayload, newCallAccounts(a.budget.GetNodeBudget())
	connection.refusals.finished = make(chan struct{}, 1)
	connection.account = a.budget.OpenAccount(connection.Abort)
	return connection, connection, nil
}

func (a connectionAcceptor) Clone() credentials.TransportCredentials { return a }
