package bench

import (
	"fmt"
	"strings"
	"time"
)

// TimelinePoint describes the puts that were due in one interval, and the acknowledgements that arrived in it.
type TimelinePoint struct {
	Second          float64 `json:"second"`
	PutsPerSecond   float64 `json:"puts_per_second"`
	PutP50          float64 `json:"put_p50_ms"`
	PutP99          float64 `json:"put_p99_ms"`
	WorstRangeStall float64 `json:"worst_range_stall_ms"`
}

// FaultReport describes a window in which a node failed and returned. Times are in milliseconds.
type FaultReport struct {
	FaultEvents
	// The periods are the time before the fault, from RecoveryTime to the return, and from the return to the window's end.
	Before PeriodReport `json:"before"`
	Down   PeriodReport `json:"down"`
	Back   PeriodReport `json:"back"`
	// FailoverStall is the longest stall of a range from the fault to the return.
	FailoverStall float64 `json:"failover_stall_ms"`
	// RecoveryTime runs from the fault to the first whole second with put p99 within 20 ms. It is negative if the node returned first.
	RecoveryTime float64         `json:"recovery_ms"`
	Timeline     []TimelinePoint `json:"timeline"`
}

// PeriodReport describes the puts that were due in a part of a window.
type PeriodReport struct {
	PutP99            float64 `json:"put_p99_ms"`
	WorstSecondPutP99 float64 `json:"worst_second_put_p99_ms"`
	WorstRangeStall   float64 `json:"worst_range_stall_ms"`
}

// timeline holds a window's puts in equal intervals that divide a second.
type timeline struct {
	interval time.Duration
	records  []secondRecord
}

func (t timeline) getIndex(second float64) int {
	return min(int(time.Duration(second*float64(time.Second))/t.interval), len(t.records))
}

func (t timeline) summarizePeriod(first, end int) PeriodReport {
	report := summarizeSeconds(timeline{t.interval, t.records[first:end]}.groupSeconds(), time.Second, newDistributions())
	return PeriodReport{PutP99: report.PutP99, WorstSecondPutP99: report.WorstSecondPutP99, WorstRangeStall: report.WorstRangeStall}
}

func (t timeline) groupSeconds() []secondRecord {
	groupLength := t.getGroupLength()
	seconds := newSecondRecords((len(t.records) + groupLength - 1) / groupLength)
	for index := range t.records {
		seconds[index/groupLength].addRecord(&t.records[index])
	}
	return seconds
}

func (t timeline) getGroupLength() int { return int(time.Second / t.interval) }

func (t timeline) summarizeFault(events FaultEvents) *FaultReport {
	// The puts of the preceding interval may have been in flight at the fault.
	failedIndex, returnIndex := t.getIndex(events.FailedSecond), t.getIndex(events.ReturnSecond)
	report := &FaultReport{
		FaultEvents: events, Before: t.summarizePeriod(0, failedIndex-1), Back: t.summarizePeriod(returnIndex, len(t.records)),
		FailoverStall: t.summarizePeriod(failedIndex-1, returnIndex).WorstRangeStall, RecoveryTime: -1,
	}
	recoveredIndex := failedIndex
	for index := failedIndex + 1; index+t.getGroupLength() <= returnIndex; index++ {
		if t.summarizePeriod(index, index+t.getGroupLength()).PutP99 <= targetP99Limit {
			recoveredIndex, report.RecoveryTime = index, toMilliseconds(time.Duration(index)*t.interval)-1000*events.FailedSecond
			break
		}
	}
	report.Down = t.summarizePeriod(recoveredIndex, returnIndex)
	for index, record := range t.records {
		report.Timeline = append(report.Timeline, TimelinePoint{
			Second: (time.Duration(index) * t.interval).Seconds(), PutsPerSecond: float64(record.acknowledgedCount) / t.interval.Seconds(),
			PutP50: record.puts.getMilliseconds(50), PutP99: record.puts.getMilliseconds(99), WorstRangeStall: toMilliseconds(record.worstStall),
		})
	}
	return report
}

func (r *FaultReport) addLines(addLine func(label, format string, arguments ...any)) {
	formatDelay := func(second float64) string {
		if second == 0 {
			return "not in the window"
		}
		return fmt.Sprintf("after %.1f s", second-r.ReturnSecond)
	}
	recovery := "not before the return"
	if r.RecoveryTime >= 0 {
		recovery = fmt.Sprintf("after %.0f ms", r.RecoveryTime)
	}
	addLine("fault", "%s of a node with %d leaders at %.1f s; range stall %.0f ms; p99 within 20 ms %s", r.Kind, r.LeaderCount, r.FailedSecond, r.FailoverStall, recovery)
	addLine("return", "at %.1f s; serving %s, caught up %s, rebalanced %s", r.ReturnSecond, formatDelay(r.ServingSecond), formatDelay(r.CaughtUpSecond), formatDelay(r.RebalancedSecond))
	if len(r.SlowLeaderCounts) > 0 {
		addLine("leaders", "of the slow node in each second: %s", strings.Trim(fmt.Sprint(r.SlowLeaderCounts), "[]"))
	}
	addLine("before", "%v", r.Before)
	addLine("node down", "%v", r.Down)
	addLine("node back", "%v", r.Back)
	var worstP99s []float64
	for _, point := range r.Timeline {
		if int(point.Second) == len(worstP99s) {
			worstP99s = append(worstP99s, 0)
		}
		worstP99s[int(point.Second)] = max(worstP99s[int(point.Second)], point.PutP99)
	}
	addLine("timeline", "highest put p99 of the intervals of each second, in ms: %s", strings.Trim(fmt.Sprintf("%.0f", worstP99s), "[]"))
}

// String formats the period's latencies.
func (r PeriodReport) String() string {
	return fmt.Sprintf("put p99 %.1f ms, %.1f ms in the worst second; range stall %.0f ms", r.PutP99, r.WorstSecondPutP99, r.WorstRangeStall)
}
