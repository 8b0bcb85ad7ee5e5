package multiraft

import (
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/bytepool"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/admission"
	"github.com/curlew-grid/tierkv/internal/replication/hotlist"
	"github.com/curlew-grid/tierkv/internal/replication/lastcopy"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/replicarecord"
	"github.com/curlew-grid/tierkv/internal/storage/deletion"
	"github.com/curlew-grid/tierkv/internal/storage/engine"
)

const evictTimeout = 5 * time.Second

// retentionWindow holds the creation times, in Unix nanoseconds, of the tables that stay. The zero value keeps none.
// It has an end because a table from a clock that was years ahead would keep all newer ones too.
type retentionWindow struct{ start, end int64 }

func (w retentionWindow) isExpired(createdAt int64) bool {
	return createdAt <= w.start || createdAt > w.end
}

// leaderAgeShift makes a full disk keep a leader's uploaded tables eight times as long as a follower's. Only leaders
// serve reads, and a follower needs just the recent data in order to take over (journal/eviction.md).
const leaderAgeShift = 3

// retentionWindows holds the window of followers, and that of all other replicas.
type retentionWindows struct{ follower, leader retentionWindow }

func (s *hostedReplica) isFollower() bool {
	return s.route.Leader != 0 && s.route.Leader != s.worker.manager.NodeID
}

func (w retentionWindows) selectWindow(s *hostedReplica) retentionWindow {
	if s.isFollower() {
		return w.follower
	}
	return w.leader
}

// countExpired returns how many of the oldest references state allows to be evicted and were created outside window.
func countExpired(references []engine.Reference, state *rangestate.State, window retentionWindow) int {
	start := len(references)
	for start > 0 && window.isExpired(references[start-1].CreatedAt) {
		start--
	}
	return hotlist.CountEvictable(references[start:], state)
}

// runEvictor evicts uploaded tables by age and by disk use, and measures the backlog.
// On an idle node it also empties the caches in memory.
func (m *Manager) runEvictor() {
	var idle nodeapi.ScanPacer
	var isEvictingByAge atomic.Bool
	for {
		if !m.evictionSignal.Wait(m.getDeadline(m.Tuning.MaintenanceInterval)) && idle.ShouldSkip(m) {
			continue
		}
		if m.CountSkippableScans() > 0 {
			m.releaseIdleMemory()
		}
		now, retention := m.Scheduler.Now().UnixNano(), int64(m.System.GetSystemState().Settings.HotRetention)
		window := retentionWindow{start: now - retention, end: now + min(retention, math.MaxInt64-now)}
		usage, hasExpired := m.measureTierUsage(window)
		diskUsage, hasBlock := m.disk.MeasureUsage(), false
		if byteCount := diskUsage.GetEvictionTarget(); byteCount > 0 && usage.evictableSince != math.MaxInt64 {
			cause := lastcopy.CauseDiskPressure
			if diskUsage.IsEvictionUrgent() {
				cause = lastcopy.CauseUrgent
			}
			result := m.evictExpired(m.narrowWindow(window, now, byteCount), cause)
			usage.evictableBytes, hasBlock = usage.evictableBytes-result.evictedBytes, result.hasBlock
		} else if hasExpired && !isEvictingByAge.Swap(true) {
			// The decision waits for the bucket, which must not delay an eviction for disk space.
			m.Scheduler.Go(func() {
				defer isEvictingByAge.Store(false)
				m.evictExpired(retentionWindows{window, window}, lastcopy.CauseAge)
			})
		}
		m.updateRewriteThreshold(usage.deferredDeletions)
		m.pendingBytes.Store(usage.pendingBytes)
		m.maxRunCount.Store(usage.runCount)
		// Tables that a full disk keeps from being evicted do not matter here, since writes are refused then anyway.
		m.disk.SetTierUsage(usage.backlogBytes, max(usage.evictableBytes-m.measureBlockedBytes(hasBlock), 0)+m.lastCopies.MeasureEvictableBytes())
		// Workers signal after every batch while the disk is above the threshold, even if nothing is evictable,
		// and freed extents leave the allocated bytes only a moment later.
		m.Scheduler.Sleep(m.Tuning.MaintenanceInterval / 5)
	}
}

