// Package node assembles one tierkv node: it gives the data directory an identity in a cluster, and then starts the replicas and the services around them.
// A node is crash-only. It has no orderly stop, and every start is a recovery.
package node

import (
	"cmp"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/curlew-grid/tierkv/internal/base/access"
	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/cluster/bootstrap"
	"github.com/curlew-grid/tierkv/internal/cluster/ownership"
	"github.com/curlew-grid/tierkv/internal/platform/admission"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/parallelism"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/multiraft"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/directory"
	"github.com/curlew-grid/tierkv/internal/routing/responsebudget"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/server/retirement"
	"github.com/curlew-grid/tierkv/internal/storage/ballast"
	"github.com/curlew-grid/tierkv/internal/storage/checkpoint"
	"github.com/curlew-grid/tierkv/internal/tiering"
)

var (
	// ErrRetired means that the data directory must not act under its node ID again.
	// After the next Start it joins as a new node, once its cluster works without its files.
	ErrRetired = errors.New("the node is retired")
	// ErrDecommissioned means that an operator removed the node from its cluster.
	ErrDecommissioned = errors.New("the node is decommissioned")
)

// Node is a running node. Its methods are thread-safe.
type Node struct {
	config      Config
	environment Environment
	startTime   time.Time
	metrics     *prometheus.Registry
	router      *router.Router
	responses   *responsebudget.Budget
	checkpoints *checkpoint.Store
	// ballast is the data directory for the files that must stay writable on a full disk.
	ballast *ballast.FS
	failure *sched.Future[struct{}]
	// token makes this process's join requests idempotent. It is not stored, since a copy of the directory from before the join would share it.
	token system.Token
	// joinMutex orders Initialize and the result of a join request.
	joinMutex *sched.Mutex
	bootstrap *bootstrap.Guard
	// startupMethods are served until member is set.
	startupMethods *nodeapi.Registry
	member         atomic.Pointer[member]
	// retirementNotice is set if the directory has the files of a retired node. It replaces the advice to run init.
	retirementNotice atomic.Pointer[string]
}

// Start recovers the node in the data directory, or starts a new one that waits to join or to be initialized.
func Start(config Config, environment Environment) (*Node, error) {
	config.MemoryLimit = cmp.Or(config.MemoryLimit, DefaultMemoryLimit)
	config.Tuning.Cold.MetadataMemoryBytes = cmp.Or(config.Tuning.Cold.MetadataMemoryBytes, config.MemoryLimit/12)
	config.Tuning.Cold.ReadAheadBytes = cmp.Or(config.Tuning.Cold.ReadAheadBytes, config.MemoryLimit/16)
	config.Tuning.Cold.MemoryBudget = environment.MemoryBudget
	config.Tuning.Tiering.ObjectSize = cmp.Or(config.Tuning.Tiering.ObjectSize, tiering.ChooseObjectSize(config.MemoryLimit))
	config.WorkerCount = cmp.Or(config.WorkerCount, max(parallelism.GetCoreCount()*3/4, 1))
	scheduler := environment.Scheduler
	n := &Node{
		config: config, environment: environment, startTime: scheduler.Now(), metrics: prometheus.NewRegistry(),
		failure: sched.NewFuture[struct{}](scheduler), joinMutex: sched.NewMutex(scheduler), startupMethods: nodeapi.NewRegistry(),
	}
	for i := range n.token {
		n.token[i] = byte(scheduler.Random().Uint32())
	}
	n.responses = responsebudget.NewWithin(environment.MemoryBudget, scheduler, config.MemoryLimit)
	n.router = router.New(router.Options{
		Scheduler: scheduler, Dialer: environment.Dialer, Endpoints: config.Join, Directory: directory.New(),
		Local: n, LocalAddress: config.Address, GetAddress: n.getAddress, GetRecoveries: n.getRecoveries, MemoryLimit: config.MemoryLimit,
		MemoryBudget: environment.MemoryBudget,
	})
	n.bootstrap = &bootstrap.Guard{
		Router: n.router, Address: config.Address, JoinAddresses: config.Join, Token: n.token, GetMembership: n.getMembership,
	}
	n.registerMethods(n.startupMethods)
	if err := n.openDataDirectory(); errors.Is(err, codec.ErrCorrupt) {
		n.retireIdentity(err)
	} else if err != nil {
		return nil, err
	}
	return n, nil
}

