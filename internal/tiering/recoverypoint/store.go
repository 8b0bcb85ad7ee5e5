package recoverypoint

import (
	"errors"
	"fmt"
	"math"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/system"
)

const (
	// summaryPrefix is common to all clusters, so that one short listing finds the points of a lost one.
	summaryPrefix = "recovery-points/"
	// requestTimeout bounds one request to the bucket, with its retries.
	requestTimeout = time.Minute
)

// formatPoint has a fixed width, so that names sort by ID.
func formatPoint(point system.RecoveryPoint) string {
	return fmt.Sprintf("%020d-%016x", point.ID, point.Nonce)
}

func getSummaryPrefix(id keyspace.ClusterID) string { return summaryPrefix + id.String() + "/" }
func getPartPrefix(id keyspace.ClusterID) string    { return id.String() + "/recovery/" }

func getSummaryName(point system.RecoveryPoint) string {
	return getSummaryPrefix(point.ClusterID) + formatPoint(point)
}

func getPartDirectory(point system.RecoveryPoint) string {
	return getPartPrefix(point.ClusterID) + formatPoint(point)
}

func getPartName(point system.RecoveryPoint, index int) string {
	return fmt.Sprintf("%s/%d", getPartDirectory(point), index)
}

// Store reads and writes the points in a bucket.
type Store struct {
	Objects   *objstore.Client
	Scheduler sched.Scheduler
	Priority  objstore.Priority
	// SegmentLength, unless zero, replaces defaultSegmentLength.
	SegmentLength int
}

func (s Store) getDeadline() time.Time { return s.Scheduler.Now().Add(requestTimeout) }

func (s Store) readRecord(name string, offset, length int64) ([]byte, error) {
	request := objstore.ReadRequest{Priority: s.Priority, Name: name, Offset: offset, Length: length}
	data, err := s.Objects.Read(request, verifyRecord, s.getDeadline())
	if isUnreadable(err) {
		err = fmt.Errorf("%w; if the object stays unreadable, delete it so that an earlier point takes its place", err)
	}
	return data, err
}

func isUnreadable(err error) bool {
	return errors.Is(err, codec.ErrCorrupt) || errors.Is(err, objstore.ErrTruncated)
}

// ReadEncodedSummary returns the input of DecodeSummary.
func (s Store) ReadEncodedSummary(point system.RecoveryPoint) ([]byte, error) {
	return s.readRecord(getSummaryName(point), 0, -1)
}

// ReadSummary returns the summary of a point.
func (s Store) ReadSummary(point system.RecoveryPoint) (*Summary, error) {
	return s.readSummary(getSummaryName(point))
}

func (s Store) readSummary(name string) (*Summary, error) {
	data, err := s.readRecord(name, 0, -1)
	if err != nil {
		return nil, err
	}
	return DecodeSummary(data)
}

// ReadContent returns the content of an entry, which is empty if the entry is missing.
func (s Store) ReadContent(point system.RecoveryPoint, entry Entry) (Content, error) {
	if entry.IsMissing() {
		return Content{}, nil
	}
	data, err := s.readRecord(getPartName(point, entry.Extent.PartIndex), entry.Extent.Offset, entry.Extent.Length)
	if err != nil {
		return Content{}, err
	}
	return decodeContent(data, entry.Span)
}

func (s Store) listNames(prefix string) (names []string, err error) {
	err = s.Objects.VisitObjects(s.Priority, prefix, s.getDeadline, func(object objstore.ObjectInfo) {
		names = append(names, object.Name)
	})
	return names, err
}

// ListObjectNames returns the objects of all points, complete or not, of a cluster and its ancestors.
func (s Store) ListObjectNames(state *system.State) (names []string, _ error) {
	for _, clusterID := range state.ListObjectClusters() {
		for _, prefix := range []string{getSummaryPrefix(clusterID), getPublicationPrefix(clusterID), getPartPrefix(clusterID)} {
			listed, err := s.listNames(prefix)
			if err != nil {
				return nil, err
			}
			names = append(names, listed...)
		}
	}
	return names, nil
}

// ParsePointID returns the ID of the point to which a name from ListObjectNames belongs, and false for any other name.
func ParsePointID(clusterID keyspace.ClusterID, name string) (id keyspace.GCEpoch, isValid bool) {
	for _, prefix := range []string{getSummaryPrefix(clusterID), getPartPrefix(clusterID), getPublicationPrefix(clusterID)} {
		if !strings.HasPrefix(name, prefix) {
			continue
		}
		var nonce uint64
		_, err := fmt.Sscanf(name, prefix+"%d-%x", &id, &nonce)
		if prefix == getPublicationPrefix(clusterID) {
			id = math.MaxUint64 - id
		}
		return id, err == nil
	}
	return 0, false
}

// DeleteDropped deletes those of names, from ListObjectNames, that belong to none of the kept points.
func (s Store) DeleteDropped(names []string, kept []system.RecoveryPoint) error {
	isKept := map[string]bool{}
	for _, point := range kept {
		isKept[getSummaryName(point)], isKept[getPublicationName(point)], isKept[getPartDirectory(point)] = true, true, true
	}
	names = slices.DeleteFunc(names, func(name string) bool { return isKept[name] || isKept[path.Dir(name)] })
	return s.Objects.Delete(s.Priority, names, s.getDeadline())
}
