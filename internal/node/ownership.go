package node

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/curlew-grid/tierkv/internal/ownership"
	"github.com/curlew-grid/tierkv/internal/peer"
	"github.com/curlew-grid/tierkv/internal/vfs"
)

// locationKey is the checkpoint record of the ownership.Guard.
const locationKey = "location"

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
		Location:       ownership.Location{Address: n.config.Address, Directory: n.config.DirectoryLocation},
		GetSystemState: m.GetSystemState, OnFork: n.reportFailure, OnLost: n.retireIdentity, OnOriginalFound: n.markStaleCopy,
		OnMove: func(previous ownership.Location) error { return n.revokeMachineRecord(m.identity, previous) },
		Saved:  records[locationKey], Save: func(value []byte) error { return n.saveRecord(locationKey, value) },
		SavedPeers: records[peersKey],
	})
	return err
}

// markStaleCopy keeps a supervisor's restart from taking over while the original is paused or down: an original
// without the bucket acknowledges writes that leave no other evidence.
func (n *Node) markStaleCopy(evidence string) (reason, err error) {
	reason = addStaleCopyAdvice(fmt.Errorf("%w: %s", ownership.ErrCopy, evidence))
	return reason, vfs.ReplaceFile(n.ballast, staleCopyMarker, []byte(evidence))
}

func addStaleCopyAdvice(reason error) error {
	return fmt.Errorf("%w. This directory lacks any write that the original has acknowledged since the copy. To move that node, stop it "+
		"before copying its directory to a new path, and do the same for all copies that wait for the takeover. "+
		"If it has acknowledged none, stop it for good, and delete the file %s here", reason, staleCopyMarker)
}

// revokeMachineRecord keeps the machine from confirming the directory that a move has left behind (I13).
func (n *Node) revokeMachineRecord(id identity, previous ownership.Location) error {
	if n.environment.RemoveVolatileFile == nil {
		return nil
	}
	return n.environment.RemoveVolatileFile(previous.Directory, peer.FormatRecordName(id.ClusterID, id.NodeID))
}
