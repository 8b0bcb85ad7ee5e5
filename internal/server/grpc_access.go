package server

import (
	"cmp"
	"context"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"

	tierkvv1 "github.com/curlew-grid/tierkv/api/tierkv/v1"
	"github.com/curlew-grid/tierkv/internal/base/access"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/routing/rpc"
	"github.com/curlew-grid/tierkv/internal/server/auth"
)

// authenticateCall runs in a tap. Unlike an interceptor, that precedes any message, so a caller without credentials cannot make the node buffer one.
func authenticateCall(ctx context.Context, info *tap.Info, authenticator *auth.Authenticator) (context.Context, error) {
	caller := authenticator.NewCaller(getConnection(ctx).tlsState).WithAuthorizationHeader(strings.Join(info.Header.Get(rpc.AuthorizationHeader), ","))
	if caller.IsAwaitingConfirmation() {
		// A tap must not block. Each later step authenticates the caller again.
		return auth.NewContext(ctx, caller), nil
	}
	if _, err := caller.Authenticate(); kv.GetStatus(err) == kv.StatusUnauthenticated {
		return nil, status.Error(codes.Unauthenticated, kv.NewErrorResponse(err).Message)
	} else if err != nil {
		return nil, convertError(err, codes.Unavailable)
	}
	return auth.NewContext(ctx, caller), nil
}

// waitForConfirmation holds a call that reaches a restarted node early, since a gRPC channel does not retry a refusal.
func waitForConfirmation(ctx context.Context, caller *auth.Caller) {
	const timeout, pollInterval = 10 * time.Second, 10 * time.Millisecond
	for waited := time.Duration(0); caller.IsAwaitingConfirmation() && ctx.Err() == nil && waited < timeout; waited += pollInterval {
		time.Sleep(pollInterval)
	}
}

type authorizationKey struct{}

// findAuthorization returns the kv.Request.Authorization of a unary call's writes, or nil without TLS.
func findAuthorization(ctx context.Context) *kv.Authorization {
	authorization, _ := ctx.Value(authorizationKey{}).(*kv.Authorization)
	return authorization
}

// authorizeCall checks the rights for as long as the call lasts, since the node retries it under its own certificate.
func authorizeCall(ctx context.Context, message any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	caller, isFound := auth.FindCaller(ctx)
	if !isFound {
		return nil, status.Error(codes.Unauthenticated, "the call was not authenticated")
	}
	waitForConfirmation(ctx, caller)
	ctx = context.WithValue(ctx, authorizationKey{}, caller.GetAuthorization())
	var authorized atomic.Pointer[access.Principal]
	checkRights := func() error {
		principal, err := caller.Authenticate()
		if err == nil && principal != authorized.Load() {
			if err = authorizeMessage(principal, message); err == nil {
				authorized.Store(principal)
			}
		}
		return err
	}
	if err := checkRights(); err != nil {
		return nil, convertError(err, codes.Unavailable)
	}
	ctx, stopWatch := auth.WatchRights(ctx, checkRights)
	defer stopWatch()
	response, err := handle(ctx, message)
	// A read may have seen a value that was written after a revocation. A write that may have had an effect keeps its outcome.
	if isRead(message) || status.Code(err) == refusedWriteCode {
		if denial := checkRights(); denial != nil {
			return nil, convertError(denial, codes.Unavailable)
		}
	}
	return response, err
}

// authenticateStream covers ReadFeed, reflection and the health service's Watch. A router's stream authorizes each request itself.
func authenticateStream(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
	caller, isFound := auth.FindCaller(stream.Context())
	if !isFound {
		return status.Error(codes.Unauthenticated, "the call was not authenticated")
	}
	if info.FullMethod != tierkvv1.Batch_Exchange_FullMethodName {
		stream = authenticatedStream{stream, caller}
	}
	return handle(service, stream)
}

// authenticatedStream sends a message only while its caller is a confirmed user.
type authenticatedStream struct {
	grpc.ServerStream
	caller *auth.Caller
}

