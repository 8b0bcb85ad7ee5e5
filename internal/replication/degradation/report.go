// Package degradation detects a node that responds, but much worse than the nodes with which it shares ranges.
//
// Each node measures itself, publishes a Report in its heartbeats and compares it with those of its peers. An outlier
// transfers its leaderships, and accepts them again after a hold time that grows with each recurrence. Safety never
// depends on a verdict: it only selects among the voters that Raft allows to lead.
package degradation

import (
	"fmt"
	"math"
	"time"
)

// Milliseconds is a delay at the resolution of a Report, in which the delays of a healthy node take no space.
type Milliseconds uint16

func toMilliseconds(delay time.Duration) Milliseconds {
	return Milliseconds(min(max(delay.Milliseconds(), 0), math.MaxUint16))
}

// Cause is the resource that degrades a node.
type Cause uint8

// CauseNone is that of a healthy node.
const (
	CauseNone Cause = iota
	CauseCPU
	CauseDisk
	CauseNetwork
	CauseBucket
	causeCount
)

// String returns a name that is stable, for scripts and metric labels.
func (c Cause) String() string {
	if c >= causeCount {
		return fmt.Sprintf("cause-%d", uint8(c))
	}
	return [...]string{"none", "slow-cpu", "slow-disk", "slow-network", "bucket-unreachable"}[c]
}

// Finding is a Cause with its evidence.
type Finding struct {
	Cause     Cause        `cbor:"1,keyasint,omitempty"`
	Delay     Milliseconds `cbor:"2,keyasint,omitempty"`
	PeerDelay Milliseconds `cbor:"3,keyasint,omitempty"`
}

// String describes the finding for an operator.
func (f Finding) String() string {
	var subject string
	switch f.Cause {
	case CauseCPU:
		subject = "work waits for a processor for"
	case CauseDisk:
		subject = "a sync takes"
	case CauseNetwork:
		subject = "a round trip, with queueing and retransmission, takes"
	case CauseBucket:
		return fmt.Sprintf("%s: the bucket answers its peers, but not this node", f.Cause)
	default:
		return f.Cause.String()
	}
	return fmt.Sprintf("%s: %s %d ms (peers: %d ms)", f.Cause, subject, f.Delay, f.PeerDelay)
}

// State orders nodes by their fitness to lead, the fittest first.
type State uint8

const (
	// StateHealthy includes a node that is regaining its leaderships.
	StateHealthy State = iota
	// StateHeld lasts from the end of a finding until the hold time has passed.
	StateHeld
	// StateDegraded lasts as long as a finding.
	StateDegraded
)

// Verdict is what a node has concluded about itself.
type Verdict struct {
	State State `cbor:"1,keyasint,omitempty"`
	// Finding is the latest one, until WithheldShare is zero.
	Finding Finding `cbor:"2,keyasint,omitzero"`
	// WithheldShare is the part of its usual leaderships that the node must not be given.
	WithheldShare float32 `cbor:"3,keyasint,omitempty"`
}

// GetActiveCause returns CauseNone unless the node is degraded now.
func (v Verdict) GetActiveCause() Cause {
	if v.State != StateDegraded {
		return CauseNone
	}
	return v.Finding.Cause
}

// Delay summarizes the recent samples of one delay. A node compares its Typical value with the High values of its
// peers, which rise sooner and fall later, so a slowdown of all nodes makes none an outlier.
type Delay struct {
	Typical Milliseconds `cbor:"1,keyasint,omitempty"`
	High    Milliseconds `cbor:"2,keyasint,omitempty"`
}

// Report is what a node tells its peers about itself.
type Report struct {
	Verdict Verdict `cbor:"1,keyasint,omitzero"`
	// CPU is the wait for a worker or a timer, Disk the duration of a WAL sync, and Network that of the median link.
	CPU     Delay `cbor:"2,keyasint,omitzero"`
	Disk    Delay `cbor:"3,keyasint,omitzero"`
	Network Delay `cbor:"4,keyasint,omitzero"`
	// CPUPercent and RequestRate, per second, are smoothed over about 2 s.
	CPUPercent  uint8  `cbor:"5,keyasint,omitempty"`
	RequestRate uint32 `cbor:"6,keyasint,omitempty"`
	// BucketSilence is how long the node has waited for any response of the bucket.
	BucketSilence Milliseconds `cbor:"7,keyasint,omitempty"`
	// IsBucketResponsive is set while the node probes the bucket and gets prompt responses.
	IsBucketResponsive bool `cbor:"8,keyasint,omitempty"`
	// SyncLatency estimates the next sync, for the timeouts of peers. Unlike Disk, it forgets a stall within a few syncs.
	SyncLatency Milliseconds `cbor:"9,keyasint,omitempty"`

	// isPausing is set in a node's own report while its process stops repeatedly, which no load explains. It is not sent.
	isPausing bool
	// isStarting is set while the node's own start can explain a delay. It is not sent either.
	isStarting bool
	// isOverloaded is Sample.IsOverloaded, and is not sent either.
	isOverloaded bool
}
