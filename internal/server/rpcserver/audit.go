package rpcserver

import (
	"context"

	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/routing/rpc"
	"github.com/curlew-grid/tierkv/internal/server/audit"
	"github.com/curlew-grid/tierkv/internal/server/auth"
)

func isFromNode(ctx context.Context) bool {
	if caller, isFound := auth.FindCaller(ctx); isFound {
		return caller.IsNode()
	}
	return metadata.ValueFromIncomingContext(ctx, rpc.NodeHeader) != nil
}

// NewRecorder returns what records the requests of an incoming call.
func NewRecorder(ctx context.Context, protocol string) (audit.Recorder, audit.Authorizer) {
	recorder := audit.Recorder{Logger: audit.FindLogger(ctx), Protocol: protocol}
	if remote, isFound := peer.FromContext(ctx); isFound {
		recorder.RemoteAddress = remote.Addr.String()
	}
	caller, hasCaller := auth.FindCaller(ctx)
	return recorder, func(request *kv.Request) (string, error) {
		if !hasCaller {
			return "", nil
		}
		principal, err := caller.Authenticate()
		if err != nil {
			return "", err
		}
		return principal.GetName(), principal.Authorize(request)
	}
}
