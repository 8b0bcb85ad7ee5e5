package bench

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-grid/tierkv/client"
)

const testShareCount = 3

func newTestShareOptions(t *testing.T, scheduleText string) ShareOptions {
	t.Helper()
	schedule, err := ParseSchedule(scheduleText)
	if err != nil {
		t.Fatal(err)
	}
	options := ShareOptions{Options: testOptions, Share: wholeJob, Schedule: schedule, StartTime: time.Now().Add(time.Hour)}
	options.TieredMeterCount = 4
	return options
}

// runShares preloads the store, runs every share at once, and passes the recordings through their file format.
func runShares(t *testing.T, store Store, options ShareOptions) []*Recording {
	t.Helper()
	if err := Preload(t.Context(), store, options.Options); err != nil {
		t.Fatal(err)
	}
	runs := make([]*scheduledRun, testShareCount)
	for index := range runs {
		options.Share, options.StartTime = Share{uint32(index), testShareCount}, time.Now().Truncate(time.Hour)
		j, err := openPreloadedJob(t.Context(), store, options.fillDefaults(), options.Share)
		if err != nil {
			t.Fatal(err)
		}
		runs[index] = newScheduledRun(j, options)
		runs[index].recording.Run.StartUnixMilliseconds = 0
	}
	recordings := make([]*Recording, testShareCount)
	var group errgroup.Group
	for index, run := range runs {
		group.Go(func() (err error) {
			run.startTime = time.Now()
			var file bytes.Buffer
			if err := WriteRecording(&file, run.recordLoad(t.Context())); err != nil {
				return err
			}
			recordings[index], err = ReadRecording(&file)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		t.Fatal(err)
	}
	return recordings
}

func TestSharesCombineIntoOneRun(t *testing.T) {
	t.Parallel()
	store, options := newMemoryStore(storeDefects{}), newTestShareOptions(t, "evening:6000:1s,night:0:1s")
	recordings := runShares(t, store, options)
	report, err := CombineRecordings(recordings)
	if err != nil {
		t.Fatal(err)
	}
	if report.WrongAnswerCount != 0 || report.ErrorCount != 0 || report.ReadBackCount == 0 || report.Phases[1].StateGets.Count != 0 {
		t.Errorf("expected a clean run with a read-back and no read in its pause:\n%v", report)
	}
	// Every write of so small a run is read back. A correction may follow each share's last report.
	if dueCount := report.ReadBackCount + report.Phases[0].UnsentPutCount; dueCount < 6000 || dueCount > 6000+2*testShareCount {
		t.Errorf("%d puts were read back or unsent, expected 6000", dueCount)
	}
	if len(store.boundaries) != options.RangeCount-1 {
		t.Errorf("%d boundaries remain after the night, expected %d", len(store.boundaries), options.RangeCount-1)
	}

	otherRun := *recordings[2]
	otherRun.Run.Seed++
	for name, selection := range map[string][]*Recording{
		"a missing share":  recordings[:2],
		"a repeated share": append(recordings[:3:3], recordings[0]),
		"another run":      {recordings[0], recordings[1], &otherRun},
	} {
		if _, err := CombineRecordings(selection); !errors.Is(err, ErrInvalidOptions) {
			t.Errorf("%s returned %v, expected %v", name, err, ErrInvalidOptions)
		}
	}
	options.StartTime = time.Now().Add(time.Hour)
	if _, err := RunShare(t.Context(), store, options); err == nil || !strings.Contains(err.Error(), "no unused preload") {
		t.Errorf("a second run on one preload returned %v, expected a refusal", err)
	}
}

func TestCombinedReportHasTheLostWriteOfOneShare(t *testing.T) {
	t.Parallel()
	for _, partitionCount := range []int{0, testShareCount} {
		isSelected := selectOccurrence(2)
		store := newMemoryStore(storeDefects{interceptWrite: func(key string, _ []byte) (bool, error) { return !isSelected(isHistoryKey(key)), nil }})
		options := newTestShareOptions(t, "hold:6000:1s")
		options.PartitionCount = partitionCount
		report, err := CombineRecordings(runShares(t, store, options))
		if err != nil || report.WrongAnswerCount != 1 {
			t.Fatalf("%d partitions: report %v and error %v, expected one wrong answer", partitionCount, report, err)
		}
	}
}

func TestCombinedPercentilesComeFromAllPuts(t *testing.T) {
	newRecording := func(index uint32, second secondRecording) *Recording {
		return &Recording{Run: RunDescription{Schedule: Schedule{{"hold", 1000, 1}}}, Share: Share{index, 2}, Seconds: []secondRecording{second}, Phases: make([]phaseRecording, 1)}
	}
	report, err := CombineRecordings([]*Recording{
		newRecording(0, secondRecording{Puts: histogramBuckets{{2000, 995}}, AcknowledgedCount: 995, WorstStall: time.Millisecond}),
		newRecording(1, secondRecording{Puts: histogramBuckets{{900_000, 5}}, AcknowledgedCount: 4, FailedCount: 1, WorstStall: time.Second}),
	})
	if err != nil {
		t.Fatal(err)
	}
	if p := report.Phases[0]; p.PutsPerSecond != 999 || p.FailedPutCount != 1 || p.PutP99 > 2.1 || p.PutP999 < 900 || p.WorstRangeStall != 1000 {
		t.Errorf("expected 999 puts/s, 1 failed put, p99 2 ms, p99.9 900 ms and a stall of 1000 ms:\n%v", report)
	}
}

func TestSharesAddUpToTheDistribution(t *testing.T) {
	const shareCount, reportsPerShare = 16, 100_000
	counts, cycleReportCount, random := map[uint32]int{}, uint64(0), rand.New(rand.NewPCG(1, 2))
	for index := range uint32(shareCount) {
		w := newWorkload(DefaultMeterCount, 1, Share{index, shareCount}, Share{index, shareCount})
		firstZipfMeter := w.share.getGlobalIndex(w.zipfMeters.getElement(0))
		for range reportsPerShare {
			meter := w.pickReportingMeter(random, 0)
			if meter%shareCount != index || meter >= DefaultMeterCount {
				t.Fatalf("share %v picked meter %d", w.share, meter)
			}
			if meter == firstZipfMeter {
				counts[index]++
			}
		}
		cycleReportCount += w.cycleReportCount.Load()
	}
	if fraction := float64(cycleReportCount) / shareCount / reportsPerShare; math.Abs(fraction-0.8) > 0.002 {
		t.Errorf("the cycle takes %.4f of the reports, expected 0.8", fraction)
	}
	whole := newWorkload(DefaultMeterCount, 1, wholeJob, wholeJob).zipfWeights
	for _, rank := range []uint32{0, 1, 3} {
		expected := zipfFraction * shareCount * reportsPerShare * math.Pow(float64(rank+1), -zipfExponent) / whole[len(whole)-1]
		if math.Abs(float64(counts[rank])/expected-1) > 0.15 {
			t.Errorf("Zipf rank %d has %d reports, expected %.0f", rank+1, counts[rank], expected)
		}
	}
}

func TestPartitionsAddUpToTheDistribution(t *testing.T) {
	const shareCount, meanReportCount = 7, 100_000
	dataSet, random := DataSet{MeterCount: 1_000_003, RangeCount: 100}, rand.New(rand.NewPCG(1, 2))
	partitions, differences := make([]int, dataSet.RangeCount), make([]int, dataSet.RangeCount)
	for index := range partitions {
		partitions[index] = random.IntN(shareCount)
	}
	getRangeIndex := func(meter uint32) int { return int(meter) * dataSet.RangeCount / dataSet.MeterCount }
	whole := newWorkload(uint32(dataSet.MeterCount), 1, wholeJob, wholeJob)
	for index := range uint32(shareCount) {
		share := Share{index, shareCount}
		meters := newPartitionMeters(dataSet, partitions, share)
		w := newWorkload(uint32(dataSet.MeterCount), 1, share, meters)
		for range int(meanReportCount * w.getHotWindow(time.Hour).relativeRate) {
			meter := w.pickReportingMeter(random, time.Hour)
			if partitions[getRangeIndex(meter)] != int(index) || meters.getGlobalIndex(meters.getLocalIndex(meter)) != meter {
				t.Fatalf("share %v picked meter %d", share, meter)
			}
			differences[getRangeIndex(meter)]++
		}
		for range meanReportCount {
			differences[getRangeIndex(whole.pickReportingMeter(random, time.Hour))]--
		}
	}
	// A range gets 5,600 reports, a busy one up to 66,000 more, and that of the first Zipf rank 900 more.
	if slices.Max(differences) > 1500 || slices.Min(differences) < -1500 {
		t.Errorf("the ranges' report counts differ from the whole job's by %v, expected at most 1500", differences)
	}
}

func (*memoryStore) GetClientBytes() map[string]int64 { return nil }

// PlanPartitions stripes the ranges.
func (s *memoryStore) PlanPartitions(_ context.Context, _ []byte, count int, _ ...string) (spans client.PartitionMap, _ error) {
	for index, boundary := range slices.Sorted(maps.Keys(s.boundaries)) {
		spans = append(spans, client.PartitionSpan{Start: []byte(boundary), Partition: (index + 1) % count})
	}
	return spans, nil
}

func TestScheduledRunRefusesInvalidOptions(t *testing.T) {
	for _, text := range []string{"", "hold:100", "hold:-1:1s", "hold:1e3:1s", "hold:100:1500ms", "hold:100:0s", "a:1:2h,b:1:1s"} {
		if _, err := ParseSchedule(text); !errors.Is(err, ErrInvalidOptions) {
			t.Errorf("schedule %q returned %v, expected %v", text, err, ErrInvalidOptions)
		}
	}
	for _, text := range []string{"", "1", "0/2", "3/2", "1/257"} {
		if _, err := ParseShare(text); !errors.Is(err, ErrInvalidOptions) {
			t.Errorf("share %q returned %v, expected %v", text, err, ErrInvalidOptions)
		}
	}
	store, valid := newMemoryStore(storeDefects{}), newTestShareOptions(t, "hold:100:1s")
	valid.PartitionCount = 1
	if err := Preload(t.Context(), store, valid.Options); err != nil {
		t.Fatal(err)
	}
	for name, change := range map[string]func(*ShareOptions){
		"no seed":             func(o *ShareOptions) { o.Seed = 0 },
		"a past start time":   func(o *ShareOptions) { o.StartTime = time.Now().Add(-time.Second) },
		"too many shares":     func(o *ShareOptions) { o.Share.Count = 5 },
		"another share count": func(o *ShareOptions) { o.Share.Count = 2 },
		"another meter count": func(o *ShareOptions) { o.MeterCount++ },
	} {
		options := valid
		change(&options)
		if _, err := RunShare(t.Context(), store, options); !errors.Is(err, ErrInvalidOptions) {
			t.Errorf("%s returned %v, expected %v", name, err, ErrInvalidOptions)
		}
	}
}

func FuzzParseRecording(f *testing.F) {
	seed, _ := json.Marshal(Recording{
		Version: recordingVersion, Run: RunDescription{Schedule: Schedule{{"hold", 1, 1}}}, Share: wholeJob,
		Seconds: []secondRecording{{Puts: histogramBuckets{{5, 1}}}}, Phases: make([]phaseRecording, 1),
	})
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		if recording, err := parseRecording(data); err == nil && !strings.Contains(SummarizeRecordings(recording).String(), "wrong answers") {
			t.Fatal("the report has no result line")
		}
	})
}
