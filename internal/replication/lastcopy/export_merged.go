package lastcopy

import (
	"cmp"
	"compress/gzip"
	"errors"
	"io"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
	"github.com/curlew-grid/tierkv/internal/storage/engine"
)

var errNoDifference = errors.New("the cluster has every write of the replica")

// ExportMergedReplica precedes the removal of a replica whose range was merged away, so that no leader has a log to
// compare. It may hold lost writes (I15) unless each other voter has verified its disk, which one that was rolled back
// never does. isRemovalNext is false if a snapshot needs space before it replaces the replica.
func (k *Keeper) ExportMergedReplica(holder Replica, isRemovalNext bool) error {
	status, hasData := holder.GetStatus()
	if !hasData {
		return nil
	}
	isUnverified := func(member keyspace.Replica) bool {
		isOtherVoter := member.NodeID != k.NodeID && member.Role != keyspace.RoleLearner
		return isOtherVoter && !k.Host.HasVerifiedDisk(member.NodeID)
	}
	areVotersVerified := func() bool { return !slices.ContainsFunc(status.State.Descriptor.Replicas, isUnverified) }
	// A node that has just started may not have exchanged heartbeats yet.
	if sched.WaitUntil(k.Scheduler, callTimeout/2, areVotersVerified) {
		return nil
	}
	err := k.exportDifferences(holder, false, false)
	if errors.Is(err, errExportTooLarge) {
		// That takes about the space which the replica's removal frees.
		err = k.exportDifferences(holder, true, isRemovalNext)
	}
	if err != nil {
		k.exports.blockedCount.Add(1)
		defer k.exports.blockedCount.Add(-1)
		k.Logger.Warn("keeping the replica of a merged range, which may hold lost writes",
			"range", status.State.Descriptor.ID, "error", err)
		k.Scheduler.Sleep(maxExportRetryDelay)
	}
	return err
}

// exportDifferences exports the newest hot write of each key, unless the cluster has its effect. Without a loss, that
// leaves only the keys that were changed since, and usually no file.
func (k *Keeper) exportDifferences(holder Replica, isCompressed, mayUseReplicaSpace bool) error {
	k.exports.comparisonMutex.Lock()
	defer k.exports.comparisonMutex.Unlock()
	capture := holder.CaptureData(nil)
	if capture == nil {
		return nil
	}
	defer capture.View.Release()
	tail, err := replayTail(&capture.Checkpoint)
	if err == nil {
		err = k.FS.CreateDirectory(LostWritesDirectory)
	}
	if err != nil {
		return err
	}
	view, name := capture.View.IncludeUnverified(), formatExportName(&capture.Checkpoint)+"-merged"+writesSuffix
	limited := k.newLimitedWriter(nil)
	if isCompressed {
		name += ".gz"
	}
	if mayUseReplicaSpace {
		var localBytes int64
		if status, hasData := holder.GetStatus(); hasData {
			localBytes = engine.SumLocalBytes(status.Hot.Version.GetReferences()) + status.MemtableBytes
		}
		defer k.extendForRemoval(limited, localBytes)()
	}
	err = k.replaceExportFile(name, temporarySuffix, func(output io.Writer) error {
		limited.output, output = output, limited
		finishOutput := func() error { return nil }
		if isCompressed {
			compressor := gzip.NewWriter(output)
			output, finishOutput = compressor, compressor.Close
		}
		differences := k.newDifferenceWriter(output)
		err := cmp.Or(visitNewestWrites(&view, tail, differences.addWrite), differences.flushWrites(), finishOutput())
		if err == nil && differences.lineCount == 0 {
			return errNoDifference
		}
		return err
	})
	if errors.Is(err, errNoDifference) {
		return nil
	} else if err == nil {
		k.Logger.Warn("exported the changed keys of a merged range, "+
			"since a former voter has not excluded a rollback of its disk", "file", name)
	}
	return err
}

func visitNewestWrites(view *replica.View, tail *exportedTail, visit writeVisitor) error {
	lastIndexes := map[string]int{}
	for index, write := range tail.writes {
		lastIndexes[string(write.Key)] = index
	}
	err := visitAppliedWrites(view, tail, func(key, value []byte, isDelete bool) error {
		if _, isReplaced := lastIndexes[string(key)]; isReplaced {
			return nil
		}
		return visit(key, value, isDelete)
	})
	for index, write := range tail.writes {
		if err == nil && lastIndexes[string(write.Key)] == index {
			err = visit(write.Key, write.Value, write.IsDelete)
		}
	}
	return err
}
