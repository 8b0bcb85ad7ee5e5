package router

import (
	"testing"

	"github.com/curlew-grid/tierkv/internal/codec"
	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/kv"
)

func TestAuthorizationIsSentOnlyToNodesThatOfferIt(t *testing.T) {
	for _, canReauthorize := range []bool{true, false} {
		runWithFixture(t, func(f *fixture) {
			handshake := kv.GetRoutesResponse{ClusterID: keyspace.ClusterID{1}, CanReauthorize: canReauthorize}
			f.router = New(Options{Scheduler: f.scheduler, Dialer: &countingDialer{fixture: f, handshake: codec.Marshal(handshake)}, Endpoints: []string{"n1:1"}})
			f.SetInterceptor(func(_ keyspace.NodeID, call *kv.Call, _ func() kv.Response) {
				if (call.Authorization != nil) != canReauthorize {
					t.Errorf("with canReauthorize %t, the node received %+v", canReauthorize, call.Authorization)
				}
				call.Complete(kv.Response{})
			})
			f.requireStatus(kv.Request{Kind: kv.KindPut, Key: []byte("k"), Authorization: &kv.Authorization{UserName: "alice"}}, kv.StatusOK)
		})
	}
}