func (s authenticatedStream) SendMsg(message any) error {
	waitForConfirmation(s.Context(), s.caller)
	if _, err := s.caller.Authenticate(); err != nil {
		return convertError(err, codes.Unavailable)
	}
	return s.ServerStream.SendMsg(message)
}

// authorizeMessage denies a message without a case, because the node forwards unary calls under its own certificate.
func authorizeMessage(principal *access.Principal, message any) error {
	switch message := message.(type) {
	case *grpc_health_v1.HealthCheckRequest, *grpc_health_v1.HealthListRequest:
		return nil
	case *tierkvv1.GetRequest:
		return principal.Authorize(&kv.Request{Kind: kv.KindGet, Key: message.GetKey()})
	case *tierkvv1.PutRequest:
		return authorizeWrite(principal, kv.KindPut, message.GetKey(), message.GetCondition())
	case *tierkvv1.DeleteRequest:
		return authorizeWrite(principal, kv.KindDelete, message.GetKey(), message.GetCondition())
	case *tierkvv1.ScanRequest:
		return authorizeSpan(principal, kv.KindScan, message)
	case *tierkvv1.SnapshotGetRequest:
		return principal.Authorize(&kv.Request{Kind: kv.KindGet, Key: message.GetKey()})
	case *tierkvv1.SnapshotScanRequest:
		return authorizeSpan(principal, kv.KindScan, message.GetScan())
	case *tierkvv1.DeleteRangeRequest:
		return authorizeSpan(principal, kv.KindDeleteRange, message)
	case *tierkvv1.BatchGetRequest:
		return authorizeEach(message.GetKeys(), func(key []byte) error { return principal.Authorize(&kv.Request{Kind: kv.KindGet, Key: key}) })
	case *tierkvv1.BatchWriteRequest:
		return authorizeWrites(principal, message.GetWrites())
	case *tierkvv1.WriteAtomicallyRequest:
		return authorizeWrites(principal, message.GetWrites())
	case *tierkvv1.BatchWriteAtomicallyRequest:
		return authorizeEach(message.GetAtomicWrites(), func(item *tierkvv1.WriteAtomicallyRequest) error { return authorizeMessage(principal, item) })
	default:
		if request := cmp.Or(findSnapshotRequest(message), findFeedRequest(message)); request != nil {
			return principal.Authorize(request)
		}
		return kv.NewError(kv.StatusDenied, "no right allows a message of type %T", message)
	}
}

// authorizeEach denies a whole batch if any of its items is denied.
func authorizeEach[Item any](items []Item, authorize func(Item) error) error {
	for _, item := range items {
		if err := authorize(item); err != nil {
			return err
		}
	}
	return nil
}

func authorizeWrites(principal *access.Principal, writes []*tierkvv1.Write) error {
	return authorizeEach(writes, func(write *tierkvv1.Write) error {
		if put := write.GetPut(); put != nil {
			return authorizeMessage(principal, put)
		}
		return authorizeMessage(principal, write.GetDelete())
	})
}

func authorizeWrite(principal *access.Principal, kind kv.Kind, key []byte, condition *tierkvv1.Condition) error {
	// The handler reports an invalid condition.
	request, _ := addCondition(kv.Request{Kind: kind, Key: key}, condition)
	return principal.Authorize(&request)
}

// spanMessage selects the keys that start with a prefix and lie between two bounds.
type spanMessage interface {
	GetPrefix() []byte
	GetStart() []byte
	GetEnd() []byte
}

func authorizeSpan(principal *access.Principal, kind kv.Kind, message spanMessage) error {
	span, err := router.NewScanSpan(message.GetPrefix(), message.GetStart(), message.GetEnd())
	if err != nil || span.IsEmpty() {
		return err
	}
	return principal.Authorize(&kv.Request{Kind: kind, Key: []byte(span.Start), End: []byte(span.End)})
}
