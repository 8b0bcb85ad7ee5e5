// Package control runs the placement policy. On every node, the monitor
// measures and splits the ranges that the node leads, the reporter sends changes
// to the system leader, and the route replicator copies the directory. On the system leader, the
// coordinator plans and drives repairs, moves, merges and leadership transfers.
// None of it is on the data path, and all of its state can be rebuilt from reports.
package control

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/curlew-grid/tierkv/internal/base/access"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/settings"
	"github.com/curlew-grid/tierkv/internal/base/version"
	"github.com/curlew-grid/tierkv/internal/replication/fencing"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/routing/zoneplan"
)

const (
	proposalTimeout = 10 * time.Second
	// addressProbeTimeout is below a joining node's first timeout, so that it learns the reason of a refusal.
	addressProbeTimeout = 1500 * time.Millisecond
	// versionWaitTimeout bounds one attempt of WaitSystemVersion, because a handler does not learn that its caller has left.
	versionWaitTimeout  = time.Second
	versionPollInterval = 10 * time.Millisecond
)

type service struct {
	*nodeapi.Services
	metrics  metrics
	monitor  *monitor
	reporter *reporter
	routes   *routeReplicator

	readiness            *Readiness
	listDivergences      func() []nodeapi.Divergence
	describeLeaseFailure func() string

	mutex sync.Mutex
	// coordinator is that of the last term in which this node led the system range.
	coordinator *coordinator
}

type metrics struct {
	operations *prometheus.CounterVec
	splits     *prometheus.CounterVec
	hotSpots   prometheus.Gauge
}

// Start registers the package's methods and starts its tasks.
func Start(
	services *nodeapi.Services, listDivergences func() []nodeapi.Divergence, describeLeaseFailure func() string,
) *Readiness {
	factory := promauto.With(services.Metrics)
	s := &service{Services: services, metrics: metrics{
		operations: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "tierkv_placement_operations_total", Help: "Moves, merges and leadership transfers that this node coordinated.",
		}, []string{"kind", "reason", "result"}),
		splits: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "tierkv_automatic_splits_total", Help: "Splits that this node started by itself.",
		}, []string{"reason"}),
		hotSpots: factory.NewGauge(prometheus.GaugeOpts{
			Name: "tierkv_hot_spot_ranges", Help: "Ranges led by this node that are above split_load and that no split would relieve.",
		}),
	}}
	s.monitor, s.reporter, s.routes = newMonitor(s), newReporter(s), newRouteReplicator(s)
	s.readiness, s.listDivergences, s.describeLeaseFailure = newReadiness(), listDivergences, describeLeaseFailure
	s.registerMethods()
	s.Scheduler.Go(s.monitor.runLoop)
	s.Scheduler.Go(s.reporter.runLoop)
	s.Scheduler.Go(s.routes.runLoop)
	s.Scheduler.Go(s.watchBucket)
	return s.readiness
}

