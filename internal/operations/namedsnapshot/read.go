package namedsnapshot

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/snapshotmeta"
	"github.com/curlew-grid/tierkv/internal/cluster/control"
	"github.com/curlew-grid/tierkv/internal/platform/admission"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/routing/snapshotapi"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/tiering"
	"github.com/curlew-grid/tierkv/internal/tiering/rangeread"
	"github.com/curlew-grid/tierkv/internal/tiering/snapshotstore"
)

const (
	// memoryPerRead limits the reads in progress, each of which can hold a few copies of the largest value.
	memoryPerRead      = 32 << 20
	minReadConcurrency = 4
	checkConcurrency   = 8
)

// ReadRangeMethod is a node method that returns one range of a snapshot, for a backup.
var ReadRangeMethod = kv.NewQuery[snapshotapi.RangeRequest, tiering.ExportedRange](
	"snapshot.read_range", kv.ForClusterAdmin, kv.MetadataMemory)

// readServer serves and verifies snapshots on any node.
type readServer struct {
	*nodeapi.Services
	store                     snapshotstore.Store
	ranges                    *rangeread.Reader
	reader                    *snapshotstore.Reader
	readPermits, checkPermits *sched.Semaphore
	reads                     prometheus.Counter
}

func startReadServer(services *nodeapi.Services, ranges *rangeread.Reader) {
	store := snapshotstore.Store{Objects: services.Objects, Scheduler: services.Scheduler, Priority: objstore.PriorityRead, RequestTimeout: requestTimeout}
	s := &readServer{
		Services: services, store: store, ranges: ranges, reader: snapshotstore.NewReader(store, ranges),
		readPermits:  sched.NewSemaphore(services.Scheduler, max(ranges.MemoryLimit/memoryPerRead, minReadConcurrency)),
		checkPermits: sched.NewSemaphore(services.Scheduler, checkConcurrency),
	}
	s.reads = promauto.With(s.Metrics).NewCounter(prometheus.CounterOpts{
		Name: "tierkv_named_snapshot_reads_total", Help: "Gets and scan pages of named snapshots that the node served.",
	})
	nodeapi.RegisterBucketMethod(services, snapshotapi.ReadMethod, kv.StatusRetry, s.serveRead)
	nodeapi.RegisterBucketMethod(services, snapshotapi.ListPartitionsMethod, kv.StatusRetry, s.serveListPartitions)
	nodeapi.RegisterBucketMethod(services, ReadRangeMethod, kv.StatusRetry, s.serveReadRange)
	nodeapi.RegisterBucketMethod(services, snapshotapi.CheckMethod, kv.StatusFailed, s.serveCheck)
}

func (s *readServer) refreshSystemState() error {
	state, err := router.CallRange(s.Router, control.GetSystemState, keyspace.SystemKey, kv.Empty{}, s.Scheduler.Now().Add(lookupTimeout))
	if err != nil {
		return kv.NewError(kv.StatusRetry, "node %d cannot read the list of snapshots: %v", s.NodeID, err)
	}
	s.Host.SetSystemState(state)
	return nil
}

// findSnapshot needs the system range only if the node has not learned of the snapshot.
func (s *readServer) findSnapshot(reference snapshotapi.Reference) (snapshotmeta.Descriptor, error) {
	state := s.Host.GetSystemState()
	descriptor, isFound := state.Snapshots.FindByID(reference.ID)
	if !isFound && uint64(state.Version) < reference.SystemVersion {
		if err := s.refreshSystemState(); err != nil {
			return descriptor, err
		}
		descriptor, isFound = s.Host.GetSystemState().Snapshots.FindByID(reference.ID)
	}
	if !isFound {
		return descriptor, kv.NewError(kv.StatusInvalid, "snapshot %.200q has been deleted or has expired", reference.Name)
	}
	return descriptor, nil
}

// checkNotDeleted tells damage from the collection of a snapshot of whose deletion the node has not learned.
func (s *readServer) checkNotDeleted(reference snapshotapi.Reference) error {
	if err := s.refreshSystemState(); err != nil {
		return err
	}
	_, err := s.findSnapshot(reference)
	return err
}

func (s *readServer) serveRead(read snapshotapi.ReadRequest) (none snapshotapi.ReadResponse, _ error) {
	request := read.GetRequest()
	if err := request.Validate(); err != nil {
		return none, err
	}
	descriptor, err := s.findSnapshot(read.Snapshot)
	if err != nil {
		return none, err
	}
	if !s.readPermits.Acquire(1, s.Scheduler.Now().Add(s.ranges.ColdReadTimeout)) {
		return none, kv.NewError(kv.StatusRetry, nodeapi.OverloadMessage)
	}
	response, err := s.reader.ExecuteRead(descriptor, request)
	s.readPermits.Release(1)
	if err != nil {
		return none, s.convertReadError(read.Snapshot, err)
	}
	s.reads.Inc()
	return snapshotapi.ReadResponse{Value: response.Value, ResumeKey: response.ResumeKey, IsNotFound: response.Status == kv.StatusNotFound}, nil
}

