package router

import (
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
)

func FuzzScanPage(f *testing.F) {
	f.Add([]byte("\x01a\x02xy\x01b\x00"))
	f.Add([]byte("\x01a\x09xy"))
	f.Fuzz(func(t *testing.T, page []byte) {
		byteCount, hasFailed := 0, false
		for entry, err := range Scan(ScanOptions{Span: keyspace.UserSpan}, func(kv.Request) kv.Response { return kv.Response{Value: page} }) {
			if hasFailed {
				t.Fatal("the scan continued after an error")
			}
			byteCount, hasFailed = byteCount+len(entry.Key)+len(entry.Value), err != nil
		}
		if byteCount > len(page) {
			t.Fatalf("a page of %d bytes gave entries of %d bytes", len(page), byteCount)
		}
	})
}

func FuzzServeStream(f *testing.F) {
	put := newPut("k", "v")
	f.Add(kv.AppendRequest(nil, 7, &put), true)
	f.Add(kv.AppendRequest(nil, 8, &kv.Request{Kind: kv.KindScan, Key: []byte("a"), End: []byte("b"), Limit: 3}), true)
	f.Add(kv.FinishFrame(kv.BeginFrame(nil, 0)), false)
	f.Fuzz(func(t *testing.T, frame []byte, needsHeader bool) {
		if needsHeader {
			frame = kv.FinishFrame(append(kv.BeginFrame(nil, 0), frame...))
		}
		runWithFixture(t, func(f *fixture) {
			stream := DialLocal(f.scheduler, f.GetHandler(1))
			defer stream.Close()
			// The session must answer this request, unless the frame before it has ended the stream.
			for _, sent := range [][]byte{frame, kv.FinishFrame(kv.AppendRequest(kv.BeginFrame(nil, 0), 9, &put))} {
				if stream.Send(sent) != nil {
					return
				}
			}
			if response, err := stream.Receive(); err == nil {
				if _, _, err := kv.OpenFrame(response); err != nil {
					t.Errorf("the session sent a malformed frame: %v", err)
				}
			}
		})
	})
}
