package backup

import (
	"encoding/binary"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/version"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/storage/table"
)

// newRange returns a range whose one table lies in an object with the given epoch.
func newRange(start, end keyspace.Key, epoch keyspace.GCEpoch) Range {
	span := keyspace.Span{Start: start, End: end}
	stored := manifest.Table{Object: manifest.ObjectID{GCEpoch: epoch}, ObjectSize: 100, Info: table.Info{Size: 100, MetadataSize: 80}}
	return Range{Span: span, Manifest: manifest.Manifest{Runs: []manifest.Run{{{Table: stored, Span: span}}}}, IsManualBoundary: true}
}

func appendChecksum(data []byte) []byte {
	return binary.LittleEndian.AppendUint32(data, codec.ComputeChecksum(data))
}

func TestOverlappingManifestsAreNotMixed(t *testing.T) {
	ranges := removeOverlaps([]Range{newRange("d", "", 4), newRange("b", "c", 2), newRange(keyspace.MinKey, "c", 1), newRange("b", "e", 3), newRange("f", "", 5)})
	expected := []Range{newRange(keyspace.MinKey, "c", 1), newRange("c", "e", 3), newRange("e", "", 4)}
	expected[1].IsManualBoundary, expected[2].IsManualBoundary = false, false
	if !reflect.DeepEqual(ranges, expected) {
		t.Errorf("ranges are %+v, expected %+v", ranges, expected)
	}
}

func TestRangesMustCoverAllKeys(t *testing.T) {
	first, last := newRange(keyspace.MinKey, "b", 1), newRange("b", "", 1)
	for _, ranges := range [][]Range{nil, {first}, {last}, {first, newRange("c", "", 1)}, {first, last, last}} {
		if validateRanges(ranges) == nil {
			t.Errorf("ranges %+v were accepted", ranges)
		}
	}
}

func TestCatalogOfSeveralParts(t *testing.T) {
	ranges, start := []Range{}, keyspace.MinKey
	for index := range maxPartReferenceCount/2 + 10 {
		end := keyspace.Key(fmt.Sprintf("%08d", index))
		ranges, start = append(ranges, newRange(start, end, 1)), end
	}
	ranges = append(ranges, newRange(start, "", 2))
	location := DirectoryLocation(t.TempDir())
	if err := writeContents(location, &Summary{ID: "00000001-0000abcd"}, ranges); err != nil {
		t.Fatal(err)
	}
	if c, err := readContents(location, ""); err != nil || len(c.Parts) != 2 || len(c.objects) != 2 || !reflect.DeepEqual(c.ranges, ranges) {
		t.Fatalf("the catalog does not have the same ranges in 2 parts and 2 objects (error: %v)", err)
	}
}

func TestLongKeysEndAPart(t *testing.T) {
	ranges, start := []Range{}, keyspace.MinKey
	for index := range 2000 {
		end := keyspace.Key(fmt.Sprintf("%04000d", index))
		ranges, start = append(ranges, newRange(start, end, 1)), end
	}
	ranges = append(ranges, newRange(start, "", 1))
	location := DirectoryLocation(t.TempDir())
	if err := writeContents(location, &Summary{ID: "00000001-0000abcd"}, ranges); err != nil {
		t.Fatal(err)
	}
	if c, err := readContents(location, ""); err != nil || len(c.Parts) != 2 || !reflect.DeepEqual(c.ranges, ranges) {
		t.Fatalf("the catalog of 32 MB does not have the same ranges in 2 parts (error: %v)", err)
	}
}

func TestNewerFormatIsNotReportedAsDamage(t *testing.T) {
	location := DirectoryLocation(t.TempDir())
	if err := location.WriteFile("backups/00000001-0000abcd", appendChecksum(append([]byte(fileMagic), version.Backup+1))); err != nil {
		t.Fatal(err)
	}
	if _, err := readContents(location, ""); errors.Is(err, ErrDamaged) || !errors.As(err, new(*version.UnsupportedError)) {
		t.Errorf("error is %v, expected an unsupported version", err)
	}
}

func FuzzDecodeFile(f *testing.F) {
	f.Add(codec.Marshal(Summary{ID: "00000001-0000abcd", Parts: []partInfo{{Size: 1}}}))
	f.Add(codec.Marshal([]Range{newRange(keyspace.MinKey, "b", 1), newRange("b", "", 2)}))
	f.Add(codec.Marshal(catalogRevision{map[string]int64{"backups/00000001-0000abcd": 1}, []keyspace.ClusterID{{1}}}))
	f.Fuzz(func(t *testing.T, content []byte) {
		// The second file has a valid header and checksum, so that the content is decoded.
		for _, data := range [][]byte{content, appendChecksum(slices.Concat([]byte(fileMagic), []byte{version.Backup}, content))} {
			_ = decodeFile(data, new(Summary))
			_ = decodeFile(data, new(catalogRevision))
			var ranges []Range
			if decodeFile(data, &ranges) != nil || validateRanges(ranges) != nil {
				continue
			}
			if err := validateRanges(removeOverlaps(ranges)); err != nil {
				t.Fatalf("valid ranges are invalid after clipping: %v", err)
			}
			for _, o := range listReferencedObjects(ranges) {
				if err := o.verifyContent(make([]byte, min(o.size, 1<<10))); err != nil && !errors.Is(err, codec.ErrCorrupt) {
					t.Fatalf("error %v does not wrap ErrCorrupt", err)
				}
			}
		}
	})
}
