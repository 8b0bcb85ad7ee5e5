package router

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/prefetch"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/platform/transport"
)

const (
	// stallTicks is the silence, with requests in flight, after which a node counts as stalled. It spans several heartbeats.
	stallTicks = int(500 * time.Millisecond / tickInterval)
	// maxStallCount bounds the doubling of stallTicks for an operation that was in several stalls, such as a large value on a slow link.
	maxStallCount = 5
	// connectTicks bounds the dial and the handshake.
	connectTicks = int(5 * time.Second / tickInterval)
	// recoveryTicks is how long a stalled stream is kept. After a longer partition, a new connection is sooner than TCP's next retransmission.
	recoveryTicks = int(2 * time.Second / tickInterval)
	// attemptTicks bounds one attempt of a data request on a node that sends heartbeats and has no backlog. It is well inside the deduplication window.
	attemptTicks = int(4 * time.Second / tickInterval)
	// prefetchCount is the number of operations whose memory is loaded together.
	prefetchCount = 32
	// handshakeInterval is the least time between two handshakes of one connection.
	handshakeInterval = 50 * time.Millisecond
)

var errStalled = errors.New("the node does not respond")

// newHandshakeRequest asks for the node's cluster and the addresses of its members. The span is empty, so it selects no routes.
func newHandshakeRequest(knownAddresses uint64, acceptsCompression bool) kv.Request {
	selection := kv.GetRoutesRequest{Span: keyspace.Span{Start: keyspace.MinKey, End: keyspace.MinKey}, KnownAddresses: knownAddresses}
	selection.AcceptsCompression = acceptsCompression
	return kv.Request{Kind: kv.KindNodeMethod, Method: kv.GetRoutes.Name, Value: codec.Marshal(selection)}
}

// connectionState decides which operations a connection accepts. None is sent before the handshake has an answer,
// so a connection that never opens leaves no write with an unknown outcome.
type connectionState uint8

const (
	stateConnecting connectionState = iota // the first attempt for this address: accepts all operations, and holds them
	stateSuspected                         // stalled, or connecting after a failure or slowly: accepts none
	stateUnverified                        // the node answers, but not as a member of the router's cluster: accepts addressed operations
	stateReady                             // accepts all
	stateFailed                            // accepts none, permanently
)

// connection is one stream to one node, with a sending and a receiving task.
type connection struct {
	router    *Router
	address   string
	createdAt time.Time
	isLocal   bool
	sendable  sched.Signal
	// clientID and sequence form operation IDs. They need not outlive the connection, since a retry keeps its ID.
	clientID  uint64
	hasFailed atomic.Bool
	// isCompressing halves the bytes of small puts, which otherwise fill the link of a busy client.
	isCompressing atomic.Bool
	// failure explains why operations are not accepted. A successor inherits it without the mutex.
	failure atomic.Pointer[string]
	// rejection is failure if that is about the credentials or the release of either side, and otherwise nil.
	rejection atomic.Pointer[rejection]
	// clusterID is nil until the node has answered a handshake as a member.
	clusterID atomic.Pointer[keyspace.ClusterID]
	// nodeID is the keyspace.NodeID in that answer, or zero.
	nodeID atomic.Uint32
	// rebuildCount is the kv.GetRoutesResponse.RebuildCount in that answer.
	rebuildCount atomic.Uint32

	// deliveryTaskCount counts the tasks of startDelivery.
	deliveryTaskCount atomic.Int32

	// intake is open only in stateReady. Its operations follow those of queued.
	intake intake

	mutex       sync.Mutex
	spareIntake []*Operation
	state       connectionState
	stream      Stream
	queued      sendQueues
	firstClass  requestClass // of the next frame; it rotates, so that no class starves
	inFlight    inFlightTable
	lateAnswers lateAnswers
	pacer       pacer
	transit     transitWindow
	throttles   [classCount]throttle
	progress    [classCount]classProgress
	sequence    uint64
	// late holds the result of removeLateOperations until the next tick.
	late []*Operation
	// isRedirected is set from a redirect until the queues are empty. Their operations may have the same outdated route.
	isRedirected bool
	// misrouted holds the operations that removeLateOperations has found to belong to another node. Only the sender uses it.
	misrouted []*Operation

	// sendsDeadlines is set after the handshake if this router belongs to a node.
	sendsDeadlines bool
	// frameContext belongs to the frame that is being encoded.
	frameContext kv.FrameContext

	isHandshakeQueued   bool
	isHandshakeInFlight bool
	handshakeTime       time.Time
	// handshakeFrameNumber is the last handshake's frame in transit.
	handshakeFrameNumber uint32

	nodeStamp     kv.DeduplicationTime // the node's clock in its newest frame
	nodeStampTime time.Time

	// No operation's deadline is before firstDeadline, which is zero if none has one, and no attempt times out or becomes the first slow one before firstTimeoutTick.
	// Searching a long queue on every tick would hold the mutex for most of the time, just when the node is behind.
	firstDeadline    time.Time
	firstTimeoutTick int
	// firstQueuedDeadline is firstDeadline as of the last search of the queue, which is not repeated before nextSearchTick.
	firstQueuedDeadline time.Time
	nextSearchTick      int
	latencies           latencyTracker

	tick         int
	progressTick int // of the newest frame, or of the last check that found nothing in flight
	activeTick   int // of the newest frame with operations
	graceEndTick int // no stall is declared before it
	// handshakeDeadlineTick ends a silent connection that is opening or suspected.
	handshakeDeadlineTick int
	// hasAbandonedAttempts keeps the stall detector running until the next frame, when deadlines are shorter than a stall.
	hasAbandonedAttempts bool
}

