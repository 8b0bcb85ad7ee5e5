package recoverypoint

import (
	"cmp"
	"encoding/binary"
	"fmt"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/version"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
)

const (
	fingerprintSize = 8
	// defaultSegmentLength is the number of references that a cycle holds in memory. 2.5 PB has 38 million.
	defaultSegmentLength = 1 << 19
)

// objectSet holds the fingerprints of the data objects that a point names. A set without segments is stored as its
// tail alone, in a record of firstRecordVersion, and so is each segment.
type objectSet struct {
	SegmentCount int    `cbor:"1,keyasint"`
	Tail         []byte `cbor:"2,keyasint"`
}

func getObjectSetName(point system.RecoveryPoint) string { return getPartDirectory(point) + "/objects" }

func getSegmentName(point system.RecoveryPoint, index int) string {
	return fmt.Sprintf("%s-%d", getObjectSetName(point), index)
}

func (o objectSet) encode() []byte {
	if o.SegmentCount == 0 {
		return encodeRecord(o.Tail)
	}
	return encodeVersionedRecord(o, version.RecoveryPoint)
}

func decodeObjectSet(data []byte) (set objectSet, err error) {
	if len(data) >= headerSize && data[headerSize-1] == firstRecordVersion {
		err = decodeRecord(data, &set.Tail)
	} else {
		err = decodeRecord(data, &set)
	}
	if err == nil && (set.SegmentCount < 0 || len(set.Tail)%fingerprintSize != 0) {
		err = fmt.Errorf("%w: an object set has %d segments and a tail of %d bytes", codec.ErrCorrupt, set.SegmentCount, len(set.Tail))
	}
	return set, err
}

// GetSegmentLength returns the number of references after which a cycle moves them from memory to the bucket.
func (w *Writer) GetSegmentLength() int {
	return cmp.Or(w.store.SegmentLength, defaultSegmentLength)
}

// GetScratchPrefix returns a prefix for temporary objects. Those that remain are deleted with the point, or by the
// next cycle if the point is never published.
func (w *Writer) GetScratchPrefix() string { return getPartDirectory(w.summary.Point) + "/scratch-" }

// AddObject records that an added range references an object.
func (w *Writer) AddObject(id manifest.ObjectID) {
	set := &w.objectSet
	set.Tail = binary.LittleEndian.AppendUint64(set.Tail, uint64(id.GetFingerprint()))
	if len(set.Tail) == w.GetSegmentLength()*fingerprintSize {
		w.putObject(getSegmentName(w.summary.Point, set.SegmentCount), encodeRecord(set.Tail))
		set.SegmentCount, set.Tail = set.SegmentCount+1, set.Tail[:0]
	}
}

// VisitFingerprints calls visit for each data object that a point names. After an error it has visited only some.
func (s Store) VisitFingerprints(point system.RecoveryPoint, visit func(manifest.Fingerprint)) error {
	segmentCount, err := s.visitTail(getObjectSetName(point), visit)
	for index := 0; index < segmentCount && err == nil; index++ {
		_, err = s.visitTail(getSegmentName(point, index), visit)
	}
	return err
}

func (s Store) visitTail(name string, visit func(manifest.Fingerprint)) (segmentCount int, _ error) {
	data, err := s.readRecord(name, 0, -1)
	if err != nil {
		return 0, err
	}
	set, err := decodeObjectSet(data)
	if err != nil {
		return 0, err
	}
	for packed := set.Tail; len(packed) > 0; packed = packed[fingerprintSize:] {
		visit(manifest.Fingerprint(binary.LittleEndian.Uint64(packed)))
	}
	return set.SegmentCount, nil
}
