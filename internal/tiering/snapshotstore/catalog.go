// Package snapshotstore stores and reads named snapshots. It needs only a bucket.
//
// The content of a snapshot is parts, which pack one manifest per range; the set of the data objects that those name;
// and an index. The catalog has a publication record for each snapshot, and a deletion record for each deleted one.
// No recovery returns the catalog to an earlier time, so it decides which snapshots exist (I20).
package snapshotstore

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/snapshotmeta"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/tiering/recoverypoint"
)

const (
	// catalogPrefix is common to all clusters, so that one short listing finds a snapshot without its cluster's ID.
	catalogPrefix  = "snapshots/"
	deletionSuffix = ".deleted"
	// requestTimeout bounds one request to the bucket, with its retries.
	requestTimeout        = time.Minute
	descriptorConcurrency = 16
)

// Store reads and writes the snapshots in a bucket.
type Store struct {
	Objects   *objstore.Client
	Scheduler sched.Scheduler
	Priority  objstore.Priority
	// RequestTimeout, unless zero, replaces one minute.
	RequestTimeout time.Duration
}

// Location identifies the objects of a snapshot.
type Location struct {
	ClusterID keyspace.ClusterID
	ID        snapshotmeta.ID
}

// GetLocation returns the location of a described snapshot.
func GetLocation(descriptor snapshotmeta.Descriptor) Location {
	return Location{descriptor.ClusterID, descriptor.ID}
}

func getCatalogPrefix(id keyspace.ClusterID) string { return catalogPrefix + id.String() + "/" }
func getContentPrefix(id keyspace.ClusterID) string { return id.String() + "/snapshots/" }

func (l Location) getPublicationName() string { return getCatalogPrefix(l.ClusterID) + l.ID.String() }

func (l Location) getContentName(element string) string {
	return getContentPrefix(l.ClusterID) + l.ID.String() + "/" + element
}

func parseID(text string) (_ snapshotmeta.ID, isValid bool) {
	number, err := strconv.ParseUint(text, 16, 64)
	return snapshotmeta.ID(number), err == nil && snapshotmeta.ID(number).String() == text
}

func (s Store) getDeadline() time.Time {
	return s.Scheduler.Now().Add(cmp.Or(s.RequestTimeout, requestTimeout))
}

func (s Store) readRecord(name string, offset, length int64, value any) error {
	data, err := recoverypoint.ReadRecord(s.Objects, s.Priority, name, offset, length, s.getDeadline())
	if err != nil {
		return err
	}
	return recoverypoint.DecodeRecord(data, value)
}

func (s Store) putRecord(name string, value any) error {
	return s.Objects.PutVerified(s.Priority, name, recoverypoint.EncodeRecord(value), s.getDeadline())
}

// PublishSnapshot stores the publication record of a snapshot whose content is complete. It may be repeated.
func (s Store) PublishSnapshot(descriptor snapshotmeta.Descriptor) error {
	descriptor.RetainedBytes = 0
	return s.putRecord(GetLocation(descriptor).getPublicationName(), descriptor)
}

// MarkDeleted stores the deletion record of a snapshot. That is never removed, so a delayed publication has no effect.
func (s Store) MarkDeleted(location Location) error {
	return s.putRecord(location.getPublicationName()+deletionSuffix, location.ID)
}

// Catalog is a listing of the publication and deletion records.
type Catalog struct {
	// Live lists the snapshots with a publication record and no deletion record.
	Live      []Location
	IsDeleted map[Location]bool
	// obsoleteNames are the publication records of deleted snapshots.
	obsoleteNames []string
}

// ReadCatalog lists the snapshots that the given clusters have created, or without any, those of all clusters.
func (s Store) ReadCatalog(clusterIDs ...keyspace.ClusterID) (Catalog, error) {
	prefixes := []string{catalogPrefix}
	for index, id := range clusterIDs {
		prefixes = append(prefixes[:index], getCatalogPrefix(id))
	}
	catalog := Catalog{IsDeleted: map[Location]bool{}}
	for _, prefix := range prefixes {
		if err := s.Objects.VisitObjects(s.Priority, prefix, s.getDeadline, catalog.addRecord); err != nil {
			return Catalog{}, fmt.Errorf("list the snapshots: %w", err)
		}
	}
	for _, location := range catalog.Live {
		if catalog.IsDeleted[location] {
			catalog.obsoleteNames = append(catalog.obsoleteNames, location.getPublicationName())
		}
	}
	catalog.Live = slices.DeleteFunc(catalog.Live, func(location Location) bool { return catalog.IsDeleted[location] })
	return catalog, nil
}

// addRecord ignores an object that is not named like a record.
func (c *Catalog) addRecord(object objstore.ObjectInfo) {
	name, isDeletion := strings.CutSuffix(object.Name, deletionSuffix)
	var clusterID keyspace.ClusterID
	decoded, _ := hex.DecodeString(path.Base(path.Dir(name)))
	copy(clusterID[:], decoded)
	id, _ := parseID(path.Base(name))
	switch location := (Location{clusterID, id}); {
	case location.getPublicationName() != name:
	case isDeletion:
		c.IsDeleted[location] = true
	default:
		c.Live = append(c.Live, location)
	}
}

