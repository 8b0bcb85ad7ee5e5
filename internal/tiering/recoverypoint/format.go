// Package recoverypoint stores, in the bucket, the manifests that a collection cycle has read from all ranges.
//
// A point consists of parts, which pack one extent per range; the set of the data objects that it names; and a
// summary. The summary is stored last, and proves that the extents cover all keys. Once the system range has accepted
// the point, a publication record lists the points that are kept.
package recoverypoint

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"sort"

	"github.com/klauspost/compress/s2"
	"github.com/zeebo/xxh3"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/version"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/storage/deletion"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
)

// A record is the magic, the version, CBOR in S2, and an XXH3 of all that.
const (
	recordMagic   = "tierkvrp"
	headerSize    = len(recordMagic) + 1
	checksumSize  = 8
	maxRecordSize = 1 << 30
	// firstRecordVersion is that of all records but the summaries since cluster version 4.
	firstRecordVersion = 1
)

// Content is the cold data of one range.
type Content struct {
	Manifest manifest.Manifest    `cbor:"1,keyasint"`
	Purges   rangestate.PurgeList `cbor:"2,keyasint,omitempty"`
	// NextGeneration is the oldest generation of which Manifest may lack a write.
	NextGeneration keyspace.Generation `cbor:"3,keyasint"`
	// Pending and OpenGeneration let a reader raise NextGeneration for a part of the range. After a merge, one side can
	// have uploaded generations above those that the other has pending.
	Pending        []rangestate.Pair   `cbor:"4,keyasint,omitempty"`
	OpenGeneration keyspace.Generation `cbor:"5,keyasint,omitempty"`
	// RecoveredSpans and GenerationFloors are as in rangestate.State.
	RecoveredSpans   deletion.Map `cbor:"6,keyasint,omitzero"`
	GenerationFloors deletion.Map `cbor:"7,keyasint,omitzero"`
	// UploadedSpans have no write that Manifest lacks, in any generation. They are set only if a cycle's upload has failed.
	UploadedSpans []keyspace.Span `cbor:"8,keyasint,omitempty"`
	// History includes every entry that Manifest reflects.
	History LogHistory `cbor:"20,keyasint,omitzero"`
}

// NewContent returns the cold data of a range.
func NewContent(state *rangestate.State) Content {
	return Content{
		Manifest: state.Manifest, Purges: state.Purges, NextGeneration: state.GetNextUploadGeneration(),
		Pending: state.Pending, OpenGeneration: state.OpenGeneration, RecoveredSpans: state.RecoveredSpans,
		GenerationFloors: state.GenerationFloors,
	}
}

// ClipToSpan returns the content of the keys in span. It keeps all purges.
func (c Content) ClipToSpan(span keyspace.Span) Content {
	c.Manifest = c.Manifest.Clip(span)
	if index := slices.IndexFunc(c.Pending, func(pair rangestate.Pair) bool { return pair.Span.Overlaps(span) }); index >= 0 {
		c.NextGeneration = c.Pending[index].Generation
	} else if c.OpenGeneration != 0 {
		c.NextGeneration = c.OpenGeneration
	}
	return c
}

// Extent locates an encoded Content. It is zero if the point has none for the keys.
type Extent struct {
	PartIndex int   `cbor:"1,keyasint,omitempty"`
	Offset    int64 `cbor:"2,keyasint,omitempty"`
	Length    int64 `cbor:"3,keyasint,omitempty"`
}

// Entry describes the keys that a point takes from one range. The extent may hold more keys than Span.
type Entry struct {
	Span             keyspace.Span `cbor:"1,keyasint"`
	IsManualBoundary bool          `cbor:"2,keyasint,omitempty"`
	// Epoch is that of the last cycle that the range answered.
	Epoch keyspace.GCEpoch `cbor:"3,keyasint,omitempty"`
	// CompleteUntil is as in system.RecoveryPoint.
	CompleteUntil int64  `cbor:"4,keyasint,omitempty"`
	Extent        Extent `cbor:"5,keyasint,omitzero"`
	// Deletions follow the extent, and may lie outside Span. They are stored from cluster version 4.
	Deletions []ReportedDeletion `cbor:"6,keyasint,omitempty"`
	// HasNoReport is set if the range has not answered since Epoch, and no replica has reported a range deletion to those cycles.
	HasNoReport bool `cbor:"20,keyasint,omitempty"`
}

// IsMissing reports whether no manifest was available for the entry's keys.
func (e Entry) IsMissing() bool { return e.Extent.Length == 0 }

