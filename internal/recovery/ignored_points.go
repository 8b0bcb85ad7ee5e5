package recovery

import (
	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/kv"
	"github.com/curlew-grid/tierkv/internal/recoverypoint"
	"github.com/curlew-grid/tierkv/internal/router"
	"github.com/curlew-grid/tierkv/internal/system"
)

// listIgnoredSummaries is a node method for recoverypoint.Store.ListIgnoredSummaries.
var listIgnoredSummaries = kv.Method[ignoredSummariesRequest, []string]{Name: "recovery.list_ignored_summaries", IsReadOnly: true}

type ignoredSummariesRequest struct {
	KeptPoints []system.RecoveryPoint `cbor:"1,keyasint"`
	Spans      []keyspace.Span        `cbor:"2,keyasint"`
}

func (s *service) serveListIgnoredSummaries(request ignoredSummariesRequest) ([]string, error) {
	return s.points.ListIgnoredSummaries(s.ClusterID, request.KeptPoints, request.Spans)
}

// checkIgnoredPoints fails if a lost span would become empty although a point that state does not keep holds it.
// The next cycle would delete that last copy. Only the operator can prefer an abandoned history's values to none.
func (c Client) checkIgnoredPoints(state *system.State, lost []lostSpan, summary *recoverypoint.Summary) error {
	request := ignoredSummariesRequest{KeptPoints: state.Recovery.Points}
	for _, part := range lost {
		if part.source == nil {
			_, missing := findCompleteUntil(summary.Point, summary.ClipEntries(part.span))
			request.Spans = append(request.Spans, missing...)
		}
	}
	if len(request.Spans) == 0 {
		return nil
	}
	names, err := router.CallNode(c.Router, listIgnoredSummaries, c.nodeID, request, c.Deadline)
	if err != nil || len(names) == 0 {
		return err
	}
	return kv.NewError(kv.StatusFailed, "spans %v have no replica, and only recovery points that this cluster ignores hold "+
		"their keys, as after a return to snapshots; any collection cycle would delete them, so set gc_paused=true and do not run `tierkv gc run`. To use those points, with their "+
		"abandoned writes, delete object %q and run the command again; if it still refuses, use `tierkv recover cluster`. "+
		"To lose the keys instead, delete objects %q", request.Spans, recoverypoint.GetAbandonedListName(state.ClusterID), names)
}
