package multiraft

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keygroup"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/hotlist"
	"github.com/curlew-grid/tierkv/internal/replication/lastcopy"
	"github.com/curlew-grid/tierkv/internal/replication/peer"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
	"github.com/curlew-grid/tierkv/internal/replication/replicarecord"
	"github.com/curlew-grid/tierkv/internal/replication/slowlog"
	"github.com/curlew-grid/tierkv/internal/replication/versioncache"
	"github.com/curlew-grid/tierkv/internal/storage/diskbudget"
	"github.com/curlew-grid/tierkv/internal/storage/engine"
	"github.com/curlew-grid/tierkv/internal/storage/wal"
)

// The argument of Replica.DelayFirstCampaign covers the elections of all of a node's replicas. A range whose preferred voter is down waits that long.
const campaignDelayPerReplica, maxCampaignDelay = 500 * time.Microsecond, 2 * time.Second

// recoveredReplica is a checkpoint onto which the WAL is being replayed.
type recoveredReplica struct {
	// checkpoint is a separate object, since other tasks write it while the WAL is parsed.
	checkpoint *replica.Checkpoint
	hot        replicarecord.Hot
	// sequence is the last WAL record that the stored checkpoint includes; oldestSequence is the first that was replayed onto it.
	sequence, oldestSequence wal.Sequence
	tail                     tailReplay
	// hasStoredTail is set if the checkpoint itself holds entries, which the WAL may lack.
	hasStoredTail bool
	hasHotRecord  bool
}

type recovery struct {
	replicas      map[keyspace.RangeID]*recoveredReplica
	minReplicaIDs map[keyspace.RangeID]keyspace.ReplicaID
	// checkpointSequence is the last record of the checkpoint store on which the WAL relies.
	checkpointSequence wal.Sequence
}

// measureTierUsage stands in until the evictor's first pass. Otherwise no table would count as uploaded, and the first
// heartbeats and reports would call a disk at its eviction level full.
func (r *recovery) measureTierUsage() (backlogBytes, evictableBytes int64) {
	for _, recovered := range r.replicas {
		if references, state := recovered.hot.References, recovered.checkpoint.State; state != nil {
			pendingCount := len(references) - hotlist.CountEvictable(references, state)
			backlogBytes += engine.SumBytes(references[:pendingCount])
			evictableBytes += engine.SumBytes(references[pendingCount:])
		}
	}
	return backlogBytes, evictableBytes
}

