package server

import (
	"container/list"
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	tierkvv1 "github.com/curlew-grid/tierkv/api/tierkv/v1"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/memorybudget"
	"github.com/curlew-grid/tierkv/internal/routing/responsebudget"
)

const (
	// writeBudgetDivisor sets the share of the memory limit for the messages of unary writes. Forwarding copies them.
	writeBudgetDivisor = 8
	// maxUnrefusedSize keeps small writes working while large ones fill the budget.
	maxUnrefusedSize = 4 << 10
	// maxSingleWriteSize is above that of a put with a value and an expected value of the largest size.
	maxSingleWriteSize = 2*kv.MaxValueSize + 16*kv.MaxKeySize
	// maxBatchMessageSize is above that of any valid batch.
	maxBatchMessageSize = kv.MaxBatchSize + kv.MaxBatchCount*128
	// reserveShareDivisor limits a connection to this fraction of the free reserve, so that a few cannot exhaust it.
	reserveShareDivisor = 16
	// writeStateSize is the memory of one write of a batch apart from its key and value, which can be a few bytes.
	writeStateSize = 1 << 10
	// capacityPerCall is the part of a budget's capacity that allows one call, for its goroutines and its stream.
	capacityPerCall = 8 << 10
	// messageCopyCount covers the frames of a message and its decoded form, or later that and its forwarded copy.
	messageCopyCount = 2
)

var writeMethods = []string{
	tierkvv1.KV_Put_FullMethodName, tierkvv1.KV_Delete_FullMethodName, tierkvv1.KV_BatchWrite_FullMethodName,
	tierkvv1.KV_WriteAtomically_FullMethodName, tierkvv1.KV_BatchWriteAtomically_FullMethodName, tierkvv1.KV_DeleteRange_FullMethodName,
}

// batchMethods have messages of up to maxBatchMessageSize.
var batchMethods = []string{
	tierkvv1.KV_BatchGet_FullMethodName, tierkvv1.KV_BatchWrite_FullMethodName,
	tierkvv1.KV_WriteAtomically_FullMethodName, tierkvv1.KV_BatchWriteAtomically_FullMethodName,
}

var (
	errNoWriteMemory = markNoEffect(status.Error(refusedWriteCode, "the node's memory for large gRPC writes is in use; retry with fewer in flight"))
	errNoReadMemory  = markNoEffect(status.Error(codes.Unavailable, "unavailable: the node's memory for the keys of large gRPC reads is in use; retry with fewer in flight"))
)

// writeBudget bounds the messages and batch state of a node's unary writes; see canAdmit. It refuses a call instead of
// delaying it: a connection interleaves its messages, so pausing it would also stop those that can free the memory.
// Writes that wait for the bucket or a quorum can fill capacity for long, so a reserve of the same size admits the others.
type writeBudget struct {
	capacity int64 // zero means no limit
	// isForReads selects all other methods instead, except the streams of routers.
	isForReads bool
	// memory counts usedSize against the node's budget, and reserveMemory usedReserveSize. Either can lower the capacity.
	memory, reserveMemory *memorybudget.Account
	// callCount includes the calls that hold no message yet.
	callCount atomic.Int64

	mutex                     sync.Mutex
	usedSize, usedReserveSize int64
	// calls has those that hold memory, by precedence: complete batches, and then the others from the oldest.
	calls list.List
}

func newWriteBudget(budget *responsebudget.Budget) *writeBudget {
	capacity, nodeBudget := budget.GetMemoryLimit()/writeBudgetDivisor, budget.GetNodeBudget()
	return &writeBudget{
		capacity: capacity, memory: nodeBudget.NewPoolAccount(messageCopyCount, capacity), reserveMemory: nodeBudget.NewPoolAccount(messageCopyCount, capacity),
	}
}

