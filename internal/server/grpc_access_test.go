package server

import (
	"context"
	"errors"
	"reflect"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	tierkvv1 "github.com/curlew-grid/tierkv/api/tierkv/v1"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/server/auth"
	"github.com/curlew-grid/tierkv/internal/server/auth/authtest"
	"github.com/curlew-grid/tierkv/internal/server/rpctest"
)

func TestAcceptedCallEndsWithItsUsersRights(t *testing.T) {
	get, put := &tierkvv1.GetRequest{Key: []byte("k")}, &tierkvv1.PutRequest{Key: []byte("k")}
	for _, test := range []struct {
		message any
		// The handler returns handlerCode, at once or when its context ends.
		isRetrying            bool
		handlerCode, expected codes.Code
	}{
		{get, false, codes.OK, codes.Unauthenticated},
		{get, false, codes.NotFound, codes.Unauthenticated},
		{get, true, codes.Unavailable, codes.Unauthenticated},
		{put, true, refusedWriteCode, codes.Unauthenticated},
		{put, true, codes.Unknown, codes.Unknown},
		{put, false, codes.OK, codes.OK},
	} {
		testcheck.RunInBubble(t, func(t *testing.T) {
			var users authtest.Users
			var hasTimedOut atomic.Bool
			_, err := authorizeCall(auth.NewContext(t.Context(), users.NewCaller()), test.message, nil, func(ctx context.Context, _ any) (any, error) {
				time.Sleep(time.Second)
				if users.DeleteUser(); test.isRetrying {
					select {
					case <-ctx.Done():
					case <-time.After(time.Second):
						hasTimedOut.Store(true)
					}
				}
				return nil, status.Error(test.handlerCode, "result")
			})
			if status.Code(err) != test.expected || hasTimedOut.Load() {
				t.Errorf("%+v gave %v, and hasTimedOut is %t", test, err, hasTimedOut.Load())
			}
			time.Sleep(time.Second)
		})
	}
}

func TestForwardedWritesCarryTheirAuthorization(t *testing.T) {
	cluster, caller, key := rpctest.StartCluster(t), new(authtest.Users).NewCaller(), []byte("k")
	cluster.SetInterceptor(func(_ keyspace.NodeID, call *kv.Call, _ func() kv.Response) {
		if reflect.DeepEqual(call.Authorization, caller.GetAuthorization()) {
			call.Complete(kv.Response{})
		} else {
			call.Complete(kv.Response{Status: kv.StatusDenied, Message: "the write lacks the caller's Authorization"})
		}
	})
	service, put := &kvService{router: cluster.NewRouter(t)}, &tierkvv1.PutRequest{Key: key}
	_, err := authorizeCall(auth.NewContext(t.Context(), caller), put, nil, func(ctx context.Context, _ any) (any, error) {
		_, putErr := service.Put(ctx, put)
		_, deletionErr := service.DeleteRange(ctx, &tierkvv1.DeleteRangeRequest{Prefix: key})
		batch, batchErr := service.BatchWrite(ctx, &tierkvv1.BatchWriteRequest{Writes: []*tierkvv1.Write{{Kind: &tierkvv1.Write_Put{Put: put}}}})
		for _, result := range batch.GetResults() {
			batchErr = status.Error(codes.Code(result.GetCode()), result.GetMessage())
		}
		return nil, errors.Join(putErr, deletionErr, batchErr)
	})
	requireCode(t, err, codes.OK)
}

func TestCancelledBatchWriteReportsRevocation(t *testing.T) {
	var users authtest.Users
	service := &kvService{router: rpctest.StartCluster(t).NewRouter(t)}
	batch := &tierkvv1.BatchWriteRequest{Writes: []*tierkvv1.Write{{Kind: &tierkvv1.Write_Put{Put: &tierkvv1.PutRequest{Key: []byte("k")}}}}}
	_, err := authorizeCall(auth.NewContext(t.Context(), users.NewCaller()), batch, nil, func(ctx context.Context, _ any) (any, error) {
		users.DeleteUser()
		<-ctx.Done()
		response, err := service.BatchWrite(ctx, batch)
		if results := response.GetResults(); len(results) != 1 || codes.Code(results[0].GetCode()) != codes.Unauthenticated {
			t.Errorf("the results are %v, expected one with Unauthenticated", results)
		}
		return response, err
	})
	requireCode(t, err, codes.OK)
}
