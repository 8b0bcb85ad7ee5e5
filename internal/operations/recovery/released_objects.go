package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"maps"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/operations/backup"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/tiering/recoverypoint"
)

func listObjects(m manifest.Manifest) map[manifest.ObjectID]bool {
	objects := map[manifest.ObjectID]bool{}
	for reference := range m.ListReferences() {
		objects[reference.Table.Object] = true
	}
	return objects
}

// listReleasedObjects returns the objects of cold that the cycle of epoch may be about to delete. The range lacked them
// at the entry of point, and could have gained them since only through a recovery (I8).
func listReleasedObjects(
	cold manifest.Manifest, applied *rangestate.State, epoch keyspace.GCEpoch, point recoverypoint.Content,
) map[manifest.ObjectID]bool {
	// A rebuild raises the epoch, and a span recovery the last deletion number.
	isLaterThanPoint := cmp.Or(
		cmp.Compare(applied.GCEpoch, epoch),
		cmp.Compare(applied.Manifest.Deletions.GetLast(), point.Manifest.Deletions.GetLast())) > 0
	if isLaterThanPoint {
		return nil
	}
	objects, isPinned := listObjects(cold), listObjects(point.Manifest)
	maps.DeleteFunc(objects, func(id manifest.ObjectID, _ bool) bool { return isPinned[id] || id.GCEpoch+1 >= epoch })
	return objects
}

// copyReleasedObjects returns the manifest of from with a copy of each released object. No cycle deletes a copy, since
// it has the current epoch and no range answers for its keys.
func (s *service) copyReleasedObjects(from sources, span keyspace.Span, isReleased map[manifest.ObjectID]bool) (manifest.Manifest, error) {
	// The clipped manifest has its own references.
	cold, copyIDs := from.cold.Manifest.Clip(span), map[manifest.ObjectID]manifest.ObjectID{}
	for reference := range cold.ListReferences() {
		id := reference.Table.Object
		if !isReleased[id] {
			continue
		}
		if _, isCopied := copyIDs[id]; !isCopied {
			data, err := s.readWholeObject(from.cold.Manifest, reference.Table)
			if errors.Is(err, objstore.ErrNotFound) && !from.isStored {
				// Reads of its keys fail, and revive no value (I5).
				continue
			}
			copyIDs[id] = manifest.NewObjectID(s.Host.GetSystemState().GCEpoch, s.Scheduler.Random())
			if err == nil {
				err = s.Objects.PutVerified(objstore.PriorityUpload, s.GetObjectName(copyIDs[id]), data, s.getDeadline())
			}
			if err != nil {
				return cold, fmt.Errorf("copy object %s, which may await deletion: %w", id, err)
			}
		}
		reference.Table.Object = copyIDs[id]
	}
	return cold, nil
}

// readWholeObject returns the stored bytes of the object that holds stored, a table of cold. They fail verification only
// if the bucket's checksum proves that the transfer was intact: a copy then preserves the undamaged blocks.
func (s *service) readWholeObject(cold manifest.Manifest, stored manifest.Table) (body []byte, _ error) {
	name := s.GetObjectName(stored.Object)
	_, err := s.Objects.Read(objstore.ReadRequest{
		Priority: objstore.PriorityRead, Name: name, Length: -1,
	}, func(data []byte) error {
		body = data
		return backup.VerifyObject(cold, stored, data)
	}, s.getDeadline())
	if !errors.Is(err, codec.ErrCorrupt) {
		return body, err
	}
	attributes, attributesErr := s.Objects.GetAttributes(objstore.PriorityRead, name, s.getDeadline())
	if attributesErr == nil && (!attributes.HasChecksum || attributes.ContradictsBody(body)) {
		return nil, fmt.Errorf("%w; restore the object or, to recover without it, save it and delete it", err)
	}
	return body, attributesErr
}
