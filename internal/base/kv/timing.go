package kv

import (
	"math"
	"time"
)

// Milliseconds is a duration that saturates at about a minute. It is small because every call holds several.
type Milliseconds uint16

// NewMilliseconds rounds duration down.
func NewMilliseconds(duration time.Duration) Milliseconds {
	return Milliseconds(min(max(duration.Milliseconds(), 0), math.MaxUint16))
}

// GetDuration converts m.
func (m Milliseconds) GetDuration() time.Duration { return time.Duration(m) * time.Millisecond }

// ReadTiming divides the time of a read outside the memtables.
type ReadTiming struct {
	Disk, Bucket Milliseconds
}

// AddTiming adds the time of another read.
func (t *ReadTiming) AddTiming(other ReadTiming) {
	t.Disk = NewMilliseconds(t.Disk.GetDuration() + other.Disk.GetDuration())
	t.Bucket = NewMilliseconds(t.Bucket.GetDuration() + other.Bucket.GetDuration())
}

// CallTiming is what a leader records to explain a slow call. It is not sent.
type CallTiming struct {
	// DeliveredAt is the node's uptime in milliseconds, modulo 2^32, when the replica received the call.
	DeliveredAt uint32
	// Queue bounds the time before that.
	Queue Milliseconds
	Reads ReadTiming
}
