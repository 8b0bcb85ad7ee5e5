package node

import (
	"fmt"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/version"
	"github.com/curlew-grid/tierkv/internal/cluster/bootstrap"
	"github.com/curlew-grid/tierkv/internal/cluster/control"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
	"github.com/curlew-grid/tierkv/internal/replication/replicarecord"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/storage/checkpoint"
)

// The node's own checkpoint records.
const (
	identityKey = "identity"
	systemKey   = "system"
	peersKey    = "peers"
)

const (
	// joinTimeout doubles with each attempt, so that hundreds of joining nodes do not repeat requests that are only queued.
	joinTimeout, maxJoinDoublingCount = 2 * time.Second, 3
)

// identity is written together with the first system state.
type identity struct {
	// FormatVersion is the newest cluster version whose formats the data directory may hold.
	FormatVersion int                `cbor:"1,keyasint"`
	ClusterID     keyspace.ClusterID `cbor:"2,keyasint"`
	NodeID        keyspace.NodeID    `cbor:"3,keyasint"`
	// ActiveVersion is the highest system.State.ClusterVersion that the node has stored.
	ActiveVersion int `cbor:"4,keyasint,omitempty"`
}

// upgradeIdentity marks the data directory of a cluster version below version.PreviousCluster before any replica
// writes to it, so that the releases without that version refuse it from then on.
func (n *Node) upgradeIdentity(records map[string][]byte) error {
	var stored identity
	if err := codec.Unmarshal(records[identityKey], &stored); err != nil || stored.FormatVersion >= version.PreviousCluster {
		return err
	}
	n.environment.Logger.Info("upgrading the data directory", "from", stored.FormatVersion, "to", version.PreviousCluster)
	stored.FormatVersion = version.PreviousCluster
	records[identityKey] = codec.Marshal(stored)
	return n.saveRecord(identityKey, records[identityKey])
}

func (n *Node) getDeadline(timeout time.Duration) time.Time {
	return n.environment.Scheduler.Now().Add(timeout)
}

// joinCluster asks the join addresses for a node ID until one answers or the node is initialized.
func (n *Node) joinCluster() {
	const attemptsPerLogLine = 3
	n.environment.Logger.Info("waiting to join a cluster or to be initialized", "join", n.config.Join)
	for attempt := 1; len(n.config.Join) > 0 && n.member.Load() == nil; attempt++ {
		response, err := n.requestJoin(n.getDeadline(joinTimeout << min(attempt-1, maxJoinDoublingCount)))
		if err == nil {
			if err := n.becomeMember(response.NodeID, response.State, nil); err != nil {
				n.reportFailure(err)
			}
			return
		}
		if err := n.checkOwnAddress(); err != nil {
			n.reportFailure(err)
			return
		}
		if attempt%attemptsPerLogLine == 0 {
			n.environment.Logger.Warn("cannot join a cluster", "error", err)
		}
		n.environment.Scheduler.Sleep(joinTimeout / 20)
	}
}

// checkOwnAddress fails if a member answers at this node's address. The node's own router would not dial that.
func (n *Node) checkOwnAddress() error {
	address, environment := n.config.Address, &n.environment
	r := router.New(router.Options{Scheduler: environment.Scheduler, Dialer: environment.Dialer, Endpoints: []string{address}})
	defer r.Close()
	owner, err := router.CallAddress(r, nodeapi.IdentifyProcess, address, address, n.getDeadline(joinTimeout/2))
	if err == nil && owner.Token != n.token && owner.NodeID != 0 {
		return fmt.Errorf("--address %s belongs to running node %d; give this node its own", address, owner.NodeID)
	}
	return nil
}

func (n *Node) requestJoin(deadline time.Time) (control.JoinResponse, error) {
	state, err := router.CallRange(n.router, control.GetSystemState, keyspace.SystemKey, kv.Empty{}, deadline)
	if err != nil {
		return control.JoinResponse{}, err
	}
	if err := version.CheckCluster("the cluster", state.GetClusterVersion()); err != nil {
		return control.JoinResponse{}, err
	}
	request := control.JoinRequest{
		Node:        system.JoinNode{Address: n.config.Address, Zone: n.config.Zone, Token: n.token, NextNodeID: state.NextNodeID},
		PeerVersion: version.Peer, ClusterVersion: version.PreviousCluster, NewestClusterVersion: version.Cluster,
	}
	return router.CallRange(n.router, control.Join, keyspace.SystemKey, request, deadline)
}

