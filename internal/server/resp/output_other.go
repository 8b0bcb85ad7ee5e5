//go:build !linux

package resp

import (
	"net"
	"time"
)

// getUndeliveredSize cannot inspect the socket on this system.
func getUndeliveredSize(net.Conn) int { return 0 }

// getUnreadSize cannot inspect the socket on this system.
func getUnreadSize(net.Conn) int { return 0 }

// getSendCapacity cannot inspect the socket on this system.
func getSendCapacity(net.Conn) int { return defaultSendCapacity }

// getTimeSinceOutput cannot inspect the socket on this system.
func getTimeSinceOutput(net.Conn) time.Duration { return 0 }

// hasRecentInput cannot inspect the socket on this system.
func hasRecentInput(net.Conn, time.Duration) bool { return false }

// hasClientTimedOut cannot inspect the socket on this system.
func (*abandonmentMonitor) hasClientTimedOut(time.Duration) bool { return false }
