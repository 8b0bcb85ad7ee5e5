// Package bulkread scans many spans of a named snapshot straight from the bucket.
//
// It decodes, filters and merges tables with the iterators of the nodes. Only the fetching differs: it lists the
// selected blocks of a whole table from its index, and reads neighbouring ones with one GET, well ahead of their use.
package bulkread

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keygroup"
	"github.com/curlew-grid/tierkv/internal/base/keyselect"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/snapshotmeta"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/storage/loadingcache"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/storage/table"
	"github.com/curlew-grid/tierkv/internal/tiering/snapshotstore"
)

const (
	metadataCacheBytes = 128 << 20
	manifestCacheBytes = 64 << 20
	// prefetchedRangeCount ranges fetch their first blocks while an earlier one is decoded, so that small ranges do not each wait for the bucket.
	prefetchedRangeCount = 16
	// cancellationInterval is the time between two checks for cancellation during a wait.
	cancellationInterval = 50 * time.Millisecond
	// cancellationEntryCount is the number of entries between two checks.
	cancellationEntryCount = 1 << 14
)

// Reader reads one snapshot. It is thread-safe.
type Reader struct {
	store      snapshotstore.Store
	descriptor snapshotmeta.Descriptor
	index      *snapshotstore.Index
	manifests  *loadingcache.Cache[keyspace.Key, manifest.Manifest]
	metadata   *loadingcache.Cache[manifest.Table, table.Metadata]
}

// Open finds the live snapshot with the name in the bucket. clusterID, unless it is empty, is that of the cluster that created it.
// An unknown or ambiguous name is an error with kv.StatusInvalid.
func Open(store snapshotstore.Store, name, clusterID string) (*Reader, error) {
	if err := snapshotmeta.ValidateName(name); err != nil {
		return nil, err
	}
	descriptors, unread, err := store.ListReadableSnapshots()
	if err != nil {
		return nil, err
	}
	var found snapshotmeta.Descriptor
	var creators []string
	for _, descriptor := range descriptors {
		if creator := descriptor.ClusterID.String(); descriptor.Name == name && (clusterID == "" || clusterID == creator) {
			found, creators = descriptor, append(creators, creator)
		}
	}
	for _, record := range unread {
		// Names are unique only within a cluster.
		if creator := record.Location.ClusterID.String(); (clusterID == "" || clusterID == creator) && !slices.Contains(creators, creator) {
			return nil, fmt.Errorf("cluster %s may have a snapshot named %q: %w", creator, name, record.Err)
		}
	}
	switch {
	case len(creators) > 1:
		return nil, kv.NewError(kv.StatusInvalid, "the clusters %q each have a snapshot named %q in the bucket; give the ID of one", creators, name)
	case len(creators) == 0 && clusterID != "":
		return nil, kv.NewError(kv.StatusInvalid, "the bucket has no snapshot named %q that cluster %.80q created", name, clusterID)
	case len(creators) == 0:
		return nil, kv.NewError(kv.StatusInvalid, "the bucket has no snapshot named %q", name)
	}
	r := &Reader{
		store: store, descriptor: found,
		manifests: loadingcache.New[keyspace.Key, manifest.Manifest](store.Scheduler, manifestCacheBytes),
		metadata:  loadingcache.New[manifest.Table, table.Metadata](store.Scheduler, metadataCacheBytes),
	}
	r.index, err = store.ReadIndex(found)
	return r, r.explainError(err)
}

// GetDescriptor describes the snapshot.
func (r *Reader) GetDescriptor() snapshotmeta.Descriptor { return r.descriptor }

// GetKeyGroups returns the rules that the cluster had when it created the snapshot.
func (r *Reader) GetKeyGroups() keygroup.Rules { return r.index.KeyGroups }

// ListPartitions is snapshotstore.Store.ListPartitions, and also returns GetKeyGroups.
func (r *Reader) ListPartitions(span keyspace.Span) ([]snapshotmeta.Partition, keygroup.Rules, error) {
	partitions, err := r.store.ListPartitions(r.descriptor, r.index, span)
	return partitions, r.index.KeyGroups, r.explainError(err)
}

// explainError tells damage from the collection of a deleted snapshot, which is an error with kv.StatusInvalid.
func (r *Reader) explainError(err error) error {
	if !objstore.IsDamage(err) {
		return err
	}
	if catalog, _ := r.store.ReadCatalog(r.descriptor.ClusterID); catalog.IsDeleted[snapshotstore.GetLocation(r.descriptor)] {
		return kv.NewError(kv.StatusInvalid, "snapshot %q has been deleted or has expired", r.descriptor.Name)
	}
	return fmt.Errorf("snapshot %q is damaged: %w", r.descriptor.Name, err)
}

// ScanSelection passes the selected entries to visit in ascending order, until that returns an error.
// The slices are valid only during the call. checkCancelled is polled, and its error ends the scan.
func (r *Reader) ScanSelection(selection keyselect.Selection, checkCancelled func() error, visit func(key, value []byte) error) error {
	selection = selection.Clip(r.descriptor.GetSpan())
	bounds, isFound := selection.GetBounds()
	if !isFound {
		return nil
	}
	s := &scan{Reader: r, selection: selection, checkCancelled: checkCancelled}
	defer s.isClosed.Store(true)
	var pending []*sched.Future[table.Iterator]
	var pendingBytes []int64
	for entries, totalBytes := r.index.SelectOverlapping(bounds), int64(0); len(entries)+len(pending) > 0; {
		// A large range fills its whole read-ahead, so only small ones start early.
		for ; len(entries) > 0 && len(pending) < prefetchedRangeCount && totalBytes < rangeReadAheadBytes; entries = entries[1:] {
			if entry := entries[0]; selection.MayOverlap(entry.Span) {
				pending = append(pending, startTask(r.store.Scheduler, func() (table.Iterator, error) { return s.openRange(entry, bounds) }))
				pendingBytes, totalBytes = append(pendingBytes, entry.Bytes), totalBytes+entry.Bytes
			}
		}
		if len(pending) == 0 {
			break
		}
		iterator, err := awaitResult(s, pending[0])
		if err != nil {
			return r.explainError(err)
		}
		pending[0], totalBytes = nil, totalBytes-pendingBytes[0]
		pending, pendingBytes = pending[1:], pendingBytes[1:]
		if err := s.visitEntries(iterator, visit); err != nil {
			return err
		}
	}
	return nil
}

func (s *scan) visitEntries(iterator table.Iterator, visit func(key, value []byte) error) error {
	defer table.Close(iterator)
	for entryCount := 0; iterator.Next(); entryCount++ {
		if entryCount%cancellationEntryCount == 0 {
			if err := s.checkCancelled(); err != nil {
				return err
			}
		}
		if key, value, isTombstone := iterator.GetEntry(); !isTombstone {
			if err := visit(key, value); err != nil {
				return err
			}
		}
	}
	return s.explainError(iterator.GetError())
}

func startTask[Result any](scheduler sched.Scheduler, run func() (Result, error)) *sched.Future[Result] {
	future := sched.NewFuture[Result](scheduler)
	scheduler.Go(func() { future.Resolve(run()) })
	return future
}

func awaitResult[Result any](s *scan, future *sched.Future[Result]) (Result, error) {
	for !future.IsResolved() {
		if result, err := future.Wait(s.getPollDeadline()); errors.Is(err, sched.ErrTimeout) {
			if err := s.checkCancelled(); err != nil {
				return result, err
			}
		}
	}
	return future.Wait(time.Time{})
}
