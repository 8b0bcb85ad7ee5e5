package lastcopy

import (
	"math"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/invariant"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/replicarecord"
	"github.com/curlew-grid/tierkv/internal/storage/checkpoint"
	"github.com/curlew-grid/tierkv/internal/storage/deletion"
	"github.com/curlew-grid/tierkv/internal/storage/engine"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
)

// Eviction is a plan to drop uploaded hot tables.
type Eviction struct {
	Span keyspace.Span
	// Cold has the references whose hot copies may be among the tables. Only its runs are used.
	Cold manifest.Manifest
	// Leader is zero if the replica knows none.
	Leader keyspace.NodeID
	// Before and After are the replica's evicted generations.
	Before, After deletion.Map
	// References are the hot tables to drop.
	References []engine.Reference
	// AwaitsComparison is as in Release.
	AwaitsComparison bool
}

// DropsCopies reports whether the hot tables may hold some writes of a cold reference.
func (e *Eviction) DropsCopies(cold *manifest.Reference) bool {
	return e.PreventsRebuild(cold) || slices.ContainsFunc(e.References, func(hot engine.Reference) bool {
		return holdsWritesOf(hot, cold)
	})
}

// PreventsRebuild reports whether the replica has all hot copies of cold before the eviction, but not after it.
func (e *Eviction) PreventsRebuild(cold *manifest.Reference) bool {
	return cold.HasHotCopies(e.Before, deletion.Map{}) && !cold.HasHotCopies(e.After, deletion.Map{})
}

func holdsWritesOf(hot engine.Reference, cold *manifest.Reference) bool {
	return cold.Table.OldestGeneration <= hot.Generation && hot.Generation <= cold.NewestGeneration &&
		hot.Span.Overlaps(cold.Span)
}

// Finding is the state of a cold reference of which an eviction drops copies.
type Finding struct {
	Reference     *manifest.Reference
	State         TableState
	IsRebuildable bool
}

// Inspection is the request of an Inspector.
type Inspection struct {
	Cause     Cause
	Evictions []Eviction
	// FindDamageTime returns when a table was last found damaged. Only a later read proves that it is intact.
	FindDamageTime func(*manifest.Reference) (damageTime time.Time, wasDamaged bool)
}

// Inspector returns the findings of each eviction, and has the damaged tables rebuilt. It is thread-safe.
// It awaits the bucket for CauseAge, and otherwise for a second or two unless the bucket is failing.
type Inspector func(Inspection) (BucketState, [][]Finding)

// Decision is the verdict on one Eviction. Only DropTables takes uploaded tables from a replica.
type Decision struct {
	Verdict Verdict
	// damaged lists the references for which Verdict is not VerdictAllowed because of their damage.
	damaged []manifest.Reference
	// judgedGenerations is Eviction.After.
	judgedGenerations deletion.Map
	// keptTables are those that KeepEvictedTables has found in a stored copy.
	keptTables []engine.Reference
}

// JudgeEvictions returns the decision on each eviction. It blocks as an Inspector does.
func (k *Keeper) JudgeEvictions(cause Cause, evictions []Eviction) []Decision {
	for _, reference := range k.listSnapshotDamage(keyspace.UserSpan) {
		for index := range evictions {
			if eviction := &evictions[index]; eviction.Span.Overlaps(reference.Span) {
				eviction.Cold.Runs = append(slices.Clip(eviction.Cold.Runs), manifest.Run{reference}.Clip(eviction.Span))
			}
		}
	}
	return k.judgeEvictions(cause, evictions)
}

// judgeEvictions considers only the references of Eviction.Cold.
func (k *Keeper) judgeEvictions(cause Cause, evictions []Eviction) []Decision {
	decisions := make([]Decision, len(evictions))
	for index := range evictions {
		decisions[index].judgedGenerations = evictions[index].After
	}
	if k.inspect == nil {
		return decisions
	}
	bucket, findings := k.inspect(Inspection{Cause: cause, Evictions: evictions, FindDamageTime: k.findDamageTime})
	k.recordFindings(findings)
	release := Release{Cause: cause, Bucket: bucket}
	for index := range decisions {
		decision := &decisions[index]
		release.AwaitsComparison = evictions[index].AwaitsComparison
		release.Tables = release.Tables[:0]
		for _, finding := range findings[index] {
			evidence := k.collectEvidence(finding)
			release.Tables = append(release.Tables, evidence)
			if evidence.isDamaged() {
				decision.damaged = append(decision.damaged, *finding.Reference)
			}
		}
		decision.Verdict = JudgeRelease(release)
	}
	return decisions
}

