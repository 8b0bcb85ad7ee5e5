// Package recovery returns a span or a whole cluster to a recovery point, and replaces ranges without a majority.
//
// The commands run in the client and keep no record of their progress: each step may be repeated. The client reads
// only a point's summary. Each range's leader reads its own manifest from the bucket, and only a data object that
// may await deletion is copied.
package recovery

import (
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/cluster/ownership"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/storage/table"
	"github.com/curlew-grid/tierkv/internal/tiering/recoverypoint"
)

const (
	// chunkSize is the most bytes of a summary in one response.
	chunkSize = 4 << 20
	// requestTimeout bounds one request of a node to the bucket or to the system range, with its retries.
	requestTimeout = time.Minute
)

// Node methods.
var (
	listPoints = kv.NewQuery[kv.Empty, []system.RecoveryPoint](
		"recovery.list_points", kv.ForClusterAdmin, kv.MetadataMemory)
	readSummaryChunk = kv.NewQuery[chunkRequest, []byte](
		"recovery.read_summary", kv.ForClusterAdmin,
		kv.OwnMemoryLimit("a response has chunkSize bytes at most, and only a cluster admin gets one"))
	// checkSource fails where fenceSource would.
	checkSource = kv.NewQuery[keyspace.ClusterID, successorList](
		"recovery.check_source", kv.ForClusterAdmin, kv.MetadataMemory)
	// checkNoAdoption fails if this cluster has begun to recover another, and has published no point since.
	checkNoAdoption = kv.NewQuery[kv.Empty, kv.Empty](
		"recovery.check_no_adoption", kv.ForClusterAdmin, kv.MetadataMemory)
	fenceSource = kv.NewCommand[keyspace.ClusterID, kv.Empty](
		"recovery.fence_source", kv.ForClusterAdmin, kv.AuditArguments(keyspace.ClusterID.String),
		kv.NoFence("no command lifts the fence of a cluster"), kv.MetadataMemory)
)

// Range methods. The first two are routed by keyspace.SystemKey.
var (
	commitCommand = kv.NewCommand[commitRequest, *system.State](
		"recovery.commit_command", kv.ForClusterAdmin, kv.AuditName, kv.FenceByField("SetPin.Sequence"),
		kv.MetadataMemory)
	// confirmPin returns the GC epoch, and fails unless the pin is current.
	confirmPin = kv.NewQuery[system.RecoveryPin, keyspace.GCEpoch](
		"recovery.confirm_pin", kv.ForNodes, kv.MetadataMemory)
	// loadEntry returns the span that it has loaded: the part of the entry that the range owns.
	loadEntry = kv.NewCommand[loadRequest, keyspace.Span](
		"recovery.load_entry", kv.ForClusterAdmin, kv.AuditName, kv.FenceByField("Pin.Sequence"), kv.MetadataMemory)
)

var errSuperseded = kv.NewError(kv.StatusFailed, "another command has continued, completed or aborted the recovery")

// commitRequest names the caller's version, since an earlier release does not fence its loads.
type commitRequest struct {
	system.RecoveryCommand
	Caller nodeapi.CallerVersion `cbor:"100,keyasint"`
	// Survey, if set, is the condition of ExcludeNodes.
	Survey *surveyCondition `cbor:"101,keyasint,omitempty"`
}

type chunkRequest struct {
	Point  system.RecoveryPoint `cbor:"1,keyasint"`
	Offset uint32               `cbor:"2,keyasint"`
}

type loadRequest struct {
	Pin          system.RecoveryPin   `cbor:"1,keyasint"`
	Point        system.RecoveryPoint `cbor:"2,keyasint"`
	Entry        recoverypoint.Entry  `cbor:"3,keyasint"`
	SetsBoundary bool                 `cbor:"4,keyasint,omitempty"`
	Choices      Choices              `cbor:"5,keyasint,omitzero"`
}

// Replicas gives access to a node's replicas outside their Raft groups.
type Replicas interface {
	// CaptureReplica returns a replica's data and unapplied entries. The caller releases the view.
	CaptureReplica(keyspace.RangeID) (replica.Capture, bool)
	// CaptureDetachedCopies returns the copies of replaced replicas that overlap a span, later epochs first.
	// The caller releases the views.
	CaptureDetachedCopies(keyspace.Span) []replica.Capture
	// CopyTombstones returns, for each range of which the node has removed a replica, the lowest ID that it may still hold.
	CopyTombstones() map[keyspace.RangeID]keyspace.ReplicaID
	// InstallRange durably creates the only replica of a range, and destroys the replicas that it supersedes.
	// It fails while another overlaps it. The range refuses the stamps below horizon, and those that have expired.
	InstallRange(_ *rangestate.State, _ consensus.Position, horizon kv.DeduplicationTime) error
}

