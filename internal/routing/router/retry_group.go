package router

import (
	"container/heap"
	"container/list"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
)

// With a backoff for each operation, the rate of attempts grows with the backlog, and saturates the node that refuses them.
// So the operations that one range has refused for one cause form a group, which sends one probe for each backoff.
// Each result releases further members. First attempts never wait (journal/bugs/retries-saturate-node.md).
const (
	// minGroupedCount is the number of waiting operations from which further ones are grouped.
	minGroupedCount = 128
	// The first result in maxBackoff releases initialReleaseCount members, and each later one releaseFactor.
	initialReleaseCount, releaseFactor = 16, 2
	// That first result also probes up to earlyProbeCount groups whose backoff exceeds maxBackoff, since most causes affect a whole node.
	earlyProbeCount = 8
	// The mean backoff of groups may exceed maxBackoff, up to maxGroupBackoff, to keep probeInterval between two probes.
	probeInterval   = 100 * time.Microsecond
	maxGroupBackoff = time.Second
	// recheckInterval separates a member's own attempts. They reveal a refusal that was specific to a key, or has become final.
	recheckInterval = maxDiskLimitDelay
	// ambiguousRecheckInterval is shorter, since a leader that refuses writes still reports those that it has applied.
	ambiguousRecheckInterval = time.Second
	// maxDeadlineMargin bounds the time before its deadline in which a member is not sent, since it would end as unknown.
	maxDeadlineMargin = 500 * time.Millisecond
)

type retryCause struct {
	rangeID keyspace.RangeID
	status  kv.Status
	// isAmbiguous is part of the cause because a node admits such a write more readily.
	isAmbiguous bool
	message     string
}

type retryGroup struct {
	cause retryCause
	// members holds *retry values, in the order of their release.
	members list.List
	probe   retry
	// Each result halves the age of firstFailureTime, and so the backoff.
	firstFailureTime, resultTime time.Time
}

// shouldGroup requires the mutex. The throttle of its connection already bounds the attempts of a shed operation.
func (q *retryQueue) shouldGroup(operation *Operation) bool {
	return len(q.retries) >= minGroupedCount && operation.Request.RangeID != 0 && !operation.isMethod() && !operation.Response.IsOverloaded()
}

// joinGroup sets entry.dueTime, and reports whether the queue is now due earlier. It requires the mutex.
func (q *retryQueue) joinGroup(entry *retry, now time.Time) (isFirst bool) {
	operation := entry.operation
	attempts := &operation.attempts
	cause := retryCause{operation.Request.RangeID, operation.Response.Status, attempts.isAmbiguous, operation.Response.Message}
	group := q.groups[cause]
	if group == nil {
		group = &retryGroup{cause: cause, firstFailureTime: attempts.firstFailureTime}
		group.probe = retry{group: group, dueTime: q.getProbeTime(group, now)}
		if q.groups == nil {
			q.groups = map[retryCause]*retryGroup{}
		}
		q.groups[cause] = group
		heap.Push(&q.probes, &group.probe)
		isFirst = group.probe.heapIndex == 0
	}
	if previous := attempts.group; previous == nil {
		entry.element = group.members.PushBack(entry)
	} else {
		// The same operation probes again, and so continues its rotation among the nodes.
		if entry.element = group.members.PushFront(entry); previous.cause.rangeID != cause.rangeID {
			isFirst = q.releaseMembers(previous, releaseFactor, now) || isFirst
		}
	}
	entry.group, attempts.group, entry.dueTime = group, group, operation.getRecheckTime(now)
	return isFirst
}

func (entry *retry) leaveGroup() {
	if entry.group != nil {
		entry.group.members.Remove(entry.element)
		entry.group, entry.element = nil, nil
	}
}

