package bench

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/cputime"
	"github.com/curlew-grid/tierkv/internal/routing/rpc"
)

// ShareOptions configures one load machine of a scheduled run. All machines of a run differ only in Share.
type ShareOptions struct {
	// Options needs a Seed. Its rates and durations are not used.
	Options
	Share     Share
	Schedule  Schedule
	StartTime time.Time
}

// Validate returns an error that wraps ErrInvalidOptions and names an option out of range.
func (o ShareOptions) Validate() error {
	if err := errors.Join(o.Options.Validate(), o.Schedule.validatePhases()); err != nil {
		return err
	}
	switch tieredMeterCount := o.fillDefaults().TieredMeterCount; {
	case o.Seed == 0:
		return fmt.Errorf("%w: a scheduled run needs the same nonzero seed on every load machine", ErrInvalidOptions)
	case int(o.Share.Count) > tieredMeterCount:
		return fmt.Errorf("%w: %d shares exceed the %d tiered meters", ErrInvalidOptions, o.Share.Count, tieredMeterCount)
	}
	return o.checkStartTime()
}

// GetPeakRate returns the highest rate of a mean share.
func (o ShareOptions) GetPeakRate() int {
	peakRate, _ := o.Schedule.getLoad()
	return peakRate / int(o.Share.Count)
}

func (o ShareOptions) checkStartTime() error {
	if delay := time.Since(o.StartTime); delay > 0 {
		return fmt.Errorf("%w: start time %s passed %v ago", ErrInvalidOptions, o.StartTime.Format(time.RFC3339), delay.Round(time.Millisecond))
	}
	return nil
}

// RunShareOnCluster is RunShare on the cluster that has a node at one of the endpoints.
func RunShareOnCluster(ctx context.Context, endpoints []string, credentials rpc.Credentials, options ShareOptions) (recording *Recording, err error) {
	err = useLiveCluster(ctx, endpoints, credentials, func(store *liveCluster) error {
		recording, err = RunShare(ctx, store, options)
		return err
	})
	return recording, err
}

// RunShare applies one share of the schedule to a store that Preload has prepared, and reads a sample of the share's
// acknowledged writes back. Wrong answers and failed operations are part of the recording.
func RunShare(ctx context.Context, store Store, options ShareOptions) (*Recording, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	j, err := openPreloadedJob(ctx, store, options.fillDefaults(), options.Share)
	if err != nil {
		return nil, err
	}
	if err := options.checkStartTime(); err != nil {
		return nil, err
	}
	run := newScheduledRun(j, options)
	j.options.printProgress("share %v starts at %s", options.Share, options.StartTime.Format(time.TimeOnly))
	if err := sleepFor(ctx, -run.getElapsed()); err != nil {
		return nil, err
	}
	return run.recordLoad(ctx), context.Cause(ctx)
}

// scheduledRun is a load whose one window spans a schedule.
type scheduledRun struct {
	*load
	schedule  Schedule
	recording *Recording
	// runObserver runs beside the load of the leading share, until the schedule ends.
	runObserver func(context.Context)
}

func newScheduledRun(j *job, options ShareOptions) *scheduledRun {
	_, putCount := options.Schedule.getLoad()
	l := j.newLoad(options.GetPeakRate())
	// The sum keeps the monotonic clock, so that a later step of the wall clock has no effect.
	l.startTime = l.startTime.Add(options.StartTime.Sub(l.startTime))
	l.sampleProbability = float64(max(targetSampleSize, minShareSampleSize*options.Share.Count)) / putCount
	w := newWindow(0, options.Schedule.getDuration(), time.Second, len(l.generators), j.options.RangeCount)
	for index := range options.Schedule[1:] {
		w.addPhase(options.Schedule.getStart(index + 1))
	}
	l.window.Store(w)
	run := &scheduledRun{load: l, schedule: options.Schedule, recording: &Recording{
		Version: recordingVersion,
		Run:     RunDescription{j.options.getDataSet(), options.Seed, options.StartTime.UnixMilli(), options.Schedule},
		Share:   options.Share,
		Phases:  make([]phaseRecording, len(options.Schedule)),
	}}
	run.runObserver = run.observeCluster
	return run
}

