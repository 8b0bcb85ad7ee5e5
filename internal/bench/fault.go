package bench

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/admin"
	"github.com/curlew-grid/tierkv/internal/devcluster"
	"github.com/curlew-grid/tierkv/internal/nodeapi"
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
)

// FaultKind is a way for a node to fail.
type FaultKind string

// The kinds of faults.
const (
	FaultKill      FaultKind = "kill"
	FaultPause     FaultKind = "pause"
	FaultPartition FaultKind = "partition"
)

// Fault makes one node fail faultDelay into the window, and return Downtime later.
type Fault struct {
	Kind     FaultKind
	Downtime time.Duration
}

func (f Fault) validateForRun(options Options) error {
	switch {
	case !slices.Contains([]FaultKind{FaultKill, FaultPause, FaultPartition}, f.Kind):
		return fmt.Errorf("%w: fault %q is none of kill, pause and partition", ErrInvalidOptions, f.Kind)
	case options.RateStep != 0 || len(options.FollowingRates) > 0:
		return fmt.Errorf("%w: a fault needs a single window, but the rate step is %d and the following rates are %v", ErrInvalidOptions, options.RateStep, options.FollowingRates)
	}
	return checkBounds("downtime", f.Downtime, time.Second, options.Duration-faultDelay-time.Second)
}

// FaultEvents holds the times of a fault, in seconds from the window's start. An event that the window did not reach is zero.
type FaultEvents struct {
	Kind FaultKind `json:"kind"`
	// LeaderCount is the number of ranges that the node led.
	LeaderCount  int     `json:"leaders"`
	FailedSecond float64 `json:"failed_second"`
	ReturnSecond float64 `json:"return_second"`
	// ServingSecond is when the node answered with a confirmed disk, and CaughtUpSecond when it had what it missed and no leader listed it as lagging.
	ServingSecond    float64 `json:"serving_second"`
	CaughtUpSecond   float64 `json:"caught_up_second"`
	RebalancedSecond float64 `json:"rebalanced_second"`
}

// injectFault fails the last node, so that the first can be profiled, and follows its return until the window ends.
func injectFault(ctx context.Context, cluster *devcluster.Cluster, fault Fault, options Options) (events FaultEvents, err error) {
	startTime, node := time.Now(), cluster.Nodes[len(cluster.Nodes)-1]
	getSecond := func() float64 { return time.Since(startTime).Round(time.Millisecond).Seconds() }
	endTime := startTime.Add(options.Duration)
	status, err := cluster.GetNodeStatus(node, endTime)
	if err != nil {
		return events, err
	}
	if err := sleepFor(ctx, time.Until(startTime.Add(faultDelay))); err != nil {
		return events, err
	}
	events = FaultEvents{Kind: fault.Kind, LeaderCount: status.Load.LeaderCount, FailedSecond: getSecond()}
	options.printProgress("fault: %s %s for %v", fault.Kind, node.Name, fault.Downtime)
	if err := applyFault(ctx, cluster, node, fault); err != nil {
		return events, fmt.Errorf("%s %s: %w", fault.Kind, node.Name, err)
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
func applyFault(ctx context.Context, cluster *devcluster.Cluster, node *devcluster.Node, fault Fault) error {
	ctx, cancel := context.WithTimeout(ctx, fault.Downtime)
	defer cancel()
	switch fault.Kind {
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
	default:
		return cluster.IsolateNode(ctx, node)
	}
}
