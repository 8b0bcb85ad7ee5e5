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
		handshake := kv.GetRoutesResponse{ClusterID: keyspace.ClusterID{1}, Capabilities: kv.Capabilities{CanRelay: true, CanDecompress: true}}
		f.router = New(Options{Scheduler: f.scheduler, Dialer: &countingDialer{fixture: f, handshake: codec.Marshal(handshake)}, Endpoints: []string{"n1:1"}})
		if response := f.router.Execute(newPut("k", "v"), time.Time{}); !strings.Contains(response.Message, "precedes 0.3") {
			t.Errorf("the response is %+v, expected a refusal that names the release", response)
		}
	})
}

func TestImportFieldsReachOnlyNodesThatReadThem(t *testing.T) {
	request := kv.Request{Kind: kv.KindDelete, Key: []byte("k"), Condition: kv.ConditionPresent, IsCountedDelete: true}
	method := kv.Request{Kind: kv.KindRangeMethod, Key: []byte("k"), Method: "m", Authorization: &kv.Authorization{UserName: "alice"}}
	for _, isSupported := range []bool{false, true} {
		c := &connection{canReadImportFields: isSupported}
		var sentRequest, sentMethod kv.Request
		reader := codec.NewReader(c.appendRequest(c.appendRequest(nil, 1, classData, &request), 2, classData, &method))
		kv.ReadRequest(&reader, &sentRequest)
		kv.ReadRequest(&reader, &sentMethod)
		if sentRequest.Condition != kv.ConditionPresent || sentRequest.IsCountedDelete != isSupported || (sentMethod.Authorization != nil) != isSupported {
			t.Errorf("with support %t, the node receives %+v and %+v", isSupported, sentRequest, sentMethod)
		}
	}
}
