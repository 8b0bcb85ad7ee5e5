package admission

import "time"

const (
	// SaturatedDelay is the wait for a worker from which a node counts as short of CPU. A sustainable load causes a few milliseconds.
	SaturatedDelay = 50 * time.Millisecond
	// callInterval is the time in which a saturated worker must be able to finish the calls that it has admitted.
	callInterval = 500 * time.Millisecond
	// minLimitBytes is a few hundred small calls, which fill a batch.
	minLimitBytes = 256 << 10
	// minAdmittedBytes is admitted in each callInterval, even if calls that wait for something else exceed the limit.
	minAdmittedBytes = 32 << 10
)

// CallLimit bounds the calls in progress on a saturated worker by its own recent throughput (journal/bugs/overload-loses-outcomes.md).
// A bound in bytes alone lets a slow node accept many seconds of work, behind which its heartbeats wait too.
// The zero value admits every call. It is not thread-safe.
type CallLimit struct {
	// limitBytes is zero while there is no limit.
	limitBytes int64
	// admittedBytes counts since startTime, when startPendingBytes were in progress.
	admittedBytes, startPendingBytes int64
	// finishedBytes is a mean for one callInterval.
	finishedBytes             int64
	startTime, saturationTime time.Time
}

// UpdateLimit precedes a batch of calls that has waited for queueDelay, while calls of pendingBytes are in progress.
func (l *CallLimit) UpdateLimit(now time.Time, queueDelay time.Duration, pendingBytes int64) {
	if queueDelay >= SaturatedDelay {
		l.saturationTime = now
	}
	finishedBytes := l.startPendingBytes + l.admittedBytes - pendingBytes
	if elapsed := now.Sub(l.startTime).Abs(); elapsed >= callInterval {
		finishedBytes = int64(float64(finishedBytes) * float64(callInterval) / float64(elapsed))
		l.finishedBytes = max(finishedBytes, (l.finishedBytes+finishedBytes)/2)
		l.startTime, l.startPendingBytes, l.admittedBytes = now, pendingBytes, 0
	}
	if l.limitBytes = 0; now.Sub(l.saturationTime).Abs() < callInterval {
		l.limitBytes = max(l.finishedBytes, finishedBytes, minLimitBytes)
	}
}

// IsExceeded reports whether to refuse a call while others of pendingBytes are in progress.
// The retry of a write that isInDoubt has twice the limit, since it must end within the deduplication window.
func (l *CallLimit) IsExceeded(pendingBytes int64, isInDoubt bool) bool {
	if isInDoubt {
		pendingBytes /= 2
	}
	return l.limitBytes != 0 && pendingBytes > l.limitBytes && l.admittedBytes >= minAdmittedBytes
}

// RecordCall counts a call that was admitted.
func (l *CallLimit) RecordCall(callBytes int64) { l.admittedBytes += callBytes }
