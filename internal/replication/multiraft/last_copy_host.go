package multiraft

import (
	"bytes"
	"errors"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/admission"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/replication/hotlist"
	"github.com/curlew-grid/tierkv/internal/replication/lastcopy"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
	"github.com/curlew-grid/tierkv/internal/replication/replicarecord"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/storage/checkpoint"
	"github.com/curlew-grid/tierkv/internal/storage/engine"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
)

// GetLastCopies returns the owner of the node's removed, detached and unverified copies, and of its exports.
func (m *Manager) GetLastCopies() *lastcopy.Keeper { return m.lastCopies }

// AcquireRemovedCopy implements nodeapi.Host.
func (m *Manager) AcquireRemovedCopy(state *rangestate.State, damaged manifest.Reference) (nodeapi.View, bool) {
	return m.lastCopies.AcquireRemovedCopy(state, damaged)
}

// CaptureDetachedCopies implements recovery.Replicas.
func (m *Manager) CaptureDetachedCopies(span keyspace.Span) []replica.Capture {
	return m.lastCopies.CaptureDetachedCopies(span)
}

// lastCopyHost implements lastcopy.Host.
type lastCopyHost struct{ *Manager }

func (h lastCopyHost) FindReplica(rangeID keyspace.RangeID) (lastcopy.Replica, bool) {
	s := h.findReplica(rangeID)
	return s, s != nil
}

func (h lastCopyHost) ListOverlapping(span keyspace.Span) (overlapping []lastcopy.Replica) {
	for _, s := range h.spans.listOverlapping(span, nil) {
		overlapping = append(overlapping, s)
	}
	return overlapping
}

func (h lastCopyHost) SelectReplicas(isSelected func(lastcopy.ReplicaStatus) bool) (selected []lastcopy.Replica) {
	h.visitReplicas(func(s *hostedReplica) {
		if s.replica.GetState() != nil && isSelected(s.describeCopies()) {
			selected = append(selected, s)
		}
	})
	return selected
}

func (h lastCopyHost) CommitRecords(changes ...checkpoint.Change) {
	h.commitCheckpoints(nil, changes...)
}

func (h lastCopyHost) StorePendingTables(view replica.View) (hot replicarecord.Hot, closeFile func(), err error) {
	source, err := h.newSnapshotSource(view, h.Admission.NewPacer(admission.Flush))
	if err != nil {
		return hot, nil, err
	}
	hot = replicarecord.Hot{
		References: source.references, EvictedGenerations: view.EvictedGenerations, Deletions: view.Hot.GetDeletions(),
	}
	hot.DropOldest(hotlist.CountEvictable(hot.References, view.State))
	closeFile, err = h.storeMemoryTables(hot.References, source.memoryTables)
	return hot, closeFile, err
}

// storeMemoryTables stores tables, in the bucket if the disk is full, and updates the first of references, which
// describe them. The caller calls closeFile once a version holds them.
func (m *Manager) storeMemoryTables(references []engine.Reference, tables [][]byte) (closeFile func(), err error) {
	sources := slices.Clone(references[:min(len(tables), len(references))])
	if len(sources) == 0 {
		return func() {}, nil
	}
	importTables := func(writer tableImporter) (err error) {
		for i := 0; i < len(sources) && err == nil; i++ {
			references[i], err = writer.ImportTable(sources[i], bytes.NewReader(tables[i]))
		}
		if err == nil {
			err = writer.Finish()
		}
		if closeFile = writer.Close; err != nil {
			writer.Close()
		}
		return err
	}
	writer, err := m.engine.NewFileWriter()
	if err == nil {
		err = importTables(writer)
	}
	if errors.Is(m.checkTableWrite("store a detached copy", err), vfs.ErrNoSpace) {
		err = importTables(m.engine.NewOverflowWriter())
	}
	return closeFile, err
}

func (h lastCopyHost) MoveTablesToOverflow(
	version *engine.Version, relocate func(replicarecord.TableCopies),
) (bool, error) {
	var moves []tableMove
	remainingBytes := h.getOverflowMoveSize()
	for _, reference := range version.GetReferences() {
		isSelected := slices.ContainsFunc(moves, func(move tableMove) bool {
			return move.source.GetTablePosition() == reference.GetTablePosition()
		})
		if remainingBytes > 0 && !reference.File.IsOverflow() && !isSelected {
			moves = append(moves, tableMove{source: reference, version: version.Acquire()})
			remainingBytes -= reference.Info.Size
		}
	}
	return len(moves) > 0, h.moveTablesToOverflow(moves, relocate)
}

func (h lastCopyHost) AnnounceUncompared(rangeIDs []keyspace.RangeID) {
	h.setUncomparedRanges(rangeIDs)
}

// RefreshDiskLimit keeps the former limit if the free space is unreadable, which monitorSpace reports.
func (h lastCopyHost) RefreshDiskLimit() { _, _ = h.refreshDiskLimit() }

func (h lastCopyHost) GetSystemState() *system.State { return h.System.GetSystemState() }

func (h lastCopyHost) GetAllocatedBytes() int64 { return h.getAllocatedBytes() }

func (h lastCopyHost) HasVerifiedDisk(nodeID keyspace.NodeID) bool {
	return h.peers.HasVerifiedDisk(nodeID)
}

// describeCopies requires the worker's mutex.
func (s *hostedReplica) describeCopies() lastcopy.ReplicaStatus {
	r := s.replica
	return lastcopy.ReplicaStatus{
		State: r.GetState(), Hot: r.GetHot(), LoadCount: r.GetLoadCount(), MemtableBytes: r.GetMemtableBytes(),
		IsFollower: s.isFollower(), IsDamaged: r.IsDamaged(), CanCombineTables: r.CanCombineTables(),
	}
}

// GetStatus implements lastcopy.Replica.
func (s *hostedReplica) GetStatus() (status lastcopy.ReplicaStatus, hasData bool) {
	s.runWithReplica(func(*replica.Replica) { status = s.describeCopies() })
	return status, status.State != nil
}

// CaptureData implements lastcopy.Replica.
func (s *hostedReplica) CaptureData(isUsable func(lastcopy.ReplicaStatus) bool) (capture *replica.Capture) {
	s.runWithReplica(func(r *replica.Replica) {
		if r.GetState() != nil && (isUsable == nil || isUsable(s.describeCopies())) {
			capture = new(r.CaptureState())
		}
	})
	return capture
}

// Flush implements lastcopy.Replica.
func (s *hostedReplica) Flush() error {
	m := s.worker.manager
	return m.flushReplicas(m.Scheduler.NewYielder(), s)
}

// AcquireSealed implements lastcopy.Replica.
func (s *hostedReplica) AcquireSealed() (nodeapi.View, error) {
	views, err := s.worker.manager.AcquireSealed([]keyspace.RangeID{s.rangeID})
	if len(views) == 0 {
		return nodeapi.View{}, errors.Join(errReplicaRemoved, err)
	}
	return views[0], nil
}

// EditHotList implements lastcopy.Replica. It gives up if the checkpoint lock stays busy for stepTimeout.
func (s *hostedReplica) EditHotList(loadCount uint32, edit func(*replicarecord.Hot) bool) {
	m := s.worker.manager
	editIfCurrent := func(_ *hostedReplica, record *replicarecord.Hot) bool {
		return s.replica.GetLoadCount() == loadCount && edit(record)
	}
	m.waitUntil(stepTimeout, func() bool { return len(m.editHotLists([]*hostedReplica{s}, editIfCurrent)) == 0 })
}
