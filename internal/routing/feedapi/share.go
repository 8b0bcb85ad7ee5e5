package feedapi

import (
	"cmp"
	"math"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/feedmeta"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/routing/directory"
)

// share is a span of a consumer's keys, normally those of one range.
type share struct {
	positions feedmeta.Positions
	// completeUntil is as in feedmeta.Cursor. It becomes targetTime once the positions reach targetSequence.
	completeUntil, targetTime int64
	targetSequence            feedmeta.Sequence
	// rangeID and leaderID come from the directory. If isAligned is set, the share had all keys of that range at routesVersion.
	rangeID       keyspace.RangeID
	leaderID      keyspace.NodeID
	isAligned     bool
	routesVersion directory.Version
	// isGroup is set from Consumer.joinGroup until its ranges share no further write.
	isGroup bool
	// isSlow is set if the share's last call has failed, and was no probe.
	isSlow bool
}

// advanceTo takes the positions of result, and returns a share of the keys that it does not cover, if any.
func (s *share) advanceTo(result RangeResult) (rest *share) {
	span := s.positions.GetSpan()
	if len(result.Positions) == 0 {
		if len(s.positions) > 1 || s.positions[0].Sequence != result.LastSequence {
			s.positions = feedmeta.Positions{{Span: span, Sequence: result.LastSequence, Epoch: s.positions[0].Epoch}}
		}
		return nil
	}
	rest = s.splitAt(result.Positions.GetSpan().End)
	s.positions = result.Positions
	return rest
}

// splitAt returns a share of the keys from end on, or nil. An empty end is above all keys.
func (s *share) splitAt(end keyspace.Key) *share {
	if end == "" || !s.positions.GetSpan().ContainsKey(end) {
		return nil
	}
	s.isAligned = false
	rest := *s
	s.positions, rest.positions = s.positions.Clip(keyspace.Span{End: end}), s.positions.Clip(keyspace.Span{Start: end})
	return &rest
}

func sortShares(shares []*share) {
	slices.SortFunc(shares, func(a, b *share) int { return cmp.Compare(a.positions[0].Span.Start, b.positions[0].Span.Start) })
}

func findCompleteUntil(shares []*share) int64 {
	oldest := int64(math.MaxInt64)
	for _, s := range shares {
		oldest = min(oldest, s.completeUntil)
	}
	return oldest
}

// alignShares splits and joins shares, so that each is within one route of routes. span encloses them all.
func alignShares(shares []*share, routes *directory.Directory, span keyspace.Span) []*share {
	version := routes.GetVersion()
	aligned := make([]*share, 0, len(shares))
	var others []*share
	for _, s := range shares {
		if s.isAligned && s.routesVersion == version {
			aligned = append(aligned, s)
		} else {
			others = append(others, s)
		}
	}
	sortShares(others)
	var previous *share
	for _, s := range others {
		for s != nil {
			route := routes.Find([]byte(s.positions[0].Span.Start))
			if route == nil {
				s.rangeID, s.leaderID, s.isAligned = 0, 0, false
				aligned = append(aligned, s)
				break
			}
			rest := s.splitAt(route.Descriptor.Span.End)
			if previous != nil && previous.rangeID == route.Descriptor.ID && previous.positions.GetSpan().End == s.positions[0].Span.Start {
				previous.positions, previous.completeUntil = slices.Concat(previous.positions, s.positions), min(previous.completeUntil, s.completeUntil)
			} else {
				s.rangeID, s.leaderID, s.routesVersion = route.Descriptor.ID, route.Leader, version
				previous, aligned = s, append(aligned, s)
			}
			previous.isAligned, s = previous.positions.GetSpan() == route.Descriptor.Span.Intersect(span), rest
		}
	}
	return aligned
}
