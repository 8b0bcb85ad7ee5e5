package system

import (
	"slices"

	"github.com/curlew-grid/tierkv/internal/storage/manifest"
)

// BucketDamage is what any node has found wrong with the bucket, also between two collection cycles. It is replicated
// for the nodes that were down at that time, have restarted since, or get a replica later (I15).
type BucketDamage struct {
	// Objects lists the first MaxListedObjectCount objects with a table that no live replica could rebuild.
	Objects []DamagedObject `cbor:"1,keyasint,omitempty"`
	// ExpiringObject is the name of an object that a lifecycle rule will delete, if any.
	ExpiringObject string `cbor:"2,keyasint,omitempty"`
}

// DamagedObject names one table of an object, or all of them.
type DamagedObject struct {
	ID          manifest.ObjectID `cbor:"1,keyasint"`
	TableOffset int64             `cbor:"2,keyasint,omitempty"`
	// HasSeveralTables is set from the second damaged table on. Thousands of ranges can share an object, and each
	// change goes to every node.
	HasSeveralTables bool `cbor:"3,keyasint,omitempty"`
}

// IncludesTable reports whether table may be damaged.
func (o DamagedObject) IncludesTable(table *manifest.Table) bool {
	return o.ID == table.Object && (o.HasSeveralTables || o.TableOffset == table.Offset)
}

// IncludesTable reports whether table may be damaged.
func (d *BucketDamage) IncludesTable(table *manifest.Table) bool {
	return slices.ContainsFunc(d.Objects, func(object DamagedObject) bool { return object.IncludesTable(table) })
}

// CanAddTable reports whether ChangeBucketDamage.AddedTable would have an effect.
func (d *BucketDamage) CanAddTable(table *manifest.Table) bool {
	hasRoom := len(d.Objects) < MaxListedObjectCount || d.findObject(table.Object) >= 0
	return hasRoom && !d.IncludesTable(table)
}

func (d *BucketDamage) findObject(id manifest.ObjectID) int {
	return slices.IndexFunc(d.Objects, func(object DamagedObject) bool { return object.ID == id })
}

// ChangeBucketDamage edits State.BucketDamage.
type ChangeBucketDamage struct {
	AddedTable *manifest.Table `cbor:"1,keyasint,omitempty"`
	// RemovedObjects must equal the entries, so one that has gained a table since its check stays.
	RemovedObjects []DamagedObject `cbor:"2,keyasint,omitempty"`
	ExpiringObject *string         `cbor:"3,keyasint,omitzero"`
}

func (s *State) changeBucketDamage(change *ChangeBucketDamage) {
	previous, damage := s.BucketDamage, &s.BucketDamage
	damage.Objects = nil
	for _, object := range previous.Objects {
		if !slices.Contains(change.RemovedObjects, object) {
			damage.Objects = append(damage.Objects, object)
		}
	}
	if table := change.AddedTable; table != nil && damage.CanAddTable(table) {
		if index := damage.findObject(table.Object); index >= 0 {
			damage.Objects[index].HasSeveralTables = true
		} else {
			damage.Objects = append(damage.Objects, DamagedObject{ID: table.Object, TableOffset: table.Offset})
		}
	}
	if change.ExpiringObject != nil {
		damage.ExpiringObject = *change.ExpiringObject
	}
	if !slices.Equal(damage.Objects, previous.Objects) || damage.ExpiringObject != previous.ExpiringObject {
		s.Version++
	}
}

// HasDamagedObjects reports whether the disk of a node that is down may hold the last copies of some keys.
func (s *State) HasDamagedObjects() bool {
	return s.BucketFindings.LostObjectCount > 0 || len(s.BucketDamage.Objects) > 0
}
