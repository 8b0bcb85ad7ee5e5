package server

import (
	"bytes"
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"

	tierkvv1 "github.com/curlew-grid/tierkv/api/tierkv/v1"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/server/rpctest"
)

func TestCallWithoutMessageIsCancelled(t *testing.T) {
	testcheck.RunInBubble(t, func(t *testing.T) {
		connection := startServerWithoutCluster(t)
		startTime := time.Now()
		stream, err := connection.NewStream(t.Context(), &grpc.StreamDesc{ClientStreams: true}, tierkvv1.KV_Put_FullMethodName)
		requireCode(t, err, codes.OK)
		// The clock is simulated, so the duration is exact.
		if requireCode(t, stream.RecvMsg(&tierkvv1.PutResponse{}), codes.Canceled); time.Since(startTime) != transferTimeout {
			t.Errorf("the call ended after %s", time.Since(startTime))
		}
	})
}

func TestOversizedInputIsRefused(t *testing.T) {
	connection, _, _ := startServer(t)
	service := tierkvv1.NewKVClient(connection)
	_, err := service.Put(t.Context(), &tierkvv1.PutRequest{Value: make([]byte, kv.MaxFrameSize+1<<10)})
	requireCode(t, err, codes.ResourceExhausted)
	_, err = service.Scan(t.Context(), &tierkvv1.ScanRequest{Prefix: make([]byte, 1<<20)})
	requireCode(t, err, codes.InvalidArgument)
	requireCode(t, connection.Invoke(t.Context(), "/tierkv.v1.KV/Unknown", &tierkvv1.GetRequest{}, &tierkvv1.GetResponse{}), codes.Unimplemented)
}

func FuzzBatchCodec(f *testing.F) {
	f.Add([]byte("\x0a\x00"))
	f.Add([]byte("\x08\x01\x0a\x02\x0a\x00"))
	f.Add([]byte("\x0a\x7f"))
	f.Fuzz(func(t *testing.T, item []byte) {
		var batch tierkvv1.BatchWriteRequest
		encoded := bytes.Repeat(item[:min(len(item), 64)], 3*kv.MaxBatchCount)
		err := newBatchCodec().Unmarshal(mem.BufferSlice{mem.SliceBuffer(encoded)}, &batch)
		truncated, _ := truncateBatch(encoded, kv.MaxBatchCount)
		if count := len(batch.GetWrites()); count > kv.MaxBatchCount+1 || err == nil && len(truncated) < len(encoded) && count <= kv.MaxBatchCount {
			t.Errorf("%d writes were decoded", count)
		}
	})
}

func TestConnectionsAboveTheLimitAreClosed(t *testing.T) {
	listener := LimitConnections(rpctest.Listen(t).(*net.TCPListener), 1)
	defer listener.Close()
	accepted := make(chan net.Conn, 2)
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			accepted <- connection
		}
	}()
	dialListener := func() net.Conn {
		connection, err := net.Dial("tcp", listener.Addr().String())
		requireCode(t, err, codes.OK)
		t.Cleanup(func() { _ = connection.Close() })
		return connection
	}
	dialListener()
	first := <-accepted
	if _, err := dialListener().Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("the second connection read %v, expected its end", err)
	}
	_ = first.Close()
	idle := dialListener()
	(<-accepted).(*countedConnection).activeAt.Add(-2 * int64(evictableIdleTime))
	dialListener()
	_ = (<-accepted).Close()
	if _, err := idle.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("the idle connection read %v, expected its end", err)
	}
}
