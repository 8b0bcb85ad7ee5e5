package test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/tiering"
)

// rangeChanges splits, merges and uploads the load's ranges in the background, without pause.
type rangeChanges struct {
	cluster *testCluster
	stop    context.CancelFunc
	group   *errgroup.Group
	// ctx ends when the changes are stopped or one fails.
	ctx        context.Context
	mergeCount atomic.Int64
	tierCount  atomic.Int64
}

func (c *testCluster) startRangeChanges() *rangeChanges {
	ctx, stop := context.WithCancel(c.t.Context())
	group, ctx := errgroup.WithContext(ctx)
	changes := &rangeChanges{cluster: c, stop: stop, group: group, ctx: ctx}
	// Each task toggles its own boundaries, which interleave with the other's, so their changes meet in one range.
	const taskCount = 2
	for taskIndex := range taskCount {
		changes.group.Go(func() error {
			random, isBoundary := rand.New(rand.NewPCG(2, uint64(taskIndex))), map[keyspace.Key]bool{}
			for ctx.Err() == nil {
				key := keyspace.Key(getLoadKey(2 + 4*(taskCount*random.IntN(loadKeyCount/4/taskCount)+taskIndex)))
				if err := changes.toggleBoundary(key, isBoundary[key]); err != nil {
					return err
				}
				isBoundary[key] = !isBoundary[key]
			}
			return nil
		})
	}
	changes.group.Go(func() error {
		for ctx.Err() == nil {
			// An eviction waits for every replica, so it would pause the uploads while a node is down.
			if _, err := tiering.TierSpan(c.GetRouter(), keyspace.NewPrefixSpan(loadPrefix), false, getDeadline()); err != nil {
				return err
			}
			changes.tierCount.Add(1)
		}
		return nil
	})
	return changes
}

func (r *rangeChanges) toggleBoundary(key keyspace.Key, isBoundary bool) error {
	if !isBoundary {
		return admin.SplitKeys(r.cluster.GetRouter(), []keyspace.Key{key}, getDeadline())
	}
	defer r.mergeCount.Add(1)
	return admin.MergeAt(r.cluster.GetRouter(), key, getDeadline())
}

// waitForProgress waits until two more merges, and with them splits, and one more upload have finished.
func (r *rangeChanges) waitForProgress() {
	r.cluster.t.Helper()
	mergeCount, tierCount := r.mergeCount.Load()+2, r.tierCount.Load()+1
	waitUntil(r.cluster.t, func() error {
		requireNoError(r.cluster.t, context.Cause(r.ctx))
		if r.mergeCount.Load() < mergeCount || r.tierCount.Load() < tierCount {
			return fmt.Errorf("%d merges and %d uploads finished, expected %d and %d", r.mergeCount.Load(), r.tierCount.Load(), mergeCount, tierCount)
		}
		return nil
	})
}

// stopAndCheck waits for the changes in progress, and fails the test if any change failed.
func (r *rangeChanges) stopAndCheck() {
	r.cluster.t.Helper()
	r.stop()
	requireNoError(r.cluster.t, r.group.Wait())
	r.cluster.t.Logf("%d merges and %d uploads", r.mergeCount.Load(), r.tierCount.Load())
}

func TestHistoryIsLinearizableDuringRangeChangesAndLeaderKills(t *testing.T) {
	const killCount = 6
	// Uploaded data is evicted at once, so that reads reach the object store.
	c := startCluster(t, clusterOptions{settings: []string{"hot_retention=0s"}})
	load, changes := c.startLoad(loadOptions{}), c.startRangeChanges()
	for round := range killCount {
		load.waitForProgress(1000)
		changes.waitForProgress()
		leader := c.findLeader(getLoadKey(round * loadKeyCount / killCount))
		leader.Kill()
		load.waitForProgress(500)
		c.restartNodes(leader)
	}
	changes.waitForProgress()
	changes.stopAndCheck()
	if failures := load.stopAndCheck(); len(failures) > 0 {
		t.Errorf("%d calls failed although a majority was always up; the first: %v", len(failures), failures[0])
	}
	c.runCommand("verify")
}
