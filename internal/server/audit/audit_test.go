package audit

import (
	"bytes"
	"log/slog"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/access"
	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/replication/fencing"
)

func FuzzRecordIsOneBoundedLine(f *testing.F) {
	f.Add([]byte("a\nb\x1b\xff"), codec.Marshal(fencing.Request[access.Change]{Change: access.Change{Name: "x\ny", IsCreate: true}}))
	f.Add(make([]byte, 1<<20), []byte{0xa0})
	f.Fuzz(func(t *testing.T, key, arguments []byte) {
		for _, method := range kv.ListMethodNames() {
			var output bytes.Buffer
			logger := slog.New(slog.NewTextHandler(&output, &slog.HandlerOptions{Level: slog.LevelError}))
			request := &kv.Request{Kind: kv.KindRangeMethod, Method: method, Key: key, Value: arguments}
			Recorder{Logger: logger}.RecordRequest(request, "user", kv.NewError(kv.StatusDenied, "no right"))
			line := output.Bytes()
			if len(line) == 0 || len(line) > 10*maxTextLength || bytes.IndexAny(line, "\n\x1b") != len(line)-1 {
				t.Errorf("method %s gave the record %.200q", method, line)
			}
		}
	})
}
