package lastcopy

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/snapshotmeta"
	"github.com/curlew-grid/tierkv/internal/base/version"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/storage/checkpoint"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
)

// A node remembers each cold table that is damaged and of which it has hot copies. Otherwise a bucket outage, in which
// disk pressure evicts without a check, would drop those copies.

const (
	// damagePrefix begins the key of a damageRecord.
	damagePrefix = "damaged-"
	// repairTimeout is how long disk pressure waits for the repair of a table. A full follower may need the space to
	// learn that the table was replaced.
	repairTimeout = 30 * time.Second
	// damagePruneInterval is the time between two searches for records that nothing references any more.
	damagePruneInterval = 10 * time.Minute
)

// reportRebuildMethod tells a member of a range the result of the rebuild of a damaged table.
var reportRebuildMethod = kv.NewCommand[RebuildReport, kv.Empty](
	"node.report_rebuild", kv.ForNodes, kv.AuditName,
	kv.NoFence("a check of the table or the next cycle's report corrects a delayed one"), kv.MetadataMemory)

// RebuildReport is the result of a rebuild that has asked all live replicas.
type RebuildReport struct {
	Reference manifest.Reference `cbor:"1,keyasint"`
	// SnapshotID is zero unless the rebuild was for a named snapshot.
	SnapshotID snapshotmeta.ID `cbor:"2,keyasint,omitempty"`
	IsRebuilt  bool            `cbor:"3,keyasint,omitempty"`
}

// ReportRebuild sends report to the members of the ranges in its reference's span. One that misses it finds the damage
// by its own check, or in the system state.
func ReportRebuild(r *router.Router, report RebuildReport) {
	// After an error, routes has those of the ranges that answered.
	routes, _ := listRoutes(r, report.Reference.Span)
	var nodeIDs []keyspace.NodeID
	for _, route := range routes {
		nodeIDs = append(nodeIDs, route.Descriptor.ListNodes()...)
	}
	slices.Sort(nodeIDs)
	nodeIDs = slices.Compact(nodeIDs)
	deadline := r.GetScheduler().Now().Add(callTimeout / 2)
	_ = sched.RunParallel(r.GetScheduler(), len(nodeIDs), len(nodeIDs), func(index int) error {
		_, _ = router.CallNode(r, reportRebuildMethod, nodeIDs[index], report, deadline)
		return nil
	})
}

// tableID names a cold table, which several references can share.
type tableID struct {
	object manifest.ObjectID
	offset int64
}

func getTableID(reference *manifest.Reference) tableID {
	return tableID{reference.Table.Object, reference.Table.Offset}
}

func (id tableID) formatKey() string {
	return fmt.Sprintf("%s%s-%d", damagePrefix, id.object, id.offset)
}

// damageRecord is stored from cluster version 6.
type damageRecord struct {
	// Reference is any reference to the table. Its span encloses those that were found damaged.
	Reference        manifest.Reference `cbor:"1,keyasint"`
	HasRebuildFailed bool               `cbor:"2,keyasint,omitempty"`
	// SnapshotIDs name the snapshots for which no replica could rebuild the table.
	SnapshotIDs []snapshotmeta.ID `cbor:"3,keyasint,omitempty"`
	// firstTime and lastTime are those at which this process found the damage. They are zero after a restart.
	firstTime, lastTime time.Time
}

type damageRegistry struct {
	// commitMutex orders the changes of the stored records.
	commitMutex *sched.Mutex
	mutex       sync.Mutex
	byTable     map[tableID]damageRecord
	// isPruning is set while runDamagePruner runs.
	isPruning bool
}

func (d *damageRegistry) loadRecords(records map[string][]byte) error {
	for key, value := range records {
		if !strings.HasPrefix(key, damagePrefix) {
			continue
		}
		var record damageRecord
		if err := codec.Unmarshal(value, &record); err != nil {
			return fmt.Errorf("checkpoint record %q: %w", key, err)
		}
		d.byTable[getTableID(&record.Reference)] = record
	}
	return nil
}

// findRecord returns false if the damage is only in other keys of the table.
func (d *damageRegistry) findRecord(reference *manifest.Reference) (damageRecord, bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	record, isFound := d.byTable[getTableID(reference)]
	return record, isFound && record.Reference.Span.Overlaps(reference.Span)
}

// selectRecords calls isSelected under the mutex, and sorts the result.
func (d *damageRegistry) selectRecords(isSelected func(*damageRecord) bool) (selected []damageRecord) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, record := range d.byTable {
		if isSelected(&record) {
			selected = append(selected, record)
		}
	}
	slices.SortFunc(selected, func(a, b damageRecord) int {
		left, right := &a.Reference.Table, &b.Reference.Table
		return cmp.Or(left.Object.Compare(right.Object), cmp.Compare(left.Offset, right.Offset))
	})
	return selected
}

