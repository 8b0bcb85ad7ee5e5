package changefeed

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/feedmeta"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/routing/feedapi"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/tiering/changelog"
)

const (
	// maxHeldBytes keeps the response for a key group within kv.MaxMethodSize.
	maxHeldBytes = 48 << 20
	// groupConcurrency bounds the ranges of one round of reads.
	groupConcurrency = 64
)

// groupRange is what a groupReader has read from one range. All pieces are read together, since two reads are two instants.
type groupRange struct {
	descriptor keyspace.Descriptor
	// start precedes changes, and end follows them.
	start, end           feedmeta.Positions
	lastSequence         feedmeta.Sequence
	changes, openChanges []feedmeta.Change
	size                 int
}

func (r *groupRange) getLowest() feedmeta.Sequence { return r.end.FindMin(keyspace.Span{}) }

func (r *groupRange) isCaughtUp() bool { return r.getLowest() >= r.lastSequence }

// groupReader reads a key group from all of its ranges, and ends the response between atomic writes.
type groupReader struct {
	*readServer
	request  feedapi.ReadRequest
	deadline time.Time
	// maxDistance is the largest difference between the sequences of two successive changes of one write.
	maxDistance feedmeta.Sequence
	// ranges is in key order.
	ranges []*groupRange
}

func (s *readServer) serveGroup(request feedapi.ReadRequest) (response feedapi.ReadResponse, _ error) {
	r := &groupReader{readServer: s, request: request, deadline: s.Scheduler.Now().Add(requestTimeout), maxDistance: 1}
	if span := request.Reads[0].Positions.GetSpan(); span != keyspace.NewPrefixSpan(keyspace.Key(s.findGroup(&request, []byte(span.Start)))) {
		// The consumer's prefix may hide changes of a write.
		r.maxDistance = kv.MaxAtomicCount
	}
	err := s.runWithPermit(s.groupPermits, func() error {
		if err := r.probeRanges(); err != nil {
			return err
		}
		cut, err := r.readUntilCut()
		if err == nil {
			response, err = r.buildResponse(cut), r.checkRanges()
		}
		return err
	})
	if gap, isGap := errors.AsType[*changelog.GapError](err); isGap {
		return feedapi.ReadResponse{Gap: gap.Reason}, nil
	}
	return response, err
}

// probeRanges finds the group's ranges. It replaces the sequence 0, since a cut must not precede the feed's start.
func (r *groupReader) probeRanges() error {
	start := r.request.Reads[0].Positions
	spans := []keyspace.Span{start.GetSpan()}
	for _, route := range r.Router.GetDirectory().List(start.GetSpan()) {
		if last, bound := spans[len(spans)-1], route.Descriptor.Span.Start; bound > last.Start && last.ContainsKey(bound) {
			spans = append(spans[:len(spans)-1], keyspace.Span{Start: last.Start, End: bound}, keyspace.Span{Start: bound, End: last.End})
		}
	}
	found := make([][]*groupRange, len(spans))
	err := sched.RunParallel(r.Scheduler, len(spans), groupConcurrency, func(index int) error {
		for rest := spans[index]; ; {
			probed := &groupRange{end: start.Clip(rest)}
			if err := r.readRange(probed, feedapi.ReadRequest{IsProbe: true}); err != nil {
				return err
			}
			if probed.start, found[index] = probed.end, append(found[index], probed); probed.descriptor.Span.ContainsSpan(rest) {
				return nil
			}
			rest.Start = probed.descriptor.Span.End
		}
	})
	r.ranges = slices.Concat(found...)
	for index := 1; err == nil && index < len(r.ranges); index++ {
		if descriptor := r.ranges[index].descriptor; descriptor.Span.Start != r.ranges[index-1].descriptor.Span.End {
			err = newBoundaryChangeError(descriptor.ID)
		}
	}
	return err
}

