package lastcopy

import (
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/routing/rangewalk"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
)

const (
	removedCheckConcurrency = 32
	maxRemovedCheckDelay    = 30 * time.Second
	removedRebuildTimeout   = 2 * time.Minute
	// removedExportDelay is how long rebuilds must fail before an export.
	removedExportDelay = 10 * time.Second
)

// runRemovedCopyChecker starts the check of each removed copy that is due.
func (k *Keeper) runRemovedCopyChecker() {
	permits := sched.NewSemaphore(k.Scheduler, removedCheckConcurrency)
	for {
		isUrgent, now, copyCount := k.needsSpaceOfRemovedCopies(), k.Scheduler.Now(), 0
		due := k.removed.selectCopies(func(removed *RemovedCopy) bool {
			copyCount++
			// A delay above the maximum follows a step of the clock.
			delay := removed.nextCheckTime.Sub(now)
			isDue := delay <= 0 || delay > maxRemovedCheckDelay || (isUrgent && !removed.hasDamage)
			isDue = isDue && !removed.isBeingChecked
			removed.isBeingChecked = removed.isBeingChecked || isDue
			return isDue
		})
		for _, removed := range due {
			permits.Acquire(1, time.Time{})
			k.Scheduler.Go(func() {
				defer permits.Release(1)
				k.checkRemovedCopy(removed)
			})
		}
		var deadline time.Time
		if copyCount > 0 {
			deadline = k.getDeadline(k.MaintenanceInterval)
		}
		k.removed.signal.Wait(deadline)
	}
}

// needsSpaceOfRemovedCopies reports whether the node refuses work for lack of space that its replicas' tables cannot
// free. The space of exports counts as free, since they may hold only a part of a copy.
func (k *Keeper) needsSpaceOfRemovedCopies() bool {
	usage := k.Disk.MeasureUsage()
	usage.RaiseLimit(k.exports.limits.Load().WithoutExports)
	replicaBytes := max(usage.EvictableBytes-k.MeasureEvictableBytes(), 0)
	return usage.IsEvictionUrgent() && usage.GetEvictionTarget() > replicaBytes
}

// checkRemovedCopy deletes the copy if JudgeRelease allows that, and otherwise has its damaged objects rebuilt.
func (k *Keeper) checkRemovedCopy(removed *RemovedCopy) {
	decision := k.judgeRemovedCopy(removed)
	if decision.Verdict == VerdictAllowed {
		k.clearDamageReport(removed.record.RangeID)
		k.deleteRemovedCopy(removed, &decision)
		return
	}
	removed.retryDelay = min(max(2*removed.retryDelay, k.MaintenanceInterval), maxRemovedCheckDelay)
	for _, damaged := range decision.damaged {
		if k.resolveDamage(removed, damaged) {
			removed.retryDelay = 0
		}
	}
	k.removed.mutex.Lock()
	defer k.removed.mutex.Unlock()
	removed.isBeingChecked = false
	removed.isBlocked = decision.Verdict == VerdictBlocked
	removed.hasDamage = len(decision.damaged) > 0
	removed.nextCheckTime = k.getDeadline(removed.retryDelay)
}

// judgeRemovedCopy checks the objects of which no current member has the copy's writes.
func (k *Keeper) judgeRemovedCopy(removed *RemovedCopy) Decision {
	copies := removed.record.describeCopies()
	routes, err := listRoutes(k.Router, removed.record.Span)
	var lastCopies []manifest.Run
	if err == nil {
		for _, route := range routes {
			lastCopies = append(lastCopies, k.selectUnheldReferences(removed, &route.Descriptor)...)
		}
	} else if k.needsSpaceOfRemovedCopies() {
		lastCopies = copies.selectLastCopies(removed.unresolved, nil)
	} else {
		return Decision{Verdict: VerdictDelayed}
	}
	if !k.needsSpaceOfRemovedCopies() {
		check := k.startCopyCheck(CauseAge, copies, lastCopies)
		for isUrgent := false; !isUrgent; isUrgent = k.needsSpaceOfRemovedCopies() {
			if decision, err := check.Wait(k.getDeadline(k.MaintenanceInterval)); err == nil {
				return decision
			}
		}
	}
	decision, _ := k.startCopyCheck(CauseUrgent, copies, lastCopies).Wait(time.Time{})
	return decision
}

