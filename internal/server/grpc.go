// Package server holds a node's gRPC and HTTP interfaces. Package resp holds the Redis protocol.
package server

import (
	"cmp"
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/reflection"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"

	tierkvv1 "github.com/curlew-grid/tierkv/api/tierkv/v1"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/routing/feedapi"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/routing/rpc"
	"github.com/curlew-grid/tierkv/internal/server/audit"
	"github.com/curlew-grid/tierkv/internal/server/auth"
	"github.com/curlew-grid/tierkv/internal/server/rpcserver"
)

const (
	// maxConcurrentCalls bounds the unary calls of one connection.
	maxConcurrentCalls = 4096
	// callWorkerCount goroutines keep their stacks between calls. Growing a new one was 7% of a put through gRPC.
	callWorkerCount = 256
	// healthInterval is how often the health service samples the node's readiness.
	healthInterval = 100 * time.Millisecond
	// streamDrainDelay lets the requests in flight on a stream finish, which saves their retries.
	streamDrainDelay = 50 * time.Millisecond
	// callDrainTimeout ends the calls that still wait, so that their results are sent before the node exits.
	callDrainTimeout = 10 * time.Second
)

// Node is what the gRPC server needs from a node.
type Node interface {
	kv.Handler
	GetRouter() *router.Router
	IsReady() bool
}

// GRPC is a node's gRPC server.
type GRPC struct {
	*grpc.Server
	streamsEnded chan struct{}
	// callContext ends the unary calls.
	callContext context.Context //nolint:containedctx // An interceptor gets only the context of its call.
	endCalls    context.CancelFunc
}

// NewGRPC returns a server with the Batch, KV, health and reflection services. When ctx ends, the health service reports NOT_SERVING.
// With an authenticator, it serves a TLS listener and authenticates and authorizes every call; nil gives every caller all rights.
// Audit records go to the logger of audit.NewContext in ctx.
func NewGRPC(ctx context.Context, node Node, authenticator *auth.Authenticator) *GRPC {
	server := &GRPC{streamsEnded: make(chan struct{})}
	server.callContext, server.endCalls = context.WithCancel(context.Background())
	auditLogger := audit.FindLogger(ctx)
	limiter, budget := new(callLimiter), node.GetRouter().GetForwardingBudget()
	refusals := &refusalBudget{maxRetainedCount: budget.GetMemoryLimit() / memoryPerRetainedRefusal}
	nodeBudget, scheduler := budget.GetNodeBudget(), node.GetRouter().GetScheduler()
	// The forwarded requests and the methods of nodes do not queue behind the messages of clients.
	clientPools, nodePools := newInputPools(nodeBudget, scheduler, budget.GetMemoryLimit()), newInputPools(nodeBudget, scheduler, budget.GetMemoryLimit())
	admitCall := func(ctx context.Context, info *tap.Info) (context.Context, error) {
		connection, method, size := getConnection(ctx), info.FullMethodName, getCallMemorySize(info)
		if !connection.admitSender(info.Header) {
			return refusals.refuseCall(ctx, &connection.refusals, status.Error(codes.Unavailable, "the node has too many connections"))
		}
		err := cmp.Or(limiter.checkCall(ctx, method), connection.writes.checkCallCount(method), connection.batchGets.checkCallCount(method),
			connection.calls.checkCall(method, size))
		if err != nil {
			return refusals.refuseCall(ctx, &connection.refusals, err)
		}
		if authenticator != nil {
			authenticated, err := authenticateCall(ctx, info, authenticator)
			if err != nil {
				return refusals.refuseCall(ctx, &connection.refusals, markNoEffect(err))
			}
			ctx = authenticated
		}
		if err := checkClusterHeader(info.Header, node.GetRouter()); err != nil {
			return refusals.refuseCall(ctx, &connection.refusals, markNoEffect(err))
		}
		connection.calls.openCall(ctx, method, size)
		if isExchange := method == tierkvv1.Batch_Exchange_FullMethodName; isExchange && connection.isNode {
			ctx = connection.openStreamInput(ctx, nodePools)
		} else if isExchange {
			ctx = connection.openStreamInput(ctx, clientPools)
		}
		ctx = connection.writes.openCall(ctx, method, connection.frames.openedStreamID)
		ctx = connection.batchGets.openCall(ctx, method, connection.frames.openedStreamID)
		return startRequestTimer(audit.NewContext(ctx, auditLogger), info), nil
	}
	writes, reads := newWriteBudget(budget), newWriteBudget(budget)
	reads.isForReads = true
	acceptor := connectionAcceptor{insecure.NewCredentials(), budget, writes, reads, authenticator != nil}
	options := []grpc.ServerOption{
		grpc.Creds(acceptor), grpc.ReadBufferSize(0), grpc.ChainUnaryInterceptor(limiter.countCall, reserveResponseMemory, server.limitCallTime, auditCall),
		grpc.NumStreamWorkers(callWorkerCount), grpc.WriteBufferSize(getWriteBufferSize(budget.GetMemoryLimit())),
		grpc.InTapHandle(admitCall), grpc.UnaryInterceptor(handleReceivedCall), grpc.StreamInterceptor(server.serveStreamUntilDrained),
		grpc.ForceServerCodecV2(newBatchCodec()), grpc.MaxConcurrentStreams(maxConcurrentCalls), grpc.MaxHeaderListSize(maxHeaderSize), grpc.ConnectionTimeout(transferTimeout),
	}
	if authenticator != nil {
		options = append(options, grpc.ChainUnaryInterceptor(authorizeCall), grpc.ChainStreamInterceptor(authenticateStream))
	}
	server.Server = rpcserver.NewServer(scheduler, node, options...)
	feedMemory := feedapi.NewMemoryBudgetWithin(nodeBudget, int(budget.GetMemoryLimit()/feedMemoryDivisor))
	server.RegisterService(addRefusals(tierkvv1.KV_ServiceDesc), &kvService{router: node.GetRouter(), node: node, feedMemory: feedMemory})
	healthServer := health.NewServer()
	server.RegisterService(addRefusals(grpc_health_v1.Health_ServiceDesc), healthServer)
	reflection.Register(server)
	updateHealth(healthServer, node)
	go func() {
		timer := time.NewTimer(0)
		defer timer.Stop()
		for {
			timer.Reset(time.Until(sched.AlignTick(time.Now(), healthInterval)))
			select {
			case <-timer.C:
				updateHealth(healthServer, node)
				limiter.updateLimit(time.Now(), isRunQueueSaturated())
			case <-ctx.Done():
				healthServer.Shutdown()
				return
			}
		}
	}()
	return server
}

