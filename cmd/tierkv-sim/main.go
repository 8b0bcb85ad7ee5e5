// Command tierkv-sim runs seeds of the deterministic cluster simulator, or replays one. See internal/devtools/sim/README.md.
package main

import (
	"bufio"
	"flag"
	"fmt"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/invariant"
	"github.com/curlew-grid/tierkv/internal/devtools/sim"
)

var (
	firstSeed       = flag.Uint64("seed", 1, "the first seed")
	seedCount       = flag.Uint64("count", 1, "the number of consecutive seeds")
	timeLimit       = flag.Duration("duration", 0, "start no further seed after this time; 0 means no limit")
	workerCount     = flag.Int("workers", runtime.GOMAXPROCS(0), "the number of seeds that run in parallel")
	maxFailureCount = flag.Int("max-failures", 10, "start no further seed after this many failures")
	logLevel        = flag.String("log", "", "replay one seed and print its log from this `level` up: debug, info or warn")
	profileName     = flag.String("profile", "", fmt.Sprint("replace the faults that each seed selects by one of ", sim.ListProfiles()))
	printsCoverage  = flag.Bool("coverage", false, "print how often each fault, outcome and event occurred")
)

func main() {
	flag.Parse()
	if flag.NArg() > 0 || *workerCount < 1 {
		flag.Usage()
		os.Exit(2)
	}
	if err := sim.CheckProfile(*profileName); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(2)
	}
	// Runs are small and short-lived, so collecting less often costs little memory.
	debug.SetGCPercent(400)
	invariant.SetExhaustive(true)
	run := runSeeds
	if *logLevel != "" {
		run = replaySeed
	}
	if err := run(); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func replaySeed() error {
	output := bufio.NewWriter(os.Stdout)
	defer output.Flush()
	options := sim.Options{Seed: *firstSeed, Profile: *profileName, Log: output}
	if err := options.LogLevel.UnmarshalText([]byte(*logLevel)); err != nil {
		return err
	}
	result := sim.Run(options)
	fmt.Fprintf(output, "trace %016x\n", result.TraceHash)
	return result.Err
}

func runSeeds() error {
	startTime := time.Now()
	seeds := func(yield func(uint64) bool) {
		for offset := uint64(0); offset < *seedCount && yield(*firstSeed+offset); {
			offset++
		}
	}
	var runCount, failureCount int
	var simulatedTime time.Duration
	eventCounts, seedCounts := sim.Coverage{}, sim.Coverage{}
	sim.RunSeeds(seeds, *profileName, *workerCount, func(result sim.Result) bool {
		runCount, simulatedTime = runCount+1, simulatedTime+result.SimulatedTime
		for name, count := range result.Coverage {
			eventCounts[name] += count
			seedCounts[name] += min(count, 1)
		}
		if result.Err != nil {
			failureCount++
			fmt.Println(result.FormatFailure())
		}
		return failureCount < *maxFailureCount && (*timeLimit == 0 || time.Since(startTime) < *timeLimit)
	})
	if *printsCoverage {
		fmt.Printf("%14s %8s  %s\n", "count", "seeds", "event")
		for _, name := range slices.Sorted(maps.Keys(eventCounts)) {
			fmt.Printf("%14d %8d  %s\n", eventCounts[name], seedCounts[name], name)
		}
	}
	fmt.Printf("%d seeds, %v simulated, in %v\n", runCount, simulatedTime.Round(time.Second), time.Since(startTime).Round(time.Second))
	if failureCount > 0 {
		return fmt.Errorf("%d seeds failed", failureCount)
	}
	return nil
}
