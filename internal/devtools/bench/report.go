package bench

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// Limits on put p99, in milliseconds.
const (
	targetP99Limit  = 20
	relaxedP99Limit = 100
)

// Report is the result of a run. All latencies are in milliseconds.
type Report struct {
	// WindowReport is the fastest window that held put p99 within 20 ms, or else the first one.
	// With Options.Age, only the windows after that many puts count. Consecutive windows count as their worst one.
	WindowReport
	// RateAtRelaxedP99 is the highest rate of a window that held put p99 within 100 ms, or zero if none did.
	RateAtRelaxedP99 float64 `json:"puts_per_second_at_p99_100ms"`
	// Windows lists every window of a run that has more than one.
	Windows []WindowReport `json:"windows,omitempty"`

	Idle *IdleReport `json:"idle,omitempty"`

	Seed             uint64 `json:"seed"`
	MeterCount       int    `json:"meters"`
	RangeCount       int    `json:"ranges"`
	TieredMeterCount int    `json:"tiered_meters"`

	// The counts below cover the whole run, warm-up and read-back included.
	ReadBackCount int64 `json:"read_back"`
	Failures
}

// Failures counts the wrong answers and the failed operations of a run.
type Failures struct {
	WrongAnswerCount    int64    `json:"wrong_answers"`
	WrongAnswerExamples []string `json:"wrong_answer_examples,omitempty"`
	ErrorCount          int64    `json:"errors"`
	ErrorExamples       []string `json:"error_examples,omitempty"`
}

// GetWrongAnswerCount returns the count that voids a run unless it is zero.
func (f Failures) GetWrongAnswerCount() int64 { return f.WrongAnswerCount }

func (j *job) summarizeFailures() (f Failures) {
	f.WrongAnswerCount, f.WrongAnswerExamples = j.wrongAnswers.getFailures()
	f.ErrorCount, f.ErrorExamples = j.failedOperations.getFailures()
	return f
}

// WindowReport describes one measured window.
type WindowReport struct {
	OfferedRate     int     `json:"offered_puts_per_second"`
	WarmupSeconds   float64 `json:"warmup_seconds"`
	DurationSeconds float64 `json:"duration_seconds"`
	// Age is the number of the run's puts that completed before the window.
	Age int64 `json:"age_puts"`
	LatencyReport
	ServerReport
	// UnsentPutCount counts the puts that were due in the window, but that an overloaded run never sent.
	UnsentPutCount int64   `json:"unsent_puts"`
	SplitCount     int64   `json:"splits"`
	MergeCount     int64   `json:"merges"`
	GeneratorCores float64 `json:"generator_cores"`
	// ObjectStoreCores is zero unless the cluster is temporary.
	ObjectStoreCores float64        `json:"object_store_cores"`
	FixedWork        FixedWorkTimes `json:"fixed_work"`
	// These are means over each half of the window.
	FirstHalfBacklogs  Backlogs `json:"first_half_backlogs"`
	SecondHalfBacklogs Backlogs `json:"second_half_backlogs"`

	PutsPerSecondPerCore     float64 `json:"puts_per_second_per_core,omitempty"`
	ServerMicrosecondsPerPut float64 `json:"server_cpu_us_per_put"`
	// IsSteadyState is true if upload, eviction and cold compaction all ran and no backlog grew. Otherwise UnsteadyReasons says why not.
	IsSteadyState   bool     `json:"steady_state"`
	UnsteadyReasons []string `json:"unsteady_reasons,omitempty"`

	Fault *FaultReport `json:"fault,omitempty"`
}

// LatencyReport holds what the load generator measured in a window.
type LatencyReport struct {
	PutsPerSecond     float64 `json:"puts_per_second"`
	PutP50            float64 `json:"put_p50_ms"`
	PutP99            float64 `json:"put_p99_ms"`
	PutP999           float64 `json:"put_p999_ms"`
	PutMax            float64 `json:"put_max_ms"`
	WorstSecond       int     `json:"worst_second"`
	WorstSecondPutP99 float64 `json:"worst_second_put_p99_ms"`
	WorstRangeStall   float64 `json:"worst_range_stall_ms"`

	StateGets Distribution `json:"state_gets"`
	// HotGets is the part of StateGets whose meters reported among the last recentReportCount.
	HotGets      Distribution `json:"hot_gets"`
	TieredGets   Distribution `json:"tiered_gets"`
	Scans        Distribution `json:"scans"`
	GeneratorLag Distribution `json:"generator_lag"`
	// SplitDelays and MergeDelays hold, for each change, the longest latency of the puts next to its boundary.
	SplitDelays Distribution `json:"split_delays"`
	MergeDelays Distribution `json:"merge_delays"`
}

