package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/prometheus/procfs"
)

// The size of the main job.
const (
	DefaultMeterCount       = 40_000_000
	defaultRangeCount       = 12_000
	defaultTieredMeterCount = 24_000
)

const (
	// minScaledCount is the fewest ranges and tiered meters that scaling down the meter count yields.
	minScaledCount = 4
	// maxTieredMeterCount keeps the ledger's register index within 32 bits, and its memory within 10 GB.
	maxTieredMeterCount = 1_000_000
	maxWindowCount      = 10_000
	maxRate             = 100_000_000
	maxDuration         = 24 * time.Hour
)

// ErrInvalidOptions marks an option that is out of range.
var ErrInvalidOptions = errors.New("invalid benchmark options")

// Options configures one run of the main job.
type Options struct {
	// Rate is the offered load in puts per second.
	Rate int
	// RateStep, if positive, repeats the warm-up and the window with the rate raised by this much, until put p99
	// exceeds 100 ms.
	RateStep int
	// FollowingRates each get a further window, without a warm-up, for example to overload the store and then let it recover.
	FollowingRates []int
	// Age is the number of puts after which a window counts for the result. Consecutive windows at Rate lead up to it.
	Age int
	// WindowCount is the number of consecutive windows at Rate from Age on. Zero means one.
	WindowCount int
	// Duration is the length of the measured window.
	Duration time.Duration
	// Warmup is the longest time that the load runs before the window opens. It opens earlier in steady state.
	Warmup     time.Duration
	MeterCount int
	// RangeCount and TieredMeterCount scale with MeterCount if they are zero.
	RangeCount       int
	TieredMeterCount int
	// PartitionCount, if positive, makes Preload divide the meters among that many shares by client.PlanPartitions.
	PartitionCount int
	// Zones, if set, puts the share with index i in Zones[i % len(Zones)], and the leaders of its ranges with it.
	Zones []string
	// IsAtomic makes Run send each report as one atomic, newest-wins write, 10% of them late and 10% repeated, and read every state back.
	IsAtomic bool
	// Seed fixes the workload's choices. Zero picks a random seed.
	Seed uint64
	// ServerCoreCount, if positive, is the divisor of the report's puts per second per core.
	ServerCoreCount int
	// Progress receives a line for each phase and for each few seconds of load. It may be nil.
	Progress io.Writer
	// DuringWindow, if set, runs concurrently with each window, for example to take a profile.
	DuringWindow func(ctx context.Context) error
	// IdleDuration, if positive, is a period without requests after the run, at whose end the nodes are measured.
	IdleDuration time.Duration

	// faults fail a node in each of the last windows, by calls of injectFault.
	faults      Faults
	injectFault func(ctx context.Context, kind FaultKind) (FaultEvents, error)
	// objectStorePID is that of s3sim, or zero unless the cluster is temporary.
	objectStorePID int
}

// readObjectStoreCPU returns the CPU seconds that s3sim has used, or zero if /proc does not show them.
func (o Options) readObjectStoreCPU() float64 {
	process, err := procfs.NewProc(o.objectStorePID)
	if err != nil {
		return 0
	}
	stat, _ := process.Stat() // A failure gives the zero value.
	return stat.CPUTime()
}

// fillDefaults returns o with its zero values replaced.
func (o Options) fillDefaults() Options {
	scaleCount := func(fullCount int) int {
		return min(o.MeterCount, max(minScaledCount, fullCount*o.MeterCount/DefaultMeterCount))
	}
	if o.RangeCount == 0 {
		o.RangeCount = scaleCount(defaultRangeCount)
	}
	if o.TieredMeterCount == 0 {
		o.TieredMeterCount = scaleCount(defaultTieredMeterCount)
	}
	if o.Age > 0 {
		o.Warmup = 0 // The aging windows take its place.
	}
	for o.Seed == 0 {
		o.Seed = uint64(rand.Uint32()) // Small enough for JSON readers that use floating point.
	}
	return o
}

// countAgingWindows returns the number of windows that offer Age puts.
func (o Options) countAgingWindows() int {
	return int(math.Ceil(float64(o.Age) / max(float64(o.Rate)*o.Duration.Seconds(), 1)))
}

// countFirstWindows returns the number of consecutive windows at Rate.
func (o Options) countFirstWindows() int { return o.countAgingWindows() + max(o.WindowCount, 1) }

func (o Options) printProgress(format string, arguments ...any) {
	if o.Progress != nil {
		fmt.Fprintf(o.Progress, time.Now().Format(time.TimeOnly)+" "+format+"\n", arguments...)
	}
}

// Validate returns an error that wraps ErrInvalidOptions and names each option out of range.
func (o Options) Validate() error {
	var rateErrs []error
	for _, rate := range append([]int{o.Rate}, o.FollowingRates...) {
		rateErrs = append(rateErrs, checkBounds("rate", rate, 1, maxRate))
	}
	return errors.Join(
		errors.Join(rateErrs...),
		checkBounds("rate step", o.RateStep, 0, maxRate),
		checkBounds("age", o.Age, 0, max(o.Rate, 0)*int(min(maxDuration, maxWindowCount*o.Duration).Seconds())),
		checkBounds("window count", o.WindowCount, 0, maxWindowCount),
		checkBounds("duration", o.Duration, time.Millisecond, maxDuration),
		checkBounds("warm-up", o.Warmup, 0, maxDuration),
		checkBounds("idle duration", o.IdleDuration, 0, maxDuration),
		checkBounds("meter count", o.MeterCount, 1, maxMeterCount),
		checkBounds("range count", o.RangeCount, 0, max(o.MeterCount, 0)),
		checkBounds("partition count", o.PartitionCount, 0, maxShareCount),
		checkBounds("tiered meter count", o.TieredMeterCount, 0, min(max(o.MeterCount, 0), maxTieredMeterCount)),
	)
}

func checkBounds[T int | time.Duration](name string, value, minimum, maximum T) error {
	if value < minimum || value > maximum {
		return fmt.Errorf("%w: %s %v is not between %v and %v", ErrInvalidOptions, name, value, minimum, maximum)
	}
	return nil
}

// GetPeakRate returns the highest rate that the options name.
func (o Options) GetPeakRate() int { return slices.Max(append([]int{o.Rate}, o.FollowingRates...)) }
