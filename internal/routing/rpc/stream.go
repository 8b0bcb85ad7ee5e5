// Package rpc carries a router's streams over gRPC, and joins a router to contexts and goroutines.
package rpc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	tierkvv1 "github.com/curlew-grid/tierkv/api/tierkv/v1"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/certificate"
	"github.com/curlew-grid/tierkv/internal/platform/transport"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

const (
	// WindowSize is the HTTP/2 flow control window. A fixed window also turns off the ping that gRPC would send after each burst to estimate one.
	WindowSize = 8 << 20
	// WriteBufferSize lets one system call move a whole typical frame.
	WriteBufferSize = 256 << 10
	// ReadBufferSize is smaller because a connection keeps its read buffer, and a node may have 16,384 connections.
	ReadBufferSize = 32 << 10
	// MaxMessageSize admits the largest frame with its protobuf field header.
	MaxMessageSize = kv.MaxFrameSize + 16
)

// Dialer opens one gRPC connection for each stream. The zero value uses no TLS.
type Dialer struct {
	certificates *certificate.Source
	token        string
	isNode       bool
	// sockets remembers earlier connections. If it is nil, each connection counts as the first.
	sockets *transport.Dialer
}

// Dial implements router.Dialer. It connects on first use, so that Close can interrupt the attempt.
func (d Dialer) Dial(address string) (router.Stream, error) {
	connection, err := grpc.NewClient("passthrough:///"+address,
		grpc.WithTransportCredentials(d.newTransportCredentials()), grpc.WithNoProxy(), grpc.WithDisableRetry(),
		grpc.WithContextDialer(cmp.Or(d.sockets, new(transport.Dialer)).DialAddress),
		grpc.WithStaticStreamWindowSize(WindowSize), grpc.WithStaticConnWindowSize(WindowSize),
		grpc.WithReadBufferSize(ReadBufferSize), grpc.WithWriteBufferSize(WriteBufferSize),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(MaxMessageSize), grpc.ForceCodecV2(NewCodec())))
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	open := sync.OnceValues(func() (tierkvv1.Batch_ExchangeClient, error) {
		stream, err := tierkvv1.NewBatchClient(connection).Exchange(d.attachIdentity(ctx))
		return stream, d.describeOpenError(err)
	})
	return &clientStream{open: open, cancel: cancel, frameBytes: getFrameCounter(address)}, nil
}

type clientStream struct {
	open       func() (tierkvv1.Batch_ExchangeClient, error)
	cancel     context.CancelFunc
	frameBytes *atomic.Int64
}

func (s *clientStream) Send(frame []byte) error {
	stream, err := s.open()
	if err != nil {
		return err
	}
	s.frameBytes.Add(int64(len(frame)))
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
	s.frameBytes.Add(int64(len(frame.GetData())))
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