// editDamage calls edit with the record of each of references, or with an empty one, and then stores the changes.
// edit returns false to delete the record.
func (k *Keeper) editDamage(references []manifest.Reference, edit func(*damageRecord, *manifest.Reference) bool) {
	if len(references) == 0 {
		return
	}
	k.damage.commitMutex.Lock()
	defer k.damage.commitMutex.Unlock()
	var changes []checkpoint.Change
	k.damage.mutex.Lock()
	for index := range references {
		id := getTableID(&references[index])
		record, wasKnown := k.damage.byTable[id]
		var previous []byte
		if wasKnown {
			previous = codec.Marshal(&record)
		}
		change := checkpoint.Change{Key: id.formatKey()}
		if edit(&record, &references[index]) {
			k.damage.byTable[id] = record
			change.Value = codec.Marshal(&record)
		} else {
			delete(k.damage.byTable, id)
		}
		if !bytes.Equal(previous, change.Value) {
			changes = append(changes, change)
		}
	}
	k.damage.mutex.Unlock()
	if len(changes) > 0 && k.ActiveVersion.Supports(version.Cluster6) {
		k.Host.CommitRecords(changes...)
	}
	k.startDamagePruner()
}

// addReference records that reference was found damaged at now.
func (r *damageRecord) addReference(reference *manifest.Reference, now time.Time) {
	if r.Reference.Table != reference.Table {
		r.Reference, r.firstTime = *reference, now
	}
	r.Reference.Span, r.lastTime = r.Reference.Span.Enclose(reference.Span), now
}

// recordFindings remembers the damaged tables, and forgets those that are intact again.
func (k *Keeper) recordFindings(findings [][]Finding) {
	var damaged, intact []manifest.Reference
	for _, ofEviction := range findings {
		for _, finding := range ofEviction {
			_, wasDamaged := k.damage.findRecord(finding.Reference)
			if finding.State == TableDamaged {
				damaged = append(damaged, *finding.Reference)
			} else if wasDamaged && finding.State == TableIntact {
				intact = append(intact, *finding.Reference)
			}
		}
	}
	// A table can be corrupt outside the span of an intact reference.
	k.editDamage(intact, func(record *damageRecord, reference *manifest.Reference) bool {
		return record.Reference.Table == reference.Table && !reference.Span.ContainsSpan(record.Reference.Span)
	})
	now := k.Scheduler.Now()
	k.editDamage(damaged, func(record *damageRecord, reference *manifest.Reference) bool {
		record.addReference(reference, now)
		return true
	})
}

func (k *Keeper) serveRebuildReport(report RebuildReport) (kv.Empty, error) {
	_, wasDamaged := k.damage.findRecord(&report.Reference)
	if !wasDamaged && (report.IsRebuilt || !k.hasHotCopies(&report.Reference)) {
		return kv.Empty{}, nil
	}
	now := k.Scheduler.Now()
	references := []manifest.Reference{report.Reference}
	k.editDamage(references, func(record *damageRecord, reference *manifest.Reference) bool {
		record.addReference(reference, now)
		isReported := func(id snapshotmeta.ID) bool { return id == report.SnapshotID }
		record.SnapshotIDs = slices.DeleteFunc(slices.Clone(record.SnapshotIDs), isReported)
		// A rebuild that an outage has interrupted can still succeed.
		if !report.IsRebuilt && k.isBucketHealthy() {
			record.HasRebuildFailed = true
		}
		if !report.IsRebuilt && report.SnapshotID != 0 {
			record.SnapshotIDs = append(record.SnapshotIDs, report.SnapshotID)
		}
		return true
	})
	return kv.Empty{}, nil
}

// hasHotCopies reports whether a local replica may have writes of cold.
func (k *Keeper) hasHotCopies(cold *manifest.Reference) bool {
	return slices.ContainsFunc(k.Host.ListOverlapping(cold.Span), func(holder Replica) bool {
		status, hasData := holder.GetStatus()
		// The writes of a recent upload may still be in a memtable.
		return hasData && (status.MemtableBytes > 0 ||
			len(selectKeptTables(status.Hot.Version.GetReferences(), []manifest.Reference{*cold}, false)) > 0)
	})
}

// findDamageTime is Inspection.FindDamageTime.
func (k *Keeper) findDamageTime(reference *manifest.Reference) (time.Time, bool) {
	record, wasDamaged := k.damage.findRecord(reference)
	return record.lastTime, wasDamaged || k.Host.GetSystemState().BucketDamage.IncludesTable(&reference.Table)
}

