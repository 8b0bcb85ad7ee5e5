package recoverypoint

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"math"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/replication/system"
)

// A versioned bucket may end a listing at the delete markers of dropped points. No marker precedes the names that lead to
// a cluster's newest point: nothing under indexPrefix is deleted, and publication records sort newest first.
const indexPrefix = summaryPrefix + "index/"

// listedPattern matches the names of summaries and of index objects, and captures the cluster ID.
var listedPattern = regexp.MustCompile(`^` + summaryPrefix + `(?:([0-9a-f]{32})/[0-9]{20}-[0-9a-f]{16}|index/([0-9a-f]{32}))$`)

func getPublicationPrefix(id keyspace.ClusterID) string { return id.String() + "/published/" }

func getPublicationName(point system.RecoveryPoint) string {
	point.ID = math.MaxUint64 - point.ID
	return getPublicationPrefix(point.ClusterID) + formatPoint(point)
}

// Publish records that the system range has accepted the last point of kept. It must precede the deletion of dropped points.
func (s Store) Publish(kept []system.RecoveryPoint) error {
	newest := kept[len(kept)-1]
	indexName := indexPrefix + newest.ClusterID.String()
	isIndexed, err := s.hasObject(indexName)
	if err == nil && !isIndexed {
		err = s.Objects.PutVerified(s.Priority, indexName, encodeRecord(nil), s.getDeadline())
	}
	if err != nil {
		return err
	}
	return s.Objects.PutVerified(s.Priority, getPublicationName(newest), encodeRecord(kept), s.getDeadline())
}

func (s Store) hasObject(name string) (bool, error) {
	_, err := s.Objects.GetAttributes(s.Priority, name, s.getDeadline())
	if errors.Is(err, objstore.ErrNotFound) {
		return false, nil
	}
	return err == nil, err
}

// ListPoints returns the points of all clusters in the bucket, oldest first.
func (s Store) ListPoints() ([]system.RecoveryPoint, error) {
	for deadline := s.getDeadline(); ; {
		// A running cluster may replace its newest summary between the listing and the read.
		points, err := s.tryListPoints()
		if !errors.Is(err, objstore.ErrNotFound) || s.Scheduler.Now().After(deadline) {
			return points, err
		}
	}
}

func (s Store) tryListPoints() (points []system.RecoveryPoint, _ error) {
	isStored, clusterIDs := map[string]bool{}, map[string]keyspace.ClusterID{}
	for _, prefix := range []string{summaryPrefix, indexPrefix} {
		names, err := s.listNames(prefix)
		if err != nil {
			return nil, err
		}
		for _, name := range names {
			if match := listedPattern.FindStringSubmatch(name); match != nil {
				decoded, _ := hex.DecodeString(match[1] + match[2])
				clusterIDs[match[1]+match[2]], isStored[name] = keyspace.ClusterID(decoded), true
			}
		}
	}
	for _, text := range slices.Sorted(maps.Keys(clusterIDs)) {
		kept, err := s.readKeptPoints(clusterIDs[text], isStored)
		if err != nil {
			return nil, err
		}
		for _, point := range kept {
			if point.ClusterID != clusterIDs[text] {
				continue
			}
			if err := s.confirmSummary(getSummaryName(point), isStored); err != nil {
				return nil, err
			} else if isStored[getSummaryName(point)] {
				points = append(points, point)
			}
		}
	}
	slices.SortStableFunc(points, func(a, b system.RecoveryPoint) int { return cmp.Compare(a.Time, b.Time) })
	return points, nil
}

// confirmSummary adds name to isStored if it exists, although the listing has omitted it.
func (s Store) confirmSummary(name string, isStored map[string]bool) (err error) {
	if _, isKnown := isStored[name]; !isKnown {
		isStored[name], err = s.hasObject(name)
	}
	return err
}

// listPublications maps the name of each published summary to that of its publication record.
func (s Store) listPublications(clusterID keyspace.ClusterID) (map[string]string, error) {
	names, err := s.listNames(getPublicationPrefix(clusterID))
	publicationBySummary := map[string]string{}
	for _, name := range names {
		point := system.RecoveryPoint{ClusterID: clusterID}
		if _, err := fmt.Sscanf(path.Base(name), "%d-%x", &point.ID, &point.Nonce); err == nil {
			point.ID = math.MaxUint64 - point.ID
			publicationBySummary[getSummaryName(point)] = name
		}
	}
	return publicationBySummary, err
}

// readKeptPoints returns the points that a cluster's newest point lists, itself included. The point of any other summary
// is being deleted, or a late put or a superseded cycle has stored it.
func (s Store) readKeptPoints(clusterID keyspace.ClusterID, isStored map[string]bool) ([]system.RecoveryPoint, error) {
	publicationBySummary, err := s.listPublications(clusterID)
	if err != nil {
		return nil, err
	}
	abandonedNames, err := s.readAbandonedNames(clusterID)
	if err != nil {
		return nil, err
	}
	for _, name := range abandonedNames {
		isStored[name] = false
	}
	for _, name := range slices.Sorted(maps.Keys(publicationBySummary)) {
		if err := s.confirmSummary(name, isStored); err != nil {
			return nil, err
		}
	}
	for _, name := range slices.Backward(slices.Sorted(maps.Keys(isStored))) {
		if !isStored[name] || !strings.HasPrefix(name, getSummaryPrefix(clusterID)) {
			continue
		}
		publication, isPublished := publicationBySummary[name]
		if isPublished {
			if kept, err := s.readPublication(publication); !isUnreadable(err) {
				return kept, err
			}
		}
		summary, err := s.readSummary(name)
		if err == nil {
			return append(summary.State.Recovery.Points, summary.Point), nil
		}
		// A cycle that ended during its last put has neither published nor dropped a point.
		if isPublished || !isUnreadable(err) {
			return nil, err
		}
	}
	return nil, nil
}

func (s Store) readPublication(name string) (kept []system.RecoveryPoint, _ error) {
	data, err := s.readRecord(name, 0, -1)
	if err == nil {
		err = decodeRecord(data, &kept)
	}
	return kept, err
}
