// Package transport carries frames between nodes.
package transport

import "time"

// Network sends frames to addresses. A frame may be lost, delayed, duplicated or reordered.
type Network interface {
	// Send queues the concatenation of header and payload as one frame, or drops it if the address's queue is full. It copies both and never blocks.
	Send(address string, header, payload []byte)
	// SendUrgent is Send for a small frame that passes the queued ones.
	SendUrgent(address string, header, payload []byte)
	// GetQueueDelay returns how long the oldest frame for address has waited for the link.
	GetQueueDelay(address string) time.Duration
	// RedialAddress replaces the connection to address once its queued frames are written, and resolves the name again.
	// It never blocks, and causes no HandleDisconnect by itself.
	RedialAddress(address string)
}

// Receiver takes what a Network delivers. Its methods may be called concurrently and must not block.
type Receiver interface {
	// HandleFrame keeps no reference to frame. It reports whether the frame is for another node or cluster.
	HandleFrame(frame []byte) (isMisdirected bool)
	// HandleDisconnect reports that the connection to address was refused or broke.
	HandleDisconnect(address string)
}
