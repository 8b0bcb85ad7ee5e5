package system

import (
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

// maxRangeHoldCount bounds the system state, which every node receives whole. The oldest holds end first.
const maxRangeHoldCount = 4096

// RangeHold keeps balancing from moving a range that an operator has placed.
type RangeHold struct {
	RangeID keyspace.RangeID `cbor:"1,keyasint"`
	// StartTime is in Unix nanoseconds, by the clock of the system leader.
	StartTime int64         `cbor:"2,keyasint"`
	Duration  time.Duration `cbor:"3,keyasint"`
}

// GetRemaining returns at most Duration, even if now comes from a clock that is behind.
func (h RangeHold) GetRemaining(now int64) time.Duration {
	return h.Duration - time.Duration(now-h.StartTime).Abs()
}

// addRangeHolds also drops the holds that have ended or that a new one outlasts.
func (s *State) addRangeHolds(holds []RangeHold) {
	s.RangeHolds = slices.Clone(s.RangeHolds)
	for _, hold := range holds {
		s.RangeHolds = append(slices.DeleteFunc(s.RangeHolds, func(other RangeHold) bool {
			remaining := other.GetRemaining(hold.StartTime)
			return remaining <= 0 || other.RangeID == hold.RangeID && remaining <= hold.Duration
		}), hold)
		s.RangeHolds = s.RangeHolds[max(len(s.RangeHolds)-maxRangeHoldCount, 0):]
	}
}