// getWriteBufferSize takes zero for no limit. Each connection holds such a buffer while it writes.
func getWriteBufferSize(memoryLimit int64) int {
	const memoryPerBufferByte = 8 << 10
	return int(min(cmp.Or(memoryLimit/memoryPerBufferByte, rpc.WriteBufferSize), rpc.WriteBufferSize))
}

func handleReceivedCall(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	stopRequestTimer(ctx)
	response, err := handle(ctx, request)
	return response, markNoEffect(err)
}

// serveStreamUntilDrained returns early during a drain, which ends the stream and so fails its handler's next receive.
func (s *GRPC) serveStreamUntilDrained(service any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
	if refusal := findRefusal(stream.Context()); refusal != nil {
		return refusal
	}
	if input, isCounted := stream.Context().Value(streamInputKey{}).(*streamInput); isCounted {
		stream = &budgetedStream{ServerStream: stream, input: input}
	}
	// The messages of any stream but a router's count until it ends.
	call, _ := stream.Context().Value(writeCallKey{}).(*writeCall)
	call = cmp.Or(call, new(writeCall))
	result := make(chan error, 1)
	go func() { result <- handle(service, stream) }()
	select {
	case err := <-result:
		return shortenError(err)
	case <-call.refused:
		return call.getRefusal()
	case <-s.streamsEnded:
		return status.Error(codes.Unavailable, "the node is stopping")
	}
}

// Drain closes the listener, tells clients to connect elsewhere, and returns once each has acknowledged that and has its responses.
// It ends the streams of routers, which retry elsewhere. It may be called once.
func (s *GRPC) Drain() {
	time.AfterFunc(streamDrainDelay, func() { close(s.streamsEnded) })
	defer time.AfterFunc(callDrainTimeout, s.endCalls).Stop()
	s.GracefulStop()
}

func updateHealth(healthServer *health.Server, node Node) {
	servingStatus := grpc_health_v1.HealthCheckResponse_NOT_SERVING
	if node.IsReady() {
		servingStatus = grpc_health_v1.HealthCheckResponse_SERVING
	}
	healthServer.SetServingStatus("", servingStatus)
	healthServer.SetServingStatus(tierkvv1.KV_ServiceDesc.ServiceName, servingStatus)
}