func (s *service) registerMethods() {
	nodeapi.RegisterRangeMethod(s.Methods, Join, s.handleJoin)
	nodeapi.RegisterRangeMethod(s.Methods, AllocateRangeIDs, s.allocateRangeIDs)
	nodeapi.RegisterRangeMethod(s.Methods, GetSystemState, func(target nodeapi.RangeTarget, _ kv.Empty) (*system.State, error) {
		if target.State.System == nil {
			return nil, kv.NewError(kv.StatusInvalid, "range %d is not the system range", target.State.Descriptor.ID)
		}
		return target.State.System, nil
	})
	nodeapi.RegisterRangeMethod(s.Methods, zoneplan.DescribeMethod, s.describeZones)
	nodeapi.RegisterRangeMethod(s.Methods, zoneplan.SetMethod, s.setLeaderZone)
	fencing.RegisterMethods(s.Services)
	nodeapi.RegisterRangeMethod(s.Methods, SetSettings, func(_ nodeapi.RangeTarget, request fencing.Request[system.SetSettings]) (*system.State, error) {
		if _, err := settings.GetDefaults().ApplyAssignments(request.Change.Assignments); err != nil {
			return nil, kv.NewError(kv.StatusInvalid, "%v", err)
		}
		if err := settings.CheckClusterVersion(request.Change.Assignments, s.ActiveVersion.GetVersion()); err != nil {
			return nil, err
		}
		request.Change.IsValidated = true
		return s.commitOperatorCommand(request.Ticket, system.Command{SetSettings: &request.Change})
	})
	nodeapi.RegisterRangeMethod(s.Methods, SetNodeState, func(_ nodeapi.RangeTarget, request fencing.Request[system.SetNodeState]) (*system.State, error) {
		return s.commitOperatorCommand(request.Ticket, system.Command{SetNodeState: &request.Change})
	})
	nodeapi.RegisterRangeMethod(s.Methods, ChangeUser, func(_ nodeapi.RangeTarget, request fencing.Request[access.Change]) (*system.State, error) {
		return s.commitOperatorCommand(request.Ticket, system.Command{ChangeUser: &request.Change})
	})
	nodeapi.RegisterRangeMethod(s.Methods, SetRestore, func(_ nodeapi.RangeTarget, request system.Restore) (*system.State, error) {
		return s.changeState(system.Command{SetRestore: &request})
	})
	nodeapi.RegisterRangeMethod(s.Methods, setBucketLabel, func(_ nodeapi.RangeTarget, label system.Token) (*system.State, error) {
		return s.changeState(system.Command{SetBucketLabel: &label})
	})
	registerCoordinatorMethod(s, sendReport, (*coordinator).handleReport)
	registerCoordinatorMethod(s, DescribePlacement, (*coordinator).describePlacement)
	registerCoordinatorMethod(s, AbandonCopies, (*coordinator).abandonCopies)
	registerCoordinatorMethod(s, HoldRanges, (*coordinator).holdRanges)
	registerCoordinatorMethod(s, PauseBalancing, (*coordinator).pauseBalancing)
	registerCoordinatorMethod(s, PlanStripes, (*coordinator).planStripes)
	nodeapi.RegisterNodeMethod(s.Methods, listRouteChanges, s.routes.serveChanges)
	nodeapi.RegisterNodeMethod(s.Methods, probeLinks, s.handleLinkProbe)
	nodeapi.RegisterNodeMethod(s.Methods, DescribeNode, s.monitor.describeNode)
	nodeapi.RegisterNodeMethod(s.Methods, WaitSystemVersion, s.waitSystemVersion)
}

func registerCoordinatorMethod[Request, Response any](s *service, method kv.Method[Request, Response], handle func(*coordinator, Request) (Response, error)) {
	nodeapi.RegisterRangeMethod(s.Methods, method, func(_ nodeapi.RangeTarget, request Request) (Response, error) {
		c := s.ensureCoordinator()
		if c == nil {
			return *new(Response), kv.NewError(kv.StatusRetry, "node %d does not lead the system range", s.NodeID)
		}
		return handle(c, request)
	})
}

// ensureCoordinator returns the coordinator of the current term, and starts it if needed. It returns nil unless this node leads the system range.
func (s *service) ensureCoordinator() *coordinator {
	replica, isFound := s.Host.GetReplica(keyspace.SystemRangeID)
	if !isFound || !replica.IsLeader {
		return nil
	}
	s.Host.SetSystemState(replica.State.System)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.coordinator == nil || s.coordinator.term < replica.Term {
		s.coordinator = newCoordinator(s, replica.Term)
		s.coordinator.adoptHolds(replica.State.System.RangeHolds)
		s.Scheduler.Go(s.coordinator.runLoop)
	}
	return s.coordinator
}