// readDescriptor returns the publication record of a snapshot.
func (s Store) readDescriptor(location Location) (descriptor snapshotmeta.Descriptor, _ error) {
	name := location.getPublicationName()
	if err := s.readRecord(name, 0, -1, &descriptor); err != nil {
		return descriptor, err
	}
	if GetLocation(descriptor) != location {
		return descriptor, fmt.Errorf("%w: object %q describes snapshot %s", codec.ErrCorrupt, name, descriptor.ID)
	}
	return descriptor, nil
}

// Record is the publication record of a snapshot, or the error of its read.
type Record struct {
	Location   Location
	Descriptor snapshotmeta.Descriptor
	Err        error
}

// ReadRecords returns a Record for each location, so that one failure affects no other snapshot.
func (s Store) ReadRecords(locations []Location) []Record {
	return s.readRecords(locations, len(locations))
}

// SampleRecords is ReadRecords for a caller that repeats it. It ends after about one timeout however many records are unreadable,
// and reports the remaining ones as such. It starts at a random index, so that no record stays behind them.
func (s Store) SampleRecords(locations []Location) []Record {
	if len(locations) > descriptorConcurrency {
		offset := s.Scheduler.Random().IntN(len(locations))
		locations = slices.Concat(locations[offset:], locations[:offset])
	}
	return s.readRecords(locations, descriptorConcurrency/2)
}

func (s Store) readRecords(locations []Location, maxFailureCount int) []Record {
	records := make([]Record, len(locations))
	var failureCount atomic.Int64
	_ = sched.RunParallel(s.Scheduler, len(locations), descriptorConcurrency, func(index int) error {
		record := &records[index]
		if record.Location = locations[index]; failureCount.Load() >= int64(maxFailureCount) {
			record.Err = fmt.Errorf("not read after the failures of %d other records", maxFailureCount)
		} else if record.Descriptor, record.Err = s.readDescriptor(record.Location); record.Err != nil && !objstore.IsDamage(record.Err) {
			failureCount.Add(1)
		}
		return nil
	})
	return records
}

// ListSnapshots is ReadCatalog for the descriptors of the live snapshots, oldest first.
func (s Store) ListSnapshots(clusterIDs ...keyspace.ClusterID) ([]snapshotmeta.Descriptor, error) {
	descriptors, unread, err := s.ListReadableSnapshots(clusterIDs...)
	if len(unread) > 0 {
		err = unread[0].Err
	}
	return descriptors, err
}

// ListReadableSnapshots is ListSnapshots, but returns the records that it cannot read instead of failing.
func (s Store) ListReadableSnapshots(clusterIDs ...keyspace.ClusterID) (descriptors []snapshotmeta.Descriptor, unread []Record, _ error) {
	catalog, err := s.ReadCatalog(clusterIDs...)
	for _, record := range s.ReadRecords(catalog.Live) {
		if record.Err == nil {
			descriptors = append(descriptors, record.Descriptor)
		} else if !errors.Is(record.Err, objstore.ErrNotFound) {
			unread = append(unread, record)
		}
	}
	slices.SortStableFunc(descriptors, func(a, b snapshotmeta.Descriptor) int { return cmp.Compare(a.CreateTime, b.CreateTime) })
	return descriptors, unread, err
}

// ContentObject is a part, object set or index of a snapshot or of a failed attempt.
type ContentObject struct {
	Name     string
	Location Location
}

// ListContent returns the content objects that the given clusters have stored.
func (s Store) ListContent(clusterIDs []keyspace.ClusterID) (objects []ContentObject, _ error) {
	for _, clusterID := range clusterIDs {
		err := s.Objects.VisitObjects(s.Priority, getContentPrefix(clusterID), s.getDeadline, func(object objstore.ObjectInfo) {
			if id, isValid := parseID(path.Base(path.Dir(object.Name))); isValid {
				objects = append(objects, ContentObject{object.Name, Location{clusterID, id}})
			}
		})
		if err != nil {
			return nil, err
		}
	}
	return objects, nil
}

// IsDeletableName reports whether name is that of a publication record or content object of the cluster.
// A deletion record stays for ever.
func IsDeletableName(clusterID keyspace.ClusterID, name string) bool {
	isPublication := strings.HasPrefix(name, getCatalogPrefix(clusterID)) && !strings.HasSuffix(name, deletionSuffix)
	return isPublication || strings.HasPrefix(name, getContentPrefix(clusterID))
}

// ListUnusedObjects returns the publication records of the deleted snapshots of catalog, and the objects of content
// that belong to none of kept.
func ListUnusedObjects(catalog Catalog, content []ContentObject, kept []Location) []string {
	names := slices.Clone(catalog.obsoleteNames)
	for _, object := range content {
		if !slices.Contains(kept, object.Location) {
			names = append(names, object.Name)
		}
	}
	return names
}