// Open recovers the node's replicas from the checkpoint records and the WAL, and connects them to their peers.
// It completes peerOptions with the callbacks that concern replicas. Damage is an error that wraps codec.ErrCorrupt.
func Open(options Options, records map[string][]byte, peerOptions peer.Options) (*Manager, error) {
	m := newManager(options)
	recovered, err := loadCheckpoints(records)
	if err != nil {
		return nil, err
	}
	if m.storedLostRoutes, err = loadLostRoutes(records); err != nil {
		return nil, err
	}
	if err := m.loadFloors(records); err != nil {
		return nil, err
	}
	replay := newParallelReplay(m.Scheduler, recovered, len(m.workers))
	m.log, err = wal.Open(wal.Options{
		FS: m.Ballast, Directory: WALDirectory, Scheduler: m.Scheduler, Metrics: m.Metrics, MaxSpareCount: 2, OnSynced: m.notifySynced, OnFailure: m.OnFailure,
		SegmentSize: m.Tuning.WALSegmentSize, Logger: m.Logger, PadsSegments: true,
		GetSyncInterval: func() time.Duration { return m.peers.GetBatchInterval() },
		BeforePublish:   func(sequence wal.Sequence) error { return m.peers.RecordSync(uint64(sequence)) },
	}, replay.addRecord)
	if err == nil {
		err = replay.finishReplay()
	}
	if err != nil {
		return nil, fmt.Errorf("open the WAL: %w", err)
	}
	if sequence := m.Checkpoints.GetRecoveredSequence(); sequence < recovered.checkpointSequence {
		return nil, fmt.Errorf("%w: the checkpoints end at record %d, but the WAL follows record %d",
			codec.ErrCorrupt, sequence, recovered.checkpointSequence)
	}
	rangeIDs := slices.Sorted(maps.Keys(recovered.replicas))
	hotLists := make([][]engine.Reference, len(rangeIDs))
	for i, rangeID := range rangeIDs {
		stored := recovered.replicas[rangeID]
		if err := stored.tail.checkComplete(); err != nil {
			return nil, fmt.Errorf("range %d: %w", rangeID, err)
		}
		// A replica without a record has installed no snapshot.
		if state := stored.checkpoint.State; state != nil && stored.hasHotRecord {
			stored.hot.DistrustEarlierRelease(state)
		}
		hotLists[i] = hotlist.SetLastIndex(stored.hot.References, stored.checkpoint.Applied.Index)
	}
	var versions []*engine.Version
	err = m.lastCopies.Open(records, func(copyLists [][]engine.Reference) (*engine.Store, []*engine.Version, error) {
		m.engine, versions, err = engine.OpenStore(engine.Options{
			FS: m.FS, Directory: TableDirectory, Scheduler: m.Scheduler, Metrics: m.Metrics, Logger: m.Logger,
			MetadataCacheBytes: m.MemoryLimit / 16, MemoryBudget: m.MemoryBudget, BlockSize: m.Tuning.HotBlockSize, Overflow: m.Overflow,
			Version1Share: m.Tuning.Version1Share, MaxOpenFiles: m.MaxOpenTableFiles, ActiveVersion: m.ActiveVersion,
		}, append(hotLists, copyLists...))
		if err != nil {
			return nil, nil, fmt.Errorf("open the hot tables: %w", err)
		}
		return m.engine, versions[len(hotLists):], nil
	})
	if err != nil {
		return nil, err
	}
	m.SetRetiredBytes(options.RetiredBytes)
	backlogBytes, evictableBytes := recovered.measureTierUsage()
	m.disk.SetTierUsage(backlogBytes, evictableBytes+m.lastCopies.MeasureEvictableBytes())
	if _, err := m.refreshDiskLimit(); err != nil {
		return nil, err
	}
	m.engine.SetSpareLimit(func() int64 { return new(m.disk.MeasureUsage()).GetSpareTableLimit() })
	peerOptions.RecoveredSequence = uint64(m.log.GetLastSequence())
	peerOptions.GetSyncedSequence = func() uint64 { return uint64(m.log.GetSyncedSequence()) }
	peerOptions.GetHealth, peerOptions.OnMessages, peerOptions.OnChange = m.getHealth, m.dispatchMessages, m.handlePeerEvent
	peerOptions.AdoptFloors, peerOptions.IsLoading = m.adoptFloors, true
	if m.peers, err = peer.Start(peerOptions); err != nil {
		return nil, err
	}
	m.Scheduler.Go(func() {
		m.disk.MonitorBucket(m.Scheduler, peerOptions.ObjectStore, peerOptions.ClusterID.String()+"/probe")
	})
	for rangeID, nextID := range recovered.minReplicaIDs {
		m.getWorker(rangeID).minReplicaIDs[rangeID] = nextID
	}
	campaignDelay := min(time.Duration(len(rangeIDs))*campaignDelayPerReplica, maxCampaignDelay)
	return m, sched.RunParallel(m.Scheduler, len(m.workers), len(m.workers), func(workerIndex int) error {
		for i, rangeID := range rangeIDs {
			if m.getWorker(rangeID) == m.workers[workerIndex] {
				m.restoreReplica(recovered.replicas[rangeID], versions[i], campaignDelay)
			}
		}
		return nil
	})
}

func newManager(options Options) *Manager {
	options.Tuning = options.Tuning.addDefaults()
	scheduler, tuning := options.Scheduler, options.Tuning
	m := &Manager{
		Options: options, spans: newSpanIndex(), peerCounts: map[keyspace.NodeID]int{},
		lookups:  newLookupBudget(&options),
		openTime: scheduler.Now(), slowCalls: slowlog.NewRecorder(options.Logger),
		flushSignal: scheduler.NewSignal(), evictionSignal: scheduler.NewSignal(),
		chunkPermits:   sched.NewSemaphore(scheduler, maxChunkFetchCount),
		overflowSignal: scheduler.NewSignal(), overflowPermits: sched.NewSemaphore(scheduler, overflowPermitCount),
		floors:            floorKeeper{mutex: sched.NewMutex(scheduler), signal: scheduler.NewSignal(), inherited: map[keyspace.RangeID]consensus.VoteLowerBound{}},
		rangeIDs:          rangeIDPool{mutex: sched.NewMutex(scheduler)},
		outgoingSnapshots: outgoingSnapshots{permits: sched.NewSemaphore(scheduler, maxOutgoingSnapshotCount), sources: map[snapshotID]*snapshotSource{}},
		replicaOptions: replica.Options{
			NodeID: options.NodeID, ElectionStagger: tuning.ElectionStagger, SplitWait: tuning.SplitWait,
			TransferTimeout: tuning.TransferTimeout, DeduplicationWindow: tuning.DeduplicationWindow,
			FrequentWriteCount: tuning.FrequentWriteCount, InspectView: tuning.InspectView, ActiveVersion: options.ActiveVersion,
		},
	}
	m.floors.scans = sched.NewSharedCall(scheduler, m.scanEvidence)
	m.replicaOptions.GetKeyGroups = func() keygroup.Rules { return m.System.GetSystemState().KeyGroups }
	m.replicaOptions.VersionBudget = &versioncache.Budget{LimitBytes: m.getWriteMemoryLimit() / 6, Memory: m.MemoryBudget}
	// Refused work is retried within two maintenance intervals.
	m.disk = diskbudget.New(m.measureFiles, 5*tuning.MaintenanceInterval/2)
	m.backfills.cold, m.coldMembers.lists = map[*hostedReplica]int{}, map[keyspace.NodeID]coldList{}
	m.lastCopies = lastcopy.New(lastcopy.Options{
		NodeID: m.NodeID, ActiveVersion: m.ActiveVersion, MaintenanceInterval: tuning.MaintenanceInterval,
		Host: lastCopyHost{m}, Scheduler: scheduler,
		FS: m.FS, Disk: m.disk, Router: m.Router, Logger: m.Logger, IsBucketHealthy: m.IsBucketHealthy,
	})
	m.metrics = newMetrics(options.Metrics)
	for range options.WorkerCount {
		m.workers = append(m.workers, newWorker(m, len(m.workers)))
	}
	return m
}

