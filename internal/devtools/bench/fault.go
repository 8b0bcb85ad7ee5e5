package bench

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-grid/tierkv/internal/devtools/devcluster"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
)

const (
	// faultDelay is the part of the window before the fault, which serves as the baseline.
	faultDelay = 3 * time.Second
	// faultTimelineInterval is the resolution of the timeline of a window with a fault.
	faultTimelineInterval = 100 * time.Millisecond
	returnPollInterval    = 100 * time.Millisecond
	// statusPollInterval is longer, because a cluster's status makes every node list its ranges.
	statusPollInterval = time.Second
	// rebalancedPercent is the share of its former leaderships with which a node counts as fully back.
	rebalancedPercent = 80
	// slowRunTime is about the time slice that a process gets beside a busy neighbour.
	slowRunTime = 3 * time.Millisecond
)

// FaultKind is a way for a node to fail.
type FaultKind string

// The kinds of faults.
const (
	FaultKill      FaultKind = "kill"
	FaultPause     FaultKind = "pause"
	FaultPartition FaultKind = "partition"
	// FaultSlow stops the node for two thirds of the time, in pauses too short for a suspicion.
	FaultSlow FaultKind = "slow"
)

// Faults makes one node fail faultDelay into each of a run's last windows, and return Downtime later.
type Faults struct {
	// Kinds has an element for each of those windows.
	Kinds    []FaultKind
	Downtime time.Duration
	// WindowDuration, unless zero, replaces Options.Duration for them.
	WindowDuration time.Duration
}

func (f Faults) validateForRun(options Options) error {
	for _, kind := range f.Kinds {
		if !slices.Contains([]FaultKind{FaultKill, FaultPause, FaultPartition, FaultSlow}, kind) {
			return fmt.Errorf("%w: fault %q is none of kill, pause, partition and slow", ErrInvalidOptions, kind)
		}
	}
	switch windowCount := options.countFirstWindows() + len(options.FollowingRates); {
	case len(f.Kinds) == 0:
		return nil
	case options.RateStep != 0:
		return fmt.Errorf("%w: faults need a fixed number of windows, but the rate step is %d", ErrInvalidOptions, options.RateStep)
	case len(f.Kinds) > windowCount:
		return fmt.Errorf("%w: %d faults need a window each, but the rates give %d", ErrInvalidOptions, len(f.Kinds), windowCount)
	}
	return cmp.Or(checkBounds("fault duration", f.WindowDuration, time.Second, options.Duration),
		checkBounds("downtime", f.Downtime, time.Second, f.WindowDuration-faultDelay-time.Second))
}

// findFault returns the fault of the window with the given index, or the empty kind.
func (o Options) findFault(windowIndex int) FaultKind {
	if index := windowIndex - (o.countFirstWindows() + len(o.FollowingRates) - len(o.faults.Kinds)); index >= 0 && index < len(o.faults.Kinds) {
		return o.faults.Kinds[index]
	}
	return ""
}

// FaultEvents holds the times of a fault, in seconds from the window's start. An event that the window did not reach is zero.
type FaultEvents struct {
	Kind FaultKind `json:"kind"`
	// LeaderCount is the number of ranges that the node led.
	LeaderCount int `json:"leaders"`
	// SlowLeaderCounts has that number for each second of a FaultSlow.
	SlowLeaderCounts []int   `json:"slow_leaders,omitempty"`
	FailedSecond     float64 `json:"failed_second"`
	ReturnSecond     float64 `json:"return_second"`
	// ServingSecond is when the node answered with a confirmed disk, and CaughtUpSecond when it had what it missed and no leader listed it as lagging.
	ServingSecond    float64 `json:"serving_second"`
	CaughtUpSecond   float64 `json:"caught_up_second"`
	RebalancedSecond float64 `json:"rebalanced_second"`
}

// injectFault fails the last node, so that the first can be profiled, and follows its return until the window ends.
func injectFault(ctx context.Context, cluster *devcluster.Cluster, kind FaultKind, options Options) (events FaultEvents, err error) {
	startTime, node := time.Now(), cluster.Nodes[len(cluster.Nodes)-1]
	getSecond := func() float64 { return time.Since(startTime).Round(time.Millisecond).Seconds() }
	endTime := startTime.Add(options.faults.WindowDuration)
	status, err := cluster.GetNodeStatus(node, endTime)
	if err != nil {
		return events, err
	}
	if err := sleepFor(ctx, time.Until(startTime.Add(faultDelay))); err != nil {
		return events, err
	}
	events = FaultEvents{Kind: kind, LeaderCount: status.Load.LeaderCount, FailedSecond: getSecond()}
	options.printProgress("fault: %s %s for %v", kind, node.Name, options.faults.Downtime)
	var tasks errgroup.Group
	tasks.Go(func() error { return applyFault(ctx, cluster, node, kind, options.faults.Downtime) })
	for second := time.Second; kind == FaultSlow && second < options.faults.Downtime; second += time.Second {
		if sleepFor(ctx, time.Until(startTime.Add(faultDelay+second))) != nil {
			break
		}
		if status, err := cluster.GetNodeStatus(node, endTime); err == nil {
			events.SlowLeaderCounts = append(events.SlowLeaderCounts, status.Load.LeaderCount)
		}
	}
	if err := tasks.Wait(); err != nil {
		return events, fmt.Errorf("%s %s: %w", kind, node.Name, err)
	}
	events.ReturnSecond = getSecond()

	// waitUntil returns the second at which isReached first held, or zero at the window's end.
	waitUntil := func(interval time.Duration, isReached func() bool) float64 {
		for time.Now().Before(endTime) && ctx.Err() == nil {
			if isReached() {
				return getSecond()
			}
			_ = sleepFor(ctx, interval)
		}
		return 0
	}
	waitForLoad := func(isReached func(nodeapi.NodeLoad) bool) float64 {
		return waitUntil(returnPollInterval, func() bool {
			status, err := cluster.GetNodeStatus(node, endTime)
			return err == nil && isReached(status.Load)
		})
	}
	events.ServingSecond = waitForLoad(func(load nodeapi.NodeLoad) bool { return load.ReplicaCount > 0 && !load.IsUnconfirmed })
	waitForLoad(func(load nodeapi.NodeLoad) bool { return !load.IsCatchingUp })
	events.CaughtUpSecond = waitUntil(statusPollInterval, func() bool {
		status, err := admin.GetStatus(cluster.GetRouter(), endTime)
		return err == nil && status.IsComplete && status.CountLiveNodes() == len(cluster.Nodes) && status.LaggingCount == 0
	})
	events.RebalancedSecond = waitForLoad(func(load nodeapi.NodeLoad) bool { return load.LeaderCount*100 >= events.LeaderCount*rebalancedPercent })
	return events, context.Cause(ctx)
}

// applyFault returns when the fault has ended.
func applyFault(ctx context.Context, cluster *devcluster.Cluster, node *devcluster.Node, kind FaultKind, downtime time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, downtime)
	defer cancel()
	switch kind {
	case FaultKill:
		node.Kill()
		<-ctx.Done()
		return node.Start()
	case FaultPause:
		if err := node.Pause(); err != nil {
			return err
		}
		<-ctx.Done()
		return node.Resume()
	case FaultSlow:
		return node.Throttle(ctx, slowRunTime, 2*slowRunTime)
	default:
		return cluster.IsolateNode(ctx, node)
	}
}
