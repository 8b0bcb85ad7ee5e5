package multiraft

import (
	"encoding/json"
	"fmt"
	"io"
	"path"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/kv"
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
func (m *Manager) runRemovedCopyChecker() {
	permits := sched.NewSemaphore(m.Scheduler, removedCheckConcurrency)
	for {
		isUrgent, now, copyCount := m.needsSpaceOfRemovedCopies(), m.Scheduler.Now(), 0
		due := m.removed.selectCopies(func(removed *removedCopy) bool {
			copyCount++
			isDue := !removed.isBeingChecked && (isUrgent || !now.Before(removed.nextCheckTime) || removed.nextCheckTime.Sub(now) > maxRemovedCheckDelay)
			removed.isBeingChecked = removed.isBeingChecked || isDue
			return isDue
		})
		for _, removed := range due {
			permits.Acquire(1, time.Time{})
			m.Scheduler.Go(func() {
				defer permits.Release(1)
				m.checkRemovedCopy(removed)
			})
		}
		var deadline time.Time
		if copyCount > 0 {
			deadline = m.getDeadline(m.Tuning.MaintenanceInterval)
		}
		m.removed.signal.Wait(deadline)
	}
}

// needsSpaceOfRemovedCopies reports whether the node refuses work for lack of space that its replicas' tables cannot free.
// The space of exports counts as free, since they may hold only a part of a copy.
func (m *Manager) needsSpaceOfRemovedCopies() bool {
	usage := m.disk.MeasureUsage()
	usage.RaiseLimit(m.exports.limitWithoutExports.Load())
	return usage.IsEvictionUrgent() && usage.GetEvictionTarget() > max(usage.EvictableBytes-m.removed.measureEvictableBytes(), 0)
}

// checkRemovedCopy deletes the copy if the guard allows that, and otherwise has its damaged objects rebuilt.
func (m *Manager) checkRemovedCopy(removed *removedCopy) {
	result := m.judgeRemovedCopy(removed)
	if result.verdict == nodeapi.EvictionAllowed {
		if len(result.damaged) > 0 {
			m.Logger.Error("deleting the last hot copies of a damaged object for lack of disk space", "range", removed.RangeID, "object", m.getObjectName(&result.damaged[0]))
		}
		m.clearDamageReport(removed.RangeID)
		m.deleteRemovedCopy(removed)
		return
	}
	removed.retryDelay = min(max(2*removed.retryDelay, m.Tuning.MaintenanceInterval), maxRemovedCheckDelay)
	for _, damaged := range result.damaged {
		if m.resolveDamage(removed, damaged) {
			removed.retryDelay = 0
		}
	}
	m.removed.mutex.Lock()
	defer m.removed.mutex.Unlock()
	removed.isBeingChecked, removed.isBlocked = false, result.verdict == nodeapi.EvictionBlocked
	removed.nextCheckTime = m.getDeadline(removed.retryDelay)
}

// judgeRemovedCopy checks the objects of which no current member has the copy's writes.
func (m *Manager) judgeRemovedCopy(removed *removedCopy) copyCheckResult {
	// A copy that has failed to rebuild a damaged object is not given up for space.
	needsSpace := func() bool { return removed.firstDamageTime.IsZero() && m.needsSpaceOfRemovedCopies() }
	var routes []kv.Route
	options := rangewalk.Options{Span: removed.Span, Concurrency: maxOwnerQueryCount, CallTimeout: stepTimeout}
	err := rangewalk.CallAll(m.Router, nodeapi.DescribeRange, kv.Empty{}, options, func(route kv.Route) { routes = append(routes, route) })
	if err != nil && !needsSpace() {
		return copyCheckResult{verdict: nodeapi.EvictionDelayed}
	}
	copies := removed.describeCopies()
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
		remaining := m.queryHeldGenerations(route.Descriptor.ID, route.Descriptor.ListNodes())
		lastCopies = append(lastCopies, copies.selectLastCopies(references, remaining)...)
	}
	if !needsSpace() {
		check := m.startCopyCheck(nodeapi.EvictionByAge, copies, lastCopies)
		for isUrgent := false; !isUrgent; isUrgent = needsSpace() {
			if result, err := check.Wait(m.getDeadline(m.Tuning.MaintenanceInterval)); err == nil {
				return result
			}
		}
	}
	result, _ := m.startCopyCheck(nodeapi.EvictionUrgent, copies, lastCopies).Wait(time.Time{})
	return result
}

// resolveDamage has the owners of a damaged reference rebuild it from the copy, and exports what they cannot.
// isResolved means that no range references the damaged table there any more.
func (m *Manager) resolveDamage(removed *removedCopy, damaged manifest.Reference) (isResolved bool) {
	var failures []nodeapi.RemovedCopyResponse
	options := rangewalk.Options{Span: damaged.Span, Concurrency: maxOwnerQueryCount, CallTimeout: removedRebuildTimeout}
	request := nodeapi.RemovedCopyRequest{Reference: damaged, NodeID: m.NodeID}
	err := rangewalk.CallAll(m.Router, nodeapi.RebuildFromRemovedCopy, request, options, func(response nodeapi.RemovedCopyResponse) {
		if len(response.UnrebuiltSpans) > 0 {
			failures = append(failures, response)
		}
	})
	if err != nil {
		m.Logger.Warn("cannot have a damaged table rebuilt from a removed replica yet", "object", m.getObjectName(&damaged), "error", err)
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
	m.reportDamage(removed.RangeID, &damaged)
	if removed.firstDamageTime.IsZero() {
		removed.firstDamageTime = m.Scheduler.Now()
	}
	if m.Scheduler.Now().Sub(removed.firstDamageTime).Abs() < removedExportDelay {
		return false
	}
	if err := m.exportRemovedCopy(removed, damaged, failures); err != nil {
		m.Logger.Error("cannot export the last hot copies of a damaged object", "object", m.getObjectName(&damaged), "error", err)
	}
	return false
}

// measureExportHeadroom returns the size of a further export under which the removed copies make no eviction urgent.
func (m *Manager) measureExportHeadroom() int64 {
	// The limit must count all earlier exports.
	_, _ = m.refreshDiskLimit()
	usage := m.disk.MeasureUsage()
	return m.exports.limitWithExports.Load() - usage.GetLimitToKeep(m.removed.measureEvictableBytes())
}

// exportRemovedCopy writes, once, what the copy has of the keys that a damaged reference still makes visible.
func (m *Manager) exportRemovedCopy(removed *removedCopy, damaged manifest.Reference, failures []nodeapi.RemovedCopyResponse) error {
	name := path.Join(LostWritesDirectory, fmt.Sprintf("object-%s-%d-%08x%s",
		path.Base(m.getObjectName(&damaged)), damaged.Table.Offset, codec.ComputeChecksum([]byte(damaged.Span.String())), writesSuffix))
	if slices.Contains(removed.exportNames, name) {
		return nil
	}
	m.exports.fileMutex.Lock()
	defer m.exports.fileMutex.Unlock()
	if err := m.FS.CreateDirectory(LostWritesDirectory); err != nil {
		return err
	}
	hot := removed.version.AttachDeletions(removed.Hot.Deletions).AttachFloors(damaged.GetOldestGenerations())
	err := m.replaceExportFile(name, temporarySuffix, func(output io.Writer) error {
		limited := m.newLimitedWriter(output)
		limited.remainingBytes = min(limited.remainingBytes, m.measureExportHeadroom())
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
		m.Logger.Error("exported the last hot copies of a damaged object that cannot be rebuilt", "file", name, "reason", failures[0].Reason)
	}
	return err
}
