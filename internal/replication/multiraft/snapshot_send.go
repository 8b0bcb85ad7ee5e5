package multiraft

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/admission"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/hotlist"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
	"github.com/curlew-grid/tierkv/internal/replication/replicarecord"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/storage/diskbudget"
	"github.com/curlew-grid/tierkv/internal/storage/engine"
	"github.com/curlew-grid/tierkv/internal/storage/table"
)

const (
	maxOutgoingSnapshotCount = 8
	// snapshotIdleTimeout ends a snapshot whose receiver has stopped reading.
	snapshotIdleTimeout = 20 * time.Second
	// snapshotSuspicionTimeout outlasts the brief suspicions on a saturated link, each of which would restart the transfer.
	snapshotSuspicionTimeout = 3 * time.Second
	// requiredIdleTimeout replaces snapshotIdleTimeout if the receiver may be writing a table to the bucket.
	requiredIdleTimeout = 2 * time.Minute
	// Each read of an overflow table is a request to the bucket, so a chunk takes many at once.
	minOverflowChunkSize    = 256 << 10
	overflowReadConcurrency = 32
)

var (
	// installSnapshotMethod offers a snapshot. The receiver reads the tables that it has room for, and answers once it has installed them.
	installSnapshotMethod = kv.NewCommand[raftSnapshotOffer, snapshotResult](
		"node.install_snapshot", kv.ForNodes, kv.AuditName, kv.FenceByField("Applied"), kv.MetadataMemory)
	// readSnapshotMethod returns a chunk of the concatenated tables of an offer.
	readSnapshotMethod = kv.NewCommand[snapshotChunkRequest, []byte](
		"node.read_snapshot", kv.ForNodes, kv.AuditName, kv.FenceByField("ID"),
		kv.OwnMemoryLimit("readChunk bounds a response, and a node serves only the snapshots that it has offered"))
)

type snapshotID uint64

// raftSnapshotOffer is a replica's applied state and the list of its local tables. Cold data stays in the bucket.
type raftSnapshotOffer struct {
	ID            snapshotID         `cbor:"1,keyasint"`
	From          keyspace.NodeID    `cbor:"2,keyasint"`
	To            keyspace.ReplicaID `cbor:"3,keyasint"`
	Applied       consensus.Position `cbor:"4,keyasint"`
	State         *rangestate.State  `cbor:"5,keyasint"`
	Deduplication []byte             `cbor:"6,keyasint"`
	Hot           replicarecord.Hot  `cbor:"7,keyasint"`
	// FirstChunk makes a small snapshot a single call.
	FirstChunk []byte `cbor:"8,keyasint"`
	// IsRequired is set if the range cannot commit without the receiver, so no upload will make the snapshot smaller.
	IsRequired bool `cbor:"9,keyasint,omitempty"`
	// TermStarts is as in replica.Checkpoint.
	TermStarts []consensus.Position `cbor:"20,keyasint,omitempty"`
	// AdditiveSince, as in replica.Replica, and the LastIndex of each reference allow an incremental snapshot.
	AdditiveSince keyspace.LogIndex   `cbor:"30,keyasint,omitempty"`
	LastIndexes   []keyspace.LogIndex `cbor:"31,keyasint,omitempty"`
	// MaySkipUploaded lets the receiver copy the uploaded tables later.
	MaySkipUploaded bool `cbor:"32,keyasint,omitempty"`
	// Backfill, if set, makes the offer an answer to that request, with BackfillSpan instead of State.
	Backfill     *backfillRequest `cbor:"33,keyasint,omitempty"`
	BackfillSpan keyspace.Span    `cbor:"34,keyasint,omitzero"`
	// TrimmedIndex, if set, says that the backfill's tables may still hold the keys of the range deletions after it.
	TrimmedIndex keyspace.LogIndex `cbor:"35,keyasint,omitempty"`

	// base is set by a receiver that keeps some of its tables.
	base *snapshotBase
	// enclosing is the receiver's result of listEnclosing.
	enclosing []*hostedReplica
}

type snapshotResult struct {
	// Corruption describes a table that failed its checksums. The receiver reads it back, so either node's disk may be at fault.
	Corruption string `cbor:"1,keyasint,omitempty"`
	// IsCold is set if the receiver now needs a backfill.
	IsCold bool `cbor:"2,keyasint,omitempty"`
}

