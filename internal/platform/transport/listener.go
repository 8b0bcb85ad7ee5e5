package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

const (
	// firstByteTimeout closes a connection that sends nothing. It includes the TLS handshake.
	firstByteTimeout = 30 * time.Second
	readBufferBytes  = 64 << 10
	// acceptRetryDelay follows a failed accept, which usually means that file descriptors have run out.
	acceptRetryDelay = 50 * time.Millisecond
	// misdirectionTimeout spans many heartbeats, since a sender may also search for a third node at this address.
	misdirectionTimeout = 2 * time.Second
)

// ClientListener is the result of SplitListener.
type ClientListener struct {
	net.Listener
	receiver Receiver
	isNode   func(*tls.ConnectionState) bool
	context  context.Context
	cancel   context.CancelFunc
	tasks    sync.WaitGroup
	accepted chan net.Conn

	readCount, writeCount prometheus.Counter
	socketBytes           *prometheus.CounterVec
}

// SplitListener lets peers and clients share a port. It delivers the frames of peer connections to receiver,
// and returns all other connections from Accept. Close also closes the peer connections and waits for their deliveries.
// If listener is a TLS listener, only a connection for which isNode returns true can be a peer; otherwise isNode is not used.
func SplitListener(listener net.Listener, receiver Receiver, isNode func(*tls.ConnectionState) bool) *ClientListener {
	l := &ClientListener{Listener: listener, receiver: receiver, isNode: isNode, accepted: make(chan net.Conn)}
	l.context, l.cancel = context.WithCancel(context.Background())
	l.readCount = prometheus.NewCounter(prometheus.CounterOpts{
		Name: "tierkv_client_socket_reads_total", Help: "Reads from the connections of clients and of other nodes' routers.",
	})
	l.writeCount = prometheus.NewCounter(prometheus.CounterOpts{
		Name: "tierkv_client_socket_writes_total", Help: "Writes to the connections of clients and of other nodes' routers.",
	})
	l.socketBytes = newSocketBytesMetric()
	l.tasks.Go(l.acceptConnections)
	return l
}

// RegisterMetrics adds the listener's counters to metrics.
func (l *ClientListener) RegisterMetrics(metrics prometheus.Registerer) {
	metrics.MustRegister(l.readCount, l.writeCount, l.socketBytes)
}

func (l *ClientListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.accepted:
		return connection, nil
	case <-l.context.Done():
		return nil, net.ErrClosed
	}
}

func (l *ClientListener) Close() error {
	l.cancel()
	err := l.Listener.Close()
	l.tasks.Wait()
	return err
}

func (l *ClientListener) acceptConnections() {
	defer l.cancel()
	for l.context.Err() == nil {
		connection, err := l.Listener.Accept()
		switch {
		case err == nil:
			l.tasks.Go(func() { l.serveConnection(connection) })
		case errors.Is(err, net.ErrClosed):
			return
		default:
			time.Sleep(acceptRetryDelay)
		}
	}
}

func (l *ClientListener) serveConnection(connection net.Conn) {
	stopClosing := context.AfterFunc(l.context, func() { connection.Close() })
	firstByte, err := readFirstByte(connection)
	replayed := &prefixedConnection{Conn: connection, prefix: firstByte}
	if err == nil && firstByte[0] != preamble[0] {
		stopClosing()
		replayed.listener = l
		SetCallerKind(replayed, CallerClient)
		select {
		case l.accepted <- replayed:
		case <-time.After(firstByteTimeout):
			// A moved node accepts nothing while it waits for the bucket, and must not run out of file descriptors.
			connection.Close()
		case <-l.context.Done():
			connection.Close()
		}
		return
	}
	defer stopClosing()
	defer connection.Close()
	if err == nil && l.isPeerAllowed(connection) && AdmitConnection(connection, true) {
		receiver := &addresseeMonitor{Receiver: l.receiver, connection: connection}
		// Every error ends the connection, which the sender reports.
		_ = receiveFrames(delayAcknowledgements(connection, replayed), receiver)
	}
}

// addresseeMonitor closes a connection that carries only frames for other nodes. A stale DNS record causes that,
// and the sender resolves the name again only for a new connection. A sender of release 0.3 does not redial by itself.
type addresseeMonitor struct {
	Receiver
	connection net.Conn
	// misdirectedSince is zero if the last frame was for this node.
	misdirectedSince time.Time
}

func (m *addresseeMonitor) HandleFrame(frame []byte) (isMisdirected bool) {
	switch isMisdirected = m.Receiver.HandleFrame(frame); {
	case !isMisdirected:
		m.misdirectedSince = time.Time{}
	case m.misdirectedSince.IsZero():
		m.misdirectedSince = time.Now()
	case time.Since(m.misdirectedSince) >= misdirectionTimeout:
		m.connection.Close()
	}
	return isMisdirected
}

func readFirstByte(connection net.Conn) ([]byte, error) {
	if err := connection.SetDeadline(time.Now().Add(firstByteTimeout)); err != nil {
		return nil, err
	}
	firstByte := make([]byte, 1)
	if _, err := io.ReadFull(connection, firstByte); err != nil {
		return nil, err
	}
	return firstByte, connection.SetDeadline(time.Time{})
}

// prefixedConnection returns the bytes that were read to classify a connection before the rest.
type prefixedConnection struct {
	net.Conn
	prefix []byte
	// listener counts the reads and writes. It is nil for a peer's connection, which is only read.
	listener     *ClientListener
	byteCounters atomic.Pointer[byteCounters]
}

func (c *prefixedConnection) Read(buffer []byte) (int, error) {
	if len(c.prefix) == 0 {
		size, err := c.Conn.Read(buffer)
		if c.listener != nil {
			c.listener.readCount.Inc()
			c.byteCounters.Load().received.Add(float64(size))
		}
		return size, err
	}
	copiedBytes := copy(buffer, c.prefix)
	c.prefix = c.prefix[copiedBytes:]
	return copiedBytes, nil
}

func (c *prefixedConnection) Write(data []byte) (int, error) {
	c.listener.writeCount.Inc()
	size, err := c.Conn.Write(data)
	c.byteCounters.Load().sent.Add(float64(size))
	return size, err
}
