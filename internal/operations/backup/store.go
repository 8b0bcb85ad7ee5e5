package backup

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
)

// confirmationCount is how often each chunk must be read the same again before its object, and not the transfer, counts as damaged.
const confirmationCount = 3

// An object is read in chunks whose responses fit a node's pooled buffers, chunkConcurrency at a time.
const (
	readChunkSize    = 1<<20 - 4<<10
	chunkConcurrency = 4
)

// storeObjects gives the location an intact copy of each object, or records the object in damages.
func (c *creator) storeObjects(objects []*object) error {
	objects = slices.DeleteFunc(objects, func(o *object) bool {
		// Another span may have needed other tables of the object in an earlier round.
		checked, checkedCount := c.checkedTables[o.id], len(c.checkedTables[o.id])
		maps.Copy(o.tables, checked)
		return len(o.tables) == checkedCount
	})
	for _, o := range objects {
		o.copyID = c.isBeingDeleted.chooseCopyID(o.id)
	}
	if err := c.correctStoredSizes(objects); err != nil {
		return err
	}
	// The first pass also repairs earlier backups. The second accepts damage in the tables that this one does not need.
	for _, checksAllTables := range []bool{true, false} {
		for _, o := range objects {
			o.checksAllTables = checksAllTables && o.hasDirectory
			delete(c.damages, o.id)
		}
		missing, err := c.selectMissingObjects(c.copyOnNodes(slices.Clone(objects)))
		if err == nil {
			err = c.copyObjects(missing)
		}
		if err != nil {
			return err
		}
		objects = slices.DeleteFunc(objects, func(o *object) bool {
			if c.damages[o.id] == nil {
				c.checkedTables[o.id], c.storedSizes[o.copyID.String()] = o.tables, o.size
			}
			// A second pass cannot help an object that neither the bucket nor the location has.
			return c.damages[o.id] == nil || errors.Is(c.damages[o.id], objstore.ErrNotFound) && !c.isStored(o)
		})
		if len(objects) == 0 {
			break
		}
	}
	return nil
}

// correctStoredSizes checks the listed objects that no read will check, since a listing may show deleted files.
func (c *creator) correctStoredSizes(objects []*object) error {
	if !c.ShouldTrustStoredObjects {
		return nil
	}
	listed := slices.DeleteFunc(slices.Clone(objects), func(o *object) bool { return !c.isStored(o) })
	sizes, err := c.summary.getObjectSizes(c.Location, listed)
	for _, o := range listed {
		c.storedSizes[o.copyID.String()] = sizes[o.copyID.String()]
	}
	return err
}

func (c *creator) isStored(o *object) bool { return c.storedSizes[o.copyID.String()] == o.size }

// copyOnNodes returns the objects that are left to this process.
func (c *creator) copyOnNodes(objects []*object) []*object {
	if c.ShouldTrustStoredObjects {
		objects = slices.DeleteFunc(objects, c.isStored)
	}
	return c.delegateObjects(newNodePool(c.router, nil), c.nodeCount, objects, func(o *object) directRequest {
		return directRequest{
			ProofName: c.summary.getMarkerName(), Object: o.id, CopyID: o.copyID, IsStored: c.isStored(o), ChecksAllTables: o.checksAllTables,
		}
	})
}

// selectMissingObjects returns the objects of which the location has no intact copy.
func (c *creator) selectMissingObjects(objects []*object) ([]*object, error) {
	stored := slices.DeleteFunc(slices.Clone(objects), func(o *object) bool { return !c.isStored(o) })
	damages, err := c.checkObjects(c.summary, stored)
	if err != nil {
		return nil, err
	}
	isIntact := map[manifest.ObjectID]bool{}
	for index, o := range stored {
		isIntact[o.id] = damages[index] == nil
	}
	return slices.DeleteFunc(objects, func(o *object) bool { return isIntact[o.id] }), nil
}

// copyObjects copies each object, or records it in damages.
func (c *creator) copyObjects(objects []*object) error {
	damages := make([]error, len(objects))
	err := c.processObjects("copying objects", objects, func(index int) error {
		o := objects[index]
		data, err := c.fetchVerifiedObject(o)
		if objstore.IsDamage(err) {
			damages[index] = err
			return nil
		} else if err != nil {
			return fmt.Errorf("read object %s from the cluster: %w", o.id, err)
		}
		name := getObjectName(c.summary.ClusterID, o)
		if err := c.Location.WriteFile(name, data); err != nil {
			return describeFileError(name, err)
		}
		c.recordCopy(o)
		return nil
	})
	if err != nil {
		return err
	}
	for index, o := range objects {
		if damages[index] != nil {
			c.damages[o.id] = damages[index]
		}
	}
	return nil
}

// fetchVerifiedObject repairs bad transfers chunk by chunk, since every read of a large object may have one somewhere.
func (c *creator) fetchVerifiedObject(o *object) ([]byte, error) {
	data := make([]byte, o.size)
	chunks := slices.Collect(slices.Chunk(data, readChunkSize))
	var hasFailed atomic.Bool
	for round := 0; ; round++ {
		err := sched.RunParallel(c.scheduler, len(chunks), chunkConcurrency, func(index int) error {
			for chunk := chunks[index]; !hasFailed.Load(); {
				fetched, err := c.fetchChunk(o, int64(index)*readChunkSize, int64(len(chunk)))
				if err != nil {
					hasFailed.Store(true)
					return err
				}
				isSettled := round == 0 || bytes.Equal(chunk, fetched)
				if copy(chunk, fetched); isSettled {
					break
				}
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
		if err := o.verifyContent(data); err == nil || round == confirmationCount {
			return data, err
		}
	}
}

func (c *creator) fetchChunk(o *object, offset, length int64) ([]byte, error) {
	response, err := c.requestChunk(o.key, readRequest{Object: o.id, Offset: offset, Length: length, SkipsAbsenceConfirmation: !o.isSuspected})
	switch {
	case err != nil:
		return nil, err
	case response.Damage != "":
		return nil, fmt.Errorf("%w at its full size: %s", objstore.ErrNotFound, response.Damage)
	case int64(len(response.Data)) != length:
		return nil, fmt.Errorf("a node returned %d bytes at offset %d, expected %d", len(response.Data), offset, length)
	}
	return response.Data, nil
}
