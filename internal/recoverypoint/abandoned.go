package recoverypoint

import (
	"fmt"
	"maps"
	"slices"

	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/objstore"
	"github.com/curlew-grid/tierkv/internal/system"
)

// getAbandonedListName returns the name of the record that lists the summaries which ListPoints ignores.
func getAbandonedListName(id keyspace.ClusterID) string { return id.String() + "/abandoned-points" }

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
	names = slices.AppendSeq(names, maps.Keys(publicationBySummary))
	slices.Sort(names)
	names = slices.DeleteFunc(slices.Compact(names), func(name string) bool {
		return slices.ContainsFunc(kept, func(point system.RecoveryPoint) bool { return getSummaryName(point) == name })
	})
	return s.Objects.PutVerified(s.Priority, getAbandonedListName(clusterID), encodeRecord(names), s.getDeadline())
}

func (s Store) readAbandonedNames(clusterID keyspace.ClusterID) (names []string, _ error) {
	name := getAbandonedListName(clusterID)
	if isStored, err := s.hasObject(name); !isStored {
		return nil, err
	}
	request := objstore.ReadRequest{Priority: s.Priority, Name: name, Length: -1, Verify: verifyRecord}
	data, err := s.Objects.Read(request, s.getDeadline())
	if err == nil {
		err = decodeRecord(data, &names)
	}
	if isUnreadable(err) {
		err = fmt.Errorf("%w; if %q stays unreadable, delete it, and avoid the points that a return to snapshots abandoned", err, name)
	}
	return names, err
}
