//go:build !linux

package resp

import "net"

// hasUndeliveredOutput cannot inspect the socket on this system.
func hasUndeliveredOutput(net.Conn) bool { return false }