func (n *Node) openDataDirectory() (err error) {
	if n.ballast, err = ballast.Open(n.environment.FS, n.environment.Scheduler, n.environment.Logger); err != nil {
		return err
	}
	pending, err := retirement.FindPending(n.ballast)
	if err != nil {
		return fmt.Errorf("read the record of a retirement: %w", err)
	}
	if pending != nil {
		n.resumeRetirement(pending)
		return nil
	}
	return n.openStores()
}

// openStores recovers the node, or makes it join a cluster.
func (n *Node) openStores() error {
	checkpoints, records, err := checkpoint.Open(checkpoint.Options{
		FS: n.ballast, Directory: checkpointDirectory, Scheduler: n.environment.Scheduler, Metrics: n.metrics,
		SegmentSize: n.config.Tuning.CheckpointSegmentSize, Logger: n.environment.Logger, ShouldRetain: multiraft.ShouldRetainCheckpoint,
	})
	if err != nil {
		return fmt.Errorf("open the checkpoints: %w", err)
	}
	n.checkpoints = checkpoints
	if records[identityKey] != nil {
		if err := n.checkUpgradeInPlace(records); err != nil {
			return err
		}
		if err := n.upgradeIdentity(records); err != nil {
			return err
		}
		return n.startMember(records, false)
	}
	if err := n.checkNoReplicaFiles(); err != nil {
		return err
	}
	if err := n.protectRetiredFiles(); err != nil {
		return err
	}
	n.environment.Scheduler.Go(n.joinCluster)
	return nil
}

// Wait blocks until the node must stop, and returns the reason. The caller then stops the scheduler or ends the process.
func (n *Node) Wait() error {
	_, err := n.failure.Wait(time.Time{})
	return err
}

func (n *Node) reportFailure(err error) { n.failure.Resolve(struct{}{}, err) }

// GetRouter returns the router that forwards requests from this node.
func (n *Node) GetRouter() *router.Router { return n.router }

// GetResponseBudget implements responsebudget.Provider.
func (n *Node) GetResponseBudget() *responsebudget.Budget { return n.responses }

// GetAdmission returns the controller of the node's background jobs, or nil until it has joined a cluster.
func (n *Node) GetAdmission() *admission.Controller {
	if m := n.member.Load(); m != nil {
		return m.Admission
	}
	return nil
}

// GetMetrics returns the node's metrics.
func (n *Node) GetMetrics() *prometheus.Registry { return n.metrics }

// MeasureDelays is multiraft.Manager.MeasureDelays, or zero until the node has joined a cluster.
func (n *Node) MeasureDelays() (workerDelay, syncDelay time.Duration) {
	if m := n.member.Load(); m != nil {
		return m.MeasureDelays()
	}
	return 0, 0
}

// GetHost returns the node's replicas, or nil until it has joined a cluster.
func (n *Node) GetHost() nodeapi.Host {
	if m := n.member.Load(); m != nil {
		return m
	}
	return nil
}

// IsOwner reports whether the node knows that its cluster has stored an ownership token since it started.
func (n *Node) IsOwner() bool {
	m := n.member.Load()
	return m != nil && m.guard.IsOwner()
}

// GetObjectClient returns nil until the node is a member.
func (n *Node) GetObjectClient() *objstore.Client {
	if m := n.member.Load(); m != nil {
		return m.objects
	}
	return nil
}

// GetNodeID returns zero until the node has joined a cluster.
func (n *Node) GetNodeID() keyspace.NodeID {
	if m := n.member.Load(); m != nil {
		return m.identity.NodeID
	}
	return 0
}

// GetUsers returns the users in the node's copy of the system state, and its version, which is zero until the node has joined a cluster.
func (n *Node) GetUsers() (access.Users, system.Version) {
	if m := n.member.Load(); m != nil {
		state := m.GetSystemState()
		return state.Users, state.Version
	}
	return nil, 0
}

