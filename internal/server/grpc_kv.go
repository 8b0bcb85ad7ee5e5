package server

import (
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	tierkvv1 "github.com/curlew-grid/tierkv/api/tierkv/v1"
	"github.com/curlew-grid/tierkv/internal/kv"
	"github.com/curlew-grid/tierkv/internal/responsebudget"
	"github.com/curlew-grid/tierkv/internal/router"
	"github.com/curlew-grid/tierkv/internal/rpc"
)

const (
	// defaultCallTimeout bounds a unary call without a deadline.
	defaultCallTimeout = 30 * time.Second
	// maxDeadlineMargin is how early a call times out, so that the caller learns whether its write had an effect.
	maxDeadlineMargin = 100 * time.Millisecond
	// A scan page stays below the 4 MiB that gRPC clients accept by default, unless its only entry is larger.
	maxPageSize       = 1 << 20
	maxPageEntryCount = 10_000
	// pageExtensionTimeout bounds how long the entries of a page hold memory while more are fetched.
	pageExtensionTimeout = 250 * time.Millisecond
	// refusedWriteCode is not UNAVAILABLE, with which gRPC itself reports a broken connection, and which so cannot promise that a write had no effect.
	refusedWriteCode = codes.Aborted
)

// kvService forwards unary calls through the node's router.
type kvService struct {
	tierkvv1.UnimplementedKVServer
	router *router.Router
}

func (s *kvService) Get(ctx context.Context, request *tierkvv1.GetRequest) (*tierkvv1.GetResponse, error) {
	response := s.executeReads(ctx, kv.Request{Kind: kv.KindGet}, request.GetKey())[0]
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
	default:
		// A kind from a newer client must not turn into an unconditional write.
		if condition != nil {
			return request, errors.New("condition sets neither exists nor equals")
		}
	}
	return request, nil
}

func (s *kvService) Scan(ctx context.Context, request *tierkvv1.ScanRequest) (*tierkvv1.ScanResponse, error) {
	span, err := router.NewScanSpan(request.GetPrefix(), request.GetStart(), request.GetEnd())
	if err != nil {
		return nil, convertError(err, codes.Unavailable)
	}
	options := router.ScanOptions{Span: span, Limit: maxPageEntryCount, IsReverse: request.GetReverse()}
	if limit := request.GetLimit(); limit > 0 {
		options.Limit = int(min(limit, maxPageEntryCount))
	}
	response, size, fetchCount := &tierkvv1.ScanResponse{}, 0, 0
	// A page with entries ends after half of the call's time, which leaves enough to send it.
	partialPageDeadline := time.Now().Add(time.Until(getDeadline(ctx)) / 2)
	fetchPage := func(request kv.Request) kv.Response {
		timeout := time.Until(getDeadline(ctx))
		if size > responsebudget.MaxUnreservedSize {
			timeout = min(time.Until(partialPageDeadline), pageExtensionTimeout)
		} else if size > 0 {
			timeout = time.Until(partialPageDeadline)
		}
		pageContext, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		page := s.executeReads(pageContext, request, request.Key)[0]
		if fetchCount++; fetchCount > 1 && page.Status == kv.StatusRetry {
			// All keys before this request's are read, so the next call need not repeat them.
			if response.ResumeKey = request.Key; request.IsReverse {
				response.ResumeKey = request.End
			}
		}
		return page
	}
	for entry, err := range router.Scan(options, fetchPage) {
		if response.ResumeKey != nil {
			return response, nil
		} else if err != nil {
			return nil, convertError(err, codes.Unavailable)
		}
		if size += len(entry.Key) + len(entry.Value); size > maxPageSize && len(response.Entries) > 0 {
			break
		}
		response.Entries = append(response.Entries, &tierkvv1.Entry{Key: entry.Key, Value: entry.Value})
		// Asking for another entry would fetch a whole page from the range, only to drop it.
		if size >= maxPageSize {
			break
		}
	}
	if size >= maxPageSize || len(response.Entries) == options.Limit {
		response.ResumeKey = response.Entries[len(response.Entries)-1].Key
		if !options.IsReverse {
			response.ResumeKey = append(slices.Clip(response.ResumeKey), 0)
		}
	}
	return response, nil
}

// limitCallTime ends the call's context shortly before its deadline. A router notices that at once, but a deadline only at its next tick.
func limitCallTime(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	timeout := defaultCallTimeout
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = time.Until(deadline)
		timeout -= min(timeout/10, maxDeadlineMargin)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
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
	case kv.StatusUnknown:
		code = codes.Unknown
	case kv.StatusUnauthenticated:
		code = codes.Unauthenticated
	case kv.StatusDenied:
		code = codes.PermissionDenied
	}
	return status.Error(code, err.Error())
}