// Options connects the service to its node.
type Options struct {
	Replicas Replicas
	// StoreRun is tiering.RunStore.StoreRun, and RenewOwnership is ownership.Guard.RenewToken.
	StoreRun       func(*rangestate.State, table.Iterator) (manifest.Run, error)
	RenewOwnership func(deadline time.Time) error
	// IsOwner is that method of ownership.Guard.
	IsOwner func() bool
	// WasSuspected is that method of peer.Manager.
	WasSuspected func() (bool, error)
	// FenceLostNodes is that method of ownership.Guard.
	FenceLostNodes func(nodeapi.RangeTarget, ownership.TokenObservation, []keyspace.NodeID, func() error) error
}

type service struct {
	*nodeapi.Services
	options           Options
	points            recoverypoint.Store
	extractionPermits *sched.Semaphore
	// installMutex orders the creation of a range and the fence of a later command.
	installMutex *sched.Mutex
	tokenWatch   ownership.TokenWatch
	startTime    time.Time
	// statePermit is held while the state record is stored.
	statePermit *sched.Semaphore
}

// Start registers the methods that the commands call.
func Start(services *nodeapi.Services, options Options) {
	s := &service{Services: services, startTime: services.Scheduler.Now(), points: recoverypoint.Store{
		Objects: services.Objects, Scheduler: services.Scheduler, Priority: objstore.PriorityRead,
	}}
	s.options, s.installMutex = options, sched.NewMutex(s.Scheduler)
	s.extractionPermits = sched.NewSemaphore(s.Scheduler, extractionConcurrency)
	s.statePermit = sched.NewSemaphore(s.Scheduler, 1)
	nodeapi.RegisterNodeMethod(s.Methods, listReplicas, s.serveListReplicas)
	nodeapi.RegisterNodeMethod(s.Methods, checkOwnerStopped, s.serveCheckOwnerStopped)
	nodeapi.RegisterCallerMethod(s.Methods, applyFence, s.serveApplyFence)
	nodeapi.RegisterNodeMethod(s.Methods, storeFence, s.serveStoreFence)
	nodeapi.RegisterCallerMethod(s.Methods, createSystemRange, s.serveCreateSystemRange)
	nodeapi.RegisterCallerMethod(s.Methods, createRange, s.serveCreateRange)
	nodeapi.RegisterNodeMethod(s.Methods, extractPiece, s.serveExtractPiece)
	nodeapi.RegisterNodeMethod(s.Methods, inspectPiece, s.serveInspectPiece)
	nodeapi.RegisterBucketMethod(s.Services, findMissingObjects, kv.StatusFailed, s.serveFindMissingObjects)
	nodeapi.RegisterBucketMethod(s.Services, listPoints, kv.StatusFailed, func(kv.Empty) ([]system.RecoveryPoint, error) {
		// The bucket learns of a dropped point only after the system range.
		points, err := s.points.ListPoints()
		return slices.DeleteFunc(points, s.Host.GetSystemState().HasDroppedPoint), err
	})
	nodeapi.RegisterNodeMethod(s.Methods, checkLastCopies, s.serveCheckLastCopies)
	nodeapi.RegisterNodeMethod(s.Methods, checkOwnerRecord, s.serveCheckOwnerRecord)
	nodeapi.RegisterBucketMethod(s.Services, readSummaryChunk, kv.StatusFailed, s.serveReadSummaryChunk)
	nodeapi.RegisterNodeMethod(s.Methods, checkSource, s.serveCheckSource)
	nodeapi.RegisterNodeMethod(s.Methods, checkNoAdoption, func(kv.Empty) (kv.Empty, error) {
		return kv.Empty{}, s.checkRecoveryFinished(s.ClusterID)
	})
	nodeapi.RegisterCallerMethod(s.Methods, fenceSource, s.serveFenceSource)
	nodeapi.RegisterRangeMethod(s.Methods, commitCommand, s.serveCommitCommand)
	nodeapi.RegisterRangeMethod(s.Methods, confirmPin, serveConfirmPin)
	nodeapi.RegisterRangeMethod(s.Methods, checkEntry, s.serveCheckEntry)
	nodeapi.RegisterRangeMethod(s.Methods, loadEntry, s.serveLoadEntry)
	nodeapi.RegisterRangeMethod(s.Methods, storeState, s.serveStoreState)
	nodeapi.RegisterNodeMethod(s.Methods, readStateRecord, s.serveReadStateRecord)
	s.Scheduler.Go(s.runStateRecorder)
}

