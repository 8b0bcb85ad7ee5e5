// Package rpcserver serves the streams of routers over gRPC, with authorization and auditing.
package rpcserver

import (
	"errors"
	"io"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	tierkvv1 "github.com/curlew-grid/tierkv/api/tierkv/v1"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/version"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/routing/responsebudget"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/routing/rpc"
	"github.com/curlew-grid/tierkv/internal/server/auth"
)

const (
	// keepaliveInterval is the idle time after which a server checks that the client still exists.
	keepaliveInterval = time.Minute
	// idleTimeout ends a connection without calls. gRPC clients reconnect by themselves.
	idleTimeout = 10 * time.Minute
)

// NewServer returns a gRPC server on which handler serves the streams of routers.
func NewServer(scheduler sched.Scheduler, handler kv.Handler, options ...grpc.ServerOption) *grpc.Server {
	server := grpc.NewServer(append([]grpc.ServerOption{
		grpc.ForceServerCodecV2(rpc.NewCodec()),
		grpc.StaticStreamWindowSize(rpc.WindowSize), grpc.StaticConnWindowSize(rpc.WindowSize),
		grpc.ReadBufferSize(rpc.ReadBufferSize), grpc.WriteBufferSize(rpc.WriteBufferSize),
		grpc.MaxRecvMsgSize(rpc.MaxMessageSize), grpc.KeepaliveParams(keepalive.ServerParameters{Time: keepaliveInterval, MaxConnectionIdle: idleTimeout}),
		// By default a server drops a client that pings more often than every 5 minutes, with its calls in progress.
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Nanosecond, PermitWithoutStream: true}),
	}, options...)...)
	tierkvv1.RegisterBatchServer(server, &batchService{
		scheduler: scheduler, handler: handler, memory: router.NewRequestMemory(responsebudget.FindBudget(handler).GetNodeBudget()),
	})
	return server
}

type batchService struct {
	tierkvv1.UnimplementedBatchServer
	scheduler sched.Scheduler
	handler   kv.Handler
	memory    *router.RequestMemory
}

func (s *batchService) Exchange(stream tierkvv1.Batch_ExchangeServer) error {
	handler := s.handler
	if caller, isFound := auth.FindCaller(stream.Context()); isFound {
		handler = caller.NewHandler(handler)
	}
	if !isFromNode(stream.Context()) {
		recorder, authorize := NewRecorder(stream.Context(), "stream")
		handler = recorder.NewHandler(handler, authorize)
	}
	err := router.ServeStream(s.scheduler, &serverStream{stream: stream, memory: s.memory}, handler)
	if _, isUnsupported := errors.AsType[*version.UnsupportedError](err); isUnsupported {
		return status.Error(codes.FailedPrecondition, err.Error())
	} else if !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}

type serverStream struct {
	stream   tierkvv1.Batch_ExchangeServer
	received rpc.BorrowedFrame
	sent     tierkvv1.Frame
	memory   *router.RequestMemory
}

func (s *serverStream) Send(frame []byte) error {
	// gRPC has encoded the message when Send returns.
	s.sent.Data = frame
	err := s.stream.Send(&s.sent)
	s.sent.Data = nil
	return err
}

func (s *serverStream) Receive() ([]byte, error) {
	s.received.Release()
	err := s.stream.RecvMsg(&s.received)
	return s.received.Data, err
}

// Close has nothing to do: gRPC ends the stream when Exchange returns, and fails both directions when one breaks.
func (*serverStream) Close() {}

// GetReceivedSize implements router.ByteCounter. It returns 0 unless the server's credentials expose the connection.
func (s *serverStream) GetReceivedSize() int64 {
	if remote, isFound := peer.FromContext(s.stream.Context()); isFound {
		if counter, canCount := remote.AuthInfo.(router.ByteCounter); canCount {
			return counter.GetReceivedSize()
		}
	}
	return 0
}

// GetRequestMemory implements router.BudgetedStream.
func (s *serverStream) GetRequestMemory() (memory *router.RequestMemory, isNode bool) {
	return s.memory, isFromNode(s.stream.Context())
}

// Abort closes the stream's connection, if the server's credentials expose it.
func (s *serverStream) Abort() {
	if remote, isFound := peer.FromContext(s.stream.Context()); isFound {
		if connection, canAbort := remote.AuthInfo.(interface{ Abort() }); canAbort {
			connection.Abort()
		}
	}
}
