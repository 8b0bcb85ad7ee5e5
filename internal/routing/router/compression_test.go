package router

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
)

// countingDialer connects every address to node 1, and answers handshakes itself.
type countingDialer struct {
	*fixture
	handshake []byte
	sentBytes atomic.Int64
}

type countingStream struct {
	Stream
	dialer *countingDialer
}

func (d *countingDialer) Dial(string) (Stream, error) {
	return countingStream{DialLocal(d.scheduler, d), d}, nil
}

func (s countingStream) Send(frame []byte) error {
	s.dialer.sentBytes.Add(int64(len(frame)))
	return s.Stream.Send(frame)
}

func TestRequestsAreCompressedOnlyForRemoteNodes(t *testing.T) {
	for _, test := range []struct {
		address    string
		isExpected bool
	}{{"n1:1", true}, {"127.0.0.1:1", false}, {"localhost:1", false}} {
		runWithFixture(t, func(f *fixture) {
			handshake := kv.GetRoutesResponse{ClusterID: keyspace.ClusterID{1}, Capabilities: kv.AllCapabilities}
			dialer := &countingDialer{fixture: f, handshake: codec.Marshal(handshake)}
			f.router = New(Options{Scheduler: f.scheduler, Dialer: dialer, Endpoints: []string{test.address}})
			value := strings.Repeat("value", 1000)
			f.requireStatus(newPut("k", value), kv.StatusOK)
			response, _ := f.requireStatus(newGet("k"), kv.StatusOK)
			sentBytes := int(dialer.sentBytes.Load())
			if string(response.Value) != value || (sentBytes < len(value)) != test.isExpected {
				t.Errorf("%+v: sent %d bytes, and read %d of the value's %d", test, sentBytes, len(response.Value), len(value))
			}
		})
	}
}

func (d *countingDialer) Submit(calls []*kv.Call) {
	if calls[0].Method == kv.GetRoutes.Name {
		calls[0].Complete(kv.Response{Value: d.handshake})
	} else {
		d.GetHandler(1).Submit(calls)
	}
}
