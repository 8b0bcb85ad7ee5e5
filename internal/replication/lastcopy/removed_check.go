package lastcopy

import (
	"encoding/json"
	"fmt"
	"io"
	"path"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/routing/rangewalk"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/storage/table"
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
			isDue := !removed.isBeingChecked && (isUrgent || !now.Before(removed.nextCheckTime) || removed.nextCheckTime.Sub(now) > maxRemovedCheckDelay)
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

// needsSpaceOfRemovedCopies reports whether the node refuses work for lack of space that its replicas' tables cannot free.
// The space of exports counts as free, since they may hold only a part of a copy.
func (k *Keeper) needsSpaceOfRemovedCopies() bool {
	usage := k.Disk.MeasureUsage()
	usage.RaiseLimit(k.exports.limits.Load().WithoutExports)
	return usage.IsEvictionUrgent() && usage.GetEvictionTarget() > max(usage.EvictableBytes-k.MeasureEvictableBytes(), 0)
}

// checkRemovedCopy deletes the copy if the guard allows that, and otherwise has its damaged objects rebuilt.
func (k *Keeper) checkRemovedCopy(removed *RemovedCopy) {
	result := k.judgeRemovedCopy(removed)
	if result.verdict == nodeapi.EvictionAllowed {
		if len(result.damaged) > 0 {
			k.Logger.Error("deleting the last hot copies of a damaged object for lack of disk space", "range", removed.record.RangeID, "object", k.getObjectName(&result.damaged[0]))
		}
		k.clearDamageReport(removed.record.RangeID)
		k.deleteRemovedCopy(removed)
		return
	}
	removed.retryDelay = min(max(2*removed.retryDelay, k.MaintenanceInterval), maxRemovedCheckDelay)
	for _, damaged := range result.damaged {
		if k.resolveDamage(removed, damaged) {
			removed.retryDelay = 0
		}
	}
	k.removed.mutex.Lock()
	defer k.removed.mutex.Unlock()
	removed.isBeingChecked, removed.isBlocked = false, result.verdict == nodeapi.EvictionBlocked
	removed.nextCheckTime = k.getDeadline(removed.retryDelay)
}

// judgeRemovedCopy checks the objects of which no current member has the copy's writes.
func (k *Keeper) judgeRemovedCopy(removed *RemovedCopy) copyCheckResult {
	// A copy that has failed to rebuild a damaged object is not given up for space.
	needsSpace := func() bool { return removed.firstDamageTime.IsZero() && k.needsSpaceOfRemovedCopies() }
	routes, err := k.listRoutes(removed.record.Span)
	if err != nil && !needsSpace() {
		return copyCheckResult{verdict: nodeapi.EvictionDelayed}
	}
	copies := removed.record.describeCopies()
	var lastCopies []manifest.Run
	if err != nil {
		routes, lastCopies = nil, copies.selectLastCopies(removed.unresolved, nil)
	}
	for _, route := range routes {
		var references []manifest.Reference
		for _, reference := range removed.unresolved {
			references = append(references, manifest.Run{reference}.Clip(route.Descriptor.Span)...)
		}
		// The failure detector does not follow the nodes that share no range with this one.
		remaining := k.queryHeldGenerations(route.Descriptor.ID, route.Descriptor.ListNodes())
		lastCopies = append(lastCopies, copies.selectLastCopies(references, remaining)...)
	}
	if !needsSpace() {
		check := k.startCopyCheck(nodeapi.EvictionByAge, copies, lastCopies)
		for isUrgent := false; !isUrgent; isUrgent = needsSpace() {
			if result, err := check.Wait(k.getDeadline(k.MaintenanceInterval)); err == nil {
				return result
			}
		}
	}
	result, _ := k.startCopyCheck(nodeapi.EvictionUrgent, copies, lastCopies).Wait(time.Time{})
	return result
}

// resolveDamage has the owners of a damaged reference rebuild it from the copy, and exports what they cannot.
// isResolved means that no range references the damaged table there any more.
func (k *Keeper) resolveDamage(removed *RemovedCopy, damaged manifest.Reference) (isResolved bool) {
	var failures []nodeapi.RemovedCopyResponse
	options := rangewalk.Options{Span: damaged.Span, Concurrency: rangeQueryConcurrency, CallTimeout: removedRebuildTimeout}
	request := nodeapi.RemovedCopyRequest{Reference: damaged, NodeID: k.NodeID}
	err := rangewalk.CallAll(k.Router, nodeapi.RebuildFromRemovedCopy, request, options, func(response nodeapi.RemovedCopyResponse) {
		if len(response.UnrebuiltSpans) > 0 {
			failures = append(failures, response)
		}
	})
	if err != nil {
		k.Logger.Warn("cannot have a damaged table rebuilt from a removed replica yet", "object", k.getObjectName(&damaged), "error", err)
		return false
	}
	if len(failures) == 0 {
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
		k.Logger.Error("cannot export the last hot copies of a damaged object", "object", k.getObjectName(&damaged), "error", err)
	}
	return false
}

// measureExportHeadroom returns the size of a further export under which the removed copies make no eviction urgent.
func (k *Keeper) measureExportHeadroom() int64 {
	// The limit must count all earlier exports.
	k.Host.RefreshDiskLimit()
	usage := k.Disk.MeasureUsage()
	return k.exports.limits.Load().WithExports - usage.GetLimitToKeep(k.MeasureEvictableBytes())
}

// exportRemovedCopy writes, once, what the copy has of the keys that a damaged reference still makes visible.
func (k *Keeper) exportRemovedCopy(removed *RemovedCopy, damaged manifest.Reference, failures []nodeapi.RemovedCopyResponse) error {
	name := path.Join(LostWritesDirectory, fmt.Sprintf("object-%s-%d-%08x%s",
		path.Base(k.getObjectName(&damaged)), damaged.Table.Offset, codec.ComputeChecksum([]byte(damaged.Span.String())), writesSuffix))
	if slices.Contains(removed.exportNames, name) {
		return nil
	}
	k.exports.fileMutex.Lock()
	defer k.exports.fileMutex.Unlock()
	if err := k.FS.CreateDirectory(LostWritesDirectory); err != nil {
		return err
	}
	hot := removed.version.AttachDeletions(removed.record.Hot.Deletions).AttachFloors(damaged.GetOldestGenerations())
	err := k.replaceExportFile(name, temporarySuffix, func(output io.Writer) error {
		limited := k.newLimitedWriter(output)
		limited.remainingBytes = min(limited.remainingBytes, k.measureExportHeadroom())
		encoder := json.NewEncoder(limited)
		for _, failure := range failures {
			for _, span := range failure.UnrebuiltSpans {
				entries := failure.Deletions.Filter(hot.NewIterator(span, table.Forward), span, damaged.Table.LastDeletion, table.Forward)
				if err := visitEntries(entries, func(key, value []byte, isDelete bool) error { return encodeWrite(encoder, key, value, isDelete) }); err != nil {
					return err
				}
			}
		}
		return nil
	})
	if err == nil {
		removed.exportNames = append(removed.exportNames, name)
		k.Logger.Error("exported the last hot copies of a damaged object that cannot be rebuilt", "file", name, "reason", failures[0].Reason)
	}
	return err
}
