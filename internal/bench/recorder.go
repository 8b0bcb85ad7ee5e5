package bench

import (
	"sync"
	"sync/atomic"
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
	measurementCount
)

// window collects the measurements of one interval of load. Times are offsets from the start of the load.
//
// An operation's latency counts if it completes after the window opens, even after the window closes: a stall at
// either edge is then seen. Throughput counts only the acknowledgements that arrive inside the window.
type window struct {
	start, end time.Duration
	shards     []windowShard
	// lastAcknowledgements holds the time of the latest acknowledgement in each of the job's initial ranges.
	lastAcknowledgements []atomic.Int64
}

// windowShard holds the measurements of one generator, so that generators do not contend.
type windowShard struct {
	mutex sync.Mutex
	// putsBySecond is indexed by the intended send time.
	putsBySecond      []histogram
	distributions     [measurementCount]histogram
	acknowledgedCount int64
	worstStall        time.Duration
	_                 [64]byte // Keeps adjacent shards on separate cache lines.
}

func newWindow(start, duration time.Duration, shardCount, rangeCount int) *window {
	w := &window{
		start:                start,
		end:                  start + duration,
		shards:               make([]windowShard, shardCount),
		lastAcknowledgements: make([]atomic.Int64, rangeCount),
	}
	for index := range w.shards {
		shard := &w.shards[index]
		shard.putsBySecond = make([]histogram, (duration+time.Second-1)/time.Second)
		for m := range shard.distributions {
			shard.distributions[m] = newHistogram()
		}
	}
	return w
}

// recordPut records a put that completed at now, with or without an acknowledgement.
func (w *window) recordPut(shardIndex, rangeIndex int, intendedTime, now time.Duration, isAcknowledged bool) {
	// The range stalled for as long as this put was waiting and no other put to the range was acknowledged.
	lastAcknowledgement := &w.lastAcknowledgements[rangeIndex]
	stall := now - max(intendedTime, time.Duration(lastAcknowledgement.Load()))
	if isAcknowledged {
		lastAcknowledgement.Store(int64(now))
	}

	shard := &w.shards[shardIndex]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	second := &shard.putsBySecond[min(max(intendedTime, w.start)-w.start, w.end-w.start-1)/time.Second]
	if second.Histogram == nil {
		*second = newHistogram()
	}
	second.recordDuration(now - intendedTime)
	shard.worstStall = max(shard.worstStall, stall)
	if isAcknowledged && now <= w.end {
		shard.acknowledgedCount++
	}
}

func (w *window) recordDuration(shardIndex int, m measurement, duration time.Duration) {
	shard := &w.shards[shardIndex]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	shard.distributions[m].recordDuration(duration)
}

// summarizeLatency merges the shards. Call it after every operation has completed.
func (w *window) summarizeLatency() LatencyReport {
	var report LatencyReport
	puts := newHistogram()
	for secondIndex := range w.shards[0].putsBySecond {
		second := w.mergeShards(func(shard *windowShard) histogram { return shard.putsBySecond[secondIndex] })
		puts.Merge(second.Histogram)
		if p99 := second.getMilliseconds(99); p99 > report.WorstSecondPutP99 {
			report.WorstSecond, report.WorstSecondPutP99 = secondIndex, p99
		}
	}
	for index := range w.shards {
		shard := &w.shards[index]
		report.PutsPerSecond += float64(shard.acknowledgedCount) / (w.end - w.start).Seconds()
		report.WorstRangeStall = max(report.WorstRangeStall, float64(shard.worstStall.Microseconds())/1000)
	}
	report.PutP50, report.PutP99 = puts.getMilliseconds(50), puts.getMilliseconds(99)
	report.PutP999, report.PutMax = puts.getMilliseconds(99.9), puts.getMilliseconds(100)
	report.StateGets = w.summarizeDistribution(measurementStateGet)
	report.TieredGets = w.summarizeDistribution(measurementTieredGet)
	report.Scans = w.summarizeDistribution(measurementScan)
	report.GeneratorLag = w.summarizeDistribution(measurementGeneratorLag)
	return report
}

func (w *window) summarizeDistribution(m measurement) Distribution {
	merged := w.mergeShards(func(shard *windowShard) histogram { return shard.distributions[m] })
	return Distribution{Count: merged.TotalCount(), P50: merged.getMilliseconds(50), P99: merged.getMilliseconds(99), Max: merged.getMilliseconds(100)}
}

func (w *window) mergeShards(selectHistogram func(*windowShard) histogram) histogram {
	merged := newHistogram()
	for index := range w.shards {
		if part := selectHistogram(&w.shards[index]); part.Histogram != nil {
			merged.Merge(part.Histogram)
		}
	}
	return merged
}
