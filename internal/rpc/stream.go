// Package rpc carries a router's streams over gRPC, and joins a router to contexts and goroutines.
package rpc

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	tierkvv1 "github.com/curlew-grid/tierkv/api/tierkv/v1"
	"github.com/curlew-grid/tierkv/internal/auth"
	"github.com/curlew-grid/tierkv/internal/certificate"
	"github.com/curlew-grid/tierkv/internal/kv"
	"github.com/curlew-grid/tierkv/internal/router"
	"github.com/curlew-grid/tierkv/internal/sched"
	"github.com/curlew-grid/tierkv/internal/version"
)

const (
	// windowSize is the HTTP/2 flow control window. A fixed window also turns off the ping that gRPC would send after each burst to estimate one.
	windowSize = 8 << 20
	// writeBufferSize lets one system call move a whole typical frame.
	writeBufferSize = 256 << 10
	// readBufferSize is smaller because a connection keeps its read buffer, and a node may have 16,384 connections.
	readBufferSize = 32 << 10
	// maxMessageSize admits the largest frame with its protobuf field header.
	maxMessageSize = kv.MaxFrameSize + 16
	// keepaliveInterval is the idle time after which a server checks that the client still exists.
	keepaliveInterval = time.Minute
	// idleTimeout ends a connection without calls. gRPC clients reconnect by themselves.
	idleTimeout = 10 * time.Minute
)

// Dialer opens one gRPC connection for each stream. The zero value uses no TLS.
type Dialer struct {
	certificates *certificate.Source
	token        string
	isNode       bool
}

// Dial implements router.Dialer. It connects on first use, so that Close can interrupt the attempt.
func (d Dialer) Dial(address string) (router.Stream, error) {
	connection, err := grpc.NewClient("passthrough:///"+address,
		grpc.WithTransportCredentials(d.newTransportCredentials()), grpc.WithNoProxy(), grpc.WithDisableRetry(),
		grpc.WithStaticStreamWindowSize(windowSize), grpc.WithStaticConnWindowSize(windowSize),
		grpc.WithReadBufferSize(readBufferSize), grpc.WithWriteBufferSize(writeBufferSize),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(maxMessageSize)))
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	open := sync.OnceValues(func() (tierkvv1.Batch_ExchangeClient, error) {
		stream, err := tierkvv1.NewBatchClient(connection).Exchange(d.attachIdentity(ctx))
		return stream, d.describeOpenError(err)
	})
	return &clientStream{open: open, cancel: cancel}, nil
}

type clientStream struct {
	open   func() (tierkvv1.Batch_ExchangeClient, error)
	cancel context.CancelFunc
}

func (s *clientStream) Send(frame []byte) error {
	stream, err := s.open()
	if err != nil {
		return err
	}
	// io.EOF means that the stream has ended. Receive reports the cause, which this error would race with.
	if err := stream.Send(&tierkvv1.Frame{Data: frame}); !errors.Is(err, io.EOF) {
		return describeError(err)
	}
	return nil
}

func (s *clientStream) Receive() ([]byte, error) {
	stream, err := s.open()
	if err != nil {
		return nil, err
	}
	frame, err := stream.Recv()
	return frame.GetData(), describeError(err)
}

func (s *clientStream) Close() { s.cancel() }

// describeError drops the gRPC code, which says nothing about the outcome of the requests on a stream.
func describeError(err error) error {
	if err == nil {
		return nil
	}
	switch message := status.Convert(err).Message(); status.Code(err) {
	case codes.Unauthenticated:
		return kv.NewError(kv.StatusUnauthenticated, "%s", message)
	case codes.FailedPrecondition:
		return fmt.Errorf("%w: it reports that %s", router.ErrIncompatible, message)
	default:
		return errors.New(message)
	}
}

// NewServer returns a gRPC server on which handler serves the streams of routers.
func NewServer(scheduler sched.Scheduler, handler kv.Handler, options ...grpc.ServerOption) *grpc.Server {
	server := grpc.NewServer(append([]grpc.ServerOption{
		grpc.ForceServerCodecV2(NewCodec()),
		grpc.StaticStreamWindowSize(windowSize), grpc.StaticConnWindowSize(windowSize),
		grpc.ReadBufferSize(readBufferSize), grpc.WriteBufferSize(writeBufferSize),
		grpc.MaxRecvMsgSize(maxMessageSize), grpc.KeepaliveParams(keepalive.ServerParameters{Time: keepaliveInterval, MaxConnectionIdle: idleTimeout}),
		// By default a server drops a client that pings more often than every 5 minutes, with its calls in progress.
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Nanosecond, PermitWithoutStream: true}),
	}, options...)...)
	tierkvv1.RegisterBatchServer(server, &batchService{scheduler: scheduler, handler: handler})
	return server
}

type batchService struct {
	tierkvv1.UnimplementedBatchServer
	scheduler sched.Scheduler
	handler   kv.Handler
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
	err := router.ServeStream(s.scheduler, &serverStream{stream: stream}, handler)
	if _, isUnsupported := errors.AsType[*version.UnsupportedError](err); isUnsupported {
		return status.Error(codes.FailedPrecondition, err.Error())
	} else if !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}

type serverStream struct {
	stream   tierkvv1.Batch_ExchangeServer
	received borrowedFrame
	sent     tierkvv1.Frame
}

func (s *serverStream) Send(frame []byte) error {
	// gRPC has encoded the message when Send returns.
	s.sent.Data = frame
	err := s.stream.Send(&s.sent)
	s.sent.Data = nil
	return err
}

func (s *serverStream) Receive() ([]byte, error) {
	s.received.release()
	err := s.stream.RecvMsg(&s.received)
	return s.received.data, err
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

// Abort closes the stream's connection, if the server's credentials expose it.
func (s *serverStream) Abort() {
	if remote, isFound := peer.FromContext(s.stream.Context()); isFound {
		if connection, canAbort := remote.AuthInfo.(interface{ Abort() }); canAbort {
			connection.Abort()
		}
	}
}
