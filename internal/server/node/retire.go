package node

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/replication/multiraft"
	"github.com/curlew-grid/tierkv/internal/replication/peer"
	"github.com/curlew-grid/tierkv/internal/server/retirement"
	"github.com/curlew-grid/tierkv/internal/storage/engine"
	"github.com/curlew-grid/tierkv/internal/storage/wal"
)

const (
	checkpointDirectory = "checkpoints"
	cacheDirectory      = "cache"
	// The pause between two surveys of the cluster doubles within these bounds, since each one calls every node.
	minSurveyInterval, maxSurveyInterval = 250 * time.Millisecond, 8 * time.Second
	surveyTimeout                        = 5 * time.Second

	retirementAdvice = "Start the other nodes of its cluster and list them in --join; it then rejoins by itself. " +
		"If you have a newer or intact copy of its data directory, start it on that. " +
		"If the majority is lost, see \"A retired node\" in docs/failure-detection.md"
)

// durableDirectories hold what a retired node keeps.
var durableDirectories = []string{checkpointDirectory, multiraft.WALDirectory, multiraft.TableDirectory}

// retiredDirectories adds the second names of those files, which take no space.
var retiredDirectories = append([]string{
	checkpointDirectory + wal.LinkDirectorySuffix, walLinkDirectory, multiraft.TableDirectory + engine.LinkDirectorySuffix,
}, durableDirectories...)

const walLinkDirectory = multiraft.WALDirectory + wal.LinkDirectorySuffix

// DescribeWait says why a node that is not a member of a cluster serves nothing, and what to do.
func (n *Node) DescribeWait() string {
	notice := n.retirementNotice.Load()
	if notice == nil {
		notice = new("is not in a cluster yet; a new cluster needs `tierkv init`")
	}
	return fmt.Sprintf("the node at %s %s", n.config.Address, *notice)
}

func (i identity) getOwner() retirement.Owner {
	return retirement.Owner{ClusterID: i.ClusterID, NodeID: i.NodeID}
}

func (n *Node) recordOwner(id identity) error {
	return retirement.RecordOwner(n.ballast, id.getOwner())
}

// retireIdentity durably forbids the data directory its node ID (I11) and stops the node.
func (n *Node) retireIdentity(reason error) {
	if n.failure.IsResolved() {
		return
	}
	n.environment.Logger.Error("this data directory must not use its node ID again", "reason", reason)
	name := fmt.Sprintf("%s-%x", n.environment.Scheduler.Now().UTC().Format("20060102T150405Z"), n.token[:4])
	n.joinMutex.Lock()
	defer n.joinMutex.Unlock()
	var err error
	if errors.Is(reason, peer.ErrServedAfterRollback) {
		err = retirement.RecordRollback(n.ballast, reason)
	}
	if err := errors.Join(err, retirement.BeginRetirement(n.ballast, name, reason)); err != nil {
		n.reportFailure(fmt.Errorf("record the node's retirement (%w): %w", reason, err))
		return
	}
	n.reportFailure(fmt.Errorf("%w: %w", ErrRetired, reason))
}

// pollStatus surveys the cluster until isDone accepts a result.
func (n *Node) pollStatus(isDone func(*admin.Status, error) bool) {
	interval := minSurveyInterval
	for !isDone(admin.GetStatus(n.router, n.getDeadline(surveyTimeout))) {
		n.environment.Scheduler.Sleep(interval)
		interval = min(2*interval, maxSurveyInterval)
	}
}

// resumeRetirement leaves the files untouched while they may be the last copy of a range (I15), and then rejoins.
func (n *Node) resumeRetirement(pending *retirement.Pending) {
	setNotice := func(blockingReason error) (hasChanged bool) {
		notice := fmt.Sprintf("has stopped serving and keeps its files (%s), because %v. %s",
			pending.Reason, blockingReason, retirementAdvice)
		previous := n.retirementNotice.Swap(&notice)
		return previous == nil || *previous != notice
	}
	setNotice(errors.New("its cluster has not answered yet"))
	if pending.Owner != (retirement.Owner{}) {
		n.router.SetClusterID(pending.Owner.ClusterID)
	}
	n.environment.Scheduler.Go(func() {
		n.pollStatus(func(status *admin.Status, err error) bool {
			if err == nil {
				err = retirement.CheckMajorities(status, pending.Owner)
			} else {
				err = errors.New("no node of its cluster answers")
			}
			if err != nil && setNotice(err) {
				n.environment.Logger.Error(n.DescribeWait())
			}
			return err == nil
		})
		if err := n.finishRetirement(pending); err != nil {
			n.reportFailure(err)
		}
	})
}

func (n *Node) finishRetirement(pending *retirement.Pending) error {
	n.environment.Logger.Warn("retiring this node; it will rejoin with a new ID", "reason", pending.Reason)
	err := n.ballast.RemoveAll(cacheDirectory)
	if err == nil {
		err = pending.SetAsideFiles(n.ballast, retiredDirectories)
	}
	if err != nil {
		return fmt.Errorf("set aside the files of the retired node: %w", err)
	}
	return n.openStores()
}

// protectRetiredFiles keeps a directory that has retired files and no identity out of a new cluster.
func (n *Node) protectRetiredFiles() error {
	archives, err := retirement.ListArchives(n.environment.FS)
	if len(archives) > 0 {
		n.retirementNotice.Store(new("was retired and waits to rejoin its cluster; start the nodes in --join. " +
			"The directory retired/ may hold the last copy of some data"))
	}
	return err
}

// checkNoReplicaFiles fails if a directory without an identity has a WAL, which is created only after the identity is durable.
func (n *Node) checkNoReplicaFiles() error {
	names, err := n.environment.FS.ListDirectory(".")
	if err == nil && (slices.Contains(names, multiraft.WALDirectory) || slices.Contains(names, walLinkDirectory)) {
		err = fmt.Errorf("%w: the data directory has a WAL but no identity", codec.ErrCorrupt)
	}
	return err
}

func (n *Node) measureRetiredFiles() (total int64, _ error) {
	archives, err := retirement.ListArchives(n.environment.FS)
	for _, archive := range archives {
		for _, directory := range durableDirectories {
			byteCount, err := vfs.MeasureFiles(n.environment.FS, path.Join(archive.Directory, directory))
			if err != nil {
				return 0, err
			}
			total += byteCount
		}
	}
	return total, err
}

// deleteRetiredFiles deletes what earlier nodes of this cluster left here, once it is fully replicated (I15).
func (n *Node) deleteRetiredFiles(m *member) {
	for err := n.deleteArchives(m); err != nil; err = n.deleteArchives(m) {
		m.Logger.Warn("cannot delete the files of the retired node; retrying", "error", err)
		n.environment.Scheduler.Sleep(maxSurveyInterval)
	}
}

func (n *Node) deleteArchives(m *member) error {
	archives, err := retirement.ListArchives(n.environment.FS)
	if err != nil {
		return err
	}
	for _, archive := range archives {
		if archive.Owner.ClusterID != m.identity.ClusterID {
			m.Logger.Warn("keeping retired files of another or an unknown cluster, which count against the disk "+
				"limit; delete them once they are not needed", "directory", archive.Directory)
			continue
		}
		n.pollStatus(func(status *admin.Status, err error) bool {
			return err == nil && retirement.IsFullyReplicated(status)
		})
		if err := archive.DeleteFiles(n.environment.FS, retiredDirectories); err != nil {
			return err
		}
	}
	byteCount, err := n.measureRetiredFiles()
	if err == nil {
		m.SetRetiredBytes(byteCount)
	}
	return err
}