// readUntilCut reads the ranges with the lowest positions, until a cut divides no write and lets the consumer advance.
func (r *groupReader) readUntilCut() (groupCut, error) {
	// fullPageStart is where the lowest page began that did not reach its range's last change.
	for fullPageStart := feedmeta.MaxSequence; ; {
		cut, isSafe := findGroupCut(r.ranges, r.maxDistance)
		heldSize, closedSize := 0, 0
		for _, read := range r.ranges {
			if heldSize += read.size; len(read.openChanges) == 0 {
				closedSize += read.size
			}
		}
		if cut.limit == feedmeta.MaxSequence || isSafe && (cut.limit > fullPageStart || closedSize >= pageBytes || heldSize > maxHeldBytes) {
			return cut, nil
		} else if heldSize > maxHeldBytes {
			return cut, &changelog.GapError{Reason: fmt.Sprintf("the changes of a former key group, from key %.200q on, have no certain end of an atomic write within %d bytes",
				r.ranges[0].end.GetSpan().Start, maxHeldBytes)}
		}
		// A range that is ahead of the lowest limit only holds memory until the cut has reached it.
		round := slices.DeleteFunc(slices.Clone(r.ranges), func(read *groupRange) bool { return read.isCaughtUp() || read.size > 0 && read.getLowest() > cut.limit })
		slices.SortStableFunc(round, func(a, b *groupRange) int { return cmp.Compare(a.getLowest(), b.getLowest()) })
		round = round[:min(len(round), groupConcurrency)]
		starts := make([]feedmeta.Sequence, len(round))
		err := sched.RunParallel(r.Scheduler, len(round), len(round), func(index int) error {
			starts[index] = round[index].getLowest()
			return r.readRange(round[index], feedapi.ReadRequest{PieceBytes: max(pageBytes/len(r.ranges), 1)})
		})
		if err != nil {
			return cut, err
		}
		for index, read := range round {
			if !read.isCaughtUp() {
				fullPageStart = min(fullPageStart, starts[index])
			}
		}
	}
}

// readRange adds a page to read. request has only the options of that page.
func (r *groupReader) readRange(read *groupRange, request feedapi.ReadRequest) error {
	request.Span, request.Feed, request.Part, request.Reads = r.request.Span, r.request.Feed, r.request.Part, []feedapi.RangeRead{{Positions: read.end}}
	response, err := router.CallRange(r.Router, feedapi.ReadRangeMethod, read.end[0].Span.Start, request, r.deadline)
	if err != nil {
		return err
	} else if response.Gap != "" {
		return &changelog.GapError{Reason: response.Gap}
	}
	if r.Router.GetDirectory().Update(*response.Route); request.IsProbe {
		read.descriptor = response.Route.Descriptor
	}
	read.end, read.lastSequence, read.size = response.Results[0].Positions, response.Results[0].LastSequence, read.size+len(response.Changes)
	return cmp.Or(checkSameEpoch(response.Route.Descriptor, read.descriptor),
		feedmeta.VisitChanges(response.Changes, func(change feedmeta.Change) { read.changes = append(read.changes, change) }),
		feedmeta.VisitChanges(response.OpenChanges, func(change feedmeta.Change) { read.openChanges = append(read.openChanges, change) }))
}

func newBoundaryChangeError(rangeID keyspace.RangeID) error {
	return kv.NewError(kv.StatusRetry, "range %d is being split or merged", rangeID)
}

func checkSameEpoch(actual, expected keyspace.Descriptor) error {
	if actual.ID != expected.ID || actual.Epoch != expected.Epoch {
		return newBoundaryChangeError(expected.ID)
	}
	return nil
}

// checkRanges fails if a range that had caught up has merged since. It could lack its part of a later write.
func (r *groupReader) checkRanges() error {
	return sched.RunParallel(r.Scheduler, len(r.ranges), groupConcurrency, func(index int) error {
		if read := r.ranges[index]; len(r.ranges) > 1 && read.isCaughtUp() {
			route, err := router.CallRange(r.Router, nodeapi.DescribeRange, read.descriptor.Span.Start, kv.Empty{}, r.deadline)
			return cmp.Or(err, checkSameEpoch(route.Descriptor, read.descriptor))
		}
		return nil
	})
}

func (r *groupReader) buildResponse(cut groupCut) (response feedapi.ReadResponse) {
	result, closedSize := feedapi.RangeResult{LastSequence: feedmeta.MaxSequence}, 0
	var changes []feedmeta.Change
	for _, read := range r.ranges {
		limit := cut.getLimit(read)
		response.ContinuesGroup = response.ContinuesGroup || len(read.openChanges) > 0
		if len(read.openChanges) == 0 && read.size > 0 {
			// No other range depends on this page, so it can wait for a later response.
			if closedSize >= pageBytes {
				limit = 0
			}
			closedSize += read.size
		}
		for _, end := range read.end {
			for _, position := range read.start.Clip(end.Span) {
				position.Sequence, position.Epoch = max(position.Sequence, min(end.Sequence, limit)), end.Epoch
				result.Positions = feedmeta.AppendPosition(result.Positions, position)
			}
		}
		response.GroupTargets = append(response.GroupTargets, feedmeta.Position{Span: read.end.GetSpan(), Sequence: read.lastSequence})
		for _, change := range read.changes {
			if change.Sequence <= limit {
				changes = append(changes, change)
			}
		}
	}
	// This puts the changes of a write next to each other, and keeps those of a key in order.
	slices.SortStableFunc(changes, func(a, b feedmeta.Change) int { return cmp.Compare(a.Sequence, b.Sequence) })
	for _, change := range changes {
		response.Changes = feedmeta.AppendChange(response.Changes, change)
	}
	response.Results = []feedapi.RangeResult{result}
	return response
}
