package rangestate

import (
	"encoding/binary"
	"fmt"
	"slices"
	"unsafe"

	"github.com/curlew-grid/tierkv/internal/codec"
	"github.com/curlew-grid/tierkv/internal/kv"
)

const (
	deduplicatorVersion = 1
	// bucketShift gives each bucket 2,048 ms of stamps.
	bucketShift = 11
)

// Deduplicator remembers the outcome of every write whose stamp is at or above its horizon (I10). It is replicated state,
// but is modified in place and is not thread-safe. The zero value is empty.
//
// All attempts of a write have one stamp, so records are grouped by stamp: a lookup probes one table, and expiry drops whole tables.
type Deduplicator struct {
	horizon kv.Stamp
	// buckets is sorted by number, and none lies wholly below the horizon.
	buckets []bucket
}

type bucket struct {
	number          int64
	applied, failed idSet
}

func getBucketNumber(stamp kv.Stamp) int64 { return int64(stamp) >> bucketShift }

// GetHorizon returns the lowest stamp that the range accepts.
func (d *Deduplicator) GetHorizon() kv.Stamp { return d.horizon }

// IsEmpty reports whether there is no record. An empty write batch with a current horizon frees the records of an idle range.
func (d *Deduplicator) IsEmpty() bool { return len(d.buckets) == 0 }

// FindOutcome returns the result of a write that was applied, if its record is still kept.
func (d *Deduplicator) FindOutcome(id kv.OperationID, stamp kv.Stamp) (status kv.Status, isFound bool) {
	for i := range d.buckets {
		switch records := &d.buckets[i]; {
		case records.number != getBucketNumber(stamp):
		case records.failed.containsID(id):
			return kv.StatusConditionFailed, true
		case records.applied.containsID(id):
			return kv.StatusOK, true
		}
	}
	return 0, false
}

func (d *Deduplicator) raiseHorizon(horizon kv.Stamp) {
	previous := d.horizon
	d.horizon = max(previous, horizon)
	if getBucketNumber(d.horizon) != getBucketNumber(previous) {
		d.dropExpiredBuckets()
	}
}

func (d *Deduplicator) dropExpiredBuckets() {
	d.buckets = slices.DeleteFunc(d.buckets, func(b bucket) bool { return b.number < getBucketNumber(d.horizon) })
	if len(d.buckets) == 0 {
		d.buckets = nil
	}
}

func (d *Deduplicator) findOrAddBucket(number int64) *bucket {
	index := len(d.buckets)
	for index > 0 && d.buckets[index-1].number > number {
		index--
	}
	if index > 0 && d.buckets[index-1].number == number {
		return &d.buckets[index-1]
	}
	added := bucket{number: number}
	if index > 0 {
		// Under a steady load this is the final size, which avoids rehashing.
		added.applied.reserveSlots(d.buckets[index-1].applied.countIDs())
	}
	d.buckets = slices.Insert(d.buckets, index, added)
	return &d.buckets[index]
}

// Clone returns an independent copy, for the child of a split.
func (d *Deduplicator) Clone() *Deduplicator {
	clone := &Deduplicator{horizon: d.horizon}
	for i := range d.buckets {
		source := &d.buckets[i]
		clone.buckets = append(clone.buckets, bucket{source.number, source.applied.cloneSet(), source.failed.cloneSet()})
	}
	return clone
}

// Merge adds the records of other, which it does not change, and takes the higher horizon.
func (d *Deduplicator) Merge(other *Deduplicator) {
	for i := range other.buckets {
		source := &other.buckets[i]
		target := d.findOrAddBucket(source.number)
		target.applied.addAll(&source.applied)
		target.failed.addAll(&source.failed)
	}
	d.horizon = max(d.horizon, other.horizon)
	d.dropExpiredBuckets()
}

// GetMemorySize returns the bytes that the records occupy.
func (d *Deduplicator) GetMemorySize() int64 {
	size := cap(d.buckets) * int(unsafe.Sizeof(bucket{}))
	for i := range d.buckets {
		size += (len(d.buckets[i].applied.slots) + len(d.buckets[i].failed.slots)) * int(unsafe.Sizeof(kv.OperationID{}))
	}
	return int64(size)
}

// AppendEncoded appends about four bytes a record. The order of records differs between replicas. The caller's container supplies the checksum.
func (d *Deduplicator) AppendEncoded(buffer []byte) []byte {
	buffer = binary.AppendVarint(append(buffer, deduplicatorVersion), int64(d.horizon))
	var recent recentIDs
	for i := range d.buckets {
		buffer = binary.AppendVarint(buffer, d.buckets[i].number)
		buffer = d.buckets[i].applied.appendEncoded(buffer, &recent)
		buffer = d.buckets[i].failed.appendEncoded(buffer, &recent)
	}
	return buffer
}

// DecodeDeduplicator is the inverse of AppendEncoded. Its errors wrap codec.ErrCorrupt.
func DecodeDeduplicator(data []byte) (*Deduplicator, error) {
	reader := codec.NewReader(data)
	if version := reader.ReadUint8(); version != deduplicatorVersion {
		return nil, fmt.Errorf("%w: deduplication records have format version %d, expected %d", codec.ErrCorrupt, version, deduplicatorVersion)
	}
	d := &Deduplicator{horizon: kv.Stamp(reader.ReadVarint())}
	var recent recentIDs
	for lowestNumber := getBucketNumber(d.horizon); reader.HasMore(); {
		decoded := bucket{number: reader.ReadVarint(), applied: readIDSet(&reader, &recent), failed: readIDSet(&reader, &recent)}
		if decoded.number < lowestNumber || decoded.number >= 1<<(63-bucketShift) {
			reader.MarkCorrupt()
		}
		d.buckets, lowestNumber = append(d.buckets, decoded), decoded.number+1
	}
	if err := reader.GetError(); err != nil {
		return nil, fmt.Errorf("deduplication records: %w", err)
	}
	return d, nil
}
