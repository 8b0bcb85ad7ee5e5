package multiraft

import (
	"cmp"
	"compress/gzip"
	"errors"
	"io"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
	"github.com/curlew-grid/tierkv/internal/storage/engine"
)

var errNoDifference = errors.New("the cluster has every write of the replica")

// exportMergedReplica precedes the removal of a replica whose range was merged away, so that no leader has a log to compare.
// It may hold lost writes (I15) unless each other voter has verified its disk, which one that was rolled back never does.
// isRemovalNext is false if a snapshot needs space before it replaces the replica.
func (s *hostedReplica) exportMergedReplica(isRemovalNext bool) error {
	m, state := s.worker.manager, s.getState()
	isUnverified := func(member keyspace.Replica) bool {
		return member.NodeID != m.NodeID && member.Role != keyspace.RoleLearner && !m.peers.HasVerifiedDisk(member.NodeID)
	}
	areVotersVerified := func() bool { return state == nil || !slices.ContainsFunc(state.Descriptor.Replicas, isUnverified) }
	// A node that has just started may not have exchanged heartbeats yet.
	if m.waitUntil(stepTimeout/2, areVotersVerified); areVotersVerified() {
		return nil
	}
	err := s.exportDifferences(false, false)
	if errors.Is(err, errExportTooLarge) {
		// That takes about the space which the replica's removal frees.
		err = s.exportDifferences(true, isRemovalNext)
	}
	if err != nil {
		m.exports.blockedCount.Add(1)
		defer m.exports.blockedCount.Add(-1)
		m.Logger.Warn("keeping the replica of a merged range, which may hold lost writes", "range", s.rangeID, "error", err)
		m.Scheduler.Sleep(maxExportRetryDelay)
	}
	return err
}

// HasBlockedExport reports whether an obsolete replica stays because its export has failed. It can block a new replica.
func (m *Manager) HasBlockedExport() bool { return m.exports.blockedCount.Load() > 0 }

// exportDifferences exports the newest hot write of each key, unless the cluster has its effect. Without a loss, that
// leaves only the keys that were changed since, and usually no file.
func (s *hostedReplica) exportDifferences(isCompressed, mayUseReplicaSpace bool) error {
	m := s.worker.manager
	m.exports.comparisonMutex.Lock()
	defer m.exports.comparisonMutex.Unlock()
	capture := s.captureData()
	if capture == nil {
		return nil
	}
	defer capture.View.Release()
	tail, err := replayTail(&capture.Checkpoint)
	if err == nil {
		err = m.FS.CreateDirectory(LostWritesDirectory)
	}
	if err != nil {
		return err
	}
	view, name := capture.View.IncludeUnverified(), formatExportName(&capture.Checkpoint)+"-merged"+writesSuffix
	limited := m.newLimitedWriter(nil)
	if isCompressed {
		name += ".gz"
	}
	if mayUseReplicaSpace {
		var localBytes int64
		s.runWithReplica(func(r *replica.Replica) {
			localBytes = engine.SumLocalBytes(r.GetHot().Version.GetReferences()) + r.GetMemtableBytes()
		})
		defer m.extendForRemoval(limited, localBytes)()
	}
	err = m.replaceExportFile(name, temporarySuffix, func(output io.Writer) error {
		limited.output, output = output, limited
		finishOutput := func() error { return nil }
		if isCompressed {
			compressor := gzip.NewWriter(output)
			output, finishOutput = compressor, compressor.Close
		}
		differences := m.newDifferenceWriter(output)
		err := cmp.Or(visitNewestWrites(&view, tail, differences.addWrite), differences.flushWrites(), finishOutput())
		if err == nil && differences.lineCount == 0 {
			return errNoDifference
		}
		return err
	})
	if errors.Is(err, errNoDifference) {
		return nil
	} else if err == nil {
		m.Logger.Warn("exported the changed keys of a merged range, since a former voter has not excluded a rollback of its disk", "file", name)
	}
	return err
}

func visitNewestWrites(view *replica.View, tail *exportedTail, visit writeVisitor) error {
	lastIndexes := map[string]int{}
	for index, write := range tail.writes {
		lastIndexes[string(write.key)] = index
	}
	err := visitAppliedWrites(view, tail, func(key, value []byte, isDelete bool) error {
		if _, isReplaced := lastIndexes[string(key)]; isReplaced {
			return nil
		}
		return visit(key, value, isDelete)
	})
	for index, write := range tail.writes {
		if err == nil && lastIndexes[string(write.key)] == index {
			err = visit(write.key, write.value, write.isDelete)
		}
	}
	return err
}