func (s *service) handleJoin(target nodeapi.RangeTarget, request JoinRequest) (JoinResponse, error) {
	checked := cmp.Or(target.State.System, s.Host.GetSystemState())
	clusterErr := version.NewActive(checked.GetClusterVersion()).CheckSender("the joining node", request.ClusterVersion, request.NewestClusterVersion)
	peerErr := version.CheckFormat("the peer protocol of the joining node", request.PeerVersion, version.Peer)
	if err := cmp.Or(peerErr, clusterErr); err != nil {
		return JoinResponse{}, kv.NewError(kv.StatusInvalid, "%v", err)
	}
	// A repeated request needs no proposal.
	if state := target.State.System; state != nil {
		if index := slices.IndexFunc(state.Nodes, func(node system.Node) bool { return node.Token == request.Node.Token }); index >= 0 {
			return JoinResponse{NodeID: state.Nodes[index].ID, State: state}, nil
		}
	}
	if err := s.checkAddressOwner(&request.Node); err != nil {
		return JoinResponse{}, err
	}
	request.Node.ClusterVersion = checked.ClusterVersion
	request.Node.AddressEpoch = s.GetAddressEpoch(s.Host.GetSystemState())
	state, result, err := s.proposeCommand(system.Command{JoinNode: &request.Node})
	if err != nil {
		return JoinResponse{}, err
	}
	s.Logger.Info("node joined", "member", result.NodeID, "address", request.Node.Address, "zone", request.Node.Zone)
	return JoinResponse{NodeID: result.NodeID, State: state}, nil
}

// checkAddressOwner requires that the joining process itself answers at its address.
// Only that proves that an earlier member has left the address (I13).
func (s *service) checkAddressOwner(node *system.JoinNode) error {
	deadline := s.Scheduler.Now().Add(addressProbeTimeout)
	owner, err := router.CallAddress(s.Router, nodeapi.IdentifyProcess, node.Address, s.Address, deadline)
	switch {
	case err != nil:
		return kv.NewError(kv.StatusFailed, "node %d cannot reach --address %s: %v", s.NodeID, node.Address, err)
	case owner.Token == node.Token:
		return nil
	case owner.NodeID != 0:
		return fmt.Errorf("--address %s belongs to running node %d of cluster %s", node.Address, owner.NodeID, owner.ClusterID)
	default:
		return fmt.Errorf("--address %s belongs to another process", node.Address)
	}
}

// changeState commits a command that the coordinator should act on at once.
func (s *service) changeState(command system.Command) (*system.State, error) {
	defer s.notifyCoordinator()
	state, _, err := s.proposeCommand(command)
	return state, err
}

// commitOperatorCommand is changeState under a ticket.
func (s *service) commitOperatorCommand(ticket system.Ticket, command system.Command) (*system.State, error) {
	defer s.notifyCoordinator()
	return fencing.CommitCommand(s.Services, ticket, command)
}

func (s *service) notifyCoordinator() {
	if c := s.ensureCoordinator(); c != nil {
		c.wakeup.Notify()
	}
}

func (s *service) proposeCommand(command system.Command) (*system.State, system.Result, error) {
	result, err := s.Host.Propose(keyspace.SystemRangeID, &rangestate.Command{System: &command}).Wait(s.Scheduler.Now().Add(proposalTimeout))
	if _, hasStatus := errors.AsType[*kv.Error](err); err != nil && !hasStatus && !errors.Is(err, rangestate.ErrRefused) {
		err = kv.NewError(kv.StatusUnknown, "commit to the system range: %v", err)
	}
	if err != nil {
		return nil, system.Result{}, err
	}
	s.Host.SetSystemState(result.State.System)
	return result.State.System, result.System, nil
}

func (s *service) waitSystemVersion(minVersion system.Version) (kv.Empty, error) {
	if s.Host.GetSystemState().Version < minVersion {
		s.reporter.isStateAwaited.Store(true)
		s.reporter.wakeup.Notify()
	}
	for deadline := s.Scheduler.Now().Add(versionWaitTimeout); s.Host.GetSystemState().Version < minVersion; s.Scheduler.Sleep(versionPollInterval) {
		if s.Scheduler.Now().After(deadline) {
			return kv.Empty{}, kv.NewError(kv.StatusRetry, "node %d has not received version %d of the system state", s.NodeID, minVersion)
		}
	}
	return kv.Empty{}, nil
}

// getStateIfNewer returns the node's system state, or nil if it is not newer than version.
func (s *service) getStateIfNewer(version system.Version) *system.State {
	if state := s.Host.GetSystemState(); state.Version > version {
		return state
	}
	return nil
}

// getBackoff returns the delay after failureCount consecutive failures of an operation on one range.
func getBackoff(failureCount int) time.Duration {
	const initialBackoff, maxDoublingCount = 250 * time.Millisecond, 6
	return initialBackoff << min(failureCount-1, maxDoublingCount)
}
