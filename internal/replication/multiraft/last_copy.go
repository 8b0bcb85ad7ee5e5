package multiraft

import (
	"fmt"
	"math"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
	"github.com/curlew-grid/tierkv/internal/routing/rangewalk"
)

const (
	// quorumNeedDelay is how long a range must need this node before a last copy is detached. A new leader needs every member
	// for a moment, until the others have answered.
	quorumNeedDelay = 3 * time.Second
	// maxOfferInterval exceeds the time between the offers of a leader that keeps being refused.
	maxOfferInterval = 3 * stepTimeout
)

// quorumNeed is an uninterrupted series of required offers.
type quorumNeed struct{ firstOfferAt, lastOfferAt time.Time }

// quorumNeeds has the current series of each range whose offers overlap a replica.
type quorumNeeds map[keyspace.RangeID]quorumNeed

func (s *hostedReplica) recordOffer(offer *raftSnapshotOffer) {
	now, rangeID := s.worker.now, offer.State.Descriptor.ID
	need := s.quorumNeeds[rangeID]
	if now.Sub(need.lastOfferAt) > maxOfferInterval {
		need.firstOfferAt = now
	}
	need.lastOfferAt = now
	switch {
	case !offer.IsRequired:
		delete(s.quorumNeeds, rangeID)
	case s.quorumNeeds == nil:
		s.quorumNeeds = quorumNeeds{rangeID: need}
	default:
		s.quorumNeeds[rangeID] = need
	}
}

func (n quorumNeeds) hasLastingNeed(now time.Time) bool {
	for _, need := range n {
		if now.Sub(need.lastOfferAt) <= maxOfferInterval && need.lastOfferAt.Sub(need.firstOfferAt) >= quorumNeedDelay {
			return true
		}
	}
	return false
}

// checkDisposable fails unless a majority serves each key of the replica that is outside the spans of successors.
// A replica that missed a split can be the last copy of the other half, about which news of its own range says nothing (I15).
// If a range needs this node for its majority, a detached copy keeps those keys instead.
func (s *hostedReplica) checkDisposable(successors ...keyspace.Span) error {
	var otherSpans []keyspace.Span
	var isNeeded bool
	s.runWithReplica(func(r *replica.Replica) {
		if state := r.GetState(); state != nil {
			otherSpans, isNeeded = state.Descriptor.Span.ListGaps(successors), s.quorumNeeds.hasLastingNeed(s.worker.now)
		}
	})
	if isNeeded && len(otherSpans) > 0 {
		return s.worker.manager.detachCopy(s.rangeID, math.MaxUint64)
	}
	for _, span := range otherSpans {
		if err := s.worker.manager.checkServed(span); err != nil {
			return fmt.Errorf("the replica of range %d may be the last copy of %s: %w", s.rangeID, span, err)
		}
	}
	return nil
}

// checkServed fails unless a leader with a majority answers for each key of span.
func (m *Manager) checkServed(span keyspace.Span) error {
	options := rangewalk.Options{Span: span, Concurrency: maxOwnerQueryCount, CallTimeout: stepTimeout}
	return rangewalk.CallAll(m.Router, nodeapi.DescribeRange, kv.Empty{}, options, func(kv.Route) {})
}

// checkReplaceable is checkDisposable for each replica that an offer overlaps.
func (m *Manager) checkReplaceable(offer *raftSnapshotOffer) error {
	span := offer.State.Descriptor.Span
	for _, s := range m.spans.listOverlapping(span, nil) {
		s.runWithReplica(func(*replica.Replica) { s.recordOffer(offer) })
		// A recovery makes its offers locally, and only after it has read what they replace.
		if state := s.getState(); state != nil && state.Descriptor.Span.Start >= span.Start && offer.From != m.NodeID {
			if err := s.checkDisposable(span); err != nil {
				return err
			}
		}
	}
	return nil
}
