package bench

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
)

// CombinedReport is the result of a scheduled run. All latencies are in milliseconds.
type CombinedReport struct {
	RunDescription
	// Shares names the shares that the report covers, which are all but in one load machine's own report.
	Shares        []string       `json:"shares"`
	Phases        []PhaseReport  `json:"phases"`
	Seconds       []SecondReport `json:"seconds"`
	ReadBackCount int64          `json:"read_back"`
	Failures
}

// PhaseReport describes one phase. Latencies belong to the phase of their intended send time.
type PhaseReport struct {
	Name        string `json:"name"`
	OfferedRate int    `json:"offered_puts_per_second"`
	StartSecond int    `json:"start_second"`
	LatencyReport
	ServerReport
	UnsentPutCount int64 `json:"unsent_puts"`
	FailedPutCount int64 `json:"failed_puts"`
	SplitCount     int64 `json:"splits"`
	MergeCount     int64 `json:"merges"`
	// MaxGeneratorCores is the CPU use of the busiest load machine.
	MaxGeneratorCores float64         `json:"max_generator_cores"`
	Samples           []ClusterSample `json:"samples"`
}

// SecondReport describes one second of a scheduled run.
type SecondReport struct {
	AcknowledgedCount int64   `json:"acknowledged"`
	FailedCount       int64   `json:"failed"`
	PutP99            float64 `json:"put_p99_ms"`
	WorstRangeStall   float64 `json:"worst_range_stall_ms"`
}

// CombineRecordings fails unless it gets exactly one recording of each share of one run, since a missing share could hide a wrong answer.
func CombineRecordings(recordings []*Recording) (*CombinedReport, error) {
	if len(recordings) == 0 {
		return nil, fmt.Errorf("%w: no recording", ErrInvalidOptions)
	}
	first := recordings[0]
	counts := make([]int, first.Share.Count)
	for _, r := range recordings {
		if r.Share.Count != first.Share.Count || !reflect.DeepEqual(r.Run, first.Run) {
			return nil, fmt.Errorf("%w: share %v of run %+v and share %v of run %+v are not from one run", ErrInvalidOptions, first.Share, first.Run, r.Share, r.Run)
		}
		counts[r.Share.Index]++
	}
	if index := slices.IndexFunc(counts, func(count int) bool { return count != 1 }); index >= 0 {
		return nil, fmt.Errorf("%w: share %v has %d recordings, expected 1", ErrInvalidOptions, Share{uint32(index), first.Share.Count}, counts[index])
	}
	return SummarizeRecordings(recordings...), nil
}

// SummarizeRecordings reports on one or more shares of a run.
func SummarizeRecordings(recordings ...*Recording) *CombinedReport {
	report := &CombinedReport{RunDescription: recordings[0].Run}
	seconds := newSecondRecords(len(recordings[0].Seconds))
	for _, r := range recordings {
		report.Shares = append(report.Shares, r.Share.String())
		report.ReadBackCount += r.ReadBackCount
		report.addFailures(r.Failures)
		for index, second := range r.Seconds {
			seconds[index].puts.addBuckets(second.Puts)
			seconds[index].addCounts(second.AcknowledgedCount, second.FailedCount, second.WorstStall)
		}
	}
	for _, second := range seconds {
		report.Seconds = append(report.Seconds, SecondReport{second.acknowledgedCount, second.failedCount, second.puts.getMilliseconds(99), toMilliseconds(second.worstStall)})
	}
	for index, phase := range report.Schedule {
		startSecond := int(report.Schedule.getStart(index) / time.Second)
		phaseReport := summarizePhase(recordings, index, seconds[startSecond:startSecond+phase.Seconds])
		phaseReport.Name, phaseReport.OfferedRate, phaseReport.StartSecond = phase.Name, phase.Rate, startSecond
		report.Phases = append(report.Phases, phaseReport)
	}
	return report
}

func (f *Failures) addFailures(other Failures) {
	appendExamples := func(examples, more []string) []string {
		return append(examples, more[:min(len(more), maxExampleCount-len(examples))]...)
	}
	f.WrongAnswerCount, f.WrongAnswerExamples = f.WrongAnswerCount+other.WrongAnswerCount, appendExamples(f.WrongAnswerExamples, other.WrongAnswerExamples)
	f.ErrorCount, f.ErrorExamples = f.ErrorCount+other.ErrorCount, appendExamples(f.ErrorExamples, other.ErrorExamples)
}

