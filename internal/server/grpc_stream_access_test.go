package server

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"

	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/platform/certificate"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/routing/rpc"
	"github.com/curlew-grid/tierkv/internal/server/auth"
	"github.com/curlew-grid/tierkv/internal/server/auth/authtest"
	"github.com/curlew-grid/tierkv/internal/server/rpctest"
)

// handshakeListener completes the TLS handshake, as the node's listener does.
type handshakeListener struct{ net.Listener }

func (l handshakeListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err == nil {
		_ = connection.(*tls.Conn).Handshake() // The server refuses an incomplete one.
	}
	return connection, err
}

func TestStreamAnswersOnlyConfirmedUser(t *testing.T) {
	directory, expiryTime := certificate.Directory(t.TempDir()), time.Now().Add(time.Hour)
	testcheck.RequireNoError(t, directory.CreateAuthority(expiryTime), directory.CreateNode("1", []string{"127.0.0.1"}, expiryTime))
	nodeCertificates, nodeErr := certificate.OpenNode(directory.GetNodeFiles("1"), "127.0.0.1", slog.New(slog.DiscardHandler))
	clientCertificates, clientErr := certificate.OpenClient(certificate.Files{CA: directory.GetNodeFiles("1").CA})
	testcheck.RequireNoError(t, nodeErr, clientErr)
	node, listener := &modelNode{router: router.New(router.Options{Scheduler: sched.NewReal()})}, rpctest.Listen(t)
	defer node.router.Close()
	source := restartedUsers{time.Now().Add(time.Second)}
	server := NewGRPC(t.Context(), node, auth.NewAuthenticator(source, time.Minute))
	go func() {
		_ = server.Serve(handshakeListener{tls.NewListener(listener, nodeCertificates.NewServerConfig("h2"))})
	}()
	defer server.Stop()
	connection, err := grpc.NewClient("passthrough:///"+listener.Addr().String(), grpc.WithNoProxy(),
		grpc.WithTransportCredentials(credentials.NewTLS(clientCertificates.NewClientConfig())))
	testcheck.RequireNoError(t, err)
	defer connection.Close()
	ctx := metadata.AppendToOutgoingContext(t.Context(), rpc.AuthorizationHeader, "Bearer token")
	stream, err := grpc_health_v1.NewHealthClient(connection).Watch(ctx, &grpc_health_v1.HealthCheckRequest{})
	testcheck.RequireNoError(t, err)
	_, err = stream.Recv()
	if time.Now().Before(source.confirmationTime) {
		t.Error("the message was sent before the confirmation")
	}
	requireCode(t, err, codes.OK)
}

// callerStream discards its messages.
type callerStream struct {
	grpc.ServerStream
	caller *auth.Caller
}

func (s callerStream) Context() context.Context {
	return auth.NewContext(context.Background(), s.caller)
}
func (callerStream) SendMsg(any) error { return nil }

func TestStreamDoesNotAnswerDeletedUser(t *testing.T) {
	var users authtest.Users
	users.DeleteUser()
	info := &grpc.StreamServerInfo{FullMethod: grpc_health_v1.Health_Watch_FullMethodName}
	sendMessage := func(_ any, stream grpc.ServerStream) error { return stream.SendMsg(nil) }
	requireCode(t, authenticateStream(nil, callerStream{caller: users.NewCaller()}, info, sendMessage), codes.Unauthenticated)
}
