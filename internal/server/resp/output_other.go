//go:build !linux

package resp

import "net"

// getUndeliveredSize cannot inspect the socket on this system.
func getUndeliveredSize(net.Conn) int { return 0 }
