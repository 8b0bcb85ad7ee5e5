package multiraft

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/batching"
)

// roundClock holds the period at whose multiples the workers of a busy node start their rounds (journal/paced-rounds.md).
type roundClock struct {
	// period is a time.Duration, and zero while each event starts a round.
	period atomic.Int64

	// Only updateRoundPeriod uses these.
	sampleTime  time.Time
	cpuTime     time.Duration
	updateCount int64
	cpuShare    float64
}

// updateRoundPeriod follows the load since its previous call.
func (m *Manager) updateRoundPeriod() {
	// cpuSmoothing is the weight of one sample. A single flush or upload must not lengthen the rounds.
	const cpuSmoothing = 0.25
	c, now := &m.roundClock, m.Scheduler.Now()
	if m.Tuning.GetRoundPeriod != nil {
		c.period.Store(int64(m.Tuning.GetRoundPeriod()))
		return
	}
	var updateCount int64
	for _, w := range m.workers {
		updateCount += w.publishedUpdateCount.Load()
	}
	elapsedSeconds := max(now.Sub(c.sampleTime).Abs(), time.Millisecond).Seconds()
	updateRate, cpuTime := float64(updateCount-c.updateCount)/elapsedSeconds/float64(len(m.workers)), m.Scheduler.GetCPUTimePerCore()
	c.cpuShare += cpuSmoothing * ((cpuTime-c.cpuTime).Seconds()/elapsedSeconds - c.cpuShare)
	c.sampleTime, c.cpuTime, c.updateCount = now, cpuTime, updateCount
	c.period.Store(int64(batching.ComputeRoundPeriod(updateRate, c.cpuShare)))
}

// roundOutput joins the output of the workers' paced rounds into one WAL write, and one frame for each peer.
// The last worker that ends a round in a period releases it, or else the first that reaches the end of that period.
type roundOutput struct {
	mutex      sync.Mutex
	outbox     outbox
	hasRecords bool
	// oldestPeriodStart belongs to the oldest round that has added output, and is zero without one.
	oldestPeriodStart int64
}

// pacedRound is a worker's current round. Only the worker's task changes it.
type pacedRound struct {
	// period is zero if the round is not paced.
	period time.Duration
	// periodStart, in Unix nanoseconds, is that of the round in progress or, during the pause, of the next one.
	periodStart atomic.Int64
	// pauseEnd is when the last pause was due to end.
	pauseEnd time.Time
}

// beginRound returns the start time of a round, which is paced if the node's load calls for that.
func (w *worker) beginRound() time.Time {
	now := w.manager.Scheduler.Now()
	if w.round.period = time.Duration(w.manager.roundClock.period.Load()); w.round.period != 0 {
		w.round.periodStart.Store(now.Truncate(w.round.period).UnixNano())
	}
	return now
}

// endRound returns at the end of a paced round's period. The round's output has then left, so no later message overtakes it.
func (w *worker) endRound(startTime time.Time) {
	m, round := w.manager, &w.round
	if round.period == 0 {
		return
	}
	periodEnd := round.periodStart.Add(int64(round.period))
	periodStart := periodEnd - int64(round.period)
	if !slices.ContainsFunc(m.workers, func(other *worker) bool { return other.round.periodStart.Load() == periodStart }) {
		m.releaseRoundOutput(periodStart)
	}
	// Adding the difference keeps the monotonic clock reading.
	round.pauseEnd = startTime.Add(time.Duration(periodEnd - startTime.UnixNano()))
	// The second test recovers from a clock that jumped back.
	if remaining := round.pauseEnd.Sub(m.Scheduler.Now()); remaining > 0 && remaining <= round.period {
		m.Scheduler.SleepPrecisely(remaining)
	}
	m.releaseRoundOutput(periodStart)
}

// releaseRoundOutput does nothing if all the output is from periods after the one that begins at periodStart.
func (m *Manager) releaseRoundOutput(periodStart int64) {
	output := &m.roundOutput
	output.mutex.Lock()
	defer output.mutex.Unlock()
	if output.oldestPeriodStart > periodStart {
		return
	}
	if output.hasRecords {
		m.log.StartSync()
	}
	output.outbox.sendAll(m.peers)
	output.hasRecords, output.oldestPeriodStart = false, 0
}

// submitOutput sends and empties messages, and starts the sync of the buffered WAL records if hasRecords is set. A paced round defers both.
func (w *worker) submitOutput(messages *outbox, hasRecords bool) {
	m, output := w.manager, &w.manager.roundOutput
	if w.round.period == 0 {
		if hasRecords {
			m.log.StartSync()
		}
		messages.sendAll(m.peers)
	} else if hasRecords || !messages.isEmpty() {
		periodStart := w.round.periodStart.Load()
		output.mutex.Lock()
		defer output.mutex.Unlock()
		output.hasRecords, output.oldestPeriodStart = output.hasRecords || hasRecords, min(cmp.Or(output.oldestPeriodStart, periodStart), periodStart)
		messages.moveAll(&output.outbox)
	}
}
