package server

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	tierkvv1 "github.com/curlew-grid/tierkv/api/tierkv/v1"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/version"
	"github.com/curlew-grid/tierkv/internal/routing/feedapi"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/routing/rpc"
)

const (
	// defaultCallTimeout bounds a unary call without a deadline.
	defaultCallTimeout = 30 * time.Second
	// maxDeadlineMargin is how early a call times out, so that the caller learns whether its write had an effect.
	// It covers the round trip and the transfer of a batch's results.
	maxDeadlineMargin = 2 * time.Second
	// refusedWriteCode is not UNAVAILABLE, with which gRPC itself reports a broken connection, and which so cannot promise that a write had no effect.
	refusedWriteCode = codes.Aborted
)

// kvService forwards unary calls through the node's router.
type kvService struct {
	tierkvv1.UnimplementedKVServer
	router          *router.Router
	node            Node
	feedStreamCount atomic.Int64
	feedMemory      *feedapi.MemoryBudget
}

func (s *kvService) Get(ctx context.Context, request *tierkvv1.GetRequest) (*tierkvv1.GetResponse, error) {
	return executeGet(ctx, request.GetKey(), s.executeRead)
}

// readExecutor runs a get, or one page of a scan.
type readExecutor func(context.Context, kv.Request) kv.Response

func (s *kvService) executeRead(ctx context.Context, request kv.Request) kv.Response {
	return s.executeReads(ctx, request, request.Key)[0]
}

func executeGet(ctx context.Context, key []byte, execute readExecutor) (*tierkvv1.GetResponse, error) {
	response := execute(ctx, kv.Request{Kind: kv.KindGet, Key: key})
	return &tierkvv1.GetResponse{Value: response.Value}, convertError(response.GetError(), codes.Unavailable)
}

func (s *kvService) Put(ctx context.Context, put *tierkvv1.PutRequest) (*tierkvv1.PutResponse, error) {
	request, err := newPutRequest(put)
	if err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	return &tierkvv1.PutResponse{}, s.executeWrite(ctx, request)
}

func (s *kvService) Delete(ctx context.Context, deletion *tierkvv1.DeleteRequest) (*tierkvv1.DeleteResponse, error) {
	request, err := newDeleteRequest(deletion)
	if err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	return &tierkvv1.DeleteResponse{}, s.executeWrite(ctx, request)
}

func (s *kvService) executeWrite(ctx context.Context, request kv.Request) error {
	request.Authorization = findAuthorization(ctx)
	response := rpc.Execute(ctx, s.router, request, getDeadline(ctx))
	return convertError(response.GetError(), refusedWriteCode)
}

func newPutRequest(put *tierkvv1.PutRequest) (kv.Request, error) {
	return addCondition(kv.Request{Kind: kv.KindPut, Key: put.GetKey(), Value: put.GetValue()}, put.GetCondition())
}

func newDeleteRequest(deletion *tierkvv1.DeleteRequest) (kv.Request, error) {
	return addCondition(kv.Request{Kind: kv.KindDelete, Key: deletion.GetKey()}, deletion.GetCondition())
}

func addCondition(request kv.Request, condition *tierkvv1.Condition) (kv.Request, error) {
	switch kind := condition.GetKind().(type) {
	case *tierkvv1.Condition_Exists:
		request.Condition = kv.ConditionAbsent
		if kind.Exists {
			request.Condition = kv.ConditionPresent
		}
	case *tierkvv1.Condition_Equals:
		request.Condition, request.Expected = kv.ConditionEquals, kind.Equals
	case *tierkvv1.Condition_Newer:
		var err error
		request.Condition, err = kv.NewNewerCondition(int(kind.Newer))
		return request, err
	default:
		// A kind from a newer client must not turn into an unconditional write.
		if condition != nil {
			return request, errors.New("condition sets neither exists nor equals nor newer")
		}
	}
	return request, nil
}

// limitCallTime ends the call's context shortly before its deadline, or callDrainTimeout after Drain has begun.
// A router notices that at once, but a deadline only at its next tick.
func (s *GRPC) limitCallTime(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	timeout := defaultCallTimeout
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = time.Until(deadline)
		timeout -= min(timeout/10, maxDeadlineMargin)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	defer context.AfterFunc(s.callContext, cancel)()
	return handle(ctx, request)
}

// getDeadline returns the deadline that limitCallTime has set.
func getDeadline(ctx context.Context) time.Time {
	deadline, _ := ctx.Deadline()
	return deadline
}

// convertError returns the gRPC form of a router's error, or nil.
func convertError(err error, unavailableCode codes.Code) error {
	code := unavailableCode
	switch kv.GetStatus(err) {
	case kv.StatusOK:
		return nil
	case kv.StatusNotFound:
		code = codes.NotFound
	case kv.StatusConditionFailed:
		code = codes.FailedPrecondition
	case kv.StatusInvalid:
		code = codes.InvalidArgument
	case kv.StatusDiskLimit:
		code = codes.ResourceExhausted
	case kv.StatusFailed:
		// Clients retry unavailableCode. Only the text of the error crosses the network.
		if strings.Contains(err.Error(), version.ErrNotFinalized.Error()) {
			code = codes.Unimplemented
		}
	case kv.StatusUnknown:
		code = codes.Unknown
	case kv.StatusUnauthenticated:
		code = codes.Unauthenticated
	case kv.StatusDenied:
		code = codes.PermissionDenied
	}
	return status.Error(code, err.Error())
}
