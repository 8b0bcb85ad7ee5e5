package recoverypoint

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/storage/table"
)

const (
	// MaxMissingCount is the number of results at which FindMissingObjects stops.
	MaxMissingCount  = 1000
	checkConcurrency = 128
	// minListedManifestBytes is the size of about 50,000 references. S3 answers their HEADs in 10 s, but needs 18 minutes
	// for the six million of 400 TB.
	minListedManifestBytes = 2 << 20
	// listingShardCount divides a listing by the first two hexadecimal digits of the object IDs.
	listingShardCount = 256
	// shardSampleCount is the number of listed objects of each shard that a HEAD must confirm, about 50,000 in all.
	shardSampleCount = 200
)

// MissingObject is an object that a point needs for the keys of Span, and that is absent or truncated.
type MissingObject struct {
	Name string        `cbor:"1,keyasint"`
	Span keyspace.Span `cbor:"2,keyasint"`
	// HoldsManifest is set for a part of the point, and not for a data object.
	HoldsManifest bool `cbor:"3,keyasint,omitempty"`
}

// IsMissingObject reports whether err is that of an absent or truncated object. Corruption may be that of the transfer.
func IsMissingObject(err error) bool {
	return errors.Is(err, objstore.ErrNotFound) || errors.Is(err, objstore.ErrTruncated)
}

// NewUnreadableContent replaces the content of an entry whose part is missing. It references an object that never
// exists, so that reads of the entry's keys fail instead of finding them absent (I5).
func NewUnreadableContent(entry Entry) Content {
	info := table.Info{Size: 2, MetadataSize: 1, RootSize: 1, EntryCount: 1}
	absent := manifest.Table{Object: manifest.ObjectID{GCEpoch: entry.Epoch}, ObjectSize: info.Size, Info: info}
	return Content{Manifest: manifest.Manifest{Runs: []manifest.Run{{{Table: absent, Span: entry.Span, Bytes: info.Size}}}}}
}

// HasManyReferences reports whether a HEAD for each object of entries takes more than about 10 s.
func HasManyReferences(entries []Entry) bool {
	var manifestBytes int64
	for _, entry := range entries {
		manifestBytes += entry.Extent.Length
	}
	return manifestBytes >= minListedManifestBytes
}

// objectCheck is one call of FindMissingObjects.
type objectCheck struct {
	Store
	summary *Summary
	// storedSizes has 0 for an absent object. An object is smaller than 4 GiB.
	storedSizes map[manifest.Fingerprint]uint32
}

// FindMissingObjects returns up to MaxMissingCount references of entries, which are from summary, to missing objects.
// With allowsListing, it can overlook a deleted object that a listing shows, if HasManyReferences holds.
func (s Store) FindMissingObjects(summary *Summary, entries []Entry, allowsListing bool) (missing []MissingObject, _ error) {
	check := objectCheck{s, summary, map[manifest.Fingerprint]uint32{}}
	if allowsListing && HasManyReferences(entries) {
		if err := check.listSizes(); err != nil {
			return nil, err
		}
	}
	for batch := range slices.Chunk(entries, checkConcurrency) {
		found, err := check.checkEntries(batch)
		if err != nil {
			return nil, err
		}
		if missing = append(missing, found...); len(missing) >= MaxMissingCount {
			return missing[:MaxMissingCount], nil
		}
	}
	return missing, nil
}

// listSizes records no size if a HEAD contradicts the listing. The sample includes unreferenced objects, since a server
// that lists deleted objects also lists the garbage of earlier cycles. Object IDs begin with random digits.
func (c objectCheck) listSizes() error {
	var mutex sync.Mutex
	clusterIDs := c.summary.State.ListObjectClusters()
	samples := make([][]objstore.ObjectInfo, len(clusterIDs)*listingShardCount)
	err := sched.RunParallel(c.Scheduler, len(samples), checkConcurrency, func(index int) error {
		prefix := manifest.GetObjectPrefix(clusterIDs[index/listingShardCount])
		shardPrefix := fmt.Sprintf("%s%02x", prefix, index%listingShardCount)
		return c.Objects.VisitObjects(c.Priority, shardPrefix, c.getDeadline, func(object objstore.ObjectInfo) {
			if id, err := manifest.ParseObjectID(object.Name[len(prefix):]); err == nil {
				if len(samples[index])*len(clusterIDs) < shardSampleCount {
					samples[index] = append(samples[index], object)
				}
				mutex.Lock()
				defer mutex.Unlock()
				c.storedSizes[id.GetFingerprint()] = uint32(object.Size)
			}
		})
	})
	if err != nil {
		return err
	}
	isConfirmed, err := c.confirmListedSizes(slices.Concat(samples...))
	if !isConfirmed {
		clear(c.storedSizes)
	}
	return err
}

func (c objectCheck) confirmListedSizes(objects []objstore.ObjectInfo) (isConfirmed bool, _ error) {
	var isContradicted atomic.Bool
	err := sched.RunParallel(c.Scheduler, len(objects), checkConcurrency, func(index int) error {
		if isContradicted.Load() {
			return nil
		}
		size, err := c.requestSize(objects[index].Name)
		isContradicted.CompareAndSwap(false, err != nil || size != objects[index].Size)
		return err
	})
	return !isContradicted.Load(), err
}

// requestSize returns 0 for an absent object.
func (c objectCheck) requestSize(name string) (int64, error) {
	attributes, err := c.Objects.GetAttributes(c.Priority, name, c.getDeadline())
	if errors.Is(err, objstore.ErrNotFound) {
		return 0, nil
	}
	return attributes.Size, err
}

func (c objectCheck) checkEntries(entries []Entry) (missing []MissingObject, _ error) {
	contents, errs := make([]Content, len(entries)), make([]error, len(entries))
	_ = sched.RunParallel(c.Scheduler, len(entries), checkConcurrency, func(index int) error {
		contents[index], errs[index] = c.ReadContent(c.summary.Point, entries[index])
		return nil
	})
	var references []*manifest.Reference
	for index, entry := range entries {
		if IsMissingObject(errs[index]) {
			missing = append(missing, MissingObject{getPartName(c.summary.Point, entry.Extent.PartIndex), entry.Span, true})
		} else if errs[index] != nil {
			return nil, errs[index]
		}
		references = slices.AppendSeq(references, contents[index].Manifest.ListReferences())
	}
	if err := c.requestUnknownSizes(references); err != nil {
		return nil, err
	}
	for _, reference := range references {
		if id := reference.Table.Object; int64(c.storedSizes[id.GetFingerprint()]) < reference.Table.ObjectSize {
			missing = append(missing, MissingObject{Name: c.getObjectName(id), Span: reference.Span})
		}
	}
	return missing, nil
}

func (c objectCheck) requestUnknownSizes(references []*manifest.Reference) error {
	var ids []manifest.ObjectID
	for _, reference := range references {
		id := reference.Table.Object
		if _, isKnown := c.storedSizes[id.GetFingerprint()]; !isKnown {
			ids, c.storedSizes[id.GetFingerprint()] = append(ids, id), 0
		}
	}
	var mutex sync.Mutex
	return sched.RunParallel(c.Scheduler, len(ids), checkConcurrency, func(index int) error {
		size, err := c.requestSize(c.getObjectName(ids[index]))
		mutex.Lock()
		defer mutex.Unlock()
		c.storedSizes[ids[index].GetFingerprint()] = uint32(size)
		return err
	})
}

func (c objectCheck) getObjectName(id manifest.ObjectID) string {
	return id.GetName(c.summary.State.GetObjectCluster(id.GCEpoch))
}
