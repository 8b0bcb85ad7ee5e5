package server

import (
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curlew-grid/tierkv/internal/platform/memorybudget"
	"github.com/curlew-grid/tierkv/internal/platform/parallelism"
	"github.com/curlew-grid/tierkv/internal/platform/rawio"
)

const (
	// MaxConnectionCount bounds the open connections of one listener.
	MaxConnectionCount = 16_384
	// evictableIdleTime is longer than a forwarded request is retried by default.
	evictableIdleTime = defaultCallTimeout + time.Second
	// maxCandidateCount bounds the connections that wait to identify their sender.
	maxCandidateCount = 256
	// memoryPerClient is the part of the memory limit for each client of the node port. Its buffers, its stacks and
	// the requests that it may always have in progress take up to half of that.
	memoryPerClient = 256 << 10
)

// LimitConnections returns a listener with at most maxCount open connections. At that limit a new connection replaces
// an idle one, so that leaked connections cannot exclude probes. If none is idle, the new one is closed.
// A listener that stopped accepting instead would leave clients waiting in the kernel's queue.
func LimitConnections(listener *net.TCPListener, maxCount int) net.Listener {
	return newLimitedListener(listener, maxCount, 0)
}

// LimitNodeConnections is LimitConnections for the node port, where clients must not exclude peers. It keeps a part of
// maxCount for candidates: connections beyond the limit, which stay open until transport.AdmitConnection decides.
// Clients are also bounded by memoryLimit, and by the memory for all connections in budget, which may be nil.
func LimitNodeConnections(listener *net.TCPListener, maxCount int, memoryLimit int64, budget *memorybudget.Budget, hasTLS bool) net.Listener {
	candidateCount := min(max(maxCount/8, 1), maxCandidateCount)
	limited := newLimitedListener(listener, maxCount-candidateCount, candidateCount)
	limited.clients = budget.NewConnectionCounter(memoryPerClient/2, hasTLS)
	limited.getMaxClientCount = func() int { return int(limited.clients.GetLimit(budget.ScaleLimit(memoryLimit) / memoryPerClient)) }
	return limited
}

func newLimitedListener(listener *net.TCPListener, maxCount, candidateCount int) *limitedListener {
	return &limitedListener{
		TCPListener: listener, maxCount: maxCount, candidateCount: candidateCount, startTime: time.Now(),
		connections: map[*countedConnection]struct{}{}, getMaxClientCount: func() int { return maxCount },
	}
}

type limitedListener struct {
	*net.TCPListener
	maxCount, candidateCount int
	getMaxClientCount        func() int
	clients                  *memorybudget.ConnectionCounter
	startTime                time.Time

	mutex       sync.Mutex
	connections map[*countedConnection]struct{}
	// nodeCount of connections are those of nodes.
	nodeCount int
	// candidates is ordered by age. The oldest is closed first, so silent ones cannot exclude a peer.
	candidates []*countedConnection
}

func (l *limitedListener) Accept() (net.Conn, error) {
	for {
		connection, err := l.AcceptTCP()
		if err != nil {
			return nil, err
		}
		counted := &countedConnection{Socket: rawio.NewSocket(connection), listener: l}
		counted.recordActivity()
		excess := l.addConnection(counted)
		if excess != nil {
			_ = excess.Close()
		}
		if excess != counted {
			return counted, nil
		}
	}
}

// addConnection returns the connection to close, or nil.
func (l *limitedListener) addConnection(added *countedConnection) *countedConnection {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if excess := l.assignSlot(added); excess != added {
		return excess
	}
	if l.candidates = append(l.candidates, added); len(l.candidates) <= l.candidateCount {
		return nil
	}
	oldest := l.candidates[0]
	l.removeCandidate(oldest)
	return oldest
}

// assignSlot returns the connection that added replaces, nil if a slot was free, or added if it gets none.
// A node also replaces a client that is not idle. It requires the mutex.
func (l *limitedListener) assignSlot(added *countedConnection) (excess *countedConnection) {
	if len(l.connections) >= l.maxCount || !added.isNode && len(l.connections)-l.nodeCount >= l.getMaxClientCount() {
		if excess = l.findReplaceable(added.isNode); excess == nil {
			return added
		}
		l.releaseSlot(excess)
	}
	if l.connections[added] = struct{}{}; added.isNode {
		l.nodeCount++
	} else {
		l.clients.Add(1)
	}
	return excess
}

// releaseSlot reports whether connection had a slot. It requires the mutex.
func (l *limitedListener) releaseSlot(connection *countedConnection) bool {
	_, hasSlot := l.connections[connection]
	if delete(l.connections, connection); hasSlot && connection.isNode {
		l.nodeCount--
	} else if hasSlot {
		l.clients.Add(-1)
	}
	return hasSlot
}

// findReplaceable returns an idle connection or, if isForNode is set, the client with the oldest input.
func (l *limitedListener) findReplaceable(isForNode bool) (client *countedConnection) {
	idleBefore := int64(time.Since(l.startTime) - evictableIdleTime)
	for connection := range l.connections {
		activeAt := connection.activeAt.Load()
		if activeAt < idleBefore {
			return connection
		}
		if isForNode && !connection.isNode && (client == nil || activeAt < client.activeAt.Load()) {
			client = connection
		}
	}
	return client
}

// removeCandidate reports whether connection was a candidate. It requires the mutex.
func (l *limitedListener) removeCandidate(connection *countedConnection) bool {
	index := slices.Index(l.candidates, connection)
	if index >= 0 {
		l.candidates = slices.Delete(l.candidates, index, index+1)
	}
	return index >= 0
}

type countedConnection struct {
	*rawio.Socket
	listener *limitedListener
	// activeAt is the time of the last input, in nanoseconds since the listener's start.
	activeAt atomic.Int64
	// isNode is guarded by the listener's mutex.
	isNode bool
}

// AdmitSender implements transport.LimitedConnection.
func (c *countedConnection) AdmitSender(isNode bool) bool {
	l := c.listener
	var excess *countedConnection
	l.mutex.Lock()
	// A client keeps its slot, even if the limit has been lowered since it connected.
	hadSlot := isNode != c.isNode && l.releaseSlot(c)
	if c.isNode = isNode; hadSlot || l.removeCandidate(c) {
		excess = l.assignSlot(c)
	}
	_, hasSlot := l.connections[c]
	l.mutex.Unlock()
	if excess != nil {
		_ = excess.Close()
	}
	return hasSlot
}

func (c *countedConnection) recordActivity() {
	c.activeAt.Store(int64(time.Since(c.listener.startTime)))
}

func (c *countedConnection) Read(buffer []byte) (int, error) {
	count, err := c.Socket.Read(buffer)
	c.recordActivity()
	parallelism.ObserveInput(count)
	return count, err
}

func (c *countedConnection) Close() error {
	c.listener.mutex.Lock()
	c.listener.releaseSlot(c)
	c.listener.removeCandidate(c)
	c.listener.mutex.Unlock()
	return c.Socket.Close()
}
