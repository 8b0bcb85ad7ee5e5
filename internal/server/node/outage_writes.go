package node

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/lastcopy"
	"github.com/curlew-grid/tierkv/internal/replication/peer"
	"github.com/curlew-grid/tierkv/internal/replication/system"
)

// outageKey is the checkpoint record of outageWrites.isPending.
const outageKey = "outage"

// outageWrites tracks whether the node may have acknowledged writes that only a majority of the system range has
// authorized. A move or a recovery may have replaced that majority meanwhile (I14), and the writes are then lost.
type outageWrites struct {
	// replicasStarted fails if the node's start does.
	replicasStarted *sched.Future[struct{}]
	// mutex is held during an export, so that no other reason stops the node first.
	mutex *sched.Mutex
	// isPending is set from a lease that rests on an outage of the bucket, until one that rests on a stored token.
	isPending bool
}

func newOutageWrites(scheduler sched.Scheduler, records map[string][]byte) outageWrites {
	return outageWrites{replicasStarted: sched.NewFuture[struct{}](scheduler), mutex: sched.NewMutex(scheduler), isPending: records[outageKey] != nil}
}

// setOutageWritesPending implements ownership.Options.RecordOutage.
func (n *Node) setOutageWritesPending(m *member, isPending bool) error {
	m.outageWrites.mutex.Lock()
	defer m.outageWrites.mutex.Unlock()
	return n.saveOutageRecord(m, isPending)
}

// saveOutageRecord requires outageWrites.mutex.
func (n *Node) saveOutageRecord(m *member, isPending bool) error {
	if m.outageWrites.isPending == isPending {
		return nil
	}
	if m.outageWrites.isPending = isPending; isPending {
		return n.saveRecord(outageKey, []byte{1})
	}
	return n.saveRecord(outageKey, nil)
}

// stopReplacedNode implements ownership.Options.OnFork.
func (n *Node) stopReplacedNode(m *member, reason error) {
	err := n.exportOutageWrites(m, reason, func() error { return nil })
	if names, _ := n.environment.FS.ListDirectory("."); err == nil && slices.Contains(names, lastcopy.LostWritesDirectory) {
		reason = fmt.Errorf("%w. Writes that the owner may lack are in %s/ in the data directory", reason, lastcopy.LostWritesDirectory)
	}
	n.reportFailure(errors.Join(reason, err))
}

// retireReplacedNode is retireIdentity for a node whose cluster has continued without its majority.
func (n *Node) retireReplacedNode(m *member, reason error) {
	if err := n.exportOutageWrites(m, reason, func() error { return m.recordLostWrites(reason) }); err != nil {
		// A retirement would delete the files.
		n.reportFailure(errors.Join(reason, err))
	}
	n.retireIdentity(reason)
}

// retireRejectedNode implements peer.Options.OnRetired. A disk that is rejected before its confirmation has served nothing.
func (n *Node) retireRejectedNode(m *member, reason error) {
	if errors.Is(reason, peer.ErrLost) || errors.Is(reason, peer.ErrRolledBack) && m.wasDiskConfirmed() {
		n.retireReplacedNode(m, reason)
	} else {
		n.retireIdentity(reason)
	}
}

func (m *member) wasDiskConfirmed() bool {
	return m.outageWrites.replicasStarted.IsResolved() && m.Manager != nil && m.GetPeers().WasConfirmed()
}

// exportOutageWrites exports the hot data of all replicas and calls onExport, if writes are pending.
func (n *Node) exportOutageWrites(m *member, reason error, onExport func() error) error {
	m.outageWrites.mutex.Lock()
	defer m.outageWrites.mutex.Unlock()
	if !m.outageWrites.isPending {
		return nil
	}
	_, err := m.outageWrites.replicasStarted.Wait(time.Time{})
	if err == nil {
		// Nothing is uploaded without the bucket.
		err = m.GetLastCopies().ExportReplicas(false)
	}
	if err == nil {
		err = onExport()
	}
	if err != nil {
		return fmt.Errorf("export the writes that this node acknowledged without the bucket; the next start repeats that: %w", err)
	}
	m.Logger.Error("this node has served without the bucket, and its cluster has continued elsewhere, so acknowledged writes may be lost; "+
		"see \"Lost writes\" in docs/copies.md", "export", lastcopy.LostWritesDirectory, "reason", reason)
	return n.saveOutageRecord(m, false)
}

// exportIfOverlooked exports the hot data if next is from a rebuilt system range that has removed the node without
// naming it as lost. The recovery may not have known of the node, which may hold the last copy of its writes (I15).
func (m *member) exportIfOverlooked(previous, next *system.State) error {
	nodeID := m.identity.NodeID
	if next.CountRebuilds() == previous.CountRebuilds() || !next.IsRemoved(nodeID) || next.IsLost(nodeID) {
		return nil
	}
	reason := fmt.Errorf("a recovery has rebuilt the system range without knowing node %d", nodeID)
	err := m.GetLastCopies().ExportReplicas(true)
	if err == nil {
		err = m.recordLostWrites(reason)
	}
	if err != nil {
		return fmt.Errorf("%w, and the export of its writes failed; the next start repeats that: %w", reason, err)
	}
	m.Logger.Error("acknowledged writes may be lost; see \"Lost writes\" in docs/copies.md", "export", lastcopy.LostWritesDirectory, "reason", reason)
	return nil
}
