package admin

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/cluster/control"
	"github.com/curlew-grid/tierkv/internal/cluster/placement"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/fencing"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

// ProgressFunc receives what remains of a drain or decommission, several times a second.
type ProgressFunc func([]placement.Progress)

// DrainNodes returns when the nodes lead no range. They keep their replicas. onProgress may be nil.
func DrainNodes(r *router.Router, nodeIDs []keyspace.NodeID, onProgress ProgressFunc, deadline time.Time) error {
	return evacuateNodes(r, nodeIDs, evacuation{state: system.NodeDraining}, onProgress, deadline)
}

// DecommissionNodes returns when the nodes hold no replica and have left the cluster. onProgress may be nil.
// It fails, and leaves the decommission unfinished, for a node that is down while objects are lost.
func DecommissionNodes(r *router.Router, nodeIDs []keyspace.NodeID, onProgress ProgressFunc, deadline time.Time) error {
	return evacuateNodes(r, nodeIDs, evacuation{state: system.NodeDecommissioning}, onProgress, deadline)
}

// DecommissionWithDataLoss is DecommissionNodes that also gives up such a node, with any last copies on its disk.
func DecommissionWithDataLoss(
	r *router.Router, nodeIDs []keyspace.NodeID, onProgress ProgressFunc, deadline time.Time,
) error {
	goal := evacuation{state: system.NodeDecommissioning, acceptsDataLoss: true}
	return evacuateNodes(r, nodeIDs, goal, onProgress, deadline)
}

// UndrainNodes cancels a drain or an unfinished decommission.
func UndrainNodes(r *router.Router, nodeIDs []keyspace.NodeID, deadline time.Time) error {
	return SetNodeState(r, nodeIDs, system.NodeActive, deadline)
}

// SetNodeState changes the nodes' state without waiting for its effect. It refuses a change that could never finish.
func SetNodeState(r *router.Router, nodeIDs []keyspace.NodeID, state system.NodeState, deadline time.Time) error {
	if _, err := fencing.CallSystemRange(r, control.SetNodeState, system.SetNodeState{IDs: nodeIDs, State: state}, deadline); err != nil {
		return fmt.Errorf("make nodes %v %s: %w", nodeIDs, state, err)
	}
	return nil
}

type evacuation struct {
	state           system.NodeState
	acceptsDataLoss bool
}

func evacuateNodes(
	r *router.Router, nodeIDs []keyspace.NodeID, goal evacuation, onProgress ProgressFunc, deadline time.Time,
) error {
	state := goal.state
	if err := SetNodeState(r, nodeIDs, state, deadline); err != nil {
		return err
	}
	isCancelled, remaining := false, "no progress is known"
	var lastCopyHolders []keyspace.NodeID
	err := pollUntil(r, deadline, func() error {
		status, err := router.CallRange(r, control.DescribePlacement, keyspace.SystemKey, nodeIDs, deadline)
		if err != nil {
			return err
		}
		if state == system.NodeDraining {
			refreshLeaderCounts(r, status.Nodes, deadline)
		}
		if onProgress != nil {
			onProgress(status.Nodes)
		}
		isCancelled = slices.ContainsFunc(status.Nodes, func(progress placement.Progress) bool { return progress.State < state })
		unfinished := slices.DeleteFunc(slices.Clone(status.Nodes), func(progress placement.Progress) bool { return isEvacuated(progress, state) })
		if isCancelled || len(unfinished) == 0 && status.IsComplete {
			return nil
		}
		remaining = FormatProgress(unfinished)
		if len(status.LastCopyHolders) > 0 && !goal.acceptsDataLoss {
			lastCopyHolders = status.LastCopyHolders
			return nil
		} else if len(status.LastCopyHolders) > 0 {
			request := system.RemoveNode{ID: status.LastCopyHolders[0], Version: status.SystemVersion}
			// The next round shows the result, and repeats a request that has failed.
			_, _ = router.CallRange(r, control.AbandonCopies, keyspace.SystemKey, request, deadline)
		}
		return errors.New("ranges remain")
	})
	switch {
	case isCancelled:
		return kv.NewError(kv.StatusFailed, "another command cancelled the change of nodes %v", nodeIDs)
	case len(lastCopyHolders) > 0:
		return kv.NewError(kv.StatusFailed, "the bucket has lost or corrupt objects, and the disk of %s may hold "+
			"the last copies of their keys, so the decommission is not finished; start the node on that disk, or "+
			"restore the objects and run `tierkv gc run`; if the disk is lost, repeat the command with "+
			"--accept-data-loss", formatIDs("node", lastCopyHolders))
	case err != nil:
		// The state change is committed and the cluster keeps working on it, so this is not a refusal.
		return kv.NewError(kv.StatusUnknown, "stopped waiting (%v); nodes %v stay %s:\n%s", err, nodeIDs, state, remaining)
	}
	return nil
}

// refreshLeaderCounts asks the nodes themselves once the coordinator, whose reports lag, knows of no leadership on them.
// A node that does not answer is down.
func refreshLeaderCounts(r *router.Router, progresses []placement.Progress, deadline time.Time) {
	if slices.ContainsFunc(progresses, func(progress placement.Progress) bool { return progress.LeaderCount > 0 }) {
		return
	}
	_ = sched.RunParallel(r.GetScheduler(), len(progresses), len(progresses), func(i int) error {
		request := control.DescribeNodeRequest{SystemVersion: math.MaxUint64}
		if description, err := router.CallNode(r, control.DescribeNode, progresses[i].NodeID, request, limitDeadline(r, deadline, nodeTimeout)); err == nil {
			progresses[i].LeaderCount = description.Load.LeaderCount
		}
		return nil
	})
}

func isEvacuated(progress placement.Progress, state system.NodeState) bool {
	if state == system.NodeDraining {
		return progress.LeaderCount == 0
	}
	return progress.State == system.NodeDecommissioned || progress.IsRemoved
}

// FormatProgress returns one line for each node, followed by one for each reason that blocks its ranges.
func FormatProgress(progresses []placement.Progress) string {
	var lines []string
	for _, progress := range progresses {
		lines = append(lines, fmt.Sprintf("node %d is %s: %d replicas, %d leaders", progress.NodeID, progress.State, progress.ReplicaCount, progress.LeaderCount))
		var reasons []string
		rangesByReason := map[string][]keyspace.RangeID{}
		for _, blocker := range progress.Blockers {
			if rangesByReason[blocker.Reason] == nil {
				reasons = append(reasons, blocker.Reason)
			}
			rangesByReason[blocker.Reason] = append(rangesByReason[blocker.Reason], blocker.RangeID)
		}
		for _, reason := range reasons {
			lines = append(lines, fmt.Sprintf("  ranges %v: %s", rangesByReason[reason], reason))
		}
	}
	return strings.Join(lines, "\n")
}
