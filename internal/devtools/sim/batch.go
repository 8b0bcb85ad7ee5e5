package sim

import (
	"errors"
	"iter"
	"sync"
	"time"
)

// hangTimeout is the real time after which a run counts as hung. Runs take seconds at most.
const hangTimeout = 5 * time.Minute

var errHung = errors.New("the run hangs in real time: a task spins, or blocks on a lock that the scheduler does not know")

// RunSeeds runs each seed on one of workerCount goroutines and calls report, one result at a time, until it returns false.
func RunSeeds(seeds iter.Seq[uint64], profileName string, workerCount int, report func(Result) bool) {
	nextSeed, stop := iter.Pull(seeds)
	defer stop()
	var mutex sync.Mutex
	var workers sync.WaitGroup
	takeSeed := func(previous *Result) (uint64, bool) {
		mutex.Lock()
		defer mutex.Unlock()
		if previous != nil && !report(*previous) {
			stop()
		}
		return nextSeed()
	}
	for range workerCount {
		workers.Go(func() {
			for seed, isTaken := takeSeed(nil); isTaken; {
				seed, isTaken = takeSeed(new(runWithTimeout(Options{Seed: seed, Profile: profileName})))
			}
		})
	}
	workers.Wait()
}

func runWithTimeout(options Options) Result {
	finished := make(chan Result, 1)
	go func() { finished <- Run(options) }()
	select {
	case result := <-finished:
		return result
	case <-time.After(hangTimeout):
		return Result{Seed: options.Seed, Profile: options.Profile, Err: errHung}
	}
}
