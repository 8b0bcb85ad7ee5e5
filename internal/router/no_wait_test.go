package router

import (
	"testing"

	"github.com/curlew-grid/tierkv/internal/codec"
	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/kv"
)

func TestAvoidsBucketIsSentOnlyToNodesThatOfferIt(t *testing.T) {
	for _, canAvoidBucket := range []bool{true, false} {
		runWithFixture(t, func(f *fixture) {
			handshake := kv.GetRoutesResponse{ClusterID: keyspace.ClusterID{1}, CanAvoidBucket: canAvoidBucket}
			f.router = New(Options{Scheduler: f.scheduler, Dialer: &countingDialer{fixture: f, handshake: codec.Marshal(handshake)}, Endpoints: []string{"n1:1"}})
			attemptCount := 0
			f.SetInterceptor(func(_ keyspace.NodeID, call *kv.Call, _ func() kv.Response) {
				if attemptCount++; call.AvoidsBucket {
					call.Complete(kv.NeedsBucketResponse)
				} else {
					call.Complete(kv.Response{})
				}
			})
			request, expected := newGet("k"), kv.StatusOK
			if request.AvoidsBucket = true; canAvoidBucket {
				expected = kv.StatusRetry
			}
			if response, _ := f.requireStatus(request, expected); response.NeedsBucket() != canAvoidBucket || attemptCount != 1 {
				t.Errorf("with canAvoidBucket %t, the response is %+v after %d attempts, expected 1", canAvoidBucket, response, attemptCount)
			}
		})
	}
}
