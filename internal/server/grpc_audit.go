package server

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"

	tierkvv1 "github.com/curlew-grid/tierkv/api/tierkv/v1"
	"github.com/curlew-grid/tierkv/internal/auth"
	"github.com/curlew-grid/tierkv/internal/kv"
	"github.com/curlew-grid/tierkv/internal/router"
	"github.com/curlew-grid/tierkv/internal/rpc"
)

// auditCall records range deletions. No other unary call is audited.
func auditCall(ctx context.Context, message any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	if deletion, isDeletion := message.(*tierkvv1.DeleteRangeRequest); isDeletion {
		if span, err := router.NewDeleteSpan(deletion.GetPrefix(), deletion.GetStart(), deletion.GetEnd()); err == nil {
			request := &kv.Request{Kind: kv.KindDeleteRange, Key: []byte(span.Start), End: []byte(span.End)}
			if caller, isFound := auth.FindCaller(ctx); isFound {
				waitForConfirmation(ctx, caller)
			}
			recorder, authorize := rpc.NewRecorder(ctx, "grpc")
			userName, denial := authorize(request)
			recorder.RecordRequest(request, userName, denial)
			// A second check could allow what the record denies. An empty span needs no right.
			if denial != nil && !span.IsEmpty() {
				return nil, convertError(denial, codes.Unavailable)
			}
		}
	}
	return handle(ctx, message)
}