type snapshotChunkRequest struct {
	ID     snapshotID `cbor:"1,keyasint"`
	Offset int64      `cbor:"2,keyasint"`
	// MaxLength, unless zero, lowers the sender's chunk size.
	MaxLength int64 `cbor:"3,keyasint,omitempty"`
}

type outgoingSnapshots struct {
	permits *sched.Semaphore
	mutex   sync.Mutex
	sources map[snapshotID]*snapshotSource
	// trimCount counts the calls of trimTables that hold disk space.
	trimCount atomic.Int32
	// catchUpLimiter is charged for the snapshots to voters. mutex guards it.
	catchUpLimiter admission.RateLimiter
}

// snapshotSource serves the tables of one offer. The newest are built in memory from the memtables, so that sending writes nothing to disk.
type snapshotSource struct {
	rangeID      keyspace.RangeID
	references   []engine.Reference
	memoryTables [][]byte
	version      *engine.Version
	readCount    atomic.Int64
	// isCatchUp is set if the receiver is a voter.
	isCatchUp bool
	// sequentialReader is set if the offer waits for the bucket.
	sequentialReader *engine.SequentialReader
}

// runSnapshot sends the snapshot that the Raft core asked for in term.
func (s *hostedReplica) runSnapshot(to keyspace.Replica, term keyspace.Term) {
	m := s.worker.manager
	err := s.sendSnapshot(to, term)
	if err != nil {
		m.Logger.Debug("snapshot failed", "range", s.rangeID, "to", to.NodeID, "error", err)
		s.commitProvenSplits(to.NodeID)
		// The core asks again as soon as it hears of the failure.
		backoff := 4 * m.Tuning.TickInterval
		if m.getHeadroom(to.NodeID) != replica.HeadroomNormal {
			backoff = m.Tuning.MaintenanceInterval
		}
		m.Scheduler.Sleep(backoff)
	}
	s.runWithReplica(func(r *replica.Replica) { r.ReportSnapshot(to.ID, term, err == nil) })
}

func (s *hostedReplica) sendSnapshot(to keyspace.Replica, term keyspace.Term) error {
	m := s.worker.manager
	// Everything else may be waiting for the system range, so it does not queue.
	if s.rangeID != keyspace.SystemRangeID {
		m.outgoingSnapshots.permits.Acquire(1, time.Time{})
		defer m.outgoingSnapshots.permits.Release(1)
		s.waitForCatchUpAllowance(to)
	}
	var isRequired, maySkipUploaded bool
	var hot replicarecord.Hot
	var additiveSince keyspace.LogIndex
	var aliveUntil time.Time
	isNeeded := func(r *replica.Replica) bool {
		_, isMember := r.GetState().Descriptor.FindReplica(to.ID)
		isAlive := m.IsNodeAlive(to.NodeID)
		if isAlive && !isRequired {
			aliveUntil = m.getDeadline(snapshotSuspicionTimeout)
		}
		isAlive = isAlive || !isRequired && m.Scheduler.Now().Before(aliveUntil)
		// A leader that cannot commit steps down sooner than a large transfer ends, and committed state is valid in any term.
		return isMember && (isRequired || r.GetTerm() == term && r.GetLeaderNode() == m.NodeID) && isAlive
	}
	if isStillNeeded := false; s.runWithReplica(func(r *replica.Replica) { isStillNeeded = isNeeded(r) }) && isStillNeeded {
		maySkipUploaded = s.maySkipUploaded(to)
		s.trimSharedTables(maySkipUploaded)
	}
	defer s.reserveSnapshotMemory()()
	var capture *replica.Capture
	s.runWithReplica(func(r *replica.Replica) {
		if isNeeded(r) && !r.IsDamaged() {
			capture, s.logHoldUntil, isRequired = new(r.CaptureSnapshot()), m.getDeadline(stepTimeout), r.NeedsForQuorum(to)
			additiveSince, hot = r.GetAdditiveSince(), newHotRecord(r, r.GetHot())
		}
	})
	if capture == nil {
		return errSnapshotAbandoned
	}
	defer capture.View.Release()
	source, err := m.newSnapshotSource(capture.View, m.Admission.NewPacer(admission.Flush))
	if err != nil {
		return err
	}
	source.isCatchUp = to.Role != keyspace.RoleLearner
	offer := raftSnapshotOffer{
		ID: snapshotID(m.Scheduler.Random().Uint64()), From: m.NodeID, To: to.ID, IsRequired: isRequired,
		TermStarts: capture.Checkpoint.TermStarts,
		Applied:    capture.Checkpoint.Applied, State: capture.Checkpoint.State, Deduplication: capture.Checkpoint.Deduplication,
		Hot: hot, MaySkipUploaded: maySkipUploaded,
	}
	offer.Hot.References = source.references
	offer.describeIncrements(additiveSince)
	if offer.waitsForBucket() {
		source.sequentialReader = m.engine.NewSequentialReader(source.references)
	} else if length := offer.getFirstChunkLength(); length > 0 && m.getNodeHealth(to.NodeID).Disk == diskbudget.Normal {
		// A receiver that is short of space refuses most offers, and their chunks would bypass the snapshot rate.
		if offer.FirstChunk, err = m.readChunk(source, 0, length); err != nil {
			return err
		}
	}
	m.outgoingSnapshots.setSource(offer.ID, source)
	defer m.outgoingSnapshots.setSource(offer.ID, nil)
	return m.offerSnapshot(to.NodeID, offer, source, func() (isStillNeeded bool) {
		s.runWithReplica(func(r *replica.Replica) { isStillNeeded, s.logHoldUntil = isNeeded(r), m.getDeadline(stepTimeout) })
		return isStillNeeded
	})
}

