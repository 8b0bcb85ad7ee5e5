package audit

import (
	"bufio"
	"io"
	"log/slog"
	"testing"
	"testing/synctest"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
)

type channelHandler chan *kv.Call

func (h channelHandler) Submit(calls []*kv.Call) {
	for _, call := range calls {
		h <- call
	}
}

func TestBlockedOutputDelaysOnlyAuditedCalls(t *testing.T) {
	testcheck.RunInBubble(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		submitted := make(channelHandler, 2)
		recorder := Recorder{Logger: slog.New(slog.NewTextHandler(writer, nil))}
		handler := recorder.NewHandler(submitted, func(*kv.Request) (string, error) { return "user", nil })
		deletion, put := &kv.Call{Request: kv.Request{Kind: kv.KindDeleteRange}}, &kv.Call{Request: kv.Request{Kind: kv.KindPut}}
		handler.Submit([]*kv.Call{deletion, put})
		if synctest.Wait(); len(submitted) != 1 || <-submitted != put {
			t.Error("expected only the put to be submitted while the output is blocked")
		}
		bufio.NewScanner(reader).Scan()
		if <-submitted != deletion {
			t.Error("expected the range deletion to be submitted after its record")
		}
	})
}
