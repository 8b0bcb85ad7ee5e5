package changefeed

import (
	"cmp"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/feedmeta"
	"github.com/curlew-grid/tierkv/internal/base/keygroup"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/version"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/routing/feedapi"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/tiering/changelog"
	"github.com/curlew-grid/tierkv/internal/tiering/quorumclock"
)

// maxHeldBytes keeps the response for a key group within kv.MaxMethodSize.
const maxHeldBytes = 48 << 20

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

// findDividedGroup returns the keys of a group that has changes in page, but whose keys page leaves at different
// positions or does not cover. Those changes may be part of an atomic write.
func (s *readServer) findDividedGroup(request *feedapi.ReadRequest, rangeSpan keyspace.Span, page *changelog.Page, offset int) (divided *keyspace.Span) {
	if !request.CanJoinGroups || len(page.Changes) == offset {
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
			} else if !s.canReadGroups() && (!rangeSpan.ContainsSpan(span) || page.Positions.GetSpan().ContainsSpan(span)) {
				continue
			}
			_ = feedmeta.VisitChanges(page.Changes[offset:], func(change feedmeta.Change) { // This node has encoded them.
				if divided == nil && !change.Kind.IsSpanChange() && span.Contains(change.Key) {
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

// canReadGroups is false while a node may ignore feedapi.ReadRequest.IsProbe.
func (s *readServer) canReadGroups() bool { return s.ActiveVersion.Supports(version.Cluster5) }

// groupReader reads a key group from all of its ranges, and ends the response between atomic writes.
type groupReader struct {
	*readServer
	request  feedapi.ReadRequest
	deadline time.Time
	// maxDistance is the largest difference between the sequences of two successive changes of one write.
	maxDistance feedmeta.Sequence

	start     feedmeta.Positions
	pieces    groupPieces
	changes   []feedmeta.Change
	heldBytes int
	ranges    []keyspace.Descriptor
	gap       string
}

func (s *readServer) serveGroup(request feedapi.ReadRequest) (response feedapi.ReadResponse, _ error) {
	r := &groupReader{readServer: s, request: request, deadline: s.Scheduler.Now().Add(requestTimeout), maxDistance: 1, start: request.Reads[0].Positions}
	if span := r.start.GetSpan(); span != keyspace.NewPrefixSpan(keyspace.Key(s.findGroup(&request, []byte(span.Start)))) {
		// The consumer's prefix may hide changes of a write.
		r.maxDistance = kv.MaxAtomicCount
	}
	err := s.runWithPermit(s.groupPermits, func() error {
		err := r.readUntilCuts()
		if err == nil && r.gap == "" {
			err = r.checkRanges()
		}
		if response.Gap = r.gap; err == nil && r.gap == "" {
			response = r.buildResponse()
		}
		return err
	})
	return response, err
}

// readUntilCuts reads until the pieces have cuts that divide no atomic write, and that let the consumer advance.
func (r *groupReader) readUntilCuts() error {
	if err := r.probeRanges(); err != nil || r.gap != "" {
		return err
	}
	// fullPageStart is where the first page began that did not reach its range's last change.
	for fullPageStart := feedmeta.MaxSequence; r.heldBytes <= maxHeldBytes; {
		lowest := r.pieces.findLowest()
		canAdvance := lowest.Sequence > fullPageStart || r.countBytesUntil(lowest.Sequence) >= pageBytes
		if lowest.isCaughtUp || canAdvance && r.pieces.assignCuts(r.changes, r.maxDistance) {
			break
		}
		if err := r.readRange(lowest.Span.Start); err != nil || r.gap != "" {
			return err
		} else if !r.pieces[r.pieces.findIndex([]byte(lowest.Span.Start))].isCaughtUp {
			fullPageStart = min(fullPageStart, lowest.Sequence)
		}
	}
	return nil
}

// probeRanges divides the group into pieces. It replaces the sequence 0, since a cut must not precede the feed's start.
func (r *groupReader) probeRanges() error {
	for rest := r.start.GetSpan(); ; rest.Start = r.ranges[len(r.ranges)-1].Span.End {
		pieces, served, err := r.readPositions(r.start.Clip(rest), true)
		if err != nil || r.gap != "" {
			return err
		}
		if len(r.ranges) > 0 && served.Span.Start != rest.Start {
			return kv.NewError(kv.StatusRetry, "range %d has just merged", served.ID)
		}
		if r.pieces, r.ranges = append(r.pieces, pieces...), append(r.ranges, served); served.Span.ContainsSpan(rest) {
			r.start = r.listPositions()
			return nil
		}
	}
}

// readRange reads a page for all pieces in the range of key. Two reads of one range would be two instants.
func (r *groupReader) readRange(key keyspace.Key) error {
	expected := r.ranges[slices.IndexFunc(r.ranges, func(other keyspace.Descriptor) bool { return other.Span.ContainsKey(key) })]
	first := slices.IndexFunc(r.pieces, func(piece groupPiece) bool { return expected.Span.ContainsSpan(piece.Span) })
	var positions feedmeta.Positions
	for index := first; index < len(r.pieces) && expected.Span.ContainsSpan(r.pieces[index].Span); index++ {
		positions = append(positions, r.pieces[index].Position)
	}
	pieces, served, err := r.readPositions(positions, false)
	if err != nil || r.gap != "" {
		return err
	}
	r.pieces = slices.Replace(r.pieces, first, first+len(positions), pieces...)
	return checkSameEpoch(served, expected)
}

func (r *groupReader) readPositions(positions feedmeta.Positions, isProbe bool) (pieces groupPieces, served keyspace.Descriptor, _ error) {
	request := feedapi.ReadRequest{Span: r.request.Span, Feed: r.request.Feed, Part: r.request.Part, Reads: []feedapi.RangeRead{{Positions: positions}}, IsProbe: isProbe}
	response, err := router.CallRange(r.Router, feedapi.ReadRangeMethod, positions[0].Span.Start, request, r.deadline)
	if r.gap = response.Gap; err != nil || r.gap != "" {
		return nil, served, err
	}
	for _, position := range response.Results[0].Positions {
		pieces = append(pieces, newGroupPiece(position, position.Sequence >= response.Results[0].LastSequence))
	}
	r.heldBytes += len(response.Changes)
	return pieces, response.Route.Descriptor, feedmeta.VisitChanges(response.Changes, func(change feedmeta.Change) { r.changes = append(r.changes, change) })
}

func checkSameEpoch(actual, expected keyspace.Descriptor) error {
	if actual.ID != expected.ID || actual.Epoch != expected.Epoch {
		return kv.NewError(kv.StatusRetry, "range %d is being split or merged", expected.ID)
	}
	return nil
}

// checkRanges fails if ranges have merged between the reads. A piece that had caught up would lack the writes since then.
func (r *groupReader) checkRanges() error {
	for index := 0; index < len(r.ranges) && len(r.ranges) > 1; index++ {
		route, err := router.CallRange(r.Router, nodeapi.DescribeRange, r.ranges[index].Span.Start, kv.Empty{}, r.deadline)
		if err := cmp.Or(err, checkSameEpoch(route.Descriptor, r.ranges[index])); err != nil {
			return err
		}
	}
	return nil
}

// listPositions returns the positions after the changes up to each piece's cut.
func (r *groupReader) listPositions() (positions feedmeta.Positions) {
	for _, piece := range r.pieces {
		for _, position := range r.start.Clip(piece.Span) {
			position.Sequence, position.Epoch = max(position.Sequence, min(piece.Sequence, piece.cut)), piece.Epoch
			positions = feedmeta.AppendPosition(positions, position)
		}
	}
	return positions
}

func (r *groupReader) buildResponse() feedapi.ReadResponse {
	result := feedapi.RangeResult{LastSequence: feedmeta.MaxSequence, Positions: r.listPositions()}
	if r.pieces.findLowest().isCaughtUp {
		result.LastSequence = result.Positions.FindMin(r.request.Span)
	}
	response := feedapi.ReadResponse{Results: []feedapi.RangeResult{result}, IsGroup: true}
	slices.SortStableFunc(r.changes, func(a, b feedmeta.Change) int { return cmp.Compare(a.Sequence, b.Sequence) })
	for _, change := range r.changes {
		if !change.Kind.IsSpanChange() {
			if change.Sequence <= r.pieces[r.pieces.findIndex(change.Key)].cut {
				response.Changes = feedmeta.AppendChange(response.Changes, change)
			}
			continue
		}
		for _, piece := range r.pieces {
			if span := piece.Span.Intersect(change.GetSpan()); !span.IsEmpty() && change.Sequence <= piece.cut {
				response.Changes = feedmeta.AppendChange(response.Changes, feedmeta.NewSpanChange(change.Kind, change.Sequence, span))
			}
		}
	}
	return response
}

func (r *groupReader) countBytesUntil(limit feedmeta.Sequence) (size int) {
	for _, change := range r.changes {
		if change.Sequence <= limit {
			size += len(change.Key) + len(change.Value)
		}
	}
	return size
}
