package recoverypoint

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/replication/system"
)

// GetAbandonedListName returns the name of the record that lists the summaries which ListPoints ignores.
func GetAbandonedListName(id keyspace.ClusterID) string { return id.String() + "/abandoned-points" }

// AbandonPoints hides all stored points of a cluster but the result of getKeptPoints, and undoes earlier calls.
// That function runs after the listing, and must keep the cluster from accepting any other point that is stored by then.
func (s Store) AbandonPoints(clusterID keyspace.ClusterID, getKeptPoints func() ([]system.RecoveryPoint, error)) error {
	publicationBySummary, err := s.listPublications(clusterID)
	if err != nil {
		return err
	}
	names, err := s.listNames(getSummaryPrefix(clusterID))
	if err != nil {
		return err
	}
	kept, err := getKeptPoints()
	if err != nil {
		return err
	}
	names = excludeSummaries(slices.AppendSeq(names, maps.Keys(publicationBySummary)), kept)
	return s.Objects.PutVerified(s.Priority, GetAbandonedListName(clusterID), encodeRecord(names), s.getDeadline())
}

// ListDeletedNonces returns the nonces of those points whose summaries the bucket lacks.
func (s Store) ListDeletedNonces(points []system.RecoveryPoint) (nonces []uint64, _ error) {
	for _, point := range points {
		if isStored, err := s.hasObject(getSummaryName(point)); err != nil {
			return nil, err
		} else if !isStored {
			nonces = append(nonces, point.Nonce)
		}
	}
	return nonces, nil
}

// ListIgnoredPoints returns, by ascending ID, the points that hold a part of spans and are not in kept: the abandoned
// ones, the published ones, and those that ListPoints returns for the cluster.
func (s Store) ListIgnoredPoints(
	clusterID keyspace.ClusterID, kept []system.RecoveryPoint, spans []keyspace.Span,
) (ignored []system.RecoveryPoint, _ error) {
	if len(spans) == 0 {
		return nil, nil
	}
	names, err := s.readAbandonedNames(clusterID)
	if err != nil {
		return nil, err
	}
	publicationBySummary, err := s.listPublications(clusterID)
	if err != nil {
		return nil, err
	}
	listed, err := s.readKeptPoints(clusterID, map[string]bool{})
	if err != nil {
		return nil, err
	}
	names = slices.AppendSeq(append(names, ListSummaryNames(listed)...), maps.Keys(publicationBySummary))
	for _, name := range excludeSummaries(names, kept) {
		summary, err := s.readSummary(name)
		if isUnreadable(err) || errors.Is(err, objstore.ErrNotFound) {
			continue
		} else if err != nil {
			return nil, err
		}
		holdsSpan := func(entry Entry) bool { return !entry.IsMissing() && slices.ContainsFunc(spans, entry.Span.Overlaps) }
		if slices.ContainsFunc(summary.Entries, holdsSpan) {
			ignored = append(ignored, summary.Point)
		}
	}
	return ignored, nil
}

// ListSummaryNames returns the object names of the summaries of points.
func ListSummaryNames(points []system.RecoveryPoint) (names []string) {
	for _, point := range points {
		names = append(names, getSummaryName(point))
	}
	return names
}

// excludeSummaries sorts names in place, and removes duplicates and the summaries of points.
func excludeSummaries(names []string, points []system.RecoveryPoint) []string {
	slices.Sort(names)
	return slices.DeleteFunc(slices.Compact(names), func(name string) bool {
		return slices.ContainsFunc(points, func(point system.RecoveryPoint) bool { return getSummaryName(point) == name })
	})
}

func (s Store) readAbandonedNames(clusterID keyspace.ClusterID) (names []string, _ error) {
	name := GetAbandonedListName(clusterID)
	if isStored, err := s.hasObject(name); !isStored {
		return nil, err
	}
	request := objstore.ReadRequest{Priority: s.Priority, Name: name, Length: -1}
	data, err := s.Objects.Read(request, verifyRecord, s.getDeadline())
	if err == nil {
		err = decodeRecord(data, &names)
	}
	if isUnreadable(err) {
		err = fmt.Errorf("%w; if %q stays unreadable, delete it, and avoid the points that a return to snapshots abandoned", err, name)
	}
	return names, err
}