// KeepEvictedTables follows VerdictNeedsCopy. It stores a removed copy with the tables of holder that have writes of
// the damaged references. It changes the verdict if holder must keep them itself.
func (k *Keeper) KeepEvictedTables(holder Replica, decision *Decision) {
	FlushUploadedMemtables(holder)
	decision.Verdict = VerdictBlocked
	capture := holder.CaptureData(nil)
	if capture == nil {
		return
	}
	view := capture.View.IncludeUnverified()
	defer view.Release()
	if (&uploadedView{view, view.State}).hasUploadedMemtable() {
		return
	}
	uploaded := listUploadedTables(view.Hot, view.State)
	record := removedRecord{
		RangeID: view.State.Descriptor.ID, Span: view.State.Descriptor.Span, References: decision.damaged,
		Hot: replicarecord.Hot{
			Deletions:          view.Hot.GetDeletions(),
			EvictedGenerations: view.EvictedGenerations, UnverifiedGenerations: view.UnverifiedGenerations,
		},
	}
	// A rebuild needs all later tables too, which the copy keeps until a rebuild has failed.
	hasRebuildFailed := !slices.ContainsFunc(decision.damaged, func(damaged manifest.Reference) bool {
		return !k.hasRebuildFailed(&damaged)
	})
	mayRebuild := slices.ContainsFunc(decision.damaged, func(damaged manifest.Reference) bool {
		return damaged.HasHotCopies(view.EvictedGenerations, deletion.Map{}) && !k.hasRebuildFailed(&damaged)
	})
	record.Hot.References = selectKeptTables(uploaded, decision.damaged, mayRebuild)
	if hasRebuildFailed && len(record.Hot.References) == len(uploaded) {
		// The eviction would free nothing, and make the keys unreadable.
		return
	}
	if !mayRebuild {
		record.Hot.EvictedGenerations = allGenerations
	}
	decision.Verdict, decision.keptTables = VerdictNeedsCopy, record.Hot.References
	record.References = slices.DeleteFunc(slices.Clone(record.References), func(damaged manifest.Reference) bool {
		return k.hasCopyOf(&damaged, uploaded)
	})
	if len(record.References) == 0 {
		return
	}
	k.Logger.Error("evicting the last hot copies of a damaged object into a removed copy for lack of disk space",
		"range", record.RangeID, "object", k.getObjectName(&record.References[0]))
	k.CommitRemovedCopies(RemovedCopies{k.createRemovedCopy(record)}, func(records []checkpoint.Change) {
		k.Host.CommitRecords(records...)
	})
}

// selectKeptTables returns the tables of uploaded that have writes of damaged, and all later ones if keepsLater is set.
func selectKeptTables(uploaded []engine.Reference, damaged []manifest.Reference, keepsLater bool) []engine.Reference {
	return slices.DeleteFunc(slices.Clone(uploaded), func(hot engine.Reference) bool {
		return !slices.ContainsFunc(damaged, func(cold manifest.Reference) bool {
			// A table of format version 1 may have no NewestGeneration.
			if keepsLater || (cold.NewestGeneration == 0 && cold.Table.OldestGeneration != 0) {
				cold.NewestGeneration = math.MaxUint64
			}
			return holdsWritesOf(hot, &cold)
		})
	})
}

// hasCopyOf reports whether one removed copy has all tables of uploaded that have writes of damaged.
func (k *Keeper) hasCopyOf(damaged *manifest.Reference, uploaded []engine.Reference) bool {
	needed := selectKeptTables(uploaded, []manifest.Reference{*damaged}, false)
	return len(k.removed.selectCopies(func(removed *RemovedCopy) bool {
		return removed.record.hasReference(damaged) && containsTables(removed.record.Hot.References, needed)
	})) > 0
}

// containsTables reports whether kept has each table of needed, with at least its span.
func containsTables(kept, needed []engine.Reference) bool {
	return !slices.ContainsFunc(needed, func(hot engine.Reference) bool {
		return !slices.ContainsFunc(kept, func(candidate engine.Reference) bool {
			return candidate.GetTablePosition() == hot.GetTablePosition() && candidate.Span.ContainsSpan(hot.Span)
		})
	})
}

// AllowsEviction reports whether DropTables may be called.
func (d *Decision) AllowsEviction() bool {
	return d.Verdict == VerdictAllowed || (d.Verdict == VerdictNeedsCopy && d.keptTables != nil)
}

// DropTables removes at most maxCount of the oldest tables of record, and returns their number and bytes.
// It stops at a table that a merge, a backfill or a compaction has added since the decision. It never blocks.
func (d *Decision) DropTables(record *replicarecord.Hot, maxCount int) (count int, byteCount int64) {
	if !d.AllowsEviction() {
		invariant.Fail("I15", "an eviction with verdict %d drops up to %d tables", d.Verdict, maxCount)
	}
	if d.Verdict == VerdictAllowed && len(d.damaged) > 0 {
		invariant.Fail("I15", "an eviction drops the hot copies of the damaged object %s", d.damaged[0].Table.Object)
	}
	for count < maxCount && d.coversTable(record.References[len(record.References)-1-count]) {
		count++
	}
	byteCount = record.DropOldest(count)
	record.UnjudgedDropCount -= count
	return count, byteCount
}

func (d *Decision) coversTable(hot engine.Reference) bool {
	if hot.IsChangeTable() {
		return true
	}
	if !d.judgedGenerations.CoversSpan(hot.Span, deletion.Number(max(hot.Generation, 1)-1)) {
		return false
	}
	if len(d.damaged) == 0 {
		return true
	}
	return containsTables(d.keptTables, selectKeptTables([]engine.Reference{hot}, d.damaged, false))
}
