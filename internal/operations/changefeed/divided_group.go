package changefeed

import (
	"github.com/curlew-grid/tierkv/internal/base/feedmeta"
	"github.com/curlew-grid/tierkv/internal/base/keygroup"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/routing/feedapi"
	"github.com/curlew-grid/tierkv/internal/tiering/changelog"
	"github.com/curlew-grid/tierkv/internal/tiering/quorumclock"
)

// findGroup returns the widest key group of key whose atomic writes the consumer may not have read yet, or nil.
func (s *readServer) findGroup(request *feedapi.ReadRequest, key []byte) []byte {
	state := s.Host.GetSystemState()
	group := state.KeyGroups.FindGroup(key)
	for _, former := range state.Feeds.FormerKeyGroups {
		if request.CompleteUntil-int64(quorumclock.MaxError) < former.RetireTime {
			if wider := (keygroup.Rules{former.Rule}).FindGroup(key); wider != nil && (group == nil || len(wider) < len(group)) {
				group = wider
			}
		}
	}
	return group
}

// mayDivideGroup is false if findDividedGroup cannot find one, which spares the page its list of open changes.
func (s *readServer) mayDivideGroup(request *feedapi.ReadRequest, positions feedmeta.Positions) bool {
	isDividing := func(bound keyspace.Key) bool {
		group := s.findGroup(request, []byte(bound))
		return group != nil && len(group) < len(bound)
	}
	span := positions.GetSpan()
	return request.CanJoinGroups && (len(s.Host.GetSystemState().Feeds.FormerKeyGroups) > 0 || isDividing(span.Start) || isDividing(span.End))
}

// findDividedGroup returns the keys of a group that has open changes in page, and whose keys page leaves at different
// positions or does not cover. Those changes may be part of an atomic write.
func (s *readServer) findDividedGroup(request *feedapi.ReadRequest, page *changelog.Page) (divided *keyspace.Span) {
	if len(page.OpenChanges) == 0 {
		return nil
	}
	for _, position := range page.Positions {
		for _, bound := range []keyspace.Key{position.Span.Start, position.Span.End} {
			group := s.findGroup(request, []byte(bound))
			if group == nil {
				continue
			}
			span := keyspace.NewPrefixSpan(keyspace.Key(group)).Intersect(request.Span)
			if bound == span.Start || bound == span.End {
				continue
			}
			_ = feedmeta.VisitChanges(page.OpenChanges, func(change feedmeta.Change) { // This node has encoded them.
				if span.Contains(change.Key) {
					divided = &span
				}
			})
			if divided != nil {
				return divided
			}
		}
	}
	return nil
}
