package snapshotstore

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"sort"
	"strconv"
	"unsafe"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/feedmeta"
	"github.com/curlew-grid/tierkv/internal/base/keygroup"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/snapshotmeta"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/tiering/recoverypoint"
)

const (
	indexElement     = "index"
	objectSetElement = "objects"
	fingerprintSize  = 8
)

// Content is the data of one range at the snapshot's instant. Manifest already reflects range deletions and expiry.
type Content struct {
	Manifest manifest.Manifest `cbor:"1,keyasint"`
	// Purges lists the erased spans whose bytes the objects may still hold.
	Purges rangestate.PurgeList `cbor:"2,keyasint,omitempty"`
}

// EstimateMemory returns about the bytes that Manifest takes.
func (c Content) EstimateMemory() int64 {
	byteCount := c.Manifest.Deletions.GetSize().MemoryBytes
	for reference := range c.Manifest.ListReferences() {
		byteCount += int64(unsafe.Sizeof(*reference)) + int64(len(reference.Span.Start)+len(reference.Span.End))
	}
	return byteCount
}

// Entry locates the Content of one range.
type Entry struct {
	Span             keyspace.Span        `cbor:"1,keyasint"`
	IsManualBoundary bool                 `cbor:"2,keyasint,omitempty"`
	Extent           recoverypoint.Extent `cbor:"3,keyasint"`
	// Bytes estimates the stored size of the range's tables.
	Bytes int64 `cbor:"4,keyasint,omitempty"`
	// NextGeneration is the first whose writes follow the snapshot.
	NextGeneration keyspace.Generation `cbor:"60,keyasint,omitempty"`
	// FeedEpoch is that of the position with which a feed continues the snapshot.
	FeedEpoch feedmeta.Epoch `cbor:"61,keyasint,omitempty"`
}

// Index lists the ranges of a snapshot.
type Index struct {
	ClusterID keyspace.ClusterID `cbor:"1,keyasint"`
	Ancestors []system.Ancestor  `cbor:"2,keyasint,omitempty"`
	// Entries divide the snapshot's span among them, in order.
	Entries []Entry `cbor:"3,keyasint"`
	// KeyGroups has the cluster's rules at the snapshot's creation.
	KeyGroups keygroup.Rules `cbor:"4,keyasint,omitempty"`
}

// GetObjectName returns the name of a data object that the snapshot references.
func (x *Index) GetObjectName(id manifest.ObjectID) string {
	state := system.State{ClusterID: x.ClusterID, Recovery: system.Recovery{Ancestors: x.Ancestors}}
	return id.GetName(state.GetObjectCluster(id.GCEpoch))
}

// SelectOverlapping returns the entries that overlap a span that is not empty.
func (x *Index) SelectOverlapping(span keyspace.Span) []Entry {
	entries := x.Entries
	entries = entries[sort.Search(len(entries), func(i int) bool { return entries[i].Span.End == "" || entries[i].Span.End > span.Start }):]
	return entries[:sort.Search(len(entries), func(i int) bool { return span.End != "" && entries[i].Span.Start >= span.End })]
}

func (x *Index) checkCoverage(span keyspace.Span) error {
	nextKey := span.Start
	for _, entry := range x.Entries {
		if extent := entry.Extent; nextKey == "" || entry.Span.Start != nextKey || entry.Span.IsEmpty() || extent.Offset < 0 || extent.Length <= 0 {
			return fmt.Errorf("%w: span %s of a snapshot is empty, has no extent or does not start at key %q", codec.ErrCorrupt, entry.Span, nextKey)
		}
		nextKey = entry.Span.End
	}
	if nextKey != span.End {
		return fmt.Errorf("%w: the ranges of a snapshot end at key %q, expected %q", codec.ErrCorrupt, nextKey, span.End)
	}
	return nil
}

// ReadIndex also checks that the entries cover the snapshot's span.
func (s Store) ReadIndex(descriptor snapshotmeta.Descriptor) (*Index, error) {
	index := new(Index)
	if err := s.readRecord(GetLocation(descriptor).getContentName(indexElement), 0, -1, index); err != nil {
		return nil, err
	}
	return index, index.checkCoverage(descriptor.GetSpan())
}

// ReadContent returns the content of an entry.
func (s Store) ReadContent(location Location, entry Entry) (content Content, _ error) {
	name := location.getContentName(strconv.Itoa(entry.Extent.PartIndex))
	if err := s.readRecord(name, entry.Extent.Offset, entry.Extent.Length, &content); err != nil {
		return Content{}, err
	}
	if err := content.Manifest.Validate(keyspace.Span{}); err != nil {
		return Content{}, fmt.Errorf("%w in object %q: %w", codec.ErrCorrupt, name, err)
	}
	content.Manifest = s.applyRepairs(location, content.Manifest.Clip(entry.Span))
	return content, nil
}

// VisitFingerprints calls visit once for each data object that a snapshot names.
func (s Store) VisitFingerprints(location Location, visit func(manifest.Fingerprint)) error {
	var packed []byte
	err := s.readRecord(location.getContentName(objectSetElement), 0, -1, &packed)
	for ; len(packed) >= fingerprintSize; packed = packed[fingerprintSize:] {
		visit(manifest.Fingerprint(binary.LittleEndian.Uint64(packed)))
	}
	repairs, _, repairsErr := s.readRepairs(location, true)
	isVisited := map[manifest.ObjectID]bool{}
	for _, repair := range repairs {
		for _, reference := range repair.Replacement {
			if object := reference.Table.Object; !isVisited[object] {
				isVisited[object] = true
				visit(object.GetFingerprint())
			}
		}
	}
	return cmp.Or(repairsErr, err)
}
