package transport

import (
	"net/netip"
	"strings"
	"sync/atomic"
)

var isLoopbackCompressed atomic.Bool

// EnableLoopbackCompression makes this process compress its later loopback connections too. It is off by default,
// since loopback has no bandwidth to save. Turn it on to measure the CPU time and the bytes of a real network on one
// machine: see journal/zone-traffic.md.
func EnableLoopbackCompression() { isLoopbackCompressed.Store(true) }

// ShouldCompress reports whether a connection to the HOST:PORT address is compressed.
func ShouldCompress(address string) bool {
	parsed, _ := netip.ParseAddrPort(address) // A host name gives the zero address.
	isLoopback := parsed.Addr().IsLoopback() || strings.HasPrefix(address, "localhost:")
	return !isLoopback || isLoopbackCompressed.Load()
}
