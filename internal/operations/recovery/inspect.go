package recovery

import (
	"errors"
	"fmt"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/tiering/recoverypoint"
)

// inspectPiece is the node method that finds what extractPiece would need a choice of the operator for. It stores nothing.
var inspectPiece = kv.NewQuery[inspectRequest, inspection](
	"recovery.inspect_piece", kv.ForClusterAdmin, kv.MetadataMemory)

type inspectRequest struct {
	extractRequest
	// ShouldCheckObjects is set if the point may lack an object of the piece, which the replica may be able to replace.
	ShouldCheckObjects bool `cbor:"100,keyasint,omitempty"`
}

type inspection struct {
	Missing   []recoverypoint.MissingObject `cbor:"1,keyasint,omitempty"`
	Uncertain []keyspace.Span               `cbor:"2,keyasint,omitempty"`
	// Deleted has the spans of the reported deletions that the sources may lack.
	Deleted []keyspace.Span  `cbor:"3,keyasint,omitempty"`
	Entries []uncertainEntry `cbor:"4,keyasint,omitempty"`
}

func (s *service) serveInspectPiece(request inspectRequest) (found inspection, _ error) {
	err := s.visitSourceParts(request.extractRequest, func(part sourcePart) error {
		found.Deleted = append(found.Deleted, part.listMissedDeletions()...)
		found.Entries = part.tail.uncertainEntries
		shouldCheckObjects := request.ShouldCheckObjects
		if !shouldCheckObjects && part.state.GCEpoch >= part.entry.Epoch {
			isStored, err := s.hasAllObjects(part.state.Manifest.Clip(part.entry.Span), part.point.Manifest)
			if err != nil {
				return err
			}
			shouldCheckObjects = !isStored
		}
		if !shouldCheckObjects && len(part.listUncertainSpans(true)) == 0 {
			return nil
		}
		from, err := s.chooseTrustedSources(part, request.Choices)
		if err != nil {
			return err
		}
		uncertain, err := from.listSpansWithUncertainKeys(part)
		if found.Uncertain = append(found.Uncertain, uncertain...); err == nil && request.Choices.UncertainKeys == DropUncertainKeys {
			err = from.dropUncertainKeys(part, uncertain)
		}
		if err != nil || !shouldCheckObjects {
			return err
		}
		missing, err := s.listMissingReferences(from.cold.Manifest.Clip(part.entry.Span), manifest.Manifest{})
		found.Missing = append(found.Missing, missing...)
		return err
	})
	return found, err
}

// inspectSources fails, before any change, if the rebuild of lost needs a choice that the operator has not made.
// Otherwise it reports the effects of those choices.
func (c Client) inspectSources(s *survey, lost []lostSpan, summary *recoverypoint.Summary) error {
	c.reportObjectCheck(clipEntries(summary, listSpans(lost)))
	pointMissing, err := c.listMissingObjects(summary.Point, listSpans(lost))
	if err != nil {
		return err
	}
	var pieces []piece
	for _, plan := range s.planRanges(lost, summary) {
		pieces = append(pieces, plan.pieces...)
	}
	inspections := make([]inspection, len(pieces))
	err = c.runUntilError(len(pieces), func(index int) (err error) {
		inspections[index], err = c.inspectSource(extractRequest{summary.Point, pieces[index], c.Choices}, pointMissing)
		return err
	})
	if err != nil {
		return err
	}
	for _, object := range pointMissing {
		if object.HoldsManifest && c.AcceptsMissingObjects {
			c.reportLoss("Span %s takes nothing from point %d, since object %s held its manifest.", object.Span, summary.Point.ID, object.Name)
		}
	}
	var all inspection
	var incompleteSpans []keyspace.Span
	var uncertainPieces []piece
	for index, found := range inspections {
		all.Missing, all.Uncertain = append(all.Missing, found.Missing...), append(all.Uncertain, found.Uncertain...)
		all.Deleted, all.Entries = append(all.Deleted, found.Deleted...), append(all.Entries, found.Entries...)
		if len(found.Missing) > 0 {
			incompleteSpans = append(incompleteSpans, pieces[index].Entry.Span)
		}
		if len(found.Uncertain) > 0 {
			uncertainPieces = append(uncertainPieces, pieces[index])
		}
	}
	c.reportOlderEntries(summary.Point, clipEntries(summary, listSpans(lost)))
	c.reportUnansweredCycle(summary.Point, uncertainPieces)
	if err = c.reportMissingObjects(summary.Point, all.Missing); err != nil {
		advice := "after this recovery, `tierkv recover span` can return those spans to it"
		err = fmt.Errorf("%w. %s", err, c.describeCompletePoint(s.state.Recovery.Points, summary.Point, incompleteSpans, advice))
	}
	return errors.Join(err, c.reportUncertainKeys(all.Uncertain), c.reportDeletedSpans(all.Deleted), c.reportUncertainEntries(all.Entries))
}

// inspectSource takes the missing objects that the point has in any of the lost spans.
func (c Client) inspectSource(request extractRequest, pointMissing []recoverypoint.MissingObject) (found inspection, err error) {
	part, lacksManifest := request.Piece, false
	found.Deleted = listDeletedSpans(part.Entry, nil)
	for _, object := range pointMissing {
		if object.Span.Overlaps(part.Entry.Span) {
			found.Missing, lacksManifest = append(found.Missing, object), lacksManifest || object.HoldsManifest
		}
	}
	if part.RangeID == 0 || lacksManifest && !c.AcceptsMissingObjects {
		return found, nil
	}
	inspect := inspectRequest{request, len(found.Missing) > 0 || len(pointMissing) == recoverypoint.MaxMissingCount}
	for _, nodeID := range append([]keyspace.NodeID{part.NodeID}, part.SpareNodeIDs...) {
		var response inspection
		if response, err = router.CallNode(c.Router, inspectPiece, nodeID, inspect, c.Deadline); err == nil {
			return response, nil
		}
	}
	return found, fmt.Errorf("inspect span %s on node %d: %w", part.Entry.Span, part.NodeID, err)
}