// ClipToSpan returns the part of the entry inside span, which must overlap it.
func (e Entry) ClipToSpan(span keyspace.Span) Entry {
	span = e.Span.Intersect(span)
	e.Span, e.IsManualBoundary = span, e.IsManualBoundary && span.Start == e.Span.Start
	return e
}

// Summary is the object whose presence makes a point complete.
type Summary struct {
	Point system.RecoveryPoint `cbor:"1,keyasint"`
	// State is from the end of the cycle's walk. Which of its points the cycle drops is decided later.
	State system.State `cbor:"2,keyasint"`
	// Entries divide the user keys among them, in order.
	Entries []Entry `cbor:"3,keyasint"`
}

// ClipEntries returns the parts of the entries that lie in span.
func (s *Summary) ClipEntries(span keyspace.Span) (clipped []Entry) {
	endsAfterStart := func(i int) bool { return s.Entries[i].Span.End == "" || s.Entries[i].Span.End > span.Start }
	for _, entry := range s.Entries[sort.Search(len(s.Entries), endsAfterStart):] {
		if !entry.Span.Overlaps(span) {
			break
		}
		clipped = append(clipped, entry.ClipToSpan(span))
	}
	return clipped
}

func (s *Summary) checkCoverage() error {
	nextKey := keyspace.UserSpan.Start
	for _, entry := range s.Entries {
		if nextKey == "" || entry.Span.Start != nextKey || entry.Span.IsEmpty() {
			return fmt.Errorf("%w: span %s is empty or does not start at key %q", codec.ErrCorrupt, entry.Span, nextKey)
		}
		nextKey = entry.Span.End
	}
	if nextKey != "" {
		return fmt.Errorf("%w: no entry holds key %q", codec.ErrCorrupt, nextKey)
	}
	return nil
}

// DecodeSummary also checks that the entries cover all keys.
func DecodeSummary(data []byte) (*Summary, error) {
	summary := new(Summary)
	if err := decodeRecord(data, summary); err != nil {
		return nil, err
	}
	return summary, summary.checkCoverage()
}

// EncodeContent returns the extent of a range.
func EncodeContent(state *rangestate.State, history LogHistory, uploadedSpans ...keyspace.Span) []byte {
	content := NewContent(state)
	content.History, content.UploadedSpans = history, uploadedSpans
	return encodeRecord(content)
}

func decodeContent(data []byte, span keyspace.Span) (content Content, _ error) {
	if err := decodeRecord(data, &content); err != nil {
		return content, err
	}
	if err := content.Manifest.Validate(keyspace.Span{}); err != nil {
		return content, fmt.Errorf("%w: %w", codec.ErrCorrupt, err)
	}
	return content.ClipToSpan(span), nil
}

func encodeSummary(summary Summary) []byte {
	return encodeVersionedRecord(summary, version.RecoveryPoint)
}

func encodeRecord(value any) []byte { return encodeVersionedRecord(value, firstRecordVersion) }

func encodeVersionedRecord(value any, recordVersion byte) []byte {
	data := slices.Concat([]byte(recordMagic), []byte{recordVersion}, s2.Encode(nil, codec.Marshal(value)))
	return binary.LittleEndian.AppendUint64(data, xxh3.Hash(data))
}

func verifyRecord(data []byte) error {
	end := len(data) - checksumSize
	if end < headerSize || !bytes.HasPrefix(data, []byte(recordMagic)) ||
		binary.LittleEndian.Uint64(data[end:]) != xxh3.Hash(data[:end]) {
		return fmt.Errorf("%w: a recovery point record of %d bytes fails its checksum", codec.ErrCorrupt, len(data))
	}
	return nil
}

func decodeRecord(data []byte, value any) error {
	if err := verifyRecord(data); err != nil {
		return err
	}
	if found := int(data[headerSize-1]); found != firstRecordVersion && found != version.RecoveryPoint {
		return version.CheckFormat("the recovery point", found, version.RecoveryPoint)
	}
	compressed := data[headerSize : len(data)-checksumSize]
	if size, _ := s2.DecodedLen(compressed); size > maxRecordSize {
		return fmt.Errorf("%w: a record of %d bytes exceeds the limit of %d", codec.ErrCorrupt, size, maxRecordSize)
	}
	encoded, err := s2.Decode(nil, compressed)
	if err != nil {
		return fmt.Errorf("%w: decompress a recovery point record: %w", codec.ErrCorrupt, err)
	}
	return codec.Unmarshal(encoded, value)
}
