package node

import (
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/admin"
	"github.com/curlew-grid/tierkv/internal/codec"
	"github.com/curlew-grid/tierkv/internal/multiraft"
	"github.com/curlew-grid/tierkv/internal/vfs"
)

const (
	checkpointDirectory = "checkpoints"
	cacheDirectory      = "cache"
	// retirementMarker holds the name of the directory into which the node's files must move.
	retirementMarker = "RETIRED"
	retiredDirectory = "retired"
	// retiredCheckInterval is the time between checks whether retired files are still needed.
	retiredCheckInterval = 10 * time.Second
)

// durableDirectories hold what a retired node keeps.
var durableDirectories = []string{checkpointDirectory, multiraft.WALDirectory, multiraft.TableDirectory}

// retireIdentity durably forbids the data directory its node ID (I11) and stops the node.
func (n *Node) retireIdentity(reason error) {
	if n.failure.IsResolved() {
		return
	}
	n.environment.Logger.Error("retiring this node; it will rejoin with a new ID", "reason", reason)
	name := fmt.Sprintf("%s-%x", n.environment.Scheduler.Now().UTC().Format("20060102T150405Z"), n.token[:4])
	n.joinMutex.Lock()
	defer n.joinMutex.Unlock()
	if err := vfs.ReplaceFile(n.ballast, retirementMarker, []byte(name)); err != nil {
		n.reportFailure(fmt.Errorf("record the node's retirement (%w): %w", reason, err))
		return
	}
	n.reportFailure(fmt.Errorf("%w: %w", ErrRetired, reason))
}

// setAsideRetiredFiles empties the data directory of a retired node. The marker goes last, so a crash only repeats the work.
func (n *Node) setAsideRetiredFiles() error {
	disk := n.ballast
	name, err := vfs.ReadFile(disk, retirementMarker)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	destination := path.Join(retiredDirectory, path.Base(string(name)))
	if err := disk.CreateDirectory(destination); err != nil {
		return err
	}
	for _, directory := range durableDirectories {
		if err := disk.Rename(directory, path.Join(destination, directory)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	if err := errors.Join(disk.RemoveAll(cacheDirectory), disk.SyncDirectory(destination), disk.SyncDirectory(".")); err != nil {
		return err
	}
	return errors.Join(disk.Remove(retirementMarker), disk.SyncDirectory("."))
}

// checkNoReplicaFiles fails if a directory without an identity has a WAL, which is created only after the identity is durable.
func (n *Node) checkNoReplicaFiles() error {
	names, err := n.environment.FS.ListDirectory(".")
	if err == nil && slices.Contains(names, multiraft.WALDirectory) {
		err = fmt.Errorf("%w: the data directory has a WAL but no identity", codec.ErrCorrupt)
	}
	return err
}

func (n *Node) measureRetiredFiles() (total int64, err error) {
	names, err := n.environment.FS.ListDirectory(retiredDirectory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, err
	}
	for _, name := range names {
		for _, directory := range durableDirectories {
			byteCount, err := vfs.MeasureFiles(n.environment.FS, path.Join(retiredDirectory, name, directory))
			if err != nil {
				return 0, err
			}
			total += byteCount
		}
	}
	return total, nil
}

// deleteRetiredFiles deletes what earlier nodes left in this directory, once no range needs a node that was replaced.
func (n *Node) deleteRetiredFiles(m *member) {
	disk := n.environment.FS
	if names, err := disk.ListDirectory("."); err != nil || !slices.Contains(names, retiredDirectory) {
		return
	}
	for !n.areAllRangesRepaired() {
		n.environment.Scheduler.Sleep(retiredCheckInterval)
	}
	if err := disk.RemoveAll(retiredDirectory); err != nil {
		m.Logger.Warn("cannot delete the files of the retired node", "error", err)
		return
	}
	m.SetRetiredBytes(0)
}

// areAllRangesRepaired reports whether every range has a leader and all its replicas on nodes that answer, which a retired node ID never does.
func (n *Node) areAllRangesRepaired() bool {
	status, err := admin.GetStatus(n.router, n.getDeadline(retiredCheckInterval))
	return err == nil && status.IsComplete && status.IsSystemAvailable && len(status.UnavailableRanges) == 0 && status.UnderReplicatedCount == 0
}
