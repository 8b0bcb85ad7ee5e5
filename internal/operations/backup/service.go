// Package backup copies a cluster's data to a Location, and loads it into an empty cluster.
//
// Create and Restore run in the client, which needs no access to the cluster's bucket. Objects pass through it only
// if the nodes cannot reach the Location.
// Neither keeps a record of its progress. They resume by listing what is already stored.
package backup

import (
	"fmt"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/version"
	"github.com/curlew-grid/tierkv/internal/platform/admission"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/rangefence"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
)

const (
	// chunkSize is the most bytes of an object in one call.
	chunkSize = 4 << 20
	// requestTimeout bounds one request to a bucket or to the system range, with its retries.
	requestTimeout = 2 * time.Minute
)

// readObject and writeObject do not use their range. Their routing key, which lies in the object, spreads them over the nodes that are up.
var (
	readObject = kv.NewQuery[readRequest, readResponse](
		"backup.read_object", kv.ForClusterAdmin,
		kv.OwnMemoryLimit("a response has chunkSize bytes at most, and only a cluster admin gets one"))
	writeObject = kv.NewCommand[writeRequest, writeResponse](
		"backup.write_object", kv.ForClusterAdmin, kv.AuditName, kv.FenceByField("Header.Restore.Sequence"),
		kv.MetadataMemory)
	measureRange = kv.NewQuery[nodeapi.CallerVersion, rangeSize](
		"backup.measure_range", kv.ForClusterAdmin, kv.MetadataMemory)
	// fenceRange is measureRange after the range has logged that the given restore is in progress.
	fenceRange = kv.NewCommand[system.Restore, rangeSize](
		"backup.fence_range", kv.ForClusterAdmin, kv.AuditName, kv.FenceByField("Sequence"), kv.MetadataMemory)
	// loadManifest returns the span that it has loaded: the part of the request that the range owns.
	loadManifest = kv.NewCommand[loadRequest, keyspace.Span](
		"backup.load_manifest", kv.ForClusterAdmin, kv.AuditName, kv.FenceByField("Restore.Sequence"),
		kv.MetadataMemory)
	// getRestore is routed by keyspace.SystemKey. Unlike control.GetSystemState, its cost does not grow with the cluster.
	getRestore = kv.NewQuery[kv.Empty, restoreStatus]("backup.get_restore", kv.ForNodes, kv.MetadataMemory)
	// checkVersion is a node method.
	checkVersion = kv.NewQuery[nodeapi.CallerVersion, kv.Empty](
		"backup.check_version", kv.ForClusterAdmin, kv.MetadataMemory)
	// listObjects is a node method that takes a continuation token.
	listObjects = kv.NewQuery[string, objectPage]("backup.list_objects", kv.ForClusterAdmin, kv.MetadataMemory)
)

type readRequest struct {
	Object manifest.ObjectID `cbor:"1,keyasint"`
	Offset int64             `cbor:"2,keyasint"`
	Length int64             `cbor:"3,keyasint"`
	// SkipsAbsenceConfirmation is as in objstore.ReadRequest.
	SkipsAbsenceConfirmation bool `cbor:"10,keyasint,omitempty"`
}

type readResponse struct {
	Data []byte `cbor:"1,keyasint,omitempty"`
	// Damage is set instead of Data if the object is missing or too short.
	Damage string `cbor:"2,keyasint,omitempty"`
}

// RecycleMemory implements nodeapi.RecyclableResponse.
func (r readResponse) RecycleMemory() { objstore.RecycleBuffer(r.Data) }

type rangeSize struct {
	Span    keyspace.Span `cbor:"1,keyasint"`
	IsEmpty bool          `cbor:"2,keyasint"`
}

func (r rangeSize) GetSpan() keyspace.Span { return r.Span }

type loadRequest struct {
	Restore system.Restore `cbor:"1,keyasint"`
	Range   Range          `cbor:"2,keyasint"`
}

type restoreStatus struct {
	Restore system.Restore          `cbor:"1,keyasint"`
	GCEpoch keyspace.GCEpoch        `cbor:"2,keyasint"`
	Fence   rangestate.RestoreFence `cbor:"3,keyasint"`
}

// checkObjectEpoch fails for an object that was named before a recovery raised the epoch, which a range may refuse for ever.
func (s restoreStatus) checkObjectEpoch(id manifest.ObjectID) error {
	if id.GCEpoch != s.GCEpoch {
		return kv.NewError(kv.StatusInvalid, "object %s does not have GC epoch %d", id, s.GCEpoch)
	}
	return nil
}

type objectPage struct {
	Objects   []objstore.ObjectInfo `cbor:"1,keyasint,omitempty"`
	NextToken string                `cbor:"2,keyasint,omitempty"`
}

