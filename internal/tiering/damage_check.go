package tiering

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/storage/table"
)

// checkExtentBytes is the most that a check reads with one request.
const checkExtentBytes = 4 << 20

// CheckReference reads from the bucket, and verifies, the metadata of a reference's table and every block in its span. Damage is a *DamageError.
func CheckReference(services *nodeapi.Services, reference manifest.Reference, timeout time.Duration) error {
	reader := tableReader{services, reference, objstore.PriorityCollection, timeout}
	info := reference.Table.Info
	if info.Size <= checkExtentBytes/4 {
		_, err := reader.readExtent(0, info.Size, func(data []byte) error { return table.InMemory(data).Verify(info) })
		return err
	}
	var metadata table.Metadata
	_, err := reader.readExtent(info.GetMetadataOffset(), info.MetadataSize, func(data []byte) (err error) {
		metadata, err = table.ParseMetadata(info, data)
		return err
	})
	if err != nil {
		return err
	}
	cursor := metadata.NewCursor(reference.Span, table.Forward)
	for blocks := cursor.PeekBlocks(0, checkExtentBytes); len(blocks) > 0; blocks = cursor.PeekBlocks(0, checkExtentBytes) {
		data, err := reader.readChunk(blocks)
		if err != nil {
			return err
		}
		objstore.RecycleBuffer(data)
		cursor.SkipBlocks(len(blocks))
	}
	return cursor.GetError()
}

// FindDamagedReferences is CheckReference for references to one object. It reads neighbouring small tables with one request.
func FindDamagedReferences(services *nodeapi.Services, references []manifest.Reference, timeout time.Duration) (damaged []manifest.Reference, _ error) {
	isIntact := map[manifest.Table]bool{}
	for remaining := references; ; {
		extents := planExtents(remaining, 4*checkExtentBytes)
		if len(extents) == 0 {
			break
		}
		for _, e := range extents {
			suspects, err := findSuspectTables(services, e, timeout)
			if err != nil {
				return nil, err
			}
			for _, t := range e.tables {
				isIntact[t] = true
			}
			for _, t := range suspects {
				isIntact[t] = false
			}
		}
		remaining = slices.DeleteFunc(slices.Clone(remaining), func(r manifest.Reference) bool { _, isRead := isIntact[r.Table]; return isRead })
	}
	return confirmDamage(services, slices.DeleteFunc(slices.Clone(references), func(r manifest.Reference) bool { return isIntact[r.Table] }), timeout)
}

// FindDamagedOffsets verifies all tables in the object of sample, with concurrency requests at a time, and returns the
// offsets of the damaged ones in ascending order. It fails unless the object has a directory that lists sample.
func FindDamagedOffsets(services *nodeapi.Services, sample manifest.Table, concurrency int, timeout time.Duration) ([]int64, error) {
	extents, err := planObjectExtents(services, sample, timeout)
	if err != nil {
		return nil, err
	}
	offsets := make([][]int64, len(extents))
	err = sched.RunParallel(services.Scheduler, len(extents), concurrency, func(index int) (err error) {
		suspects := extents[index].tables
		if extents[index].end-extents[index].start <= checkExtentBytes {
			if suspects, err = findSuspectTables(services, extents[index], timeout); err != nil {
				return err
			}
		}
		references := make([]manifest.Reference, len(suspects))
		for i := range suspects {
			references[i].Table = suspects[i]
		}
		damaged, err := confirmDamage(services, references, timeout)
		for i := range damaged {
			offsets[index] = append(offsets[index], damaged[i].Table.Offset)
		}
		return err
	})
	return slices.Concat(offsets...), err
}

// planObjectExtents covers all tables in the object of sample. An extent above checkExtentBytes holds one table.
func planObjectExtents(services *nodeapi.Services, sample manifest.Table, timeout time.Duration) (extents []extent, _ error) {
	name, offset := services.GetObjectName(sample.Object), sample.GetTablesSize()
	if offset <= 0 || sample.DirectorySize <= 0 || sample.DirectorySize > checkExtentBytes {
		return nil, fmt.Errorf("object %s of %d bytes has a directory of %d bytes, expected 1 to %d", name, sample.ObjectSize, sample.DirectorySize, checkExtentBytes)
	}
	var entries []manifest.DirectoryEntry
	reader := tableReader{services, manifest.Reference{Table: sample}, objstore.PriorityCollection, timeout}
	_, err := reader.readExtent(offset-sample.Offset, sample.DirectorySize, func(data []byte) (err error) {
		entries, err = manifest.DecodeDirectoryAt(data, offset)
		return err
	})
	if err != nil {
		return nil, err
	}
	// Another object under this name would pass its own checksums.
	if !slices.ContainsFunc(entries, func(e manifest.DirectoryEntry) bool { return e.Offset == sample.Offset && e.Info == sample.Info }) {
		return nil, fmt.Errorf("the directory of object %s lacks the table at offset %d", name, sample.Offset)
	}
	for _, entry := range entries {
		end := entry.Offset + entry.Info.Size
		if len(extents) == 0 || end-extents[len(extents)-1].start > checkExtentBytes {
			extents = append(extents, extent{start: entry.Offset})
		}
		last := &extents[len(extents)-1]
		last.end, last.tables = end, append(last.tables, manifest.Table{Object: sample.Object, Offset: entry.Offset, Info: entry.Info})
	}
	return extents, nil
}

// findSuspectTables reads an extent once, and returns its tables that fail their checksums.
func findSuspectTables(services *nodeapi.Services, e extent, timeout time.Duration) (suspects []manifest.Table, _ error) {
	name := services.GetObjectName(e.tables[0].Object)
	request := objstore.ReadRequest{Priority: objstore.PriorityCollection, Name: name, Offset: e.start, Length: e.end - e.start}
	body, err := services.Objects.ReadParts(request, services.Scheduler.Now().Add(timeout))
	if err != nil && !objstore.IsDamage(err) {
		return nil, err
	}
	defer body.Recycle()
	yielder := services.Scheduler.NewYielder()
	for _, t := range e.tables {
		yielder.YieldIfDue()
		if _, err := e.getTable(body, t); err != nil {
			suspects = append(suspects, t)
		}
	}
	return suspects, nil
}

// confirmDamage returns the references that fail CheckReference, which tells a corrupt transfer from a corrupt object.
func confirmDamage(services *nodeapi.Services, references []manifest.Reference, timeout time.Duration) (damaged []manifest.Reference, _ error) {
	for _, reference := range references {
		err := CheckReference(services, reference, timeout)
		if _, isDamage := errors.AsType[*DamageError](err); isDamage {
			damaged = append(damaged, reference)
		} else if err != nil {
			return nil, err
		}
	}
	return damaged, nil
}

// CheckObject examines the attributes of the object behind a reference. It returns a *DamageError if the object is
// truncated, even after the table, and an *objstore.ExpirationError if a lifecycle rule will delete it.
func CheckObject(services *nodeapi.Services, reference manifest.Reference, timeout time.Duration) error {
	name := services.GetObjectName(reference.Table.Object)
	attributes, err := services.Objects.GetAttributes(objstore.PriorityCollection, name, services.Scheduler.Now().Add(timeout))
	if err == nil && attributes.Size < reference.Table.ObjectSize {
		err = fmt.Errorf("%w: it has %d bytes, expected %d", objstore.ErrTruncated, attributes.Size, reference.Table.ObjectSize)
	}
	if objstore.IsDamage(err) {
		return &DamageError{Reference: reference, ObjectName: name, Cause: err}
	} else if err != nil {
		return err
	}
	return attributes.CheckExpiration(name)
}