// rejection applies to the credentials that the files held at dialTime.
type rejection struct {
	response kv.Response
	dialTime time.Time
}

func startConnection(r *Router, address string, previous *connection, now time.Time) *connection {
	c := &connection{
		router: r, address: address, createdAt: now, isLocal: r.options.Local != nil && address == r.options.LocalAddress,
		sendable: r.scheduler.NewSignal(), clientID: r.scheduler.Random().Uint64(), isHandshakeQueued: true, handshakeTime: now, handshakeDeadlineTick: connectTicks,
	}
	if previous != nil {
		c.state = stateSuspected
		c.failure.Store(previous.failure.Load())
		c.rejection.Store(previous.rejection.Load())
	}
	r.scheduler.Go(func() { c.closeWithError(c.sendRequests()) })
	return c
}

func (c *connection) shouldCompress() bool { return !c.isLocal && transport.ShouldCompress(c.address) }

func (c *connection) setFailure(cause error) string {
	response := kv.NewErrorResponse(cause)
	failure := fmt.Sprintf("%s: %s", c.address, response.Message)
	c.failure.Store(&failure)
	if response.Status == kv.StatusUnauthenticated || errors.Is(cause, ErrIncompatible) {
		c.rejection.Store(&rejection{kv.Response{Status: response.Status, Message: failure}, c.createdAt})
		c.router.hasSeenRejection.Store(true)
	} else {
		c.rejection.Store(nil)
	}
	return failure
}