type service struct {
	*nodeapi.Services
}

// Start registers the methods that Create and Restore call. memoryLimit is the node's. openBucket may be nil.
func Start(services *nodeapi.Services, memoryLimit int64, openBucket BucketOpener) {
	s := service{services}
	receiver := &objectReceiver{service: s, maxBufferedBytes: memoryLimit / 16, transfers: map[manifest.ObjectID]*transfer{}}
	copier := &directCopier{service: s, openBucket: openBucket, maxBytes: receiver.maxBufferedBytes}
	copier.memory = sched.NewSemaphore(s.Scheduler, copier.maxBytes)
	registerObjectMethod(s, copyDirectly, copier.serveCopy)
	registerObjectMethod(s, copyWithKMSKey, copier.serveCopy)
	registerObjectMethod(s, readObject, s.serveReadObject)
	registerObjectMethod(s, writeObject, receiver.serveWriteObject)
	nodeapi.RegisterRangeMethod(s.Methods, measureRange, s.serveMeasureRange)
	nodeapi.RegisterRangeMethod(s.Methods, fenceRange, s.serveFenceRange)
	nodeapi.RegisterRangeMethod(s.Methods, loadManifest, s.serveLoadManifest)
	nodeapi.RegisterRangeMethod(s.Methods, getRestore, serveGetRestore)
	nodeapi.RegisterBucketMethod(s.Services, listObjects, kv.StatusFailed, s.serveListObjects)
	nodeapi.RegisterNodeMethod(s.Methods, checkVersion, func(caller nodeapi.CallerVersion) (kv.Empty, error) {
		return kv.Empty{}, caller.CheckSupport(s.ActiveVersion)
	})
	rangefence.RegisterMethod(services)
}

// registerObjectMethod registers a method that does not use its range, as a range method and as a node method.
func registerObjectMethod[Request, Response any](
	s service, method kv.Method[Request, Response], serve func(nodeapi.RangeTarget, Request) (Response, error),
) {
	nodeapi.RegisterRangeMethod(s.Methods, method, serve)
	nodeapi.RegisterNodeMethod(s.Methods, method, func(request Request) (Response, error) { return serve(nodeapi.RangeTarget{}, request) })
}

// checkClusterVersion fails unless this binary supports the nodes' cluster version.
func checkClusterVersion(r *router.Router, deadline time.Time) error {
	_, err := router.CallNode(r, checkVersion, 0, nodeapi.GetCallerVersion(), deadline)
	if kv.GetStatus(err) == kv.StatusInvalid {
		return fmt.Errorf("the nodes do not have this binary's cluster version %d or %d; use theirs: %w", version.PreviousCluster, version.Cluster, err)
	}
	return err
}

func (s service) getDeadline() time.Time { return s.Scheduler.Now().Add(requestTimeout) }

func (s service) serveReadObject(_ nodeapi.RangeTarget, request readRequest) (readResponse, error) {
	if request.Offset < 0 || request.Length < 1 || request.Length > chunkSize {
		return readResponse{}, kv.NewError(kv.StatusInvalid, "offset is %d and length is %d, expected 0 or more and 1 to %d", request.Offset, request.Length, chunkSize)
	}
	s.Admission.AwaitAllowance(admission.Maintenance, admission.EstimateTransfers(1, request.Length))
	// A chunk has no checksum. The command verifies the whole object, and requests its chunks again if that fails.
	acceptChunk := func([]byte) error { return nil }
	data, err := s.Objects.Read(objstore.ReadRequest{
		Priority: objstore.PriorityCollection, Name: s.GetObjectName(request.Object), Offset: request.Offset, Length: request.Length,
		SkipsAbsenceConfirmation: request.SkipsAbsenceConfirmation,
	}, acceptChunk, s.getDeadline())
	if objstore.IsDamage(err) {
		return readResponse{Damage: err.Error()}, nil
	}
	return readResponse{Data: data}, err
}

func (s service) serveListObjects(token string) (page objectPage, err error) {
	page.Objects, page.NextToken, err = s.Objects.List(objstore.PriorityCollection, manifest.GetObjectPrefix(s.ClusterID), token, s.getDeadline())
	return page, err
}

func serveGetRestore(target nodeapi.RangeTarget, _ kv.Empty) (restoreStatus, error) {
	if target.State.System == nil {
		return restoreStatus{}, kv.NewError(kv.StatusInvalid, "range %d is not the system range", target.State.Descriptor.ID)
	}
	state := target.State.System
	return restoreStatus{state.Restore, state.GCEpoch, rangestate.NewRestoreFence(state)}, nil
}

