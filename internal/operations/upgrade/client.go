package upgrade

import (
	"cmp"
	"fmt"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/version"
	"github.com/curlew-grid/tierkv/internal/cluster/control"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/importapi"
	"github.com/curlew-grid/tierkv/internal/routing/rangewalk"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

const (
	// statusTimeout is how long a node that has just answered a survey may take to report its versions.
	statusTimeout = 2 * time.Second
	pollInterval  = 20 * time.Millisecond
)

// Status is the progress of an upgrade.
type Status struct {
	ActiveVersion int `json:"active_version"`
	// NewestVersion is that of this binary.
	NewestVersion int  `json:"newest_version"`
	IsFinalized   bool `json:"finalized"`
	CanFinalize   bool `json:"can_finalize"`
	// CanRollBack is false once a node that is up has marked its data directory.
	CanRollBack bool `json:"can_roll_back"`
	// BlockingReason says why an upgrade that is not finalized cannot be finalized now.
	BlockingReason string       `json:"blocking_reason,omitempty"`
	Nodes          []NodeStatus `json:"nodes"`
}

// NodeStatus has the cluster versions of one member. They are zero if it is down.
type NodeStatus struct {
	ID               keyspace.NodeID `json:"id"`
	Address          string          `json:"address"`
	ActiveVersion    int             `json:"active_version"`
	DirectoryVersion int             `json:"directory_version"`
	NewestVersion    int             `json:"newest_version"`
}

// GetStatus asks every member. It answers as long as one does.
func GetStatus(r *router.Router, deadline time.Time) (Status, error) {
	cluster, err := admin.GetStatus(r, deadline)
	if err != nil {
		return Status{}, err
	}
	status := Status{ActiveVersion: cluster.State.GetClusterVersion(), NewestVersion: version.Cluster}
	status.IsFinalized = status.ActiveVersion >= version.Cluster
	if blockingReason := cluster.FindFinalizationBlockingReason(); blockingReason != nil && !status.IsFinalized {
		status.BlockingReason = blockingReason.Error()
	}
	status.CanFinalize, status.CanRollBack = !status.IsFinalized && status.BlockingReason == "", !status.IsFinalized
	status.Nodes = make([]NodeStatus, len(cluster.Nodes))
	deadline = rangewalk.LimitDeadline(deadline, r.GetScheduler().Now().Add(statusTimeout))
	err = sched.RunParallel(r.GetScheduler(), len(cluster.Nodes), len(cluster.Nodes), func(i int) (err error) {
		status.Nodes[i], err = getNodeStatus(r, &cluster.Nodes[i], deadline)
		return err
	})
	for _, node := range status.Nodes {
		status.CanRollBack = status.CanRollBack && node.DirectoryVersion < version.Cluster
	}
	return status, err
}

func getNodeStatus(r *router.Router, node *admin.NodeInfo, deadline time.Time) (NodeStatus, error) {
	stored := storedVersions{Directory: node.ClusterVersion, Active: node.ClusterVersion}
	if node.NewestClusterVersion >= version.PreviousCluster {
		var err error
		if stored, err = router.CallNode(r, getVersions, node.ID, kv.Empty{}, deadline); err != nil {
			return NodeStatus{}, fmt.Errorf("get the versions of node %d: %w", node.ID, err)
		}
	}
	return NodeStatus{
		ID: node.ID, Address: node.Address,
		ActiveVersion: stored.Active, DirectoryVersion: stored.Directory, NewestVersion: node.NewestClusterVersion,
	}, nil
}

// FinalizeUpgrade returns once every member writes the formats of version.Cluster. An error with kv.StatusUnknown
// means that data directories may be marked, and that the call must be repeated. After any other, nothing has changed.
func FinalizeUpgrade(r *router.Router, deadline time.Time) error {
	cluster, err := admin.GetStatus(r, deadline)
	if err != nil {
		return err
	}
	state := cluster.State
	if state.GetClusterVersion() < version.Cluster {
		if err := cluster.FindFinalizationBlockingReason(); err != nil {
			return fmt.Errorf("the upgrade cannot be finalized: %w", err)
		}
		if state, err = markAndCommit(r, state, deadline); err != nil {
			return kv.NewError(kv.StatusUnknown, "%v; keep release %s on all nodes, and repeat the command", err, version.Release)
		}
	}
	err = callMembers(r, state, func(id keyspace.NodeID) error { return waitUntilActive(r, id, state.Version, deadline) })
	if err != nil {
		return kv.NewError(kv.StatusUnknown, "the upgrade is finalized, but not every member has confirmed it: %v", err)
	}
	if err := (importapi.Client{Router: r, Deadline: deadline}).InheritOpenImports(); err != nil {
		return kv.NewError(kv.StatusUnknown, "the upgrade is finalized, but open imports may lack their records: %v; repeat the command", err)
	}
	return nil
}

func markAndCommit(r *router.Router, state *system.State, deadline time.Time) (*system.State, error) {
	err := callMembers(r, state, func(id keyspace.NodeID) error {
		_, err := router.CallNode(r, markDirectory, id, version.Cluster, deadline)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("mark the data directories: %w", err)
	}
	request := system.FinalizeVersion{ClusterVersion: version.Cluster, MarkedNodes: listMembers(state)}
	if state, err = router.CallRange(r, commitVersion, keyspace.SystemKey, request, deadline); err != nil {
		return nil, fmt.Errorf("commit cluster version %d: %w", version.Cluster, err)
	}
	return state, nil
}

func waitUntilActive(r *router.Router, id keyspace.NodeID, stateVersion system.Version, deadline time.Time) error {
	if _, err := router.CallNode(r, control.WaitSystemVersion, id, stateVersion, deadline); err != nil {
		return err
	}
	for ; ; r.GetScheduler().Sleep(pollInterval) {
		if stored, err := router.CallNode(r, getVersions, id, kv.Empty{}, deadline); err != nil || stored.Active >= version.Cluster {
			return err
		}
	}
}

func listMembers(state *system.State) (ids []keyspace.NodeID) {
	for _, node := range state.Nodes {
		if node.HasAddress() {
			ids = append(ids, node.ID)
		}
	}
	return ids
}

// callMembers runs call for all members concurrently, and returns the error of the one with the lowest ID.
func callMembers(r *router.Router, state *system.State, call func(keyspace.NodeID) error) error {
	ids := listMembers(state)
	errs := make([]error, len(ids))
	_ = sched.RunParallel(r.GetScheduler(), len(ids), len(ids), func(i int) error {
		if err := call(ids[i]); err != nil {
			errs[i] = fmt.Errorf("node %d: %w", ids[i], err)
		}
		return nil
	})
	return cmp.Or(errs...)
}