// canAdmit reports whether call, which usedSize omits, may hold size bytes outside the reserve. It requires the mutex.
// Calls of lower precedence count only once they fill capacity, since they are refused at their next frame.
// A call of twice the size of all that precede it may exceed capacity, so that a batch of any valid size can finish.
// Beyond the size of one write, the node's other requests must then fit its budget.
func (b *writeBudget) canAdmit(call *writeCall, size int64) bool {
	capacity := min(b.capacity, b.memory.GetLimit())
	if size <= maxUnrefusedSize || b.usedSize+size <= capacity {
		return true
	} else if b.memory.RecordShortage(); b.usedSize >= capacity {
		return false
	}
	var precedingSize int64
	for element := call.element.Prev(); element != nil; element = element.Prev() {
		if other := element.Value.(*writeCall); !other.isInReserve {
			precedingSize += other.size
		}
	}
	if precedingSize+size <= capacity {
		return true
	} else if size < 2*precedingSize || size > maxSingleWriteSize && !b.memory.CanOverdraw() {
		return false
	}
	call.mayExceedCapacity = call.mayExceedCapacity || b.memory.TryAdmitLarge(kv.MaxValueSize)
	return call.mayExceedCapacity
}

// promoteCall gives a complete message precedence, since no further frame can refuse it.
func (b *writeBudget) promoteCall(call *writeCall) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if call.element != nil {
		b.calls.MoveToFront(call.element)
	}
}

// writeAccount holds the unary writes of one connection, by their stream IDs.
type writeAccount struct {
	budget *writeBudget
	mutex  sync.Mutex
	calls  map[uint32]*writeCall
	// refusals, if set, counts each refused call until it ends.
	refusals *pendingRefusals
	// usedReserveSize requires the budget's mutex.
	usedReserveSize int64
}

type writeCall struct {
	size        int64
	isInReserve bool
	// mayExceedCapacity is set once the node's budget has admitted the call as a large request.
	mayExceedCapacity bool
	element           *list.Element // of writeBudget.calls, or nil while size is zero
	refused           chan struct{}
	account           *writeAccount
	streamID          uint32
	ctx               context.Context //nolint:containedctx // A refusal comes from the connection's reader.
	// A message above maxSize, unless that is zero, is invalid. isOversized is then set before refused is closed.
	maxSize     int64
	isOversized bool
	// reservedWriteCount is used only by the decoder.
	reservedWriteCount int
}

// budgetedBatch makes batchCodec count a batch's writes against the budget before it decodes them.
type budgetedBatch struct {
	proto.Message
	call *writeCall
}

// reserveWrites adds the state of the message's first writeCount writes to the call's size, and returns false if the call is refused.
func (c *writeCall) reserveWrites(writeCount int) bool {
	addedCount := max(writeCount-responsebudget.MaxUnreservedKeyCount, 0) - c.reservedWriteCount
	c.reservedWriteCount += addedCount
	c.account.growCall(c.streamID, addedCount*writeStateSize, false)
	c.account.budget.promoteCall(c)
	return !c.isRefused()
}

func (c *writeCall) isRefused() bool {
	select {
	case <-c.refused:
		return true
	default:
		return false
	}
}

type writeCallKey struct{}

func (b *writeBudget) countsMethod(method string) bool {
	if b.isForReads {
		return b.capacity != 0 && !slices.Contains(writeMethods, method) && method != tierkvv1.Batch_Exchange_FullMethodName
	}
	return b.capacity != 0 && slices.Contains(writeMethods, method)
}

