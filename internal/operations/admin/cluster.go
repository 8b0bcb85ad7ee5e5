// Package admin implements the operator's commands on a router. The command
// line, the development cluster, the benchmark and the simulator share it, so
// it takes concurrency and time from the router's scheduler. A zero deadline
// never passes.
package admin

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/access"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/settings"
	"github.com/curlew-grid/tierkv/internal/base/version"
	"github.com/curlew-grid/tierkv/internal/cluster/control"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/fencing"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

const (
	// nodeTimeout is how long a node may take to answer before a command treats it as down.
	nodeTimeout  = 2 * time.Second
	pollInterval = 100 * time.Millisecond
	// placementPausePerRange slows the polling of a large cluster, since each answer costs the system leader a pass over all ranges.
	placementPausePerRange = 20 * time.Microsecond
)

// Initialize creates a cluster on the node at address, once all its join addresses answer.
// The other nodes then join by themselves; see WaitUntilReady.
func Initialize(r *router.Router, address string, values settings.Settings, deadline time.Time) (keyspace.ClusterID, error) {
	return InitializeAtVersion(r, address, values, version.Cluster, deadline)
}

// InitializeAtVersion is Initialize for a cluster whose active version is clusterVersion.
func InitializeAtVersion(
	r *router.Router, address string, values settings.Settings, clusterVersion int, deadline time.Time,
) (keyspace.ClusterID, error) {
	request := nodeapi.InitializeRequest{Settings: values, ClusterVersion: clusterVersion}
	random := r.GetScheduler().Random()
	binary.LittleEndian.PutUint64(request.ClusterID[:8], random.Uint64())
	binary.LittleEndian.PutUint64(request.ClusterID[8:], random.Uint64())
	for ; ; r.GetScheduler().Sleep(pollInterval) {
		response, err := router.CallAddress(r, nodeapi.Initialize, address, request, deadline)
		if err == nil && response.BlockingReason != "" {
			// An attempt that the deadline interrupts would have an unknown outcome.
			if !limitDeadline(r, deadline, nodeTimeout).Equal(deadline) {
				continue
			}
			err = kv.NewError(kv.StatusRetry, "%s", response.BlockingReason)
		}
		if err != nil {
			return keyspace.ClusterID{}, fmt.Errorf("initialize the node at %s: %w", address, err)
		}
		return request.ClusterID, nil
	}
}

// WaitUntilReady waits until at least nodeCount members answer, and every range has a leader and all its replicas.
func WaitUntilReady(r *router.Router, nodeCount int, deadline time.Time) error {
	return pollUntil(r, deadline, func() error {
		status, err := GetStatus(r, deadline)
		switch {
		case err != nil:
			return err
		case status.CountLiveNodes() < nodeCount:
			return fmt.Errorf("%d of %d nodes are up", status.CountLiveNodes(), nodeCount)
		case !status.IsSystemAvailable || len(status.UnavailableRanges) > 0 || !status.IsComplete:
			return errors.New("some ranges have no leader")
		case slices.ContainsFunc(status.Nodes, func(node NodeInfo) bool { return node.Load.IsUnconfirmed }):
			return errors.New("the disk of a restarted node is not confirmed yet")
		case status.UnderReplicatedCount > 0:
			return fmt.Errorf("%d ranges lack replicas", status.UnderReplicatedCount)
		}
		return nil
	})
}

// WaitUntilBalanced waits until no repair, move or leadership transfer is running or needed.
func WaitUntilBalanced(r *router.Router, deadline time.Time) error {
	return pollUntil(r, deadline, func() error {
		status, err := router.CallRange(r, control.DescribePlacement, keyspace.SystemKey, nil, deadline)
		if err == nil && !status.IsSettled {
			err = fmt.Errorf("placement has not settled; %d operations are running", status.RunningCount)
			r.GetScheduler().Sleep(time.Duration(status.RangeCount) * placementPausePerRange)
		}
		return err
	})
}

// GetSystemState returns the nodes and settings, linearizably.
func GetSystemState(r *router.Router, deadline time.Time) (*system.State, error) {
	state, err := router.CallRange(r, control.GetSystemState, keyspace.SystemKey, kv.Empty{}, deadline)
	if err != nil {
		return nil, fmt.Errorf("read the system range: %w", err)
	}
	return state, nil
}

// SetSetting is SetSettings for one setting.
func SetSetting(r *router.Router, name, value string, deadline time.Time) error {
	_, err := SetSettings(r, []settings.Assignment{{Name: name, Value: value}}, deadline)
	return err
}

// SetSettings changes settings, all or none, and returns the new values once every node that is up has them.
func SetSettings(r *router.Router, assignments []settings.Assignment, deadline time.Time, conditions ...fencing.Condition) (settings.Settings, error) {
	if _, err := settings.GetDefaults().ApplyAssignments(assignments); err != nil {
		return settings.Settings{}, kv.NewError(kv.StatusInvalid, "%v", err)
	}
	state, err := fencing.CallSystemRange(r, control.SetSettings, system.SetSettings{Assignments: assignments}, deadline, conditions...)
	if err != nil {
		return settings.Settings{}, fmt.Errorf("change settings: %w", err)
	}
	DistributeState(r, state, deadline)
	return state.Settings, nil
}

// SetRestore changes the record of the restore, and returns the new state once every node that is up has it.
func SetRestore(r *router.Router, restore system.Restore, deadline time.Time) (*system.State, error) {
	state, err := router.CallRange(r, control.SetRestore, keyspace.SystemKey, restore, deadline)
	if err != nil {
		return nil, fmt.Errorf("record the restore: %w", err)
	}
	DistributeState(r, state, deadline)
	return state, nil
}

// DistributeState waits until the nodes that answer have state. It returns the others, which fetch it later.
func DistributeState(r *router.Router, state *system.State, deadline time.Time) (laggingIDs []keyspace.NodeID) {
	deadline = limitDeadline(r, deadline, access.DistributionTimeout)
	errs := make([]error, len(state.Nodes))
	_ = sched.RunParallel(r.GetScheduler(), len(state.Nodes), len(state.Nodes), func(i int) error {
		if node := state.Nodes[i]; node.HasAddress() {
			_, errs[i] = router.CallNode(r, control.WaitSystemVersion, node.ID, state.Version, deadline)
		}
		return nil
	})
	for i, err := range errs {
		if err != nil {
			laggingIDs = append(laggingIDs, state.Nodes[i].ID)
		}
	}
	return laggingIDs
}

// limitDeadline returns deadline, or the end of timeout if that is earlier.
func limitDeadline(r *router.Router, deadline time.Time, timeout time.Duration) time.Time {
	if limit := r.GetScheduler().Now().Add(timeout); deadline.IsZero() || limit.Before(deadline) {
		return limit
	}
	return deadline
}

// pollUntil calls check until it succeeds. After a denial, at the deadline, or when the router is closed,
// it returns the last error.
func pollUntil(r *router.Router, deadline time.Time, check func() error) error {
	for scheduler := r.GetScheduler(); ; scheduler.Sleep(pollInterval) {
		err := check()
		if err == nil || kv.GetStatus(err) == kv.StatusDenied || r.IsClosed() ||
			!deadline.IsZero() && scheduler.Now().Add(2*pollInterval).After(deadline) {
			return err
		}
	}
}
