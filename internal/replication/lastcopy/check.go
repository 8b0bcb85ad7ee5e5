package lastcopy

import (
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/storage/deletion"
	"github.com/curlew-grid/tierkv/internal/storage/engine"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
)

// damageReportLifetime exceeds the time between two checks of a removed copy.
const damageReportLifetime = 3 * maxRemovedCheckDelay / 2

// hotCopies describes the uploaded tables of a replica that leaves its range, or has left it.
type hotCopies struct {
	span            keyspace.Span
	tables          []engine.Reference
	evicted, floors deletion.Map
}

// heldGenerations gives each key the generations above Evicted and up to Uploaded. The zero value holds none.
type heldGenerations struct {
	Evicted deletion.Map `cbor:"1,keyasint,omitzero"`
	// Uploaded is lower on a replica that lags, which may get a snapshot without the later tables.
	Uploaded deletion.Map `cbor:"2,keyasint,omitzero"`
}

func (h heldGenerations) hasReached(span keyspace.Span, generation keyspace.Generation) bool {
	return h.Uploaded.CoversSpan(span, deletion.Number(max(generation, 1)-1))
}

func (h heldGenerations) hasTable(hot engine.Reference) bool {
	return h.hasReached(hot.Span, hot.Generation) && h.Evicted.FindMax(hot.Span) < deletion.Number(hot.Generation)
}

// damageReport names a damaged object for which this node has recently kept the hot copies of a range.
type damageReport struct {
	rangeID    keyspace.RangeID
	objectName string
	time       time.Time
}

// queryHeldGenerations returns those of the range's replica on each node, or none if the node does not answer.
func (k *Keeper) queryHeldGenerations(rangeID keyspace.RangeID, nodeIDs []keyspace.NodeID) []heldGenerations {
	held, deadline := make([]heldGenerations, len(nodeIDs)), k.getDeadline(callTimeout/2)
	_ = sched.RunParallel(k.Scheduler, len(nodeIDs), len(nodeIDs), func(index int) error {
		generations, err := router.CallNode(k.Router, getHeldGenerationsMethod, nodeIDs[index], rangeID, deadline)
		if err == nil {
			held[index] = generations
		}
		return nil
	})
	return held
}

// selectLastCopies returns, as one run each, the references that no remaining replica can rebuild, if c can or has
// writes of them that all of those lack.
func (c hotCopies) selectLastCopies(references []manifest.Reference, remaining []heldGenerations) []manifest.Run {
	lastTables := Eviction{References: slices.DeleteFunc(slices.Clone(c.tables), func(hot engine.Reference) bool {
		return slices.ContainsFunc(remaining, func(held heldGenerations) bool { return held.hasTable(hot) })
	})}
	var selected []manifest.Run
	for _, reference := range references {
		canRebuild := func(held heldGenerations) bool {
			newest := max(reference.Table.OldestGeneration, reference.NewestGeneration)
			return held.hasReached(reference.Span, newest) && reference.CanBeRebuilt(held.Evicted, c.floors)
		}
		if slices.ContainsFunc(remaining, canRebuild) {
			continue
		}
		if reference.CanBeRebuilt(c.evicted, c.floors) || lastTables.DropsCopies(&reference) {
			selected = append(selected, manifest.Run{reference})
		}
	}
	return selected
}

// startCopyCheck decides, on a new task, whether copies may be dropped as far as lastCopies are concerned.
func (k *Keeper) startCopyCheck(cause Cause, copies hotCopies, lastCopies []manifest.Run) *sched.Future[Decision] {
	future := sched.NewFuture[Decision](k.Scheduler)
	if len(lastCopies) == 0 {
		future.Resolve(Decision{Verdict: VerdictAllowed}, nil)
		return future
	}
	eviction := Eviction{
		Span: copies.span, Cold: manifest.Manifest{Runs: lastCopies},
		Before: copies.evicted, After: allGenerations, References: copies.tables,
	}
	k.Scheduler.Go(func() { future.Resolve(k.judgeEvictions(cause, []Eviction{eviction})[0], nil) })
	return future
}

func (k *Keeper) getObjectName(reference *manifest.Reference) string {
	id := reference.Table.Object
	return id.GetName(k.Host.GetSystemState().GetObjectCluster(id.GCEpoch))
}

func (k *Keeper) reportDamage(rangeID keyspace.RangeID, damaged *manifest.Reference) {
	k.damageReport.Store(&damageReport{rangeID, k.getObjectName(damaged), k.Scheduler.Now()})
}

func (k *Keeper) clearDamageReport(rangeID keyspace.RangeID) {
	if report := k.damageReport.Load(); report != nil && report.rangeID == rangeID {
		k.damageReport.CompareAndSwap(report, nil)
	}
}

// getUnrebuiltObject returns the value of nodeapi.NodeLoad.UnrebuiltObject.
func (k *Keeper) getUnrebuiltObject() string {
	report := k.damageReport.Load()
	if report != nil && k.Scheduler.Now().Sub(report.time).Abs() < damageReportLifetime {
		return report.objectName
	}
	return ""
}