func (m *Manager) evictExpired(windows retentionWindows, cause lastcopy.Cause) evictionResult {
	return m.evictTables(windows, cause, func(s *hostedReplica) bool {
		return s.blockedWindow != nil || s.usage.hasExpired(windows.selectWindow(s))
	})
}

// narrowWindow returns the parts of window outside which evictable tables hold byteCount bytes.
func (m *Manager) narrowWindow(window retentionWindow, now, byteCount int64) retentionWindows {
	// The tables of one flush share their creation time.
	bytesByAge := map[int64]int64{}
	canEvict := func(s *hostedReplica) bool {
		return s.usage.evictableSince != math.MaxInt64 && s.blockedWindow == nil
	}
	m.visitSelectedReplicas(canEvict, func(s *hostedReplica) {
		references := s.replica.GetHot().Version.GetReferences()
		// A table goes only with all older ones, whose creation times may be later if they came from another clock.
		createdAt := int64(math.MinInt64)
		for _, reference := range slices.Backward(references[len(references)-s.countEvictable():]) {
			createdAt = max(createdAt, reference.CreatedAt)
			age := now - createdAt
			if !s.isFollower() {
				age >>= leaderAgeShift
			}
			bytesByAge[age] += reference.Bytes
		}
	})
	for _, age := range slices.Backward(slices.Sorted(maps.Keys(bytesByAge))) {
		if byteCount -= bytesByAge[age]; byteCount <= 0 {
			return retentionWindows{
				follower: retentionWindow{max(window.start, now-age), window.end},
				leader:   retentionWindow{max(window.start, now-age<<leaderAgeShift), window.end},
			}
		}
	}
	return retentionWindows{}
}

var evictionPool bytepool.Sized[lastcopy.Eviction]

type evictionResult struct {
	evictedBytes  int64
	hasReachedAll bool
	// hasBlock is set if an eviction by disk pressure is blocked.
	hasBlock bool
}

// evictionPlan is what a replica's eviction was computed from, and the decision on it.
type evictionPlan struct {
	candidate flushCandidate
	state     *rangestate.State
	window    retentionWindow
	// needsCheckpoint is set if no checkpoint records one of the uploads yet. Only the durable state counts (I2).
	needsCheckpoint bool
	decision        *lastcopy.Decision
}

// planEvictions returns a plan and an eviction for each selected replica with uploaded tables outside windows.
func (m *Manager) planEvictions(
	windows retentionWindows, cause lastcopy.Cause, isSelected func(s *hostedReplica) bool,
) (plans []evictionPlan, evictions []lastcopy.Eviction) {
	m.visitSelectedReplicas(isSelected, func(s *hostedReplica) {
		state, hot := s.replica.GetState(), s.replica.GetHot()
		if state == nil {
			return
		}
		references, window := hot.Version.GetReferences(), windows.selectWindow(s)
		if cause.IsDiskPressure() && s.blockedWindow != nil {
			// narrowWindow has left the replica out.
			window, s.blockedWindow = *s.blockedWindow, nil
		}
		count := countExpired(references, state, window)
		if count == 0 {
			return
		}
		record := replicarecord.NewHot(hot.Version, hot.EvictedGenerations)
		record.DropOldest(count)
		evictions = evictionPool.Append(evictions, lastcopy.Eviction{
			Span: state.Descriptor.Span, Cold: state.Manifest, Leader: s.route.Leader,
			Before: hot.EvictedGenerations, After: record.EvictedGenerations,
			References: references[len(references)-count:], AwaitsComparison: hot.AwaitsComparison(),
		})
		plans = append(plans, evictionPlan{
			candidate: newFlushCandidate(s), state: state, window: window,
			needsCheckpoint: countExpired(references, s.durableState, window) < count,
		})
	})
	return plans, evictions
}

