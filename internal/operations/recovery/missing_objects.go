package recovery

import (
	"errors"
	"fmt"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/tiering/recoverypoint"
)

// ErrMissingObjects is wrapped by the error of a recovery that needs Choices.AcceptsMissingObjects.
var ErrMissingObjects = errors.New("objects are missing or truncated")

// findMissingObjects is a node method.
var findMissingObjects = kv.NewQuery[objectsRequest, []recoverypoint.MissingObject](
	"recovery.check_objects", kv.ForClusterAdmin, kv.MetadataMemory)

type objectsRequest struct {
	Point system.RecoveryPoint `cbor:"1,keyasint"`
	Spans []keyspace.Span      `cbor:"2,keyasint"`
	// AllowsListing is that parameter of recoverypoint.Store.FindMissingObjects.
	AllowsListing bool `cbor:"3,keyasint,omitempty"`
}

func (s *service) serveFindMissingObjects(request objectsRequest) ([]recoverypoint.MissingObject, error) {
	summary, err := s.points.ReadSummary(request.Point)
	if err != nil {
		return nil, err
	}
	return s.points.FindMissingObjects(summary, clipEntries(summary, request.Spans), request.AllowsListing)
}

func clipEntries(summary *recoverypoint.Summary, spans []keyspace.Span) (entries []recoverypoint.Entry) {
	for _, span := range spans {
		entries = append(entries, summary.ClipEntries(span)...)
	}
	return entries
}

func (c Client) listMissingObjects(point system.RecoveryPoint, spans []keyspace.Span) ([]recoverypoint.MissingObject, error) {
	if point.ID == 0 || len(spans) == 0 {
		return nil, nil
	}
	missing, err := router.CallNode(c.Router, findMissingObjects, c.nodeID, objectsRequest{point, spans, c.allowsListing}, c.Deadline)
	if err != nil {
		return nil, fmt.Errorf("check the objects of recovery point %d: %w", point.ID, err)
	}
	return missing, nil
}

// checkObjects fails if point needs a missing object for span, unless the operator accepts that. kept is sorted by ID.
func (c Client) checkObjects(point system.RecoveryPoint, span keyspace.Span, kept []system.RecoveryPoint) error {
	spans := []keyspace.Span{span}
	missing, err := c.listMissingObjects(point, spans)
	if err != nil {
		return err
	}
	if err := c.reportMissingObjects(point, missing); err != nil {
		return fmt.Errorf("%w. %s", err, c.describeCompletePoint(kept, point, spans, "select it with --point"))
	}
	return nil
}

// reportObjectCheck precedes a check of entries without a listing.
func (c Client) reportObjectCheck(entries []recoverypoint.Entry) {
	if recoverypoint.HasManyReferences(entries) {
		c.reportWait("checking each object of the recovery point, which takes several minutes per million")
	}
}

// confirmListedObjects completes the check of a recovered cluster, which already serves, if that has used a listing.
func (c Client) confirmListedObjects(summary *recoverypoint.Summary) error {
	if !recoverypoint.HasManyReferences(summary.Entries) {
		return nil
	}
	c.reportWait("the cluster serves requests; checking each listed object, which takes several minutes per million")
	c.allowsListing = false
	missing, err := c.listMissingObjects(summary.Point, []keyspace.Span{keyspace.UserSpan})
	if err != nil {
		return fmt.Errorf("the cluster is recovered and serves requests, but run `tierkv verify`, since the last step failed: %w", err)
	}
	isAccepted := c.AcceptsMissingObjects
	c.AcceptsMissingObjects = true
	if err := c.reportMissingObjects(summary.Point, missing); err != nil || isAccepted || len(missing) == 0 {
		return err
	}
	return fmt.Errorf("the cluster serves requests, but %w in at least %d spans, although the bucket lists them; the first is "+
		"object %s. Restore them, or return their spans to another point with `tierkv recover span`",
		ErrMissingObjects, len(missing), missing[0].Name)
}

// reportMissingObjects returns an error instead, unless the operator accepts missing objects.
func (c Client) reportMissingObjects(point system.RecoveryPoint, missing []recoverypoint.MissingObject) error {
	if len(missing) > 0 && !c.AcceptsMissingObjects {
		return fmt.Errorf("%w in at least %d spans of recovery point %d; the first is object %s in span %s. Restore the objects, "+
			"or use --accept-missing-objects, after which reads of those spans fail; with --dry-run it lists them",
			ErrMissingObjects, len(missing), point.ID, missing[0].Name, missing[0].Span)
	}
	for _, object := range missing {
		c.reportLoss("Object %s is missing or truncated, so reads in span %s will fail.", object.Name, object.Span)
	}
	if len(missing) >= recoverypoint.MaxMissingCount {
		c.reportLoss("More objects may be missing. After the recovery, `tierkv verify` lists all of them.")
	}
	return nil
}

// describeCompletePoint names the newest point of kept, except refused, that has all manifests and objects of spans.
func (c Client) describeCompletePoint(kept []system.RecoveryPoint, refused system.RecoveryPoint, spans []keyspace.Span, advice string) string {
	description := "No other point is complete"
	for _, point := range slices.Backward(kept) {
		if point.ID == refused.ID {
			continue
		}
		if isComplete, err := c.isPointComplete(point, spans); err != nil {
			description = fmt.Sprintf("No other point is known to be complete, and the check of point %d failed: %v", point.ID, err)
		} else if isComplete {
			return fmt.Sprintf("The newest complete point is %d of %s; %s", point.ID, FormatTime(point.Time), advice)
		}
	}
	return description
}

func (c Client) isPointComplete(point system.RecoveryPoint, spans []keyspace.Span) (bool, error) {
	summary, err := c.readSummary(point)
	if err != nil || slices.ContainsFunc(clipEntries(summary, spans), recoverypoint.Entry.IsMissing) {
		return false, err
	}
	missing, err := router.CallNode(c.Router, findMissingObjects, c.nodeID, objectsRequest{point, spans, c.allowsListing}, c.Deadline)
	return len(missing) == 0, err
}
