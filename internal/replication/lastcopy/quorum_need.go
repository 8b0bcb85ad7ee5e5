package lastcopy

import (
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

const (
	// quorumNeedDelay is how long a range must need this node before a replica is detached or becomes enclosing.
	// A new leader needs every member for a moment, until the others have answered.
	quorumNeedDelay = 3 * time.Second
	// maxOfferInterval exceeds the time between the offers of a leader that keeps being refused.
	maxOfferInterval = 3 * callTimeout
)

// quorumNeed is an uninterrupted series of required offers.
type quorumNeed struct{ firstOfferAt, lastOfferAt time.Time }

// QuorumNeeds has the current series of each range whose snapshot offers overlap a replica. The zero value is empty.
type QuorumNeeds map[keyspace.RangeID]quorumNeed

// RecordOffer extends or ends the series of a range. isRequired is set if the range cannot commit without this node.
func (n *QuorumNeeds) RecordOffer(rangeID keyspace.RangeID, isRequired bool, now time.Time) {
	if !isRequired {
		delete(*n, rangeID)
		return
	}
	if *n == nil {
		*n = QuorumNeeds{}
	}
	need := (*n)[rangeID]
	if now.Sub(need.lastOfferAt) > maxOfferInterval {
		need.firstOfferAt = now
	}
	need.lastOfferAt = now
	(*n)[rangeID] = need
}

// HasLastingNeed reports whether a range has needed this node for quorumNeedDelay, and still does.
func (n QuorumNeeds) HasLastingNeed(now time.Time) bool {
	for _, need := range n {
		isCurrent := now.Sub(need.lastOfferAt) <= maxOfferInterval
		if isCurrent && need.lastOfferAt.Sub(need.firstOfferAt) >= quorumNeedDelay {
			return true
		}
	}
	return false
}
