package objstore

import (
	"bufio"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"
)

// connectionIdleTimeout is below the time after which S3 and common load balancers close a connection.
const connectionIdleTimeout = 5 * time.Second

// readBufferSize lets one system call read the head and the body of a usual block.
const readBufferSize = 16 << 10

// httpConnection carries one HTTP/1.1 exchange at a time on the caller's goroutine.
// An http.Transport passes each exchange through two further goroutines, which doubles the CPU time of a small GET.
type httpConnection struct {
	net.Conn
	reader    *bufio.Reader
	request   []byte // scratch space
	idleSince time.Time
}

// connectionPool holds the idle connections to one host, the most recently used last.
type connectionPool struct {
	maxIdleCount int

	mutex sync.Mutex
	idle  []*httpConnection
	// isExpiryScheduled is set while a timer will call closeExpired.
	isExpiryScheduled bool
}

// takeIdle returns nil if there is no idle connection.
func (p *connectionPool) takeIdle() *httpConnection {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	last := len(p.idle) - 1
	if last < 0 {
		return nil
	}
	connection := p.idle[last]
	p.idle = slices.Delete(p.idle, last, last+1)
	return connection
}

func (p *connectionPool) returnConnection(connection *httpConnection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.idle) >= p.maxIdleCount {
		_ = connection.Close() // no exchange is in progress
		return
	}
	connection.idleSince, p.idle = time.Now(), append(p.idle, connection)
	if !p.isExpiryScheduled {
		p.isExpiryScheduled = true
		time.AfterFunc(connectionIdleTimeout, p.closeExpired)
	}
}

func (p *connectionPool) closeIdle() {
	p.mutex.Lock()
	connections := p.idle
	p.idle = nil
	p.mutex.Unlock()
	for _, connection := range connections {
		_ = connection.Close() // no exchange is in progress
	}
}

func (p *connectionPool) closeExpired() {
	p.mutex.Lock()
	count := 0
	for count < len(p.idle) && time.Since(p.idle[count].idleSince) >= connectionIdleTimeout {
		count++
	}
	expired := slices.Clone(p.idle[:count])
	p.idle = slices.Delete(p.idle, 0, count)
	if p.isExpiryScheduled = len(p.idle) > 0; p.isExpiryScheduled {
		time.AfterFunc(connectionIdleTimeout, p.closeExpired)
	}
	p.mutex.Unlock()
	for _, connection := range expired {
		_ = connection.Close() // no exchange is in progress
	}
}

// dialConnection connects to the host of target with the transport's dialer and TLS settings.
func dialConnection(transport *http.Transport, target *url.URL, deadline time.Time) (*httpConnection, error) {
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	defer cancel()
	address := target.Host
	if target.Port() == "" {
		address = net.JoinHostPort(target.Hostname(), target.Scheme)
	}
	connection, err := transport.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	if target.Scheme == "https" {
		config := transport.TLSClientConfig.Clone()
		config.ServerName, config.NextProtos = target.Hostname(), nil
		connection = tls.Client(connection, config)
	}
	return &httpConnection{Conn: connection, reader: bufio.NewReaderSize(connection, readBufferSize)}, nil
}
