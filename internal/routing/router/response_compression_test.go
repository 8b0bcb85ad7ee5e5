package router

import (
	"strings"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/kv"
)

func TestResponsesAreCompressedOnlyOnRequest(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		value := strings.Repeat("v", 8<<10)
		f.requireStatus(newPut("k", value), kv.StatusOK)
		if response, _ := f.requireStatus(newGet("k"), kv.StatusOK); string(response.Value) != value {
			f.t.Errorf("the router returned %d other bytes", len(response.Value))
		}
		get := newGet("k")
		get.RangeID = f.router.GetDirectory().Find(get.Key).Descriptor.ID
		for _, acceptsCompression := range []bool{false, true} {
			stream := DialLocal(f.scheduler, f.GetHandler(1))
			var frame []byte
			for tag, request := range []kv.Request{handshakeTag: newHandshakeRequest(0, acceptsCompression), get} {
				err := stream.Send(kv.FinishFrame(kv.AppendRequest(kv.BeginFrame(nil, 0), uint64(tag), &request)))
				if err == nil {
					frame, err = stream.Receive()
				}
				if err != nil {
					f.t.Fatal(err)
				}
			}
			if kv.IsCompressedFrame(frame) != acceptsCompression || len(frame) < len(value) != acceptsCompression {
				f.t.Errorf("with acceptsCompression %t the response has %d bytes", acceptsCompression, len(frame))
			}
			stream.Close()
		}
	})
}