// Distribution summarizes a set of durations.
type Distribution struct {
	Count int64   `json:"count"`
	P50   float64 `json:"p50_ms"`
	P99   float64 `json:"p99_ms"`
	Max   float64 `json:"max_ms"`
}

// ServerReport holds what the nodes' metrics show for a window. Values are sums over the nodes, except maxima.
type ServerReport struct {
	NodeCount        int     `json:"nodes"`
	ServerCores      float64 `json:"server_cores_used"`
	MaxResidentBytes int64   `json:"max_resident_bytes"`
	MaxDiskBytes     int64   `json:"max_disk_bytes"`

	FlushBytes          int64 `json:"flush_bytes"`
	HotCompactionBytes  int64 `json:"hot_compaction_bytes"`
	UploadBytes         int64 `json:"upload_bytes"`
	EvictedBytes        int64 `json:"evicted_bytes"`
	ColdCompactionBytes int64 `json:"cold_compaction_bytes"`
	StartMaxColdRuns    int64 `json:"start_max_cold_runs"`
	EndMaxColdRuns      int64 `json:"end_max_cold_runs"`

	ObjectPutRate         float64 `json:"object_puts_per_second"`
	ObjectReadRate        float64 `json:"object_reads_per_second"`
	BackgroundRequestRate float64 `json:"object_background_requests_per_second"`

	GCCycleCount int64   `json:"gc_cycles"`
	GCSeconds    float64 `json:"gc_cpu_seconds"`

	IORates IORates      `json:"io_per_second"`
	Traffic TrafficRates `json:"bytes_per_second"`
}

// isSustained reports whether the store acknowledged the offered load with put p99 within the limit.
func (r WindowReport) isSustained(p99Limit float64) bool {
	return r.PutP99 <= p99Limit && r.UnsentPutCount == 0 && r.PutsPerSecond >= 0.98*float64(r.OfferedRate)
}

func (r *WindowReport) addLatencies(w *window) {
	r.LatencyReport = w.summarizeLatency()
	if r.Fault != nil {
		r.Fault = w.mergeTimeline().summarizeFault(r.Fault.FaultEvents)
	}
}

func (r WindowReport) formatSummary() string {
	return fmt.Sprintf("after %.0f million puts: %d puts/s offered, %.0f acknowledged, put p50 %.1f ms, p99 %.1f ms, "+
		"%.1f us of CPU per put, %.0f GET/s, %s resident, %s; steady state %t",
		float64(r.Age)/1e6, r.OfferedRate, r.PutsPerSecond, r.PutP50, r.PutP99,
		r.ServerMicrosecondsPerPut, r.ObjectReadRate, formatBytes(r.MaxResidentBytes),
		r.formatInterference(), r.IsSteadyState)
}

func (r *WindowReport) deriveRatios(options Options) {
	if options.ServerCoreCount > 0 {
		r.PutsPerSecondPerCore = r.PutsPerSecond / float64(options.ServerCoreCount)
	}
	if r.PutsPerSecond > 0 {
		r.ServerMicrosecondsPerPut = r.ServerCores * 1e6 / r.PutsPerSecond
	}
	r.UnsteadyReasons = r.listUnsteadyReasons()
	r.IsSteadyState = len(r.UnsteadyReasons) == 0
}

func newReport(options Options, windows []WindowReport) *Report {
	firstCount := options.countFirstWindows()
	worst := slices.MaxFunc(windows[options.countAgingWindows():firstCount], func(a, b WindowReport) int {
		return cmp.Compare(a.PutP99, b.PutP99)
	})
	report := &Report{
		WindowReport:     worst,
		Seed:             options.Seed,
		MeterCount:       options.MeterCount,
		RangeCount:       options.RangeCount,
		TieredMeterCount: options.TieredMeterCount,
	}
	for _, w := range append([]WindowReport{worst}, windows[firstCount:]...) {
		if w.isSustained(targetP99Limit) && (!report.isSustained(targetP99Limit) || w.OfferedRate > report.OfferedRate) {
			report.WindowReport = w
		}
		if w.isSustained(relaxedP99Limit) {
			report.RateAtRelaxedP99 = max(report.RateAtRelaxedP99, w.PutsPerSecond)
		}
	}
	if len(windows) > 1 {
		report.Windows = windows
	}
	return report
}