// confirmRestore fails unless expected is the restore in progress. The node's copy of the system state may be stale.
func (s service) confirmRestore(expected system.Restore) (restoreStatus, error) {
	status, err := router.CallRange(s.Router, getRestore, keyspace.SystemKey, kv.Empty{}, s.getDeadline())
	if err == nil && (status.Restore != expected || !expected.IsActive()) {
		err = kv.NewError(kv.StatusFailed, "backup %q: %s", expected.BackupID, supersededMessage)
	}
	return status, err
}

func (s service) storeRestoredObject(restore system.Restore, id manifest.ObjectID, data []byte) error {
	status, err := s.confirmRestore(restore)
	if err != nil {
		return err
	}
	if err := status.checkObjectEpoch(id); err != nil {
		return err
	}
	return s.Objects.PutVerified(objstore.PriorityUpload, id.GetName(s.ClusterID), data, s.getDeadline())
}

// getLeader returns the current status of the replica that target came from.
func (s service) getLeader(target nodeapi.RangeTarget) (nodeapi.ReplicaStatus, error) {
	descriptor := &target.State.Descriptor
	replica, isFound := s.Host.GetReplica(descriptor.ID)
	if !isFound || !replica.IsLeader || replica.State.IsFrozen() || replica.State.Descriptor.Epoch != descriptor.Epoch {
		return replica, kv.NewError(kv.StatusRetry, "the leader or the bounds of range %d are changing", descriptor.ID)
	}
	return replica, nil
}

func (s service) serveMeasureRange(target nodeapi.RangeTarget, caller nodeapi.CallerVersion) (rangeSize, error) {
	// Every release begins a restore with this method.
	if err := caller.CheckSupport(s.ActiveVersion); err != nil {
		return rangeSize{}, err
	}
	replica, err := s.getLeader(target)
	if err != nil {
		return rangeSize{}, err
	}
	// Uploaded hot data holds no visible key that the manifest lacks (I2).
	isEmpty := replica.OpenBytes+replica.SealedBytes == 0 && len(replica.State.Manifest.Runs) == 0
	return rangeSize{Span: replica.State.Descriptor.Span, IsEmpty: isEmpty}, nil
}

func (s service) serveFenceRange(target nodeapi.RangeTarget, restore system.Restore) (rangeSize, error) {
	if target.State.System != nil {
		return rangeSize{}, kv.NewError(kv.StatusInvalid, "a restore does not fence the system range")
	}
	status, err := s.confirmRestore(restore)
	if err == nil {
		_, err = s.CommitForCaller(target, &rangestate.Command{Fence: &rangestate.Fence{Restore: status.Fence}})
	}
	if err != nil {
		return rangeSize{}, err
	}
	return s.serveMeasureRange(target, nodeapi.GetCallerVersion())
}

// serveLoadManifest examines the range before it confirms the restore, so every entry up to PreviousIndex precedes the restore's end.
func (s service) serveLoadManifest(target nodeapi.RangeTarget, request loadRequest) (keyspace.Span, error) {
	if err := request.Range.validateManifest(); err != nil || !request.Restore.IsLoading || !request.Range.Span.ContainsKey(target.Key) || target.State.System != nil {
		return keyspace.Span{}, kv.NewError(kv.StatusInvalid, "cannot load span %s at key %q in restore %+v (manifest error: %v)", request.Range.Span, target.Key, request.Restore, err)
	}
	replica, err := s.getLeader(target)
	if err != nil {
		return keyspace.Span{}, err
	}
	status, err := s.confirmRestore(request.Restore)
	if err != nil {
		return keyspace.Span{}, err
	}
	for reference := range request.Range.Manifest.ListReferences() {
		if err := status.checkObjectEpoch(reference.Table.Object); err != nil {
			return keyspace.Span{}, err
		}
	}
	descriptor := &replica.State.Descriptor
	// A range lacks the fence if an earlier release began the restore, or if a recovery has rebuilt it.
	if !replica.State.RestoreFence.IsActive && replica.HotBytes > 0 {
		return keyspace.Span{}, kv.NewError(kv.StatusFailed, "range %d %s has been written to during the restore", descriptor.ID, descriptor.Span)
	}
	owned := request.Range.clipToSpan(descriptor.Span)
	load := &rangestate.LoadManifest{
		PreviousIndex: replica.AppliedIndex, Span: owned.Span, Manifest: owned.Manifest,
		IsManualBoundary: owned.IsManualBoundary, ReplacesHotData: true, Purges: owned.Purges,
	}
	_, err = s.CommitForCaller(target, &rangestate.Command{LoadManifest: load})
	return owned.Span, err
}