// evictTables evicts the tables outside windows in the replicas that have data and that isSelected accepts.
func (m *Manager) evictTables(
	windows retentionWindows, cause lastcopy.Cause, isSelected func(s *hostedReplica) bool,
) evictionResult {
	plans, evictions := m.planEvictions(windows, cause, isSelected)
	decisions := m.lastCopies.JudgeEvictions(cause, evictions)
	evictionPool.ClearAndRecycle(evictions)
	result := evictionResult{hasReachedAll: true}
	var candidates, staleCandidates []flushCandidate
	allowedPlans := map[*hostedReplica]*evictionPlan{}
	for index := range plans {
		plan, s := &plans[index], plans[index].candidate.hostedReplica
		plan.decision = &decisions[index]
		if plan.decision.Verdict == lastcopy.VerdictNeedsCopy {
			m.lastCopies.KeepEvictedTables(s, plan.decision)
		}
		if plan.decision.Verdict == lastcopy.VerdictBlocked && cause.IsDiskPressure() {
			result.hasBlock = true
			s.worker.runLocked(func() { s.blockedWindow = new(plan.window) })
		}
		if plan.decision.AllowsEviction() {
			candidates, allowedPlans[s] = append(candidates, plan.candidate), plan
		} else {
			result.hasReachedAll = false
		}
		if plan.needsCheckpoint {
			staleCandidates = append(staleCandidates, plan.candidate)
		}
	}
	for chunk := range slices.Chunk(listCandidateReplicas(m.sortCandidates(staleCandidates)), maxFlushReplicaCount) {
		locked, busy := tryAcquireCheckpointLocks(chunk)
		err := m.flushLockedReplicas(locked, m.Admission.NewPacer(admission.Flush))
		if err != nil {
			m.requestOverflowFlush(selectUploadedReplicas(locked)...)
		}
		result.hasReachedAll = result.hasReachedAll && err == nil && len(busy) == 0
	}
	dropTables := func(s *hostedReplica, record *replicarecord.Hot) bool {
		// The decision does not cover the uploads that were committed after the plan.
		plan := allowedPlans[s]
		maxCount := min(countExpired(record.References, s.durableState, plan.window),
			countExpired(record.References, plan.state, plan.window))
		count, byteCount := plan.decision.DropTables(record, maxCount)
		result.evictedBytes += byteCount
		result.hasReachedAll = result.hasReachedAll && count == maxCount
		return count > 0
	}
	busy := m.editHotLists(listCandidateReplicas(m.sortCandidates(candidates)), dropTables)
	m.metrics.evictedBytes.Add(float64(result.evictedBytes))
	result.hasReachedAll = result.hasReachedAll && len(busy) == 0
	return result
}

func (m *Manager) evictSpan(request nodeapi.EvictRequest) (kv.Empty, error) {
	isSelected := func(s *hostedReplica) bool {
		return s.route.Descriptor.ID != 0 && s.route.Descriptor.Span.Overlaps(request.Span)
	}
	var hostedReplicas []*hostedReplica
	hasApplied := m.waitUntil(evictTimeout, func() bool {
		hasApplied := true
		hostedReplicas = hostedReplicas[:0]
		m.visitReplicas(func(s *hostedReplica) {
			if index, isListed := request.AppliedIndexes[s.rangeID]; isListed && s.replica.GetApplied().Index < index {
				hasApplied = false
			}
			if isSelected(s) {
				hostedReplicas = append(hostedReplicas, s)
			}
		})
		return hasApplied
	})
	if !hasApplied {
		return kv.Empty{}, kv.NewError(kv.StatusRetry, "node %d has not applied the uploads of %s", m.NodeID, request.Span)
	}
	if err := m.flushReplicas(m.Scheduler.NewYielder(), hostedReplicas...); err != nil {
		m.requestOverflowFlush(hostedReplicas...)
		return kv.Empty{}, kv.NewError(kv.StatusRetry, "%v", err)
	}
	isEvicted := func() bool {
		return m.evictTables(retentionWindows{}, lastcopy.CauseRequest, isSelected).hasReachedAll
	}
	if !m.waitUntil(evictTimeout, isEvicted) {
		return kv.Empty{}, kv.NewError(kv.StatusRetry, "replicas of %s on node %d are busy, or their objects are not confirmed yet; `tierkv verify` names any that is damaged", request.Span, m.NodeID)
	}
	for _, s := range hostedReplicas {
		if state := s.getState(); state != nil {
			m.getRangeReader().DropCachedBlocks(state.Manifest)
		}
	}
	return kv.Empty{}, nil
}