// String formats the report for a terminal. The last line is the result.
func (r *Report) String() string {
	var text strings.Builder
	addLine := func(label, format string, arguments ...any) {
		fmt.Fprintf(&text, "%-16s"+format+"\n", append([]any{label}, arguments...)...)
	}
	addLine("job", "%d meters, %d with tiered history, %d ranges, %d nodes, seed %d", r.MeterCount, r.TieredMeterCount, r.RangeCount, r.NodeCount, r.Seed)
	for _, w := range r.Windows {
		addLine("step", "%s", w.formatSummary())
		if w.Fault != nil {
			w.Fault.addLines(addLine)
		}
	}
	addLine("window", "%.0f s after %.0f s of warm-up, %d splits, %d merges, steady state %t", r.DurationSeconds, r.WarmupSeconds, r.SplitCount, r.MergeCount, r.IsSteadyState)
	if !r.IsSteadyState {
		addLine("not steady", "%s", strings.Join(r.UnsteadyReasons, "; "))
	}
	addLine("puts", "%d/s offered, %d unsent; p50 %.1f ms, p99 %.1f ms, p99.9 %.1f ms, max %.1f ms", r.OfferedRate, r.UnsentPutCount, r.PutP50, r.PutP99, r.PutP999, r.PutMax)
	addLine("worst", "second %d with put p99 %.1f ms; range stall %.1f ms", r.WorstSecond, r.WorstSecondPutP99, r.WorstRangeStall)
	addLine("p99 <= 100 ms", "%.0f puts/s", r.RateAtRelaxedP99)
	addLine("state gets", "%v", r.StateGets)
	addLine("hot gets", "%v", r.HotGets)
	addLine("tiered gets", "%v", r.TieredGets)
	addLine("day scans", "%v", r.Scans)
	addLine("split delays", "%v", r.SplitDelays)
	addLine("merge delays", "%v", r.MergeDelays)
	addLine("background", "flush %s, hot compaction %s, upload %s, eviction %s, cold compaction %s", formatBytes(r.FlushBytes),
		formatBytes(r.HotCompactionBytes), formatBytes(r.UploadBytes), formatBytes(r.EvictedBytes), formatBytes(r.ColdCompactionBytes))
	addLine("first half", "%v; at most %d cold runs at its start", r.FirstHalfBacklogs, r.StartMaxColdRuns)
	addLine("second half", "%v; at most %d cold runs at its end", r.SecondHalfBacklogs, r.EndMaxColdRuns)
	addLine("object store", "%.1f PUT/s, %.1f background requests/s, %.1f GET/s for reads", r.ObjectPutRate, r.BackgroundRequestRate, r.ObjectReadRate)
	addLine("servers", "%.2f cores, %.1f us of CPU per put; largest node %s resident, %s on disk", r.ServerCores, r.ServerMicrosecondsPerPut,
		formatBytes(r.MaxResidentBytes), formatBytes(r.MaxDiskBytes))
	addLine("per 1,000 puts", "%s", r.IORates.formatPerThousandPuts(r.PutsPerSecond))
	addLine("bytes per put", "%s", r.Traffic.formatPerPut(r.PutsPerSecond))
	addLine("interference", "%s", r.formatInterference())
	if r.ObjectStoreCores > 0 {
		addLine("s3sim", "%.2f cores", r.ObjectStoreCores)
	}
	addLine("generator", "%.2f cores; lag p99 %.1f ms, max %.1f ms", r.GeneratorCores, r.GeneratorLag.P99, r.GeneratorLag.Max)
	if r.Fault != nil && r.Windows == nil {
		r.Fault.addLines(addLine)
	}
	if r.Idle != nil {
		addLine("idle", "after %.0f s: median node %.1f%% of a core, busiest %.1f%%; largest %s resident",
			r.Idle.Seconds, 100*r.Idle.MedianNodeCores, 100*r.Idle.MaxNodeCores, formatBytes(r.Idle.MaxResidentBytes))
	}
	addLine("read back", "%d acknowledged writes", r.ReadBackCount)
	for _, example := range r.ErrorExamples {
		addLine("error", "%s", example)
	}
	for _, example := range r.WrongAnswerExamples {
		addLine("wrong answer", "%s", example)
	}
	perCore := ""
	if r.PutsPerSecondPerCore > 0 {
		perCore = fmt.Sprintf(" (%.0f per core)", r.PutsPerSecondPerCore)
	}
	addLine("result", "%.0f puts/s%s, put p99 %.1f ms, %d wrong answers, %d errors", r.PutsPerSecond, perCore, r.PutP99, r.WrongAnswerCount, r.ErrorCount)
	return text.String()
}

// String formats the count and the percentiles.
func (d Distribution) String() string {
	return fmt.Sprintf("%d; p50 %.1f ms, p99 %.1f ms, max %.1f ms", d.Count, d.P50, d.P99, d.Max)
}