func (k *Keeper) hasRebuildFailed(reference *manifest.Reference) bool {
	record, wasDamaged := k.damage.findRecord(reference)
	return wasDamaged && record.HasRebuildFailed
}

func (k *Keeper) isNeededBySnapshot(reference *manifest.Reference) bool {
	record, wasDamaged := k.damage.findRecord(reference)
	return wasDamaged && record.isNeededBySnapshot(k.Host.GetSystemState())
}

func (k *Keeper) collectEvidence(finding Finding) TableEvidence {
	evidence := TableEvidence{State: finding.State, IsRebuildable: finding.IsRebuildable}
	if record, wasDamaged := k.damage.findRecord(finding.Reference); wasDamaged {
		evidence.WasDamaged = true
		evidence.IsRepairOverdue = k.Scheduler.Now().Sub(record.firstTime).Abs() > repairTimeout
		return evidence
	}
	state := k.Host.GetSystemState()
	if state.BucketDamage.IncludesTable(&finding.Reference.Table) {
		evidence.WasDamaged = true
		evidence.IsRepairOverdue = true
		return evidence
	}
	// The cycle has found the objects missing, so an object that exists was restored.
	cycle := &state.BucketFindings
	if cycle.LostObjectCount > 0 && finding.State == TableUnchecked {
		evidence.WasDamaged = slices.Contains(cycle.LostObjects, finding.Reference.Table.Object) ||
			k.getObjectName(finding.Reference) == cycle.FirstLostObject
		evidence.IsRepairOverdue = evidence.WasDamaged
		evidence.MayBeLost = cycle.LostObjectCount > max(len(cycle.LostObjects), 1)
	}
	return evidence
}

// isNeededBySnapshot reports whether a published snapshot still references the table.
func (r *damageRecord) isNeededBySnapshot(state *system.State) bool {
	return slices.ContainsFunc(r.SnapshotIDs, func(id snapshotmeta.ID) bool {
		_, isPublished := state.Snapshots.FindByID(id)
		return isPublished
	})
}

// listSnapshotDamage returns the parts inside span of the damaged tables that snapshots need. No range's manifest need
// have them.
func (k *Keeper) listSnapshotDamage(span keyspace.Span) (references []manifest.Reference) {
	state := k.Host.GetSystemState()
	for _, record := range k.damage.selectRecords(func(record *damageRecord) bool {
		return record.isNeededBySnapshot(state) && record.Reference.Span.Overlaps(span)
	}) {
		references = append(references, manifest.Run{record.Reference}.Clip(span)...)
	}
	return references
}

func (k *Keeper) startDamagePruner() {
	k.damage.mutex.Lock()
	defer k.damage.mutex.Unlock()
	if len(k.damage.byTable) > 0 && !k.damage.isPruning {
		k.damage.isPruning = true
		k.Scheduler.Go(k.runDamagePruner)
	}
}

// runDamagePruner deletes, once, the old records of the tables that no replica, removed copy or snapshot references.
func (k *Keeper) runDamagePruner() {
	k.Scheduler.Sleep(damagePruneInterval)
	isReferenced := map[tableID]bool{}
	// A copy is added before its replica is destroyed, so this order misses none.
	for _, holder := range k.Host.SelectReplicas(mayHaveUploadedData) {
		if status, hasData := holder.GetStatus(); hasData {
			for reference := range status.State.Manifest.ListReferences() {
				isReferenced[getTableID(reference)] = true
			}
		}
	}
	for _, removed := range k.removed.selectCopies(func(*RemovedCopy) bool { return true }) {
		for index := range removed.record.References {
			isReferenced[getTableID(&removed.record.References[index])] = true
		}
	}
	state, now := k.Host.GetSystemState(), k.Scheduler.Now()
	// A lagging replica may not have applied the commit of a recently damaged table.
	isNeeded := func(record *damageRecord, reference *manifest.Reference) bool {
		return isReferenced[getTableID(reference)] || record.isNeededBySnapshot(state) ||
			now.Sub(record.lastTime).Abs() < damagePruneInterval
	}
	var references []manifest.Reference
	for _, record := range k.damage.selectRecords(func(r *damageRecord) bool { return !isNeeded(r, &r.Reference) }) {
		references = append(references, record.Reference)
	}
	k.editDamage(references, isNeeded)
	k.damage.mutex.Lock()
	k.damage.isPruning = false
	k.damage.mutex.Unlock()
	k.startDamagePruner()
}
