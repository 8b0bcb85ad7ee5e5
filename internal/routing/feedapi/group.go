package feedapi

import (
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
