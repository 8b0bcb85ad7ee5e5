package audit

import (
	"io"
	"log/slog"
	"testing"
	"testing/synctest"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
)

func (h channelHandler) CompleteCall(call *kv.Call) { h <- call }

// The next handler authorizes later, and could allow the call after a grant or a confirmation of the users.
func TestCallThatIsRecordedAsDeniedIsNotExecuted(t *testing.T) {
	testcheck.RunInBubble(t, func(t *testing.T) {
		submitted, completed := make(channelHandler, 1), make(channelHandler, 1)
		recorder := Recorder{Logger: slog.New(slog.NewTextHandler(io.Discard, nil))}
		handler := recorder.NewHandler(submitted, func(*kv.Request) (string, error) { return "user", kv.NewError(kv.StatusDenied, "no right") })
		deletion := &kv.Call{Request: kv.Request{Kind: kv.KindDeleteRange}, Completer: completed}
		handler.Submit([]*kv.Call{deletion})
		if synctest.Wait(); len(submitted) != 0 || len(completed) != 1 || deletion.Response.Status != kv.StatusDenied {
			t.Errorf("%d calls were submitted and the status is %v, expected none and a denial", len(submitted), deletion.Response.Status)
		}
	})
}
