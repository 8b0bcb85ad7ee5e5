// Package changeindex locates a range's uploaded changes in the bucket.
//
// A range's state lists segments. Those of level 0 hold changes, and each of a higher level lists older segments, so the
// state grows with the logarithm of the number of uploads. Nothing is ever removed from it: objects are deleted by age,
// and a consumer that needs a deleted one has a gap.
package changeindex

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/feedmeta"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

// Fanout is the number of segments of one level that an upload moves into an index segment.
const Fanout = 8

// ObjectID names an object of changes.
type ObjectID struct {
	// UploadTime, in Unix seconds, follows all changes in the object.
	UploadTime int64  `cbor:"1,keyasint"`
	Random     uint64 `cbor:"2,keyasint"`
}

const objectNameFormat = "%012d-%016x"

// GetObjectPrefix returns the start of the names of a cluster's objects of changes.
func GetObjectPrefix(clusterID keyspace.ClusterID) string { return clusterID.String() + "/changes/" }

// GetName returns the object's name in the bucket.
func (id ObjectID) GetName(clusterID keyspace.ClusterID) string {
	return GetObjectPrefix(clusterID) + fmt.Sprintf(objectNameFormat, id.UploadTime, id.Random)
}

// ParseUploadTime returns false unless name is a result of ObjectID.GetName.
func ParseUploadTime(clusterID keyspace.ClusterID, name string) (time.Time, bool) {
	var id ObjectID
	_, err := fmt.Sscanf(name, GetObjectPrefix(clusterID)+objectNameFormat, &id.UploadTime, &id.Random)
	return time.Unix(id.UploadTime, 0), err == nil && id.GetName(clusterID) == name
}

// Extent is a part of an object.
type Extent struct {
	Object   ObjectID `cbor:"1,keyasint"`
	Offset   int64    `cbor:"2,keyasint,omitempty"`
	Size     int64    `cbor:"3,keyasint"`
	Checksum uint32   `cbor:"4,keyasint"`
}

// Segment holds, for each key in Span, the changes after those of the segments with a lower LastSequence.
type Segment struct {
	Extent Extent        `cbor:"1,keyasint"`
	Span   keyspace.Span `cbor:"2,keyasint"`
	// LastSequence is at least that of each change in the segment, and in those that it lists.
	LastSequence feedmeta.Sequence `cbor:"3,keyasint"`
	Level        uint8             `cbor:"4,keyasint,omitempty"`
}

// List is sorted by LastSequence. Its methods never modify it.
type List []Segment

// Clip narrows each segment to span, and drops those outside it.
func (l List) Clip(span keyspace.Span) (clipped List) {
	for _, segment := range l {
		if segment.Span = segment.Span.Intersect(span); !segment.Span.IsEmpty() {
			clipped = append(clipped, segment)
		}
	}
	return clipped
}

// Concatenate sorts the segments of lists. It joins the parts that a split made of one segment, or each split and
// merge would double the list.
func Concatenate(lists ...List) (joined List) {
	sorted := slices.Concat(lists...)
	slices.SortStableFunc(sorted, func(a, b Segment) int { return cmp.Compare(a.LastSequence, b.LastSequence) })
	for _, segment := range sorted {
		index := len(joined) - 1
		for index >= 0 && joined[index].LastSequence == segment.LastSequence && !joined[index].precedesPart(segment) {
			index--
		}
		if index >= 0 && joined[index].precedesPart(segment) {
			joined[index].Span.End = segment.Span.End
		} else {
			joined = append(joined, segment)
		}
	}
	return joined
}

func (s Segment) precedesPart(other Segment) bool {
	return s.Extent == other.Extent && s.Span.End == other.Span.Start
}

// Collapse replaces segments by index segments, which storeIndex stores, until no level has Fanout of them.
// It may be called only at the end of an upload: all later changes of the range then follow those of each index segment.
func (l List) Collapse(storeIndex func(children List) Extent) List {
	for level := uint8(0); slices.ContainsFunc(l, func(segment Segment) bool { return segment.Level >= level }); level++ {
		var children, others List
		var count int
		for _, segment := range l {
			if segment.Level > level {
				others = append(others, segment)
			} else if children = append(children, segment); segment.Level == level {
				count++
			}
		}
		if count < Fanout {
			continue
		}
		index := Segment{Extent: storeIndex(children), Span: children[0].Span, Level: level + 1}
		for _, child := range children {
			index.Span, index.LastSequence = index.Span.Enclose(child.Span), max(index.LastSequence, child.LastSequence)
		}
		l = Concatenate(others, List{index})
	}
	return l
}
