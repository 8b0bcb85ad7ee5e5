package server

import (
	"context"

	"google.golang.org/grpc"

	tierkvv1 "github.com/curlew-grid/tierkv/api/tierkv/v1"
	"github.com/curlew-grid/tierkv/internal/kv"
	"github.com/curlew-grid/tierkv/internal/router"
	"github.com/curlew-grid/tierkv/internal/rpc"
)

// auditCall records range deletions. No other unary call is audited.
func auditCall(ctx context.Context, message any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	if deletion, isDeletion := message.(*tierkvv1.DeleteRangeRequest); isDeletion {
		if span, err := router.NewDeleteSpan(deletion.GetPrefix(), deletion.GetStart(), deletion.GetEnd()); err == nil {
			request := &kv.Request{Kind: kv.KindDeleteRange, Key: []byte(span.Start), End: []byte(span.End)}
			recorder, authorize := rpc.NewRecorder(ctx, "grpc")
			userName, denial := authorize(request)
			recorder.RecordRequest(request, userName, denial)
		}
	}
	return handle(ctx, message)
}