// selectUnheldReferences returns the copy's unresolved references inside a range for which its members do not suffice.
func (k *Keeper) selectUnheldReferences(removed *RemovedCopy, owner *keyspace.Descriptor) (selected []manifest.Run) {
	// The failure detector does not follow the nodes that share no range with this one.
	remaining := k.queryHeldGenerations(owner.ID, owner.ListNodes())
	_, isMember := owner.FindReplicaOnNode(k.NodeID)
	var references, damaged []manifest.Reference
	for _, reference := range removed.unresolved {
		// Each member keeps its own copy of a damaged table, so that one lost disk loses nothing.
		if isMember && k.collectEvidence(Finding{Reference: &reference}).WasDamaged {
			damaged = append(damaged, manifest.Run{reference}.Clip(owner.Span)...)
		} else {
			references = append(references, manifest.Run{reference}.Clip(owner.Span)...)
		}
	}
	selected = removed.record.describeCopies().selectLastCopies(references, remaining)
	for _, reference := range damaged {
		selected = append(selected, manifest.Run{reference})
	}
	return selected
}

// resolveDamage has the owners of a damaged reference rebuild it from the copy, and exports what they cannot.
// isResolved means that no range or snapshot references the damaged table there any more.
func (k *Keeper) resolveDamage(removed *RemovedCopy, damaged manifest.Reference) (isResolved bool) {
	failures, err := k.requestRebuild(damaged)
	if err != nil {
		k.Logger.Warn("cannot have a damaged table rebuilt from a removed copy yet",
			"object", k.getObjectName(&damaged), "error", err)
		if k.hasRebuildFailed(&damaged) {
			k.reportDamage(removed.record.RangeID, &damaged)
		}
		return false
	}
	if len(failures) == 0 && !k.isNeededBySnapshot(&damaged) {
		var unresolved []manifest.Reference
		for _, reference := range removed.unresolved {
			if reference.Table == damaged.Table {
				unresolved = append(unresolved, manifest.Run{reference}.CutSpan(damaged.Span)...)
			} else {
				unresolved = append(unresolved, reference)
			}
		}
		removed.unresolved = unresolved
		return true
	}
	k.reportDamage(removed.record.RangeID, &damaged)
	if removed.firstDamageTime.IsZero() {
		removed.firstDamageTime = k.Scheduler.Now()
	}
	if k.Scheduler.Now().Sub(removed.firstDamageTime).Abs() < removedExportDelay {
		return false
	}
	if err := k.exportRemovedCopy(removed, damaged, failures); err != nil {
		k.Logger.Error("cannot export the last hot copies of a damaged object",
			"object", k.getObjectName(&damaged), "error", err)
	}
	return false
}

// requestRebuild returns the responses of the ranges that still reference the damaged table afterwards.
func (k *Keeper) requestRebuild(damaged manifest.Reference) (failures []nodeapi.RemovedCopyResponse, err error) {
	options := rangewalk.Options{
		Span: damaged.Span, Concurrency: rangeQueryConcurrency, CallTimeout: removedRebuildTimeout,
	}
	collectFailure := func(response nodeapi.RemovedCopyResponse) {
		if len(response.UnrebuiltSpans) > 0 {
			failures = append(failures, response)
		}
	}
	request := nodeapi.RemovedCopyRequest{Reference: damaged, NodeID: k.NodeID}
	err = rangewalk.CallAll(k.Router, nodeapi.RebuildFromRemovedCopy, request, options, collectFailure)
	return failures, err
}
