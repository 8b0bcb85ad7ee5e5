package server

import (
	"cmp"
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"

	tierkvv1 "github.com/curlew-grid/tierkv/api/tierkv/v1"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/server/auth"
	"github.com/curlew-grid/tierkv/internal/server/rpcserver"
)

// findAuditedRequest returns the range deletion, snapshot method or feed method of message, or nil. No other unary call is audited.
func findAuditedRequest(message any) *kv.Request {
	if deletion, isDeletion := message.(*tierkvv1.DeleteRangeRequest); isDeletion {
		if span, err := router.NewDeleteSpan(deletion.GetPrefix(), deletion.GetStart(), deletion.GetEnd()); err == nil {
			return &kv.Request{Kind: kv.KindDeleteRange, Key: []byte(span.Start), End: []byte(span.End)}
		}
	}
	return cmp.Or(findSnapshotRequest(message), findFeedRequest(message))
}

func auditCall(ctx context.Context, message any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	if request := findAuditedRequest(message); request != nil {
		if caller, isFound := auth.FindCaller(ctx); isFound {
			waitForConfirmation(ctx, caller)
		}
		recorder, authorize := rpcserver.NewRecorder(ctx, "grpc")
		userName, denial := authorize(request)
		recorder.RecordRequest(request, userName, denial)
		// A second check could allow what the record denies. An empty span needs no right.
		if denial != nil && !request.GetSpan().IsEmpty() {
			return nil, convertError(denial, codes.Unavailable)
		}
	}
	return handle(ctx, message)
}