func summarizePhase(recordings []*Recording, phaseIndex int, seconds []secondRecord) (report PhaseReport) {
	distributions := newDistributions()
	var localBytes, remoteBytes int64
	for _, r := range recordings {
		phase := r.Phases[phaseIndex]
		for m, buckets := range phase.Distributions {
			distributions[m].addBuckets(buckets)
		}
		report.UnsentPutCount += phase.UnsentPutCount
		localBytes, remoteBytes = localBytes+phase.LocalBytes, remoteBytes+phase.RemoteBytes
		report.MaxGeneratorCores = max(report.MaxGeneratorCores, phase.GeneratorCores)
		if r.Share.isLeading() {
			report.SplitCount, report.MergeCount, report.ServerReport, report.Samples = phase.SplitCount, phase.MergeCount, phase.Servers, phase.Samples
		}
	}
	if localBytes+remoteBytes > 0 {
		report.Traffic.setRemoteShare(float64(remoteBytes) / float64(localBytes+remoteBytes))
	}
	for _, second := range seconds {
		report.FailedPutCount += second.failedCount
	}
	report.LatencyReport = summarizeSeconds(seconds, time.Duration(len(seconds))*time.Second, distributions)
	return report
}

// String formats the report for a terminal: a table of what the clients saw, one of the nodes, and the result.
func (r *CombinedReport) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%d meters, %d with tiered history, %d ranges, seed %d, shares %s; times in ms\n\n",
		r.MeterCount, r.TieredMeterCount, r.RangeCount, r.Seed, strings.Join(r.Shares, " "))
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "PHASE\tOFFERED\tPUTS/S\tUNSENT\tFAILED\tP50\tP99\tP99.9\tWORST SECOND\tRANGE STALL\tGET P99\tTIERED P99\tLAG P99\tGENERATOR CORES\t")
	for _, p := range r.Phases {
		fmt.Fprintf(table, "%q\t%d\t%.0f\t%d\t%d\t%.1f\t%.1f\t%.1f\t%.1f\t%.0f\t%.1f\t%.0f\t%.1f\t%.2f\t\n", p.Name, p.OfferedRate, p.PutsPerSecond, p.UnsentPutCount, p.FailedPutCount,
			p.PutP50, p.PutP99, p.PutP999, p.WorstSecondPutP99, p.WorstRangeStall, p.StateGets.P99, p.TieredGets.P99, p.GeneratorLag.P99, p.MaxGeneratorCores)
	}
	fmt.Fprintln(table, "\nPHASE\tSPLITS\tMERGES\tFEWEST NODES\tCORES\tBUSIEST NODE\tSYSTEM LEADER\tRAFT PEERS\tDESCRIPTORS\tOBJECT PUT/S\tBACKGROUND/S\tREAD GET/S\tUPLOADED\tEVICTED\tCOMPACTED\t")
	for _, p := range r.Phases {
		worst := findWorstValues(p.Samples)
		fmt.Fprintf(table, "%q\t%d\t%d\t%d\t%.1f\t%.2f\t%.2f\t%d\t%d\t%.1f\t%.1f\t%.0f\t%s\t%s\t%s\t\n", p.Name, p.SplitCount, p.MergeCount, worst.NodeCount,
			p.ServerCores, worst.MaxNodeCores, worst.SystemLeaderCores, worst.MaxRaftPeerCount, worst.MaxDescriptorCount,
			p.ObjectPutRate, p.BackgroundRequestRate, p.ObjectReadRate, formatBytes(p.UploadBytes), formatBytes(p.EvictedBytes), formatBytes(p.ColdCompactionBytes))
	}
	_ = table.Flush() // A strings.Builder never fails.
	text.WriteString("\n")
	for _, p := range r.Phases {
		fmt.Fprintf(&text, "%q, per 1,000 puts: %s\n", p.Name, p.IORates.formatPerThousandPuts(p.PutsPerSecond))
		// The nodes' bytes are those of all shares.
		if slices.Contains(r.Shares, Share{Count: uint32(len(r.Shares))}.String()) {
			fmt.Fprintf(&text, "%q, bytes per put: %s\n", p.Name, p.Traffic.formatPerPut(p.PutsPerSecond))
		}
	}
	for _, example := range r.ErrorExamples {
		fmt.Fprintf(&text, "error: %q\n", example)
	}
	for _, example := range r.WrongAnswerExamples {
		fmt.Fprintf(&text, "wrong answer: %q\n", example)
	}
	fmt.Fprintf(&text, "\n%d acknowledged writes read back, %d wrong answers, %d errors\n", r.ReadBackCount, r.WrongAnswerCount, r.ErrorCount)
	return text.String()
}

// findWorstValues returns the lowest node count of the samples, and the highest of each other value that the text report shows.
func findWorstValues(samples []ClusterSample) (worst ClusterSample) {
	for index, sample := range samples {
		if index == 0 || sample.NodeCount < worst.NodeCount {
			worst.NodeCount = sample.NodeCount
		}
		worst.MaxNodeCores, worst.SystemLeaderCores = max(worst.MaxNodeCores, sample.MaxNodeCores), max(worst.SystemLeaderCores, sample.SystemLeaderCores)
		worst.MaxRaftPeerCount, worst.MaxDescriptorCount = max(worst.MaxRaftPeerCount, sample.MaxRaftPeerCount), max(worst.MaxDescriptorCount, sample.MaxDescriptorCount)
	}
	return worst
}