func (s *service) getDeadline() time.Time { return s.Scheduler.Now().Add(requestTimeout) }

func (s *service) serveReadSummaryChunk(request chunkRequest) ([]byte, error) {
	data, err := s.points.ReadEncodedSummary(request.Point)
	data = data[min(int(request.Offset), len(data)):]
	return data[:min(chunkSize, len(data))], err
}

func (s *service) serveCommitCommand(target nodeapi.RangeTarget, request commitRequest) (*system.State, error) {
	if err := request.Caller.CheckSupport(s.ActiveVersion); err != nil {
		return nil, err
	}
	change := request.RecoveryCommand
	if target.State.System == nil {
		return nil, kv.NewError(kv.StatusInvalid, "range %d is not the system range", target.State.Descriptor.ID)
	}
	if request.Survey != nil {
		if err := s.checkSilence(request.Survey.Lost); err != nil {
			return nil, err
		}
		if err := request.Survey.checkState(target.State.System); err != nil {
			return nil, err
		}
	}
	command := &system.Command{Recovery: &change}
	// CommitCommand would make the caller repeat a refused command.
	if _, _, err := system.Apply(target.State.System, command); err != nil {
		return nil, err
	}
	var result rangestate.Result
	commitChange := func() (err error) {
		result, err = s.CommitForCaller(target, &rangestate.Command{System: command})
		return err
	}
	var err error
	if survey := request.Survey; survey != nil && survey.Token != nil {
		err = s.options.FenceLostNodes(target, *survey.Token, survey.Lost, commitChange)
	} else {
		err = commitChange()
	}
	if err != nil {
		return nil, err
	}
	return result.State.System, nil
}

func serveConfirmPin(target nodeapi.RangeTarget, pin system.RecoveryPin) (keyspace.GCEpoch, error) {
	if state := target.State.System; state != nil && state.Recovery.Pin == pin {
		return state.GCEpoch, nil
	}
	return 0, errSuperseded
}

// readContent applies choices to the content of entry. If that is missing and accepted, reads of the result fail.
func (s *service) readContent(point system.RecoveryPoint, entry recoverypoint.Entry, choices Choices) (recoverypoint.Content, error) {
	content, err := s.points.ReadContent(point, entry)
	if recoverypoint.IsMissingObject(err) && choices.AcceptsMissingObjects {
		return recoverypoint.NewUnreadableContent(entry), nil
	}
	if choices.UncertainKeys == DropUncertainKeys {
		content = deleteSpans(content, listDeletedSpans(entry, choices.precedesReport))
	}
	return content, err
}

func (s *service) serveLoadEntry(target nodeapi.RangeTarget, request loadRequest) (keyspace.Span, error) {
	descriptor := &target.State.Descriptor
	if !request.Entry.Span.ContainsKey(target.Key) || target.State.System != nil ||
		request.Pin.PointID != request.Point.ID {
		return keyspace.Span{}, kv.NewError(kv.StatusInvalid, "cannot load span %s of point %d at key %q with pin %+v",
			request.Entry.Span, request.Point.ID, target.Key, request.Pin)
	}
	entry := request.Entry.ClipToSpan(descriptor.Span)
	epoch, err := router.CallRange(s.Router, confirmPin, keyspace.SystemKey, request.Pin, s.getDeadline())
	if err != nil {
		return keyspace.Span{}, err
	}
	content, err := s.readContent(request.Point, entry, request.Choices)
	if err != nil {
		return keyspace.Span{}, err
	}
	command := &rangestate.RecoverSpan{
		Epoch: descriptor.Epoch, RecoveryCount: target.State.RecoveryCount, GCEpoch: epoch,
		Span: entry.Span, Manifest: content.Manifest, Purges: content.Purges, RecordsSpan: true,
	}
	if !request.SetsBoundary && len(content.Manifest.Runs) > 0 {
		// The objects may hold keys of other spans whose purge has ended since the point.
		command.Purges = command.Purges.AddSpan(entry.Span)
	}
	if request.SetsBoundary && entry.Span.Start == descriptor.Span.Start {
		command.IsManualBoundary = &entry.IsManualBoundary
	}
	_, err = s.CommitForCaller(target, &rangestate.Command{RecoverSpan: command})
	return entry.Span, err
}
