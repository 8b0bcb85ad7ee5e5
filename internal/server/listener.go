package server

import (
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// MaxConnectionCount bounds the open connections of one listener.
	MaxConnectionCount = 16_384
	// evictableIdleTime is longer than a forwarded request is retried by default.
	evictableIdleTime = defaultCallTimeout + time.Second
)

// LimitConnections returns a listener with at most maxCount open connections. At that limit a new connection replaces
// an idle one, so that leaked connections cannot exclude peers and probes. If none is idle, the new one is closed.
// A listener that stopped accepting instead would leave clients waiting in the kernel's queue.
func LimitConnections(listener *net.TCPListener, maxCount int) net.Listener {
	return &limitedListener{
		TCPListener: listener, maxCount: maxCount, startTime: time.Now(), connections: map[*countedConnection]struct{}{},
	}
}

type limitedListener struct {
	*net.TCPListener
	maxCount  int
	startTime time.Time

	mutex       sync.Mutex
	connections map[*countedConnection]struct{}
}

func (l *limitedListener) Accept() (net.Conn, error) {
	for {
		connection, err := l.AcceptTCP()
		if err != nil {
			return nil, err
		}
		counted := &countedConnection{TCPConn: connection, listener: l}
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
	if l.connections[added] = struct{}{}; len(l.connections) <= l.maxCount {
		return nil
	}
	idleBefore := int64(time.Since(l.startTime) - evictableIdleTime)
	for connection := range l.connections {
		if connection.activeAt.Load() < idleBefore {
			return connection
		}
	}
	return added
}

type countedConnection struct {
	*net.TCPConn
	listener *limitedListener
	// activeAt is the time of the last input, in nanoseconds since the listener's start.
	activeAt atomic.Int64
}

func (c *countedConnection) recordActivity() {
	c.activeAt.Store(int64(time.Since(c.listener.startTime)))
}

func (c *countedConnection) Read(buffer []byte) (int, error) {
	defer c.recordActivity()
	return c.TCPConn.Read(buffer)
}

func (c *countedConnection) Close() error {
	c.listener.mutex.Lock()
	delete(c.listener.connections, c)
	c.listener.mutex.Unlock()
	return c.TCPConn.Close()
}
