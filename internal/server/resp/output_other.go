//go:build !linux

package resp

import (
	"net"
	"time"
)

// getUndeliveredSize cannot inspect the socket on this system.
func getUndeliveredSize(net.Conn) int { return 0 }

// hasClientTimedOut cannot inspect the socket on this system.
func (*abandonmentMonitor) hasClientTimedOut(time.Duration) bool { return false }