func (c *connection) isUsable() bool {
	if c.intake.isAccepting() {
		return true
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.state == stateReady || c.state == stateConnecting
}

// closeIfMisdirected closes a connection that has reached another node than expectedID, and one with another address.
// A stale DNS record causes that, and only a new connection resolves the name again.
func (c *connection) closeIfMisdirected(expectedID keyspace.NodeID) {
	actualID := keyspace.NodeID(c.nodeID.Load())
	if actualID == expectedID || actualID == 0 || c.hasFailed.Load() {
		return
	}
	if address := c.router.findAddress(actualID); address != "" && address != c.address {
		c.closeWithError(fmt.Errorf("the address leads to node %d, expected node %d", actualID, expectedID))
	}
}

// enqueueOperation takes the operation, or records why it cannot.
func (c *connection) enqueueOperation(operation *Operation, now time.Time) bool {
	if isAdded, needsSender := c.intake.addOperation(operation); isAdded {
		if needsSender {
			c.sendable.Notify()
		}
		return true
	}
	c.mutex.Lock()
	if c.state == stateReady || c.state == stateConnecting || c.state == stateUnverified && operation.isAddressed() {
		c.queued.addOperation(operation)
		c.recordDeadline(operation)
		c.mutex.Unlock()
		c.sendable.Notify()
		return true
	}
	if c.state == stateUnverified {
		c.requestHandshake(now)
	}
	c.mutex.Unlock()
	operation.recordFailure(*c.failure.Load())
	return false
}

// drainIntake requires the mutex. It also makes the intake follow the state.
func (c *connection) drainIntake() {
	added := c.intake.exchangeBuffer(c.spareIntake, c.state == stateReady)
	if len(added) > 0 && c.isThrottled() {
		now := c.router.scheduler.Now()
		for _, operation := range added {
			operation.setAnswerTime(now)
		}
	}
	var prioritized sendQueues
	for chunk := range slices.Chunk(added, prefetchCount) {
		prefetchOperations(chunk)
		for _, operation := range chunk {
			if c.recordDeadline(operation); operation.attempts.hasPriority() && !operation.resumeRenewal() {
				prioritized.addOperation(operation)
			} else {
				c.queued.addOperation(operation)
			}
		}
	}
	c.queued.prependOperations(&prioritized)
	clear(added)
	c.spareIntake = added[:0]
}

// prefetchOperations loads operations that another core wrote, or that have waited too long to be in the cache.
func prefetchOperations(operations []*Operation) {
	for _, operation := range operations {
		prefetch.AcquireValue(operation)
	}
}

// requestHandshake requires the mutex.
func (c *connection) requestHandshake(now time.Time) {
	if !c.isHandshakeInFlight && now.Sub(c.handshakeTime).Abs() >= handshakeInterval {
		c.isHandshakeQueued, c.handshakeTime = true, now
		c.sendable.Notify()
	}
}

func (c *connection) finishHandshake(response *kv.Response) {
	var cluster kv.GetRoutesResponse
	var err error
	if response.Status != kv.StatusOK {
		err = errors.New(cmp.Or(response.Message, response.Status.String()))
	} else if err = codec.Unmarshal(response.Value, &cluster); err == nil && cluster.Capabilities != kv.AllCapabilities {
		err = fmt.Errorf("%w: it precedes 0.5, so use the client of the node's release", ErrIncompatible)
	} else if err == nil {
		c.clusterID.Store(new(cluster.ClusterID))
		c.rebuildCount.Store(cluster.RebuildCount)
		c.nodeID.Store(uint32(cluster.NodeID))
		if err = c.router.learnCluster(&cluster); err == nil {
			err = c.router.checkNotReplaced(c)
		}
	}
	var refused []*Operation
	c.mutex.Lock()
	c.isHandshakeInFlight = false
	switch {
	case c.state == stateFailed:
	case err == nil:
		c.state = stateReady
		c.sendsDeadlines = c.router.options.Local != nil
		c.isCompressing.Store(c.shouldCompress())
	case c.state != stateReady:
		c.setFailure(err)
		c.state = stateUnverified
		refused = c.takeQueued(func(operation *Operation) bool { return !operation.isAddressed() })
	}
	c.mutex.Unlock()
	c.sendable.Notify()
	if len(refused) > 0 {
		c.redispatchOperations(refused, *c.failure.Load())
	}
}

// takeQueued renews each deadline first. It requires the mutex.
func (c *connection) takeQueued(isSelected func(*Operation) bool) (selected []*Operation) {
	for class := range classCount {
		selected = c.queued.takeSelected(selected, class, func(operation *Operation) bool {
			c.renewDeadline(operation)
			return isSelected(operation)
		})
	}
	return selected
}

// closeWithError closes the connection and retries its operations elsewhere. Only the first cause counts.
func (c *connection) closeWithError(cause error) {
	c.mutex.Lock()
	if c.state == stateFailed {
		c.mutex.Unlock()
		return
	}
	failure := c.setFailure(cause)
	c.state = stateFailed
	c.hasFailed.Store(true)
	c.drainIntake()
	operations := c.inFlight.abandonAttempts(func(slot) bool { return true })
	operations = append(operations, c.takeQueued(func(*Operation) bool { return true })...)
	operations = append(operations, c.late...)
	c.queued, c.inFlight, c.lateAnswers, c.late = sendQueues{}, inFlightTable{}, nil, nil
	c.mutex.Unlock()
	c.closeStream()
	c.sendable.Notify()
	c.redispatchOperations(operations, failure)
}

func (c *connection) closeStream() {
	c.mutex.Lock()
	stream := c.stream
	c.mutex.Unlock()
	if stream != nil {
		stream.Close()
	}
}

func (c *connection) redispatchOperations(operations []*Operation, failure string) {
	now := c.router.scheduler.Now()
	for _, operation := range operations {
		// A node's refusal explains a timeout better than the attempt that the deadline interrupted. A redirect that was followed does not.
		isRedirected := operation.attempts.redirectCount > 0
		if isRedirected && operation.attempts.refusal != nil && operation.isExpired(now) {
			operation.recordFailure(*operation.attempts.refusal)
		} else if isRedirected || operation.Response.Status == kv.StatusOK || !operation.isExpired(now) {
			operation.recordFailure(failure)
		}
		operation.attempts.refusedBy = c
		c.router.dispatchOperation(operation, now)
	}
}