// initializeCluster creates a cluster whose two ranges have their only replica here. Placement adds replicas as nodes join.
func (n *Node) initializeCluster(request nodeapi.InitializeRequest) (response nodeapi.InitializeResponse, err error) {
	// The settings of another release would lack this one's defaults.
	if err := version.CheckCluster("the init command", request.ClusterVersion); err != nil {
		return response, err
	}
	if request.ClusterID == (keyspace.ClusterID{}) || request.Settings.Replicas == 0 {
		return response, kv.NewError(kv.StatusInvalid, "the request lacks a cluster ID or settings")
	}
	firstNode := system.Node{Address: n.config.Address, Zone: n.config.Zone, Token: n.token}
	state := system.NewState(request.ClusterID, firstNode, request.Settings)
	state.RaiseClusterVersion(request.ClusterVersion)
	if err := version.CheckFields(state, request.ClusterVersion); err != nil {
		return response, err
	}
	createCluster := func() error {
		return n.becomeMember(system.FirstNodeID, state, slices.Concat(
			listRangeChanges(keyspace.SystemRangeID, keyspace.SystemSpan, state),
			listRangeChanges(keyspace.FirstUserRangeID, keyspace.UserSpan, state)))
	}
	if n.member.Load() != nil {
		return response, createCluster()
	}
	response.BlockingReason, err = n.bootstrap.CreateCluster(request.ClusterID, createCluster)
	return response, err
}

// getMembership fails once the node is stopping, since its disk may then hold an identity that it has not started.
func (n *Node) getMembership() (nodeapi.ProcessIdentity, error) {
	if m := n.member.Load(); m != nil {
		return nodeapi.ProcessIdentity{ClusterID: m.identity.ClusterID, NodeID: m.identity.NodeID}, nil
	}
	if n.failure.IsResolved() {
		return nodeapi.ProcessIdentity{}, kv.NewError(kv.StatusRetry, "the node at %s is stopping", n.config.Address)
	}
	return nodeapi.ProcessIdentity{HasRetiredFiles: n.retirementNotice.Load() != nil}, nil
}

func listRangeChanges(rangeID keyspace.RangeID, span keyspace.Span, systemState *system.State) []checkpoint.Change {
	state := rangestate.NewState(keyspace.Descriptor{
		ID: rangeID, Span: span, Epoch: 1, ConfigVersion: 1, Replicas: []keyspace.Replica{{ID: 1, NodeID: system.FirstNodeID}}, NextReplicaID: 2,
	})
	if rangeID == keyspace.SystemRangeID {
		state.System = systemState
	} else {
		state.Import.HasHistory = true
	}
	return replicarecord.ListInitialChanges(&replica.Checkpoint{RangeID: rangeID, ReplicaID: 1, State: state, Applied: replica.InitialPosition})
}

// becomeMember stores the node's identity and starts it. It does nothing if the node is already in that cluster.
func (n *Node) becomeMember(nodeID keyspace.NodeID, state *system.State, changes []checkpoint.Change) error {
	n.joinMutex.Lock()
	defer n.joinMutex.Unlock()
	if m := n.member.Load(); m != nil {
		if m.identity.ClusterID != state.ClusterID {
			return bootstrap.NewInitializedError(n.config.Address, m.identity.ClusterID)
		}
		return nil
	}
	stored := identity{FormatVersion: max(state.GetClusterVersion(), version.PreviousCluster), ActiveVersion: state.ClusterVersion,
		ClusterID: state.ClusterID, NodeID: nodeID}
	changes = append(changes,
		checkpoint.Change{Key: identityKey, Value: codec.Marshal(stored)},
		checkpoint.Change{Key: systemKey, Value: codec.Marshal(state)})
	records := map[string][]byte{}
	for _, change := range changes {
		records[change.Key] = change.Value
	}
	err := n.checkpoints.Commit(changes)
	if err == nil {
		err = n.startMember(records, true)
	}
	if err != nil {
		n.reportFailure(err)
	}
	return err
}
