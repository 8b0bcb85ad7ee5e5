package recovery

import (
	"fmt"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/cluster/ownership"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/tiering/recoverypoint"
)

// Node methods.
var (
	// checkLastCopies fails if only points outside KeptPoints hold a part of Spans.
	checkLastCopies = kv.NewQuery[lastCopiesRequest, kv.Empty](
		"recovery.check_last_copies", kv.ForClusterAdmin, kv.MetadataMemory)
	// checkOwnerRecord fails if a cluster's owner record is absent.
	checkOwnerRecord = kv.NewQuery[keyspace.ClusterID, kv.Empty](
		"recovery.check_owner_record", kv.ForClusterAdmin, kv.MetadataMemory)
)

type lastCopiesRequest struct {
	KeptPoints []system.RecoveryPoint `cbor:"1,keyasint"`
	// Spans have neither a replica nor a manifest in the point that the recovery uses.
	Spans     []keyspace.Span    `cbor:"2,keyasint"`
	ClusterID keyspace.ClusterID `cbor:"3,keyasint"`
}

// serveCheckLastCopies leaves the choice to the operator, who alone can prefer an abandoned history's values to none.
func (s *service) serveCheckLastCopies(request lastCopiesRequest) (kv.Empty, error) {
	ignored, err := s.points.ListIgnoredPoints(request.ClusterID, request.KeptPoints, request.Spans)
	if err != nil || len(ignored) == 0 {
		return kv.Empty{}, err
	}
	// The listing of points starts from the summary with the highest ID.
	hidingNames := []string{recoverypoint.GetAbandonedListName(request.ClusterID)}
	for index, name := range recoverypoint.ListSummaryNames(request.KeptPoints) {
		if request.KeptPoints[index].ID >= ignored[len(ignored)-1].ID {
			hidingNames = append(hidingNames, name)
		}
	}
	return kv.Empty{}, kv.NewError(kv.StatusFailed, "spans %v have no replica, and only recovery points that their cluster "+
		"ignores hold their keys, as after a return to snapshots. To use those points, with their abandoned writes, set "+
		"gc_paused=true if that cluster runs, delete objects %q and run the command again; if `tierkv recover range` then "+
		"fails, use `tierkv recover cluster`. To lose the keys instead, delete objects %q",
		request.Spans, hidingNames, recoverypoint.ListSummaryNames(ignored))
}

// serveCheckOwnerRecord detects a return to snapshots from the deletion of the record until the next token, which
// follows the list of abandoned points.
func (s *service) serveCheckOwnerRecord(clusterID keyspace.ClusterID) (kv.Empty, error) {
	isUnowned, err := ownership.IsUnowned(s.Objects, clusterID, s.getDeadline())
	if isUnowned {
		err = kv.NewError(kv.StatusInvalid, "object %q is or was absent, as during a return to snapshots, so the newest points may "+
			"be abandoned; give --point the last point of `tierkv recover list` that precedes the snapshots, if there were any",
			ownership.GetObjectName(clusterID))
	}
	return kv.Empty{}, err
}

// checkIgnoredPoints fails if a lost span would become empty although a point that state does not keep holds it.
// Once a range answers for that span, a cycle deletes this last copy.
func (c Client) checkIgnoredPoints(state *system.State, lost []lostSpan, summary *recoverypoint.Summary) error {
	request := lastCopiesRequest{ClusterID: state.ClusterID, KeptPoints: state.Recovery.Points}
	for _, part := range lost {
		if part.source == nil {
			_, missing := findCompleteUntil(summary.Point, summary.ClipEntries(part.span))
			request.Spans = append(request.Spans, missing...)
		}
	}
	_, err := router.CallNode(c.Router, checkLastCopies, c.nodeID, request, c.Deadline)
	return err
}

// checkNewestPoint fails if only the operator can tell whether the newest point of source is the one to recover.
func (c Client) checkNewestPoint(source clusterSource) error {
	point := source.selected.Point
	if _, err := router.CallNode(c.Router, checkOwnerRecord, c.nodeID, point.ClusterID, c.Deadline); err != nil {
		return fmt.Errorf("select point %d: %w", point.ID, err)
	}
	request := lastCopiesRequest{ClusterID: point.ClusterID, KeptPoints: source.adoption.Points}
	_, request.Spans = findCompleteUntil(point, source.selected.Entries)
	_, err := router.CallNode(c.Router, checkLastCopies, c.nodeID, request, c.Deadline)
	return err
}