// getRecheckTime returns when a member leaves its group at the latest.
func (o *Operation) getRecheckTime(now time.Time) time.Time {
	interval := recheckInterval
	if o.attempts.isAmbiguous {
		interval = ambiguousRecheckInterval
	}
	recheckTime := now.Add(interval - now.Sub(o.attempts.firstFailureTime).Abs()%interval)
	if endTime := o.attempts.getDiskLimitEndTime(); o.Response.Status == kv.StatusDiskLimit && endTime.Before(recheckTime) {
		recheckTime = endTime
	}
	if o.isNearDeadline(recheckTime) {
		return o.Deadline
	}
	return recheckTime
}

// isNearDeadline reports whether a retry at sendTime would probably turn a refusal into an unknown outcome.
func (o *Operation) isNearDeadline(sendTime time.Time) bool {
	return !o.Deadline.IsZero() && !o.attempts.isAmbiguous && o.Request.Kind.IsWrite() &&
		o.Deadline.Sub(sendTime) < min(sendTime.Sub(o.attempts.firstFailureTime)/(2*backoffDivisor), maxDeadlineMargin)
}

// getProbeTime requires the mutex.
func (q *retryQueue) getProbeTime(group *retryGroup, now time.Time) time.Time {
	// Groups that began together would otherwise all probe at one instant, and then none for a whole backoff.
	const phaseCount = 16
	meanExtension := min(max(time.Duration(len(q.probes))*probeInterval, maxBackoff), maxGroupBackoff) - maxBackoff
	extension := meanExtension/2 + meanExtension*time.Duration(group.cause.rangeID%phaseCount)/phaseCount
	return now.Add(getBackoff(group.firstFailureTime, now, maxBackoff+extension))
}

// probeGroup releases one member, or removes a group that has none. It requires the mutex.
func (q *retryQueue) probeGroup(group *retryGroup, now time.Time) {
	if !q.releaseMembers(group, 1, now) {
		heap.Remove(&q.probes, group.probe.heapIndex)
		delete(q.groups, group.cause)
		return
	}
	group.probe.dueTime = q.getProbeTime(group, now)
	heap.Fix(&q.probes, group.probe.heapIndex)
}

// releaseMembers releases up to count members, and reports whether there was one. It requires the mutex.
func (q *retryQueue) releaseMembers(group *retryGroup, count int, now time.Time) (hasReleased bool) {
	for count > 0 && group.members.Len() > 0 {
		entry := group.members.Front().Value.(*retry)
		if entry.operation.isNearDeadline(now) {
			entry.leaveGroup()
			entry.dueTime = entry.operation.Deadline
			heap.Fix(&q.retries, entry.heapIndex)
			continue
		}
		if group.resultTime.Equal(now) {
			entry.operation.attempts.refusedBy = nil
		}
		q.releaseRetry(entry)
		count, hasReleased = count-1, true
	}
	return hasReleased
}

// recordResult follows an answer other than a refusal to a former member of group. It reports whether operations are due.
func (q *retryQueue) recordResult(group *retryGroup, now time.Time) (hasReleased bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	isFirstResult := now.Sub(group.resultTime).Abs() >= maxBackoff
	if group.firstFailureTime, group.resultTime = now.Add(group.firstFailureTime.Sub(now)/2), now; !isFirstResult {
		return q.releaseMembers(group, releaseFactor, now)
	}
	q.releaseMembers(group, initialReleaseCount, now)
	for range min(earlyProbeCount, len(q.probes)) {
		q.earlyProbeIndex = (q.earlyProbeIndex + 1) % len(q.probes)
		if probe := q.probes[q.earlyProbeIndex]; probe.dueTime.Sub(now) > maxBackoff {
			q.releaseMembers(probe.group, 1, now)
		}
	}
	return len(q.released) > 0
}

// releaseRetryGroup lets the operations that were refused like this one follow it.
func (r *Router) releaseRetryGroup(operation *Operation, now time.Time) {
	group := operation.attempts.group
	if operation.attempts.group = nil; r.retries.recordResult(group, now) {
		r.wakeup.Notify()
	}
}