func (m *Manager) restoreReplica(recovered *recoveredReplica, version *engine.Version, campaignDelay time.Duration) {
	w := m.getWorker(recovered.checkpoint.RangeID)
	recovered.checkpoint.IsDisposable = true
	w.runLocked(func() {
		w.lastSequence = m.log.GetLastSequence()
		s := w.addReplica(recovered.checkpoint, describeHotTier(version, &recovered.hot))
		// The usual stagger orders the campaigns of a few replicas.
		if campaignDelay > m.Tuning.ElectionStagger {
			s.replica.DelayFirstCampaign(campaignDelay)
		}
		s.oldestSequence, s.recentSequence = recovered.oldestSequence, recovered.oldestSequence
		if appliedIndex := recovered.checkpoint.Applied.Index; !recovered.hasStoredTail {
			s.tail.addMark(tailMark{appliedIndex + 1, recovered.oldestSequence}, appliedIndex)
		}
		if state := recovered.checkpoint.State; state != nil {
			m.spans.replaceSpans(nil, spanEntry{span: state.Descriptor.Span, hostedReplica: s})
		}
	})
}

func loadCheckpoints(records map[string][]byte) (*recovery, error) {
	r := &recovery{replicas: map[keyspace.RangeID]*recoveredReplica{}, minReplicaIDs: map[keyspace.RangeID]keyspace.ReplicaID{}}
	for _, key := range slices.Sorted(maps.Keys(records)) {
		name, number, isRangeRecord := strings.Cut(key, "/")
		if !isRangeRecord {
			continue
		}
		rangeID, err := strconv.ParseUint(number, 10, 64)
		if err != nil {
			return nil, fmt.Errorf("%w: checkpoint key %q does not end in a range ID", codec.ErrCorrupt, key)
		}
		if err := r.loadRecord(name+"/", keyspace.RangeID(rangeID), records[key]); err != nil {
			return nil, fmt.Errorf("checkpoint record %q: %w", key, err)
		}
	}
	return r, nil
}

func (r *recovery) ensureReplica(rangeID keyspace.RangeID) *recoveredReplica {
	if r.replicas[rangeID] == nil {
		r.replicas[rangeID] = &recoveredReplica{checkpoint: &replica.Checkpoint{RangeID: rangeID}}
	}
	return r.replicas[rangeID]
}

func (r *recovery) loadRecord(prefix string, rangeID keyspace.RangeID, value []byte) error {
	switch prefix {
	case replicarecord.TombstonePrefix:
		var nextID keyspace.ReplicaID
		err := codec.Unmarshal(value, &nextID)
		r.minReplicaIDs[rangeID] = nextID
		return err
	case replicarecord.StatePrefix:
		return codec.Unmarshal(value, &r.ensureReplica(rangeID).checkpoint.State)
	case replicarecord.HotPrefix:
		r.ensureReplica(rangeID).hasHotRecord = true
		return codec.Unmarshal(value, &r.ensureReplica(rangeID).hot)
	case replicarecord.RaftPrefix:
		var record replicarecord.Raft
		if err := codec.Unmarshal(value, &record); err != nil {
			return err
		}
		recovered, reader := r.ensureReplica(rangeID), codec.NewReader(record.Entries)
		saved := recovered.checkpoint
		if recovered.sequence = record.Sequence; reader.HasMore() {
			saved.Entries = consensus.ReadEntries(&reader, nil)
		}
		saved.ReplicaID, saved.HardState, saved.Applied, saved.Deduplication = record.ReplicaID, record.HardState, record.Applied, record.Deduplication
		saved.TermStarts = record.TermStarts
		recovered.hasStoredTail, recovered.tail = len(saved.Entries) > 0, tailReplay{
			sequence: record.TailSequence, hardState: record.HardState, appliedIndex: record.Applied.Index,
			foundIndex: record.Applied.Index, endIndex: record.Applied.Index + keyspace.LogIndex(record.TailLength),
		}
		return reader.GetError()
	default:
		return fmt.Errorf("%w: unknown record type", codec.ErrCorrupt)
	}
}