// tierUsage is what the evictor needs to know of a replica.
type tierUsage struct {
	// pendingBytes is the sealed part of backlogBytes on a leader, and zero elsewhere.
	backlogBytes, pendingBytes, evictableBytes int64
	runCount                                   int64
	// deferredDeletions is as in replica.DeletionSizes.
	deferredDeletions deletion.Size
	// evictableSince is the creation time of the table that would be evicted first, or math.MaxInt64 if none is evictable.
	evictableSince int64
	evictableCount int
	// state and hot are what the evictable tables were computed from.
	state *rangestate.State
	hot   *engine.Version
}

func (u *tierUsage) hasExpired(window retentionWindow) bool {
	return u.evictableSince <= window.start || u.evictableSince != math.MaxInt64 && window.isExpired(u.evictableSince)
}

// countEvictable returns how many of the oldest hot references are uploaded.
func (s *hostedReplica) countEvictable() int {
	state, hot := s.replica.GetState(), s.replica.GetHot().Version
	if s.usage.state == state && s.usage.hot == hot {
		return s.usage.evictableCount
	}
	return countExpired(hot.GetReferences(), state, retentionWindow{})
}

func (s *hostedReplica) refreshUsage() {
	s.setScanFlag(scanUsage, false)
	state, hot := s.replica.GetState(), s.replica.GetHot().Version
	if state == nil {
		s.usage = tierUsage{evictableSince: math.MaxInt64}
		return
	}
	if s.usage.state != state || s.usage.hot != hot {
		s.usage = tierUsage{evictableSince: math.MaxInt64, runCount: int64(len(state.Manifest.Runs)), state: state, hot: hot}
		references := hot.GetReferences()
		if evictable := references[len(references)-hotlist.CountEvictable(references, state):]; len(evictable) > 0 {
			s.usage.evictableBytes, s.usage.evictableSince = engine.SumBytes(evictable), evictable[len(evictable)-1].CreatedAt
			s.usage.evictableCount = len(evictable)
		}
	}
	s.usage.deferredDeletions = s.replica.MeasureDeletions().SumDeferred()
	usage := s.replica.GetUsage()
	if s.usage.backlogBytes, s.usage.pendingBytes = usage.OpenBytes+usage.SealedBytes, 0; s.replica.IsLeader() {
		s.usage.pendingBytes = usage.SealedBytes
	}
}

// measureTierUsage brings every hosted replica's usage up to date, and returns the sums of the bytes and the extremes of the other fields.
func (m *Manager) measureTierUsage(window retentionWindow) (total tierUsage, hasExpired bool) {
	total = tierUsage{evictableSince: math.MaxInt64}
	addUsage := func(usage *tierUsage) {
		hasExpired = hasExpired || usage.hasExpired(window)
		total.backlogBytes += usage.backlogBytes
		total.deferredDeletions = total.deferredDeletions.Add(usage.deferredDeletions)
		total.pendingBytes += usage.pendingBytes
		total.evictableBytes += usage.evictableBytes
		total.runCount, total.evictableSince = max(total.runCount, usage.runCount), min(total.evictableSince, usage.evictableSince)
	}
	m.visitPrefetchedReplicas(prefetchUsage, func(s *hostedReplica) bool {
		if !s.needsScan(scanUsage) {
			addUsage(&s.usage)
		}
		return s.needsScan(scanUsage)
	}, func(s *hostedReplica) {
		s.refreshUsage()
		addUsage(&s.usage)
	})
	return total, hasExpired
}

// measureBlockedBytes returns the uploaded bytes that disk pressure cannot evict until the bucket recovers or an operator acts.
// They take the space of the backlog, so that writes are refused at its limit (P5) instead of waiting for an eviction.
// hasBlock is set if an eviction by disk pressure has just been blocked.
func (m *Manager) measureBlockedBytes(hasBlock bool) (byteCount int64) {
	// All uncompared tables will be blocked, which the backlog limit must show from the start of an outage.
	blocksUncompared := m.lastCopies.CountUnverifiedReplicas() > 0 && m.IsBucketHealthy != nil && !m.IsBucketHealthy()
	if !hasBlock && !blocksUncompared {
		return 0
	}
	m.visitSelectedReplicas(func(s *hostedReplica) bool { return s.usage.evictableBytes > 0 }, func(s *hostedReplica) {
		if hasBlock && s.blockedWindow != nil || blocksUncompared && s.replica.GetHot().AwaitsComparison() {
			byteCount += s.usage.evictableBytes
		}
	})
	return byteCount
}
