package system

import (
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/version"
)

const maxPastIntervalCount = 16

// PastInterval is the gc_interval of the cycles up to LastEpoch that no earlier PastInterval covers.
type PastInterval struct {
	LastEpoch keyspace.GCEpoch `cbor:"1,keyasint"`
	Interval  time.Duration    `cbor:"2,keyasint"`
}

// recordGCInterval precedes a change of gc_interval. Joined entries take the longer interval, so no age is underestimated.
func (s *State) recordGCInterval() {
	// A stored log can have entries of an earlier version, which must apply as they did.
	if s.ClusterVersion < version.Cluster5 {
		return
	}
	past := append(slices.Clone(s.PastIntervals), PastInterval{LastEpoch: s.GCEpoch, Interval: s.Settings.GCInterval})
	if len(past) > maxPastIntervalCount {
		past[1].Interval = max(past[0].Interval, past[1].Interval)
		past = past[1:]
	}
	s.PastIntervals = past
}

// CountRecentCycles returns how many of the last collection cycles fit in duration, at the intervals that they had.
func (s *State) CountRecentCycles(duration time.Duration) (cycleCount keyspace.GCEpoch) {
	epoch, interval := s.GCEpoch, s.Settings.GCInterval
	for _, past := range slices.Backward(s.PastIntervals) {
		laterCount := epoch - min(epoch, past.LastEpoch)
		if laterCount >= keyspace.GCEpoch(duration/interval) {
			break
		}
		cycleCount, duration = cycleCount+laterCount, duration-time.Duration(laterCount)*interval
		epoch, interval = epoch-laterCount, past.Interval
	}
	return cycleCount + keyspace.GCEpoch(duration/interval)
}