// recordLoad applies the load, reads back, and returns the complete recording.
func (r *scheduledRun) recordLoad(ctx context.Context) *Recording {
	r.applyLoad(ctx)
	r.recording.ReadBackCount = r.readSampleBack(ctx)
	r.recording.Failures = r.summarizeFailures()
	return r.recording
}

// applyLoad returns when every operation has completed, with the measurements in the recording.
func (r *scheduledRun) applyLoad(ctx context.Context) {
	unsentCounts := make([][]int64, len(r.generators))
	for _, g := range r.generators {
		r.running.Go(func() {
			for index := range r.schedule {
				unsentCounts[g.index] = append(unsentCounts[g.index], r.generatePhase(ctx, g, index))
			}
			g.flushWrites(ctx)
		})
	}
	var observers sync.WaitGroup
	if r.checker.share.isLeading() {
		observers.Go(func() { r.deletePreloadMarker(ctx) })
		observers.Go(func() { r.runObserver(ctx) })
	}
	for index := range r.schedule {
		phase := &r.recording.Phases[index]
		localBytes, remoteBytes := r.countClientBytes()
		phase.GeneratorCores = r.followPhase(ctx, index)
		phase.LocalBytes, phase.RemoteBytes = r.countClientBytes()
		phase.LocalBytes, phase.RemoteBytes = phase.LocalBytes-localBytes, phase.RemoteBytes-remoteBytes
	}
	r.running.Wait()
	observers.Wait()

	w := r.window.Load()
	r.recording.Seconds = exportSeconds(w.mergeSeconds())
	for index := range r.recording.Phases {
		phase := &r.recording.Phases[index]
		for m, distribution := range w.mergeDistributions(index) {
			phase.Distributions[m] = distribution.exportBuckets()
		}
		for _, counts := range unsentCounts {
			phase.UnsentPutCount += counts[index]
		}
	}
}

// generatePhase sends g's part of a phase. The share's rate changes whenever the busy regions move.
func (r *scheduledRun) generatePhase(ctx context.Context, g *generator, phaseIndex int) (unsentCount int64) {
	meanRate := float64(r.schedule[phaseIndex].Rate) / float64(r.checker.share.Count)
	for start, phaseEnd := r.schedule.getStart(phaseIndex), r.schedule.getStart(phaseIndex+1); start < phaseEnd; {
		end := min(start.Truncate(hotWindowPeriod)+hotWindowPeriod, phaseEnd)
		rate := meanRate * r.workload.getHotWindow(start).relativeRate
		unsentCount += g.generateReports(ctx, rate, start, func() time.Duration { return end })
		start = end
	}
	return unsentCount
}

// followPhase prints progress until the phase ends, and returns the cores that this process used in it.
func (r *scheduledRun) followPhase(ctx context.Context, phaseIndex int) float64 {
	phase, end, startCPU := r.schedule[phaseIndex], r.schedule.getStart(phaseIndex+1), cputime.GetTotal()
	for start := r.getElapsed(); start < end && ctx.Err() == nil; start = r.getElapsed() {
		startCount := r.getCompletedCount()
		_ = sleepFor(ctx, min(progressInterval, end-start))
		failures := r.summarizeFailures()
		r.options.printProgress("%4.0f s: %s: %.0f puts/s (the mean share is %d), %d wrong answers, %d errors", r.getElapsed().Seconds(), phase.Name,
			float64(r.getCompletedCount()-startCount)/(r.getElapsed()-start).Seconds(), phase.Rate/int(r.checker.share.Count),
			failures.WrongAnswerCount, failures.ErrorCount)
	}
	return (cputime.GetTotal() - startCPU).Seconds() / float64(phase.Seconds)
}

// countClientBytes returns the bytes so far inside and outside the share's zone, or zeros if it has none.
func (r *scheduledRun) countClientBytes() (localBytes, remoteBytes int64) {
	if len(r.options.Zones) == 0 {
		return 0, 0
	}
	for zone, byteCount := range r.store.GetClientBytes() {
		if zone == r.options.Zones[int(r.checker.share.Index)%len(r.options.Zones)] {
			localBytes += byteCount
		} else {
			remoteBytes += byteCount
		}
	}
	return localBytes, remoteBytes
}