// checkCallCount runs in a tap. Like the bytes, the calls have a reserve, of whose free part a connection gets a share.
func (a *writeAccount) checkCallCount(method string) error {
	limit, count := max(a.budget.capacity/capacityPerCall, maxConcurrentCalls), a.budget.callCount.Load()
	if count < limit || !a.budget.countsMethod(method) {
		return nil
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if int64(len(a.calls))*reserveShareDivisor < limit+limit/4-count {
		return nil
	}
	return overloadErrors[method]
}

// openCall runs in a tap. A write counts until ctx ends.
func (a *writeAccount) openCall(ctx context.Context, method string, streamID uint32) context.Context {
	if !a.budget.countsMethod(method) {
		return ctx
	}
	a.budget.callCount.Add(1)
	call := &writeCall{ctx: ctx, refused: make(chan struct{}), account: a, streamID: streamID, maxSize: maxSingleWriteSize}
	if slices.Contains(batchMethods, method) {
		call.maxSize = maxBatchMessageSize
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.calls[streamID] = call
	context.AfterFunc(ctx, func() {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.removeCall(streamID, call)
		a.budget.callCount.Add(-1)
	})
	return context.WithValue(ctx, writeCallKey{}, call)
}

// removeCall may be repeated. It requires the mutex.
func (a *writeAccount) removeCall(streamID uint32, call *writeCall) {
	a.resizeCall(call, 0)
	delete(a.calls, streamID)
}

// resizeCall reports whether call may hold size bytes. If not, it holds none. It requires the account's mutex.
func (a *writeAccount) resizeCall(call *writeCall, size int64) bool {
	budget := a.budget
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	defer func(usedSize, usedReserveSize int64) {
		budget.memory.Add(budget.usedSize - usedSize)
		budget.reserveMemory.Add(budget.usedReserveSize - usedReserveSize)
	}(budget.usedSize, budget.usedReserveSize)
	if call.isInReserve {
		budget.usedReserveSize -= call.size
		a.usedReserveSize -= call.size
	} else {
		budget.usedSize -= call.size
	}
	if call.element == nil {
		call.element = budget.calls.PushBack(call)
	}
	call.size, call.isInReserve = size, !budget.canAdmit(call, size)
	switch {
	case !call.isInReserve:
		budget.usedSize += size
	case a.usedReserveSize+size <= (min(budget.capacity, budget.reserveMemory.GetLimit())-budget.usedReserveSize)/reserveShareDivisor:
		budget.usedReserveSize += size
		a.usedReserveSize += size
	default:
		call.size = 0
	}
	if call.size == 0 {
		budget.calls.Remove(call.element)
		call.element = nil
	}
	return call.size == size
}

// recordData counts bytes as they arrive, so that a stalled sender holds no more than it has sent.
func (a *writeAccount) recordData(streamID uint32, size int) { a.growCall(streamID, size, true) }

func (a *writeAccount) growCall(streamID uint32, size int, isMessage bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	call := a.calls[streamID]
	if call == nil || size == 0 {
		return
	}
	call.isOversized = isMessage && call.maxSize > 0 && call.size+int64(size) > call.maxSize
	if call.isOversized || !a.resizeCall(call, call.size+int64(size)) {
		a.removeCall(streamID, call)
		if close(call.refused); a.refusals != nil {
			a.refusals.addCall(call.ctx)
		}
	}
}

// addRefusals returns description, except that a refusal ends a unary call's wait for its message.
func addRefusals(description grpc.ServiceDesc) *grpc.ServiceDesc {
	description.Methods = slices.Clone(description.Methods)
	for index, method := range description.Methods {
		description.Methods[index].Handler = func(
			service any, ctx context.Context, receive func(any) error, interceptor grpc.UnaryServerInterceptor,
		) (any, error) {
			// The timer of a call that is refused or reset would keep its context.
			defer stopRequestTimer(ctx)
			return method.Handler(service, ctx, func(message any) error { return receiveUnlessRefused(ctx, receive, message) }, interceptor)
		}
	}
	return &description
}

// receiveUnlessRefused does not cancel ctx, since gRPC would report that as CANCELLED, which is an unknown outcome.
func receiveUnlessRefused(ctx context.Context, receive func(any) error, message any) error {
	if refusal := findRefusal(ctx); refusal != nil {
		return refusal
	}
	call, isWrite := ctx.Value(writeCallKey{}).(*writeCall)
	if !isWrite {
		return receive(message)
	}
	switch message.(type) {
	case *tierkvv1.BatchWriteRequest, *tierkvv1.WriteAtomicallyRequest, *tierkvv1.BatchWriteAtomicallyRequest:
		message = budgetedBatch{message.(proto.Message), call}
	}
	result := make(chan error, 1)
	go func() { result <- receive(message) }()
	select {
	case <-call.refused:
	case err := <-result:
		if !call.isRefused() {
			return err
		}
	}
	return call.getRefusal()
}

// getRefusal requires that refused is closed.
func (c *writeCall) getRefusal() error {
	switch {
	case c.isOversized:
		return markNoEffect(status.Errorf(codes.InvalidArgument,
			"the message has more than %d bytes; the limits are %d bytes for a key, %d for a value, and %d bytes and %d keys for a batch",
			c.maxSize, kv.MaxKeySize, kv.MaxValueSize, kv.MaxBatchSize, kv.MaxBatchCount))
	case c.account.budget.isForReads:
		return errNoReadMemory
	default:
		return errNoWriteMemory
	}
}
