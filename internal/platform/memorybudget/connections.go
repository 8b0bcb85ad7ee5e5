package memorybudget

import "sync/atomic"

const (
	// tlsConnectionSize covers the record buffers of a TLS connection, and the stack of its handshake.
	tlsConnectionSize = 80 << 10
	// guaranteedConnectionDivisor gives the part of a listener's own limit that the other listeners cannot take.
	guaranteedConnectionDivisor = 8
)

// ConnectionCounter is one listener's part of the memory for connections, which is the soft limit for all listeners
// together. It is thread-safe. A nil ConnectionCounter has no limit.
type ConnectionCounter struct {
	budget         *Budget
	connectionSize int64
	count          atomic.Int64
}

// NewConnectionCounter takes the most memory of a busy connection without TLS.
func (b *Budget) NewConnectionCounter(connectionSize int64, hasTLS bool) *ConnectionCounter {
	if b == nil {
		return nil
	} else if hasTLS {
		connectionSize += tlsConnectionSize
	}
	return &ConnectionCounter{budget: b, connectionSize: connectionSize}
}

// Add takes a negative count for closed connections.
func (c *ConnectionCounter) Add(count int64) {
	if c != nil {
		c.count.Add(count)
		c.budget.connectionSize.Add(count * c.connectionSize)
	}
}

// GetLimit lowers maxCount, the listener's own limit, to the number of connections that fit.
func (c *ConnectionCounter) GetLimit(maxCount int64) int64 {
	if c == nil {
		return maxCount
	}
	freeSize := c.budget.ScaleLimit(c.budget.initialLimit) - c.budget.connectionSize.Load()
	return min(max(c.count.Load()+freeSize/c.connectionSize, maxCount/guaranteedConnectionDivisor), maxCount)
}
