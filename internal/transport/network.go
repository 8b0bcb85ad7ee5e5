// Package transport carries frames between nodes.
package transport

// Network sends frames to addresses. A frame may be lost, delayed, duplicated or reordered.
type Network interface {
	// Send queues the concatenation of header and payload as one frame, or drops it if the address's queue is full. It copies both and never blocks.
	Send(address string, header, payload []byte)
}

// Receiver takes what a Network delivers. Its methods may be called concurrently and must not block.
type Receiver interface {
	// HandleFrame keeps no reference to frame.
	HandleFrame(frame []byte)
	// HandleDisconnect reports that the connection to address was refused or broke.
	HandleDisconnect(address string)
}