// getFirstChunkLength leaves out the tables that a cold replica would discard, since they would use up its snapshot rate.
func (o *raftSnapshotOffer) getFirstChunkLength() int64 {
	references := o.Hot.References
	if o.MaySkipUploaded {
		references = references[:len(references)-hotlist.CountEvictable(references, o.State)]
	}
	return min(sumTableSizes(references), initialChunkSize)
}

var errSnapshotAbandoned = errors.New("the leader or the members changed, the sender is damaged, or the receiver stopped responding")

// offerSnapshot waits for the receiver for as long as it keeps reading and isNeeded holds.
func (m *Manager) offerSnapshot(to keyspace.NodeID, offer raftSnapshotOffer, source *snapshotSource, isNeeded func() bool) error {
	idleTimeout := snapshotIdleTimeout
	if offer.IsRequired {
		idleTimeout = requiredIdleTimeout
	}
	// The call's deadline allows each chunk its whole timeout; the loop below ends a transfer that stops.
	deadline := m.getDeadline(idleTimeout * time.Duration(1+sumTableSizes(source.references)/min(minChunkSize, m.Tuning.SnapshotChunkSize)))
	outcome := sched.NewFuture[snapshotResult](m.Scheduler)
	m.Scheduler.Go(func() { outcome.Resolve(router.CallNode(m.Router, installSnapshotMethod, to, offer, deadline)) })
	readCount, idleDeadline := int64(0), m.getDeadline(idleTimeout)
	for !outcome.IsResolved() {
		if count := source.readCount.Load(); count != readCount {
			readCount, idleDeadline = count, m.getDeadline(idleTimeout)
		}
		if !isNeeded() || m.Scheduler.Now().After(idleDeadline) {
			return errSnapshotAbandoned
		}
		_, _ = outcome.Wait(m.getDeadline(2 * m.Tuning.TickInterval))
	}
	result, err := outcome.Wait(time.Time{})
	if result.IsCold {
		m.recordColdReplica(to, source.rangeID)
	}
	if result.Corruption != "" {
		m.ReportHotError(source.rangeID, m.verifySource(source))
		return fmt.Errorf("%w: reported by node %d: %s", codec.ErrCorrupt, to, result.Corruption)
	}
	return err
}

// verifySource checks the checksums of the stored tables of source.
func (m *Manager) verifySource(source *snapshotSource) error {
	references := source.version.GetReferences()
	for i, reference := range references {
		if engine.RepeatsTable(references, i) {
			continue
		}
		if err := m.engine.VerifyTable(reference); err != nil {
			return err
		}
	}
	return nil
}

