package bench

import (
	"slices"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

const maxRecordedLatency = 10 * time.Minute

// histogram records durations in microseconds, to two significant digits.
type histogram struct{ *hdrhistogram.Histogram }

func newHistogram() histogram {
	return histogram{hdrhistogram.New(1, maxRecordedLatency.Microseconds(), 2)}
}

func (h histogram) recordDuration(duration time.Duration) {
	_ = h.RecordValue(min(max(duration, 0), maxRecordedLatency).Microseconds()) // The value is clamped to the range.
}

func (h histogram) getMilliseconds(percentile float64) float64 {
	return float64(h.ValueAtPercentile(percentile)) / 1000
}

// measurement names one of a window's distributions.
type measurement int

const (
	measurementStateGet measurement = iota
	measurementTieredGet
	measurementScan
	measurementGeneratorLag
	measurementSplitDelay
	measurementMergeDelay
	measurementHotGet
	measurementCount
)

// distributions holds a histogram for each measurement.
type distributions [measurementCount]histogram

func newDistributions() (d distributions) {
	for m := range d {
		d[m] = newHistogram()
	}
	return d
}

// secondRecord holds the puts of one second, or of a shorter interval of a timeline.
type secondRecord struct {
	// puts, failedCount and worstStall cover the puts whose intended send time is in the second.
	puts        histogram
	failedCount int64
	worstStall  time.Duration
	// acknowledgedCount counts the acknowledgements that arrived in the second.
	acknowledgedCount int64
}

func newSecondRecords(count int) []secondRecord {
	seconds := make([]secondRecord, count)
	for index := range seconds {
		seconds[index].puts = newHistogram()
	}
	return seconds
}

func (s *secondRecord) addCounts(acknowledgedCount, failedCount int64, worstStall time.Duration) {
	s.acknowledgedCount += acknowledgedCount
	s.failedCount += failedCount
	s.worstStall = max(s.worstStall, worstStall)
}

func (s *secondRecord) addRecord(part *secondRecord) {
	if part.puts.Histogram != nil {
		s.puts.Merge(part.puts.Histogram)
	}
	s.addCounts(part.acknowledgedCount, part.failedCount, part.worstStall)
}

// window collects the measurements of one interval of load. Times are offsets from the start of the load.
//
// An operation's latency counts if it completes after the window opens, even after the window closes: a stall at
// either edge is then seen. Throughput counts only the acknowledgements that arrive inside the window.
type window struct {
	start, end time.Duration
	fault      FaultKind // empty if the window has none
	// isLast is set unless the load continues into another window, which then takes the late operations.
	isLast bool
	// interval is the time that one of a shard's records covers. It divides a second.
	interval time.Duration
	// phaseStarts holds the start of each phase but the first. Most windows have one phase.
	phaseStarts []time.Duration
	shards      []windowShard
	// stalls has an element for each of the job's initial ranges.
	stalls []stallTracker
}

// windowShard holds the measurements of one generator, so that generators do not contend.
type windowShard struct {
	mutex sync.Mutex
	// records has a histogram only where a put was recorded.
	records []secondRecord
	phases  []distributions
	_       [64]byte // Keeps adjacent shards on separate cache lines.
}

func newWindow(start, duration, interval time.Duration, shardCount, rangeCount int) *window {
	w := &window{
		start:    start,
		end:      start + duration,
		interval: interval,
		shards:   make([]windowShard, shardCount),
		stalls:   make([]stallTracker, rangeCount),
	}
	for index := range w.shards {
		shard := &w.shards[index]
		shard.records = make([]secondRecord, (duration+interval-1)/interval)
		shard.phases = []distributions{newDistributions()}
	}
	return w
}

// addPhase gives the operations from start on their own distributions. Call it before the window is used.
func (w *window) addPhase(start time.Duration) {
	w.phaseStarts = append(w.phaseStarts, start)
	for index := range w.shards {
		w.shards[index].phases = append(w.shards[index].phases, newDistributions())
	}
}

// getRecordIndex clamps times outside the window to its first or last interval.
func (w *window) getRecordIndex(offset time.Duration) int {
	return int(min(max(offset, w.start)-w.start, w.end-w.start-1) / w.interval)
}

// recordPut records a put that completed at now, with or without an acknowledgement.
func (w *window) recordPut(shardIndex, rangeIndex int, intendedTime, now time.Duration, isAcknowledged bool) {
	stall := w.stalls[rangeIndex].finishPut(intendedTime, now, isAcknowledged)
	shard := &w.shards[shardIndex]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	second := &shard.records[w.getRecordIndex(intendedTime)]
	if second.puts.Histogram == nil {
		second.puts = newHistogram()
	}
	second.puts.recordDuration(now - intendedTime)
	second.worstStall = max(second.worstStall, stall)
	if !isAcknowledged {
		second.failedCount++
	} else if now <= w.end {
		shard.records[w.getRecordIndex(now)].acknowledgedCount++
	}
}

func (w *window) recordDuration(shardIndex int, m measurement, intendedTime, duration time.Duration) {
	phaseIndex, _ := slices.BinarySearch(w.phaseStarts, intendedTime+1)
	shard := &w.shards[shardIndex]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	shard.phases[phaseIndex][m].recordDuration(duration)
}

// mergeTimeline sums the shards. Call it, like the other summaries, after the window has ended.
func (w *window) mergeTimeline() timeline {
	records := newSecondRecords(len(w.shards[0].records))
	for shardIndex := range w.shards {
		shard := &w.shards[shardIndex]
		for index := range records {
			shard.mutex.Lock()
			records[index].addRecord(&shard.records[index])
			shard.mutex.Unlock()
		}
	}
	return timeline{w.interval, records}
}

func (w *window) mergeSeconds() []secondRecord { return w.mergeTimeline().groupSeconds() }

func (w *window) mergeDistributions(phaseIndex int) distributions {
	merged := newDistributions()
	for shardIndex := range w.shards {
		shard := &w.shards[shardIndex]
		shard.mutex.Lock()
		for m, part := range shard.phases[phaseIndex] {
			merged[m].Merge(part.Histogram)
		}
		shard.mutex.Unlock()
	}
	return merged
}

// summarizeLatency describes a window that has one phase.
func (w *window) summarizeLatency() LatencyReport {
	return summarizeSeconds(w.mergeSeconds(), w.end-w.start, w.mergeDistributions(0))
}

func summarizeSeconds(seconds []secondRecord, duration time.Duration, d distributions) (report LatencyReport) {
	total := secondRecord{puts: newHistogram()}
	for index, second := range seconds {
		total.addRecord(&second)
		if p99 := second.puts.getMilliseconds(99); p99 > report.WorstSecondPutP99 {
			report.WorstSecond, report.WorstSecondPutP99 = index, p99
		}
	}
	report.PutsPerSecond, report.WorstRangeStall = float64(total.acknowledgedCount)/duration.Seconds(), toMilliseconds(total.worstStall)
	report.PutP50, report.PutP99 = total.puts.getMilliseconds(50), total.puts.getMilliseconds(99)
	report.PutP999, report.PutMax = total.puts.getMilliseconds(99.9), total.puts.getMilliseconds(100)
	report.HotGets = d[measurementHotGet].summarizeDistribution()
	report.StateGets, report.TieredGets = d[measurementStateGet].summarizeDistribution(), d[measurementTieredGet].summarizeDistribution()
	report.SplitDelays, report.MergeDelays = d[measurementSplitDelay].summarizeDistribution(), d[measurementMergeDelay].summarizeDistribution()
	report.Scans, report.GeneratorLag = d[measurementScan].summarizeDistribution(), d[measurementGeneratorLag].summarizeDistribution()
	return report
}

func (h histogram) summarizeDistribution() Distribution {
	return Distribution{Count: h.TotalCount(), P50: h.getMilliseconds(50), P99: h.getMilliseconds(99), Max: h.getMilliseconds(100)}
}

func toMilliseconds(duration time.Duration) float64 { return float64(duration.Microseconds()) / 1000 }
