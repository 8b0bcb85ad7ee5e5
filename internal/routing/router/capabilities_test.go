package router

import (
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
)

func TestAuthorizationReachesTheNode(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.SetInterceptor(func(_ keyspace.NodeID, call *kv.Call, execute func() kv.Response) {
			if call.Kind == kv.KindPut && call.Authorization == nil {
				t.Error("the node received no Authorization")
			}
			call.Complete(execute())
		})
		f.requireStatus(kv.Request{Kind: kv.KindPut, Key: []byte("k"), Authorization: &kv.Authorization{UserName: "alice"}}, kv.StatusOK)
	})
}

func TestGetThatAvoidsBucketIsNotRetried(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		attemptCount := 0
		f.SetInterceptor(func(_ keyspace.NodeID, call *kv.Call, execute func() kv.Response) {
			if call.AvoidsBucket {
				attemptCount++
				call.Complete(kv.NeedsBucketResponse)
			} else {
				call.Complete(execute())
			}
		})
		request := newGet("k")
		request.AvoidsBucket = true
		if response, _ := f.requireStatus(request, kv.StatusRetry); !response.NeedsBucket() || attemptCount != 1 {
			t.Errorf("the response is %+v after %d attempts, expected NeedsBucket after 1", response, attemptCount)
		}
	})
}

func TestNodeWithoutAllCapabilitiesIsRefused(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		handshake := kv.GetRoutesResponse{ClusterID: keyspace.ClusterID{1}, Capabilities: kv.AllCapabilities}
		handshake.CanReadDeadlines = false
		f.router = New(Options{Scheduler: f.scheduler, Dialer: &countingDialer{fixture: f, handshake: codec.Marshal(handshake)}, Endpoints: []string{"n1:1"}})
		if response := f.router.Execute(newPut("k", "v"), time.Time{}); !strings.Contains(response.Message, "precedes 0.5") {
			t.Errorf("the response is %+v, expected a refusal that names the release", response)
		}
	})
}
