package feedapi

import (
	"cmp"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/feedmeta"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

// joinGroup makes one share of the keys of a ReadResponse.DividedGroup. It cancels the calls that have any of them.
func (c *Consumer) joinGroup(span keyspace.Span) {
	isOverlapping := func(s *share) bool { return s.positions.GetSpan().Overlaps(span) }
	c.calls = slices.DeleteFunc(c.calls, func(pending *call) bool {
		if pending.isCancelled = slices.ContainsFunc(pending.shares, isOverlapping); pending.isCancelled {
			c.router.Cancel(pending.operation)
			c.memory.release(&pending.memory)
			pending.queue.inFlightCount--
			pending.queue.shares = append(pending.queue.shares, pending.shares...)
		}
		return pending.isCancelled
	})
	var inside []*share
	cutOutGroup := func(shares []*share) (outside []*share) {
		for _, s := range shares {
			if !isOverlapping(s) {
				outside = append(outside, s)
				continue
			}
			if s.isGroup = false; s.positions.GetSpan().Start < span.Start {
				outside, s = append(outside, s), s.splitAt(span.Start)
			}
			if rest := s.splitAt(span.End); rest != nil {
				outside = append(outside, rest)
			}
			inside = append(inside, s)
		}
		return outside
	}
	c.idleShares = cutOutGroup(c.idleShares)
	for _, queue := range c.listQueues() {
		queue.shares = cutOutGroup(queue.shares)
	}
	sortShares(inside)
	joined := &share{isGroup: true, completeUntil: findCompleteUntil(inside)}
	for _, s := range inside {
		for _, position := range s.positions {
			joined.positions = feedmeta.AppendPosition(joined.positions, position)
		}
	}
	c.rangeQueue.shares = append(c.rangeQueue.shares, joined)
}

// applyGroupResult lets the ranges of a group continue by themselves, unless they still share writes.
func (c *Consumer) applyGroupResult(completed *call, response *ReadResponse) {
	s := completed.shares[0]
	c.stallDuration, c.stallErr, s.positions = 0, nil, response.Results[0].Positions
	if !c.options.ShouldFollow {
		if c.groupTargets == nil {
			c.groupTargets = feedmeta.NewPositions(c.span, 0)
		}
		for _, target := range response.GroupTargets {
			if c.groupTargets.FindMin(target.Span) == 0 {
				c.groupTargets = c.groupTargets.Update(target.Span, func(current feedmeta.Sequence) feedmeta.Sequence { return cmp.Or(current, target.Sequence) })
			}
		}
	}
	switch s.isGroup = false; {
	case hasReachedTargets(s, response.GroupTargets):
		s.completeUntil, c.idleShares = completed.startTime.UnixNano(), append(c.idleShares, s)
	case c.hasReachedGroupTargets(s):
		c.idleShares = append(c.idleShares, s)
	case !response.ContinuesGroup:
		c.probeQueue.shares = append(c.probeQueue.shares, alignShares([]*share{s}, c.router.GetDirectory(), c.span)...)
	case completed.duration > rangeTimeout/2:
		s.isGroup, c.stalledQueue.shares = true, append(c.stalledQueue.shares, s)
	default:
		s.isGroup, c.rangeQueue.shares = true, append(c.rangeQueue.shares, s)
	}
}

func (c *Consumer) hasReachedGroupTargets(s *share) bool {
	return c.groupTargets != nil && hasReachedTargets(s, c.groupTargets)
}

// hasReachedTargets is false if a key of the share has the target 0.
func hasReachedTargets(s *share, targets feedmeta.Positions) bool {
	return !slices.ContainsFunc(targets.Clip(s.positions.GetSpan()), func(target feedmeta.Position) bool {
		return target.Sequence == 0 || s.positions.FindMin(target.Span) < target.Sequence
	})
}
