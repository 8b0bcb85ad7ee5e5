package recovery

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/cluster/ownership"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

// A new range starts its counters at a multiple of these powers of two, above any value that lost replicas can hold.
const counterBits, replicaIDBits = 32, 20

const installRetryInterval = 100 * time.Millisecond

// Node methods.
var (
	checkOwnerStopped = kv.NewQuery[tokenRequest, ownership.TokenObservation](
		"recovery.check_owner_stopped", kv.ForClusterAdmin, kv.MetadataMemory)
	applyFence = kv.NewCommand[fenceRequest, kv.Empty](
		"recovery.apply_fence", kv.ForClusterAdmin, kv.AuditName, kv.FenceByField("State.Version"), kv.MetadataMemory)
	storeFence = kv.NewCommand[kv.Empty, kv.Empty](
		"recovery.store_fence", kv.ForClusterAdmin, kv.AuditName, kv.NoFence("it only renews the ownership token"),
		kv.MetadataMemory, kv.Repeatable)
	createSystemRange = kv.NewCommand[fenceRequest, kv.Empty](
		"recovery.create_system_range", kv.ForClusterAdmin, kv.AuditName, kv.FenceByField("State.Recovery"),
		kv.MetadataMemory)
	createRange = kv.NewCommand[createRequest, kv.Empty](
		"recovery.create_range", kv.ForClusterAdmin, kv.AuditName, kv.FenceByField("Pin.Sequence"), kv.MetadataMemory)
)

type fenceRequest struct {
	system.State
	// Survey is set if State begins a rebuilt system range.
	Survey *surveyCondition `cbor:"1000,keyasint,omitempty"`
}

type createRequest struct {
	Pin     system.RecoveryPin   `cbor:"1,keyasint"`
	Point   system.RecoveryPoint `cbor:"2,keyasint"`
	ID      keyspace.RangeID     `cbor:"3,keyasint"`
	Pieces  []piece              `cbor:"4,keyasint"`
	Choices Choices              `cbor:"20,keyasint,omitzero"`
}

func (s *service) serveCheckOwnerStopped(request tokenRequest) (ownership.TokenObservation, error) {
	return s.tokenWatch.ObserveToken(s.Services, request.Lost, s.getDeadline())
}

func (s *service) checkState(state *system.State) error {
	if state == nil || state.ClusterID != s.ClusterID {
		return kv.NewError(kv.StatusInvalid, "the request has no system state of cluster %s", s.ClusterID)
	}
	return nil
}

func (s *service) serveApplyFence(caller nodeapi.RangeTarget, request fenceRequest) (kv.Empty, error) {
	state := &request.State
	if err := s.checkState(state); err != nil {
		return kv.Empty{}, err
	}
	if request.Survey != nil {
		if err := s.checkSilence(request.Survey.Lost); err != nil {
			return kv.Empty{}, err
		}
		// A survivor with the state retires the lost nodes that reach it, so the fence in the bucket must succeed first.
		if isApplied, err := s.checkSurvey(&request); err != nil || isApplied {
			return kv.Empty{}, err
		}
		if err := s.fenceLostMajority(&request); err != nil {
			return kv.Empty{}, err
		}
	}
	s.installMutex.Lock()
	defer s.installMutex.Unlock()
	if _, err := s.checkSurvey(&request); err != nil {
		return kv.Empty{}, err
	} else if err := caller.Reauthorize(); err != nil {
		return kv.Empty{}, err
	}
	s.Host.SetSystemState(state)
	return kv.Empty{}, nil
}

// checkSurvey fails if the node's system state is not that of request, and contradicts request.Survey.
func (s *service) checkSurvey(request *fenceRequest) (isApplied bool, _ error) {
	current := s.Host.GetSystemState()
	// An earlier attempt, or another survivor, may have delivered the state.
	isApplied = current.Version == request.Version && slices.Equal(current.Recovery.LostNodes, request.Recovery.LostNodes)
	if isApplied || request.Survey == nil {
		return isApplied, nil
	}
	return false, request.Survey.checkState(current)
}

// serveStoreFence returns once the owner record lists the nodes that the system range has excluded.
func (s *service) serveStoreFence(kv.Empty) (kv.Empty, error) {
	return kv.Empty{}, s.options.RenewOwnership(s.getDeadline())
}

// newRangeState returns a range with one replica, to which placement adds the others before it accepts writes.
func (s *service) newRangeState(
	id keyspace.RangeID, span keyspace.Span, replicaID keyspace.ReplicaID,
) *rangestate.State {
	return rangestate.NewState(keyspace.Descriptor{
		ID: id, Span: span, Epoch: 1, ConfigVersion: 1,
		Replicas: []keyspace.Replica{{ID: replicaID, NodeID: s.NodeID}}, NextReplicaID: replicaID + 1,
	})
}

