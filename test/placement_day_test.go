package test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

// runAtRate adds calls to the history, at most callsPerSecond, until the returned function is called.
// Each period needs its own periodIndex, which keeps the written values unique.
func (l *recordedLoad) runAtRate(periodIndex, callsPerSecond int) (stop func()) {
	const workerCount = 16
	ctx, cancel := context.WithCancel(l.cluster.t.Context())
	ticker := time.NewTicker(time.Second / time.Duration(callsPerSecond))
	var workers sync.WaitGroup
	for index := range workerCount {
		workerIndex := (periodIndex+1)*workerCount + index
		workers.Go(func() {
			random := rand.New(rand.NewPCG(1, uint64(workerIndex)))
			for sequence := 0; ; sequence++ {
				select {
				case <-ctx.Done():
					return
				case <-ticker.C:
					l.runRandomCall(l.cluster.client, random, workerIndex, sequence)
				}
			}
		})
	}
	l.cluster.t.Cleanup(workers.Wait)
	return func() {
		cancel()
		workers.Wait()
		ticker.Stop()
	}
}

func TestBusyRegionSplitsSpreadsAndMergesBack(t *testing.T) {
	skipUnlessLong(t)
	const nodeCount, dayRate, nightRate = 6, 600, 10
	c := startCluster(t, clusterOptions{nodeCount: nodeCount, settings: []string{"split_load=60", "split_delay=500ms", "merge_delay=500ms"}})
	regionEnd := string(keyspace.NewPrefixSpan(loadPrefix).End)
	c.runCommand("range", "split", "a", "b", "c", loadPrefix, regionEnd, "x", "y", "z")
	originalCount := len(c.listRanges())
	load := c.startLoad(loadOptions{})
	load.stop()
	load.workers.Wait()

	for day := range selectSize(1, 10) {
		startTime, peakCount := time.Now(), 0
		stop := load.runAtRate(2*day, dayRate)
		waitUntil(t, func() error {
			var leaders, holders []keyspace.NodeID
			region := slices.DeleteFunc(c.listRanges(), func(r listedRange) bool { return r.Start < loadPrefix || r.Start >= regionEnd })
			for _, r := range region {
				leaders, holders = append(leaders, r.Leader), append(holders, r.Replicas...)
			}
			slices.Sort(leaders)
			slices.Sort(holders)
			leaders, holders, peakCount = slices.Compact(leaders), slices.Compact(holders), len(region)
			if peakCount < selectSize(4, 8) || len(leaders) < 3 || len(holders) < 5 {
				return fmt.Errorf("on day %d the region has %d ranges on nodes %v, led by %v", day, peakCount, holders, leaders)
			}
			return nil
		})
		stop()
		dayDuration := time.Since(startTime)

		stop = load.runAtRate(2*day+1, nightRate)
		waitUntil(t, func() error {
			if count := len(c.listRanges()); count != originalCount {
				return fmt.Errorf("after day %d there are %d ranges, expected %d", day, count, originalCount)
			}
			return nil
		})
		c.waitForReplicaCounts(nodeCount)
		stop()
		t.Logf("day %d: %d ranges in the region after %s, and 1 after another %s", day, peakCount, dayDuration, time.Since(startTime)-dayDuration)
	}
	load.requireNoFailures()
	c.runCommand("verify")
}
