package backup

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/storage/table"
)

// object is a data object, with the tables in it that some ranges refer to.
type object struct {
	id manifest.ObjectID
	// copyID names the object in the location. It differs from id only during Create.
	copyID manifest.ObjectID
	size   int64
	// key is the first key that refers to the object.
	key    keyspace.Key
	tables map[int64]table.Info
	// hasDirectory is false for format version 1.
	hasDirectory bool
	// checksAllTables makes verifyContent require a directory, and include the tables that only other backups may refer to.
	checksAllTables bool
	// pace is set on a node, where verifyContent must give way to requests.
	pace objstore.PaceFunc
	// isSuspected is set if a read failed in an earlier round, and a later manifest still names the object.
	isSuspected bool
}

type pacedReader struct {
	reader io.ReaderAt
	pace   objstore.PaceFunc
}

func (r pacedReader) ReadAt(buffer []byte, offset int64) (int, error) {
	if r.pace != nil {
		r.pace(int64(len(buffer)))
	}
	return r.reader.ReadAt(buffer, offset)
}

// listReferencedObjects returns each object once, in the order of the ranges.
func listReferencedObjects(ranges []Range) (objects []*object) {
	byID := map[manifest.ObjectID]*object{}
	for _, r := range ranges {
		for reference := range r.Manifest.ListReferences() {
			t := &reference.Table
			if byID[t.Object] == nil {
				byID[t.Object] = &object{id: t.Object, copyID: t.Object, size: t.ObjectSize, key: reference.Span.Start, tables: map[int64]table.Info{}}
				objects = append(objects, byID[t.Object])
			}
			byID[t.Object].tables[t.Offset], byID[t.Object].hasDirectory = t.Info, t.DirectorySize > 0
		}
	}
	return objects
}

func sumSizes(objects []*object) (total int64) {
	for _, o := range objects {
		total += o.size
	}
	return total
}

// verifyContent checks every checksum of the referenced tables. Its errors wrap codec.ErrCorrupt.
func (o *object) verifyContent(data []byte) error {
	if int64(len(data)) != o.size {
		return fmt.Errorf("%w: the object has %d bytes, expected %d", codec.ErrCorrupt, len(data), o.size)
	}
	if o.checksAllTables {
		if err := o.verifyUnreferencedContent(data); errors.Is(err, manifest.ErrNoDirectory) {
			return fmt.Errorf("%w: %w", codec.ErrCorrupt, err)
		} else if err != nil {
			return err
		}
	}
	return o.verifyTables(o.tables, data)
}

func (o *object) verifyTables(tables map[int64]table.Info, data []byte) error {
	for _, offset := range slices.Sorted(maps.Keys(tables)) {
		if err := table.VerifyTable(tables[offset], pacedReader{bytes.NewReader(data[min(offset, o.size):]), o.pace}); err != nil {
			return fmt.Errorf("table at offset %d: %w", offset, err)
		}
	}
	return nil
}

// readForRestore returns the object in file name. A backup may hold damage outside the referenced tables, so a body
// with such damage, or without a directory, is accepted once a second read shows that the transfer did not cause it.
func (o *object) readForRestore(location Location, name string) ([]byte, error) {
	for seenChecksums := map[uint32]bool{}; ; {
		data, err := location.ReadFile(name, o.size, o.verifyContent)
		if err != nil {
			return nil, err
		}
		if o.verifyUnreferencedContent(data) == nil {
			return data, nil
		}
		checksum := codec.ComputeChecksum(data)
		if seenChecksums[checksum] {
			return data, nil
		}
		seenChecksums[checksum] = true
		objstore.RecycleBuffer(data)
	}
}

// verifyUnreferencedContent checks the directory and the tables that o.tables lacks.
func (o *object) verifyUnreferencedContent(data []byte) error {
	var referencedSize int64
	for _, info := range o.tables {
		referencedSize += info.Size
	}
	if referencedSize == o.size {
		return nil
	}
	entries, err := manifest.DecodeDirectory(data)
	if err != nil {
		return err
	}
	tables := map[int64]table.Info{}
	for _, entry := range entries {
		if _, isReferenced := o.tables[entry.Offset]; !isReferenced {
			tables[entry.Offset] = entry.Info
		}
	}
	return o.verifyTables(tables, data)
}

// VerifyObject checks every checksum of data, the whole object that holds stored, a table of m.
func VerifyObject(m manifest.Manifest, stored manifest.Table, data []byte) error {
	objects := listReferencedObjects([]Range{{Manifest: m}})
	o := objects[slices.IndexFunc(objects, func(o *object) bool { return o.id == stored.Object })]
	o.checksAllTables = o.hasDirectory
	return o.verifyContent(data)
}
