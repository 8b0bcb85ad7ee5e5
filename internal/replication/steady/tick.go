package steady

import (
	"time"

	"github.com/curlew-grid/tierkv/internal/base/prefetch"
)

const (
	// scanTickCount ticks separate the scans of a log. One without an entry between two scans is closed.
	scanTickCount = 4
	// maxScanCount bounds the age of the state that a replica's getters return.
	maxScanCount = 8
	// A frame or read is stalled after a multiple of the recent latency.
	stallLatencyFactor = 4
	maxStallTimeout    = 2 * time.Second
)

// NeedsTicks reports whether the host must call Tick.
func (t *Table) NeedsTicks() bool { return t.openCount > 0 || t.Sender.Window.NeedsTicks() }

// Tick closes the idle logs, whose replicas announce or apply the last commit, and those with a stalled frame or read,
// whose replicas repeat what was lost.
func (t *Table) Tick(now time.Time) {
	timeout := getStallTimeout(t.TickInterval, t.frameLatency)
	t.returnWaitingPuts(now, timeout)
	t.tickCount++
	if t.openCount == 0 {
		return
	}
	const prefetchDistance = 8 * scanTickCount
	readTickCount := uint32(timeout / 2 / t.TickInterval)
	for i := t.tickCount % scanTickCount; i < len(t.logs); i += scanTickCount {
		if ahead := i + prefetchDistance; ahead < len(t.logs) {
			prefetch.LoadLines(t.logs[ahead], 1)
		}
		t.scanLog(t.logs[i], readTickCount)
	}
	t.isUrgent = len(t.due) > 0
}

// getStallTimeout grows in an overload, to which closing the logs of slow frames would add.
func getStallTimeout(tickInterval, frameLatency time.Duration) time.Duration {
	return max(scanTickCount*tickInterval, min(stallLatencyFactor*frameLatency, maxStallTimeout))
}

func (t *Table) scanLog(l *Log, readTickCount uint32) {
	switch {
	case !l.IsOpen():
	case l.hasFlag(flagIdle):
		t.CloseLog(l, CauseIdle)
	case l.hasFlag(flagRead) && uint32(t.tickCount)-l.read.startTick > readTickCount:
		t.CloseLog(l, CauseStall)
	default:
		l.flags |= flagIdle
		l.scanCount++
		if l.scanCount >= maxScanCount {
			t.markDue(l)
		}
	}
}

// returnWaitingPuts hands the puts of frames that are older than timeout to their replicas. Those of a log that no
// longer leads their term wait only for one tick, so that their callers can retry at the next leader.
func (t *Table) returnWaitingPuts(now time.Time, timeout time.Duration) {
	for _, frame := range t.Sender.Window.ListFrames() {
		age := now.Sub(frame.SentAt).Abs()
		if age < t.TickInterval {
			return
		}
		for i := 0; i < len(frame.Entries) && frame.PinCount > 0; i++ {
			entry := &frame.Entries[i]
			if entry.call != nil && (age >= timeout || !entry.log.isProposerOf(&entry.Append)) {
				t.returnEntry(frame, entry, CauseStall)
			}
		}
	}
}