func (m *Manager) newSnapshotSource(view replica.View, yielder sched.Yielder) (*snapshotSource, error) {
	source := &snapshotSource{rangeID: view.State.Descriptor.ID, version: view.Hot}
	span := view.State.Descriptor.Span
	for _, memtable := range view.Memtables {
		var buffer bytes.Buffer
		options := table.HotOptions
		options.Yield = yielder.YieldIfDue
		writer := table.NewWriter(&buffer, options)
		memtable.SortInSteps(yielder.YieldIfDue)
		for iterator := memtable.NewIterator(span, table.Forward); iterator.Next(); {
			writer.Add(iterator.GetEntry())
		}
		if writer.GetEntryCount() == 0 {
			continue
		}
		info, err := writer.Finish()
		if err != nil {
			return nil, err
		}
		source.memoryTables = append(source.memoryTables, buffer.Bytes())
		source.references = append(source.references, engine.Reference{
			// The offset only tells tables with equal contents apart, which would otherwise pass for parts of one table.
			Offset: int64(len(source.references)),
			Info:   info, Generation: memtable.GetGeneration(), Span: span, Bytes: info.Size, CreatedAt: m.Scheduler.Now().UnixNano(),
			LastDeletion: view.Hot.GetDeletions().GetLast(), OldestWriteAt: memtable.GetOldestWriteTime(),
		})
	}
	err := encodeChangeTables(view.ListMemtableChanges(), span, yielder, func(reference engine.Reference, data []byte) error {
		reference.Offset, reference.CreatedAt = int64(len(source.references)), m.Scheduler.Now().UnixNano()
		source.memoryTables, source.references = append(source.memoryTables, data), append(source.references, reference)
		return nil
	})
	source.references = append(source.references, view.Hot.GetReferences()...)
	return source, err
}

// setSource publishes a source, or withdraws it if source is nil.
func (o *outgoingSnapshots) setSource(id snapshotID, source *snapshotSource) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if source == nil {
		delete(o.sources, id)
	} else {
		o.sources[id] = source
	}
}

// acquireSource returns a published source with an extra hold on its version, or nil.
func (o *outgoingSnapshots) acquireSource(id snapshotID) *snapshotSource {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	source := o.sources[id]
	if source != nil {
		source.version.Acquire()
	}
	return source
}

func (m *Manager) readSnapshot(request snapshotChunkRequest) ([]byte, error) {
	source := m.outgoingSnapshots.acquireSource(request.ID)
	if source == nil {
		return nil, errSnapshotAbandoned
	}
	defer source.version.Release()
	source.readCount.Add(1)
	return m.readChunk(source, max(request.Offset, 0), request.MaxLength)
}

func (m *Manager) readChunk(source *snapshotSource, offset, maxLength int64) ([]byte, error) {
	chunkSize, concurrency := m.Tuning.SnapshotChunkSize, 1
	if slices.ContainsFunc(source.references, func(reference engine.Reference) bool { return reference.File.IsOverflow() }) {
		chunkSize, concurrency = max(chunkSize, minOverflowChunkSize), overflowReadConcurrency
	} else if maxLength > 0 {
		chunkSize = min(chunkSize, maxLength)
	}
	readTable := m.engine.ReadTable
	if source.sequentialReader != nil {
		readTable, concurrency = source.sequentialReader.ReadTable, 1
	}
	chunk := make([]byte, min(chunkSize, max(sumTableSizes(source.references)-offset, 0)))
	remaining := chunk
	var reads []func() error
	for i, reference := range source.references {
		if engine.RepeatsTable(source.references, i) {
			continue
		}
		if length := min(reference.Info.Size-offset, int64(len(remaining))); length > 0 {
			if part, partOffset := remaining[:length], offset; i < len(source.memoryTables) {
				copy(part, source.memoryTables[i][partOffset:])
			} else {
				reads = append(reads, func() error { return readTable(reference, part, partOffset) })
			}
			remaining = remaining[length:]
		}
		offset = max(offset-reference.Info.Size, 0)
	}
	if err := sched.RunParallel(m.Scheduler, len(reads), concurrency, func(index int) error { return reads[index]() }); err != nil {
		m.ReportHotError(source.rangeID, err)
		return nil, err
	}
	if m.metrics.snapshotBytes.Add(float64(len(chunk))); source.isCatchUp {
		m.chargeCatchUp(int64(len(chunk)))
	}
	return chunk, nil
}