// HandOverLeadership prepares for a shutdown that no client notices.
func (n *Node) HandOverLeadership(deadline time.Time) {
	if m := n.member.Load(); m != nil {
		m.HandOverLeadership(deadline)
	}
}

// HandleFrame implements transport.Receiver.
func (n *Node) HandleFrame(frame []byte) (isMisdirected bool) {
	m := n.member.Load()
	return m == nil || m.GetPeers().HandleFrame(frame)
}

// HandleDisconnect implements transport.Receiver.
func (n *Node) HandleDisconnect(address string) {
	if m := n.member.Load(); m != nil {
		m.GetPeers().HandleDisconnect(address)
	}
}

func (n *Node) getAddress(nodeID keyspace.NodeID) string {
	switch m := n.member.Load(); {
	case m == nil:
		return ""
	case nodeID == m.identity.NodeID:
		return n.config.Address
	default:
		return m.GetPeers().GetAddress(nodeID)
	}
}

// AcceptsPutBatches implements kv.PutBatchHandler. Submit's checks have the same result for all puts of a batch.
func (*Node) AcceptsPutBatches() bool { return true }

// Submit implements kv.Handler.
func (n *Node) Submit(calls []*kv.Call) {
	m := n.member.Load()
	var leaseErr error
	if m != nil {
		m.requests.ObserveCalls(calls)
		leaseErr = m.guard.CheckLease()
	}
	rangeCalls := calls[:0]
	for _, call := range calls {
		if err := n.checkAddressee(m, &call.Request); err != nil {
			call.Complete(kv.NewErrorResponse(err))
		} else if leaseErr != nil && ownership.RequiresLease(&call.Request) {
			call.Complete(kv.Response{Status: kv.StatusRetry, Message: leaseErr.Error()})
		} else if call.Kind != kv.KindNodeMethod {
			if call.BypassedLeader != 0 {
				n.router.EnableRelay(call, m.GetPeers().HasFreshEcho)
			}
			if m.isBatchedSystemCall(call) {
				m.systemCalls.Push(call)
			} else {
				rangeCalls = append(rangeCalls, call)
			}
		} else {
			// A node outside a cluster has no user whose rights can change.
			methods, reauthorize := n.startupMethods, func(*kv.Request) error { return nil }
			if m != nil {
				methods, reauthorize = m.methods, m.ReauthorizeWrite
			}
			n.environment.Scheduler.Go(func() { call.Complete(multiraft.RunMethod(methods, call, nodeapi.RangeTarget{}, reauthorize)) })
		}
	}
	if len(rangeCalls) > 0 {
		m.SubmitCalls(rangeCalls)
	}
}

// checkAddressee refuses a request that this node cannot serve yet, or that is meant for another cluster or for an earlier node at this address.
func (n *Node) checkAddressee(m *member, request *kv.Request) error {
	switch {
	case m == nil:
		if _, isServed := n.startupMethods.FindHandler(request.Kind, request.Method); !isServed || request.NodeID != 0 {
			return kv.NewError(kv.StatusRetry, "%s", n.DescribeWait())
		}
		if request.Method == nodeapi.Initialize.Name && n.retirementNotice.Load() != nil {
			return kv.NewError(kv.StatusFailed, "%s", n.DescribeWait())
		}
	case request.ClusterID != keyspace.ClusterID{} && request.ClusterID != m.identity.ClusterID:
		return kv.NewError(kv.StatusRetry, "the node at %s is in cluster %s, not %s", n.config.Address, m.identity.ClusterID, request.ClusterID)
	case request.NodeID != 0 && request.NodeID != m.identity.NodeID:
		return kv.NewError(kv.StatusRetry, "the node at %s is node %d, not %d", n.config.Address, m.identity.NodeID, request.NodeID)
	case request.Kind != kv.KindRangeMethod && request.Kind != kv.KindNodeMethod && m.GetSystemState().Restore.IsActive():
		return kv.NewError(kv.StatusRetry, "%v", m.GetSystemState().Restore.CheckInactive())
	case request.Kind != kv.KindRangeMethod && request.Kind != kv.KindNodeMethod && m.GetSystemState().Ownership.IsForked:
		return kv.NewError(kv.StatusRetry, "%v", system.ErrForked)
	}
	return nil
}
