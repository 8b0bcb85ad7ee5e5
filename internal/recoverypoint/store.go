package recoverypoint

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"path"
	"regexp"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/codec"
	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/manifest"
	"github.com/curlew-grid/tierkv/internal/objstore"
	"github.com/curlew-grid/tierkv/internal/sched"
	"github.com/curlew-grid/tierkv/internal/system"
)

const (
	// summaryPrefix is common to all clusters, so that one short listing finds the points of a lost one.
	summaryPrefix   = "recovery-points/"
	fingerprintSize = 8
	// requestTimeout bounds one request to the bucket, with its retries.
	requestTimeout = time.Minute
)

var summaryPattern = regexp.MustCompile(`^` + summaryPrefix + `[0-9a-f]{32}/[0-9]{20}-[0-9a-f]{16}$`)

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

func getObjectSetName(point system.RecoveryPoint) string { return getPartDirectory(point) + "/objects" }

// Store reads and writes the points in a bucket.
type Store struct {
	Objects   *objstore.Client
	Scheduler sched.Scheduler
	Priority  objstore.Priority
}

func (s Store) getDeadline() time.Time { return s.Scheduler.Now().Add(requestTimeout) }

func (s Store) readRecord(name string, offset, length int64) ([]byte, error) {
	request := objstore.ReadRequest{Priority: s.Priority, Name: name, Offset: offset, Length: length, Verify: verifyRecord}
	return s.Objects.Read(request, s.getDeadline())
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

// VisitFingerprints calls visit for each data object that a point names.
func (s Store) VisitFingerprints(point system.RecoveryPoint, visit func(manifest.Fingerprint)) error {
	var packed []byte
	data, err := s.readRecord(getObjectSetName(point), 0, -1)
	if err == nil {
		err = decodeRecord(data, &packed)
	}
	for ; len(packed) >= fingerprintSize; packed = packed[fingerprintSize:] {
		visit(manifest.Fingerprint(binary.LittleEndian.Uint64(packed)))
	}
	return err
}

func (s Store) listNames(prefix string) (names []string, err error) {
	err = s.Objects.VisitObjects(s.Priority, prefix, s.getDeadline, func(object objstore.ObjectInfo) {
		names = append(names, object.Name)
	})
	return names, err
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

// tryListPoints leaves out a summary that its cluster's newest one does not list. Its point is being deleted, or a
// late put or a superseded cycle has stored it.
func (s Store) tryListPoints() ([]system.RecoveryPoint, error) {
	names, err := s.listNames(summaryPrefix)
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	var points []system.RecoveryPoint
	isListed := map[string]bool{}
	for _, name := range slices.Backward(names) {
		if isListed[path.Dir(name)] || !summaryPattern.MatchString(name) {
			continue
		}
		newest, err := s.readSummary(name)
		if errors.Is(err, codec.ErrCorrupt) || errors.Is(err, objstore.ErrTruncated) {
			// A cycle that ended during its last put has dropped no point.
			continue
		} else if err != nil {
			return nil, err
		}
		isListed[path.Dir(name)] = true
		earlier := slices.DeleteFunc(newest.State.Recovery.Points, func(point system.RecoveryPoint) bool {
			return point.ClusterID != newest.Point.ClusterID || !slices.Contains(names, getSummaryName(point))
		})
		points = append(append(points, earlier...), newest.Point)
	}
	slices.SortStableFunc(points, func(a, b system.RecoveryPoint) int { return cmp.Compare(a.Time, b.Time) })
	return points, nil
}

// ListObjectNames returns the objects of all points, complete or not, of a cluster and its ancestors.
func (s Store) ListObjectNames(state *system.State) (names []string, _ error) {
	for _, clusterID := range state.ListObjectClusters() {
		for _, prefix := range []string{getSummaryPrefix(clusterID), getPartPrefix(clusterID)} {
			listed, err := s.listNames(prefix)
			if err != nil {
				return nil, err
			}
			names = append(names, listed...)
		}
	}
	return names, nil
}

// DeleteDropped deletes those of names, from ListObjectNames, that belong to none of the kept points.
func (s Store) DeleteDropped(names []string, kept []system.RecoveryPoint) error {
	isKept := map[string]bool{}
	for _, point := range kept {
		isKept[getSummaryName(point)], isKept[getPartDirectory(point)] = true, true
	}
	names = slices.DeleteFunc(names, func(name string) bool { return isKept[name] || isKept[path.Dir(name)] })
	return s.Objects.Delete(s.Priority, names, s.getDeadline())
}
