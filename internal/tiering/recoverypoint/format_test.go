package recoverypoint

import (
	"errors"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
)

func newSummary(spans ...keyspace.Span) (summary Summary) {
	for _, span := range spans {
		summary.Entries = append(summary.Entries, Entry{Span: span})
	}
	return summary
}

func TestSummaryMustBeIntactAndCoverAllKeys(t *testing.T) {
	left, right := keyspace.Span{Start: keyspace.MinKey, End: "m"}, keyspace.Span{Start: "m"}
	valid := encodeRecord(newSummary(left, right))
	if _, err := DecodeSummary(valid); err != nil {
		t.Fatal(err)
	}
	invalid := [][]byte{
		encodeRecord(newSummary(left)), encodeRecord(newSummary(right)), encodeRecord(newSummary(keyspace.UserSpan, right)),
	}
	for index := range valid {
		flipped := append([]byte(nil), valid...)
		flipped[index] ^= 1
		invalid = append(invalid, flipped, valid[:index])
	}
	for _, data := range invalid {
		if _, err := DecodeSummary(data); !errors.Is(err, codec.ErrCorrupt) {
			t.Fatalf("decoding %x gave error %v, expected corruption", data, err)
		}
	}
}

// The input is used as a whole record, and as the CBOR inside a valid one.
func FuzzDecodeRecord(f *testing.F) {
	f.Add(encodeRecord(newSummary(keyspace.UserSpan)))
	f.Add(codec.Marshal(newSummary(keyspace.UserSpan)))
	f.Add(codec.Marshal(Content{Manifest: manifest.Manifest{Runs: []manifest.Run{{{Span: keyspace.UserSpan}}}}}))
	f.Add(objectSet{SegmentCount: 2, Tail: make([]byte, fingerprintSize)}.encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if cbor.Wellformed(data) == nil {
			data = encodeRecord(cbor.RawMessage(data))
		}
		if set, err := decodeObjectSet(data); err == nil && len(set.Tail)%fingerprintSize != 0 {
			t.Fatalf("the object set has a tail of %d bytes", len(set.Tail))
		}
		span := keyspace.Span{Start: "c", End: "x"}
		if summary, err := DecodeSummary(data); err == nil && len(summary.ClipEntries(span)) == 0 {
			t.Fatalf("the summary %+v has no entry for %s", summary, span)
		}
		if content, err := decodeContent(data, span); err == nil && content.Manifest.Validate(span) != nil {
			t.Fatalf("the decoded manifest %+v is invalid", content.Manifest)
		}
	})
}
