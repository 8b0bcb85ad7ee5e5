package node

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/cluster/ownership"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/replication/peer"
	"github.com/curlew-grid/tierkv/internal/replication/system"
)

// locationKey is the checkpoint record of the ownership.Guard.
const (
	locationKey    = "location"
	lostHistoryKey = "lost-history"
)

// firstVersionWithClaims is the data directory version of release 0.3.
const firstVersionWithClaims = 3

// staleCopyMarker is a file, so that an operator can delete it. It holds the evidence that the original has run.
const staleCopyMarker = "STALE_COPY"

// openGuard fails if the data directory is a copy of a running node's (I14).
func (n *Node) openGuard(m *member, records map[string][]byte, isNew bool) (err error) {
	environment := &n.environment
	if evidence, err := vfs.ReadFile(environment.FS, staleCopyMarker); err == nil {
		return addStaleCopyAdvice(fmt.Errorf("%w: an earlier process found that %s", ownership.ErrCopy, evidence))
	} else if !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("read %s: %w", staleCopyMarker, err)
	}
	m.guard, err = ownership.Open(ownership.Options{
		Scheduler: environment.Scheduler, Dialer: environment.Dialer, Router: n.router, ObjectStore: environment.ObjectStore,
		Logger: environment.Logger.With("node", m.identity.NodeID),
		NodeID: m.identity.NodeID, IsNew: isNew, ProcessToken: n.token, JoinAddresses: n.config.Join, IsStopRequested: environment.IsStopRequested,
		Location:       n.getLocation(),
		GetSystemState: m.GetSystemState, OnOriginalFound: n.markStaleCopy,
		OnFork: func(reason error) { n.stopReplacedNode(m, reason) }, OnLost: func(reason error) { n.retireReplacedNode(m, reason) },
		RecordOutage: func(isBucketUnavailable bool) error { return n.setOutageWritesPending(m, isBucketUnavailable) },
		OnMove:       func(previous ownership.Location) error { return n.revokeMachineRecord(m.identity, previous) },
		Saved:        records[locationKey], Save: func(value []byte) error { return n.saveRecord(locationKey, value) },
		SavedPeers:       records[peersKey],
		SavedLostHistory: records[lostHistoryKey],
		SaveLostHistory:  func(value []byte) error { return n.saveRecord(lostHistoryKey, value) },
	})
	return err
}

// checkUpgradeInPlace refuses to move and upgrade a data directory in one start, if its release stores no claim.
// The old directory may have run that release since the copy, and nothing would show its writes (I14).
func (n *Node) checkUpgradeInPlace(records map[string][]byte) error {
	var stored identity
	if err := codec.Unmarshal(records[identityKey], &stored); err != nil || stored.FormatVersion >= firstVersionWithClaims || n.config.AllowsMovedUpgrade {
		return err
	}
	state := new(system.State)
	if err := codec.Unmarshal(records[systemKey], state); err != nil {
		return err
	}
	err := ownership.CheckUnmoved(ownership.Options{
		NodeID: stored.NodeID, Location: n.getLocation(), GetSystemState: func() *system.State { return state }, Saved: records[locationKey],
	})
	if err != nil {
		return fmt.Errorf("a data directory of a release before 0.3 cannot move and be upgraded in one start: %w. Upgrade it in place, "+
			"and move it afterwards. If its old directory has not run since the copy and never will, add --allow-moved-upgrade", err)
	}
	return nil
}

func (n *Node) getLocation() ownership.Location {
	return ownership.Location{Address: n.config.Address, Directory: n.config.DirectoryLocation}
}

// markStaleCopy keeps a supervisor's restart from taking over while the original is paused or down: an original
// without the bucket acknowledges writes that leave no other evidence.
func (n *Node) markStaleCopy(evidence string) (reason, err error) {
	reason = addStaleCopyAdvice(fmt.Errorf("%w: %s", ownership.ErrCopy, evidence))
	return reason, vfs.ReplaceFile(n.ballast, staleCopyMarker, []byte(evidence))
}

// stopAbandonedCopy implements peer.Options.OnAbandoned.
func (n *Node) stopAbandonedCopy(evidence string) {
	n.reportFailure(errors.Join(n.markStaleCopy(evidence)))
}

func addStaleCopyAdvice(reason error) error {
	return fmt.Errorf("%w. This directory lacks any write that the original has acknowledged since the copy. To move that node, stop it "+
		"before copying its directory to a new path, and do the same for all copies that wait for the takeover. "+
		"If it has acknowledged none, or to discard its writes, stop it for good, and delete the file %s here", reason, staleCopyMarker)
}

// revokeMachineRecord keeps the machine from confirming the directory that a move has left behind (I13).
func (n *Node) revokeMachineRecord(id identity, previous ownership.Location) error {
	if n.environment.RemoveVolatileFile == nil {
		return nil
	}
	return n.environment.RemoveVolatileFile(previous.Directory, peer.FormatRecordName(id.ClusterID, id.NodeID))
}
