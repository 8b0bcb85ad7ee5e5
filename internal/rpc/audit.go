package rpc

import (
	"context"

	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"

	"github.com/curlew-grid/tierkv/internal/audit"
	"github.com/curlew-grid/tierkv/internal/auth"
	"github.com/curlew-grid/tierkv/internal/kv"
)

// NodeHeader marks the streams of nodes. It counts only without TLS, where no certificate tells them from clients.
const NodeHeader = "tierkv-node"

func isFromNode(ctx context.Context) bool {
	if caller, isFound := auth.FindCaller(ctx); isFound {
		return caller.IsNode()
	}
	return metadata.ValueFromIncomingContext(ctx, NodeHeader) != nil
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