// convertReadError makes the caller retry after an outage of the bucket, and not after damage or a deletion.
func (s *readServer) convertReadError(reference snapshotapi.Reference, err error) error {
	switch {
	case err == nil || kv.GetStatus(err) == kv.StatusInvalid:
		return err
	case !objstore.IsDamage(err):
		return kv.NewError(kv.StatusRetry, "%v", err)
	}
	if err := s.checkNotDeleted(reference); err != nil {
		return err
	}
	return fmt.Errorf("snapshot %q is damaged: %w", reference.Name, err)
}

func (s *readServer) serveListPartitions(request snapshotapi.PartitionsRequest) (response snapshotapi.PartitionsResponse, _ error) {
	descriptor, err := s.findSnapshot(request.Snapshot)
	if err != nil {
		return response, err
	}
	s.checkPermits.Acquire(1, time.Time{})
	defer s.checkPermits.Release(1)
	index, err := s.reader.GetIndex(descriptor)
	if err == nil {
		response.KeyGroups = index.KeyGroups
		response.Partitions, err = s.store.ListPartitions(descriptor, index, request.Span)
	}
	return response, s.convertReadError(request.Snapshot, err)
}

func (s *readServer) serveReadRange(request snapshotapi.RangeRequest) (exported tiering.ExportedRange, _ error) {
	descriptor, err := s.findSnapshot(request.Snapshot)
	if err != nil {
		return exported, err
	}
	entry, content, err := s.readRange(descriptor, request.RangeIndex)
	exported = tiering.ExportedRange{Span: entry.Span, Manifest: content.Manifest, IsManualBoundary: entry.IsManualBoundary, Purges: content.Purges}
	return exported, s.convertReadError(request.Snapshot, err)
}

func (s *readServer) serveCheck(request snapshotapi.RangeRequest) (report snapshotapi.CheckReport, _ error) {
	descriptor, err := s.findSnapshot(request.Snapshot)
	if err != nil {
		return report, err
	}
	content, err := s.readUncachedContent(descriptor, request.RangeIndex)
	references := slices.Collect(content.Manifest.ListReferences())
	errs := make([]error, len(references))
	outage := sched.RunParallel(s.Scheduler, len(references), checkConcurrency, func(i int) error {
		s.checkPermits.Acquire(1, time.Time{})
		defer s.checkPermits.Release(1)
		s.Admission.AwaitAllowance(admission.Maintenance, admission.EstimateTransfers(1, references[i].Bytes))
		errs[i] = tiering.CheckReference(s.Services, *references[i], requestTimeout)
		if errs[i] == nil {
			errs[i] = tiering.CheckObject(s.Services, *references[i], requestTimeout)
		}
		if errors.As(errs[i], new(*tiering.DamageError)) || errors.As(errs[i], new(*objstore.ExpirationError)) {
			return nil
		}
		return errs[i]
	})
	if outage != nil || err != nil && !objstore.IsDamage(err) {
		return report, errors.Join(outage, err)
	}
	report.TableCount, report.Bytes = len(references), content.Manifest.GetBytes()
	for _, damage := range append(errs, err) {
		if damage != nil {
			report.Problems = append(report.Problems, keyspace.FormatText(damage.Error()))
		}
	}
	if len(report.Problems) > 0 {
		return report, s.checkNotDeleted(request.Snapshot)
	}
	return report, nil
}

// readUncachedContent also reads the index and the object set from the bucket, with the first range.
func (s *readServer) readUncachedContent(descriptor snapshotmeta.Descriptor, rangeIndex int) (none snapshotstore.Content, _ error) {
	location := snapshotstore.GetLocation(descriptor)
	if rangeIndex == 0 {
		if _, err := s.store.ReadIndex(descriptor); err != nil {
			return none, err
		}
		if err := s.store.VisitFingerprints(location, func(manifest.Fingerprint) {}); err != nil {
			return none, err
		}
	}
	_, content, err := s.readRange(descriptor, rangeIndex)
	return content, err
}

func (s *readServer) readRange(descriptor snapshotmeta.Descriptor, rangeIndex int) (entry snapshotstore.Entry, content snapshotstore.Content, _ error) {
	index, err := s.reader.GetIndex(descriptor)
	if err != nil {
		return entry, content, err
	}
	if rangeIndex < 0 || rangeIndex >= len(index.Entries) {
		return entry, content, kv.NewError(kv.StatusInvalid, "range index is %d, expected 0 to %d", rangeIndex, len(index.Entries)-1)
	}
	content, err = s.store.ReadContent(snapshotstore.GetLocation(descriptor), index.Entries[rangeIndex])
	return index.Entries[rangeIndex], content, err
}