// installRange waits until the local replicas that overlap state are destroyed, as long as isCurrent holds and caller has its rights.
func (s *service) installRange(
	caller nodeapi.RangeTarget, state *rangestate.State, position consensus.Position, horizon kv.DeduplicationTime, isCurrent func() bool,
) error {
	for deadline := s.getDeadline(); ; s.Scheduler.Sleep(installRetryInterval) {
		if err := caller.Reauthorize(); err != nil {
			return err
		}
		err := errSuperseded
		if s.installMutex.Lock(); isCurrent() {
			err = s.options.Replicas.InstallRange(state, position, horizon)
		}
		s.installMutex.Unlock()
		if err == nil || errors.Is(err, errSuperseded) || s.Scheduler.Now().After(deadline) {
			return err
		}
	}
}

// serveCreateSystemRange returns once the new history has stored a token, which is foreign to the lost one (I14).
func (s *service) serveCreateSystemRange(caller nodeapi.RangeTarget, request fenceRequest) (_ kv.Empty, err error) {
	rebuilt := &request.State
	if err := s.checkState(rebuilt); err != nil {
		return kv.Empty{}, err
	}
	rebuildCount := rebuilt.CountRebuilds()
	counter := uint64(rebuildCount) << counterBits
	if request.Survey != nil {
		err := s.fenceLostMajority(&request)
		// The range that an earlier attempt has installed renews the token itself.
		local, _ := s.Host.GetReplica(keyspace.SystemRangeID)
		if err != nil && (local.State == nil || uint64(local.State.Descriptor.ConfigVersion) < counter) {
			return kv.Empty{}, err
		}
	}
	if rebuilt.Ownership, err = ownership.ContinueStoredHistory(s.Services, s.getDeadline()); err != nil {
		return kv.Empty{}, err
	}
	state := s.newRangeState(keyspace.SystemRangeID, keyspace.SystemSpan, keyspace.ReplicaID(rebuildCount)<<replicaIDBits)
	state.System, state.Descriptor.ConfigVersion = rebuilt, keyspace.ConfigVersion(counter)
	position := consensus.Position{Index: keyspace.LogIndex(counter), Term: keyspace.Term(rebuildCount) << replica.TermTimeBits}
	isCurrent := func() bool { return s.Host.GetSystemState().CountRebuilds() == rebuildCount }
	if err := s.installRange(caller, state, position, 0, isCurrent); err != nil {
		return kv.Empty{}, err
	}
	return kv.Empty{}, s.options.RenewOwnership(s.getDeadline())
}

func (s *service) serveCreateRange(caller nodeapi.RangeTarget, request createRequest) (kv.Empty, error) {
	if len(request.Pieces) == 0 || request.ID <= keyspace.FirstUserRangeID || !request.Pin.IsForRanges ||
		!keyspace.UserSpan.ContainsSpan(getGroupSpan(request.Pieces)) {
		return kv.Empty{}, kv.NewError(kv.StatusInvalid, "cannot create range %d from %d pieces with pin %+v",
			request.ID, len(request.Pieces), request.Pin)
	}
	if _, isCreated := s.Host.GetReplica(request.ID); isCreated {
		return kv.Empty{}, nil
	}
	state := s.newRangeState(request.ID, getGroupSpan(request.Pieces), 1)
	state.Descriptor.Epoch = keyspace.Epoch(request.Pin.Sequence) << counterBits
	// A later recovery compares generations to decide whether a surviving replica has writes that its point lacks.
	state.OpenGeneration = keyspace.Generation(request.Pin.Sequence) << counterBits
	state.Descriptor.IsManualBoundary = request.Pieces[0].Entry.IsManualBoundary
	var horizon kv.DeduplicationTime
	for _, part := range request.Pieces {
		content, err := s.fetchPiece(extractRequest{request.Point, part, request.Choices})
		if _, isCreated := s.Host.GetReplica(request.ID); isCreated {
			// An overlapping attempt of this call has replaced the source.
			return kv.Empty{}, nil
		} else if err != nil {
			return kv.Empty{}, err
		}
		state.Manifest = state.Manifest.RecoverSpan(part.Entry.Span, content.Manifest)
		state.Purges = addPurges(state.Purges, content.Purges, part.Entry.Span)
		horizon = max(horizon, content.Horizon)
	}
	// Until now every cycle has kept all objects of these keys, since no range has answered for them.
	state.GCEpoch = s.Host.GetSystemState().GCEpoch
	isCurrent := func() bool { return s.Host.GetSystemState().Recovery.Pin == request.Pin }
	return kv.Empty{}, s.installRange(caller, state, replica.InitialPosition, horizon, isCurrent)
}

// fetchPiece tries each of the piece's sources, and returns the first one's error if all fail.
func (s *service) fetchPiece(request extractRequest) (_ extraction, firstErr error) {
	part := request.Piece
	for _, nodeID := range append([]keyspace.NodeID{cmp.Or(part.NodeID, s.NodeID)}, part.SpareNodeIDs...) {
		deadline := s.Scheduler.Now().Add(extractionTimeout)
		content, err := router.CallNode(s.Router, extractPiece, nodeID, request, deadline)
		if err == nil {
			return content, nil
		}
		firstErr = cmp.Or(firstErr, err)
	}
	return extraction{}, firstErr
}
