package transport

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/curlew-grid/tierkv/internal/platform/rawio"
)

const (
	// fallbackDelay is how long one IP address may stay silent before the next is dialed too, as in RFC 8305.
	fallbackDelay = 250 * time.Millisecond
	// shuffleInterval is the age below which a connection that needs a successor may have reached the wrong host.
	shuffleInterval = 30 * time.Second
)

// Dialer opens TCP connections to host names with any number of IP addresses, of which some may be stale.
// A net.Dialer would always choose the first that accepts, and wait at least 2 s for each that is silent.
// The zero value is ready to use.
type Dialer struct {
	configureSocket func(network, address string, socket syscall.RawConn) error
	// lookupHost replaces the default resolver in tests.
	lookupHost func(ctx context.Context, host string) ([]string, error)
	// connectTimes maps an address to the time.Time of its last connection.
	connectTimes sync.Map
}

// DialAddress resolves the host of address and returns the first connection that one of its IP addresses accepts.
// It tries them in the resolver's order, or in random order within shuffleInterval of the last connection to address.
func (d *Dialer) DialAddress(ctx context.Context, address string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	hosts, err := d.resolveHost(ctx, host)
	if err != nil {
		return nil, err
	}
	if connectTime, isFound := d.connectTimes.Load(address); isFound && time.Since(connectTime.(time.Time)) < shuffleInterval {
		rand.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
	}
	connection, err := d.dialHosts(ctx, hosts, port)
	if err != nil {
		return nil, err
	}
	d.connectTimes.Store(address, time.Now())
	return rawio.NewSocket(connection.(*net.TCPConn)), nil
}

func (d *Dialer) resolveHost(ctx context.Context, host string) ([]string, error) {
	switch {
	case host == "":
		return []string{host}, nil
	case d.lookupHost != nil:
		return d.lookupHost(ctx, host)
	default:
		return net.DefaultResolver.LookupHost(ctx, host)
	}
}

// dialHosts starts the next attempt after fallbackDelay or a failure. If all fail, it returns the first error.
func (d *Dialer) dialHosts(ctx context.Context, hosts []string, port string) (_ net.Conn, firstErr error) {
	type dialResult struct {
		connection net.Conn
		err        error
	}
	ctx, cancel := context.WithCancel(ctx)
	results, pendingCount := make(chan dialResult), 0
	defer func() {
		for cancel(); pendingCount > 0; pendingCount-- {
			if result := <-results; result.err == nil {
				result.connection.Close()
			}
		}
	}()
	for len(hosts)+pendingCount > 0 {
		if len(hosts) > 0 {
			address := net.JoinHostPort(hosts[0], port)
			hosts, pendingCount = hosts[1:], pendingCount+1
			go func() {
				connection, err := (&net.Dialer{Control: d.configureSocket}).DialContext(ctx, "tcp", address)
				results <- dialResult{connection, err}
			}()
		}
		select {
		case result := <-results:
			if pendingCount--; result.err == nil {
				return result.connection, nil
			}
			firstErr = cmp.Or(firstErr, result.err)
		case <-time.After(fallbackDelay):
		}
	}
	return nil, firstErr
}
