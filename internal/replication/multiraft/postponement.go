package multiraft

import (
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/bytepool"
	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/admission"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/raftwire"
	"github.com/curlew-grid/tierkv/internal/replication/stream"
	"github.com/curlew-grid/tierkv/internal/storage/diskbudget"
)

const (
	// maxPostponement is well below the timeouts of transfers, splits and merges.
	maxPostponement = 250 * time.Millisecond
	// resumedBytes of postponed messages take about a millisecond.
	resumedBytes = 64 << 10
	// resumeInterval is shorter than a round that resumes messages, but lets simulated time advance.
	resumeInterval = 10 * time.Microsecond
)

// postponeRequests takes the leaders' appends and heartbeats out of events during a collection backlog, and while earlier ones wait.
// The other followers form the majorities meanwhile, so the node's own callers get its CPU time (journal/collection-backlog.md).
// To Raft, that is a delay in the network. It reports whether messages may stay postponed.
func (w *worker) postponeRequests(events *inbox, now time.Time) (mayPostpone bool) {
	m := w.manager
	mayPostpone = m.Admission.HasCollectionBacklog(now) && m.areOtherFollowersUsable()
	if !mayPostpone && len(w.postponed) == 0 {
		return false
	}
	postponed, kept := inbox{messageData: bytepool.Take(len(events.messageData)), queuedAt: now}, inbox{messages: events.messages[:0], messageData: events.messageData[:0]}
	for from, envelopes := range events.listRuns {
		postponedSize, keptSize := len(postponed.messageData), len(kept.messageData)
		for reader := codec.NewReader(envelopes); reader.HasMore(); {
			envelope, target := reader.GetRemaining(), &kept
			if rangeID, body := raftwire.ReadEnvelopeHeader(&reader); rangeID == raftwire.StreamRangeID && stream.IsFrame(body) || rangeID != raftwire.StreamRangeID && consensus.IsLeaderRequest(body) {
				target = &postponed
			}
			target.messageData = append(target.messageData, envelope[:len(envelope)-len(reader.GetRemaining())]...)
		}
		postponed.addRun(from, len(postponed.messageData)-postponedSize)
		kept.addRun(from, len(kept.messageData)-keptSize)
	}
	events.messages, events.messageData = kept.messages, kept.messageData
	if postponed.isEmpty() {
		bytepool.Recycle(postponed.messageData)
	} else {
		w.postponed = append(w.postponed, postponed)
	}
	return mayPostpone
}

func (i *inbox) addRun(from keyspace.NodeID, size int) {
	if size > 0 {
		i.messages = append(i.messages, messageRun{from: from, size: size})
	}
}

// countDueRequests returns how many elements of w.postponed to process now: those that are overdue, and a few more if the worker is not behind.
func (w *worker) countDueRequests(now time.Time, mayPostpone bool, queueDelay time.Duration) (count int) {
	if !mayPostpone || w.isBacklogged() {
		return len(w.postponed)
	}
	for byteCount := 0; count < len(w.postponed); count++ {
		next := &w.postponed[count]
		if (queueDelay >= admission.MinBacklogDelay || byteCount >= resumedBytes) && now.Sub(next.queuedAt).Abs() < maxPostponement {
			break
		}
		byteCount += len(next.messageData)
	}
	return count
}

// areOtherFollowersUsable reports whether the leaders of this node's ranges probably have a prompt majority without it.
func (m *Manager) areOtherFollowersUsable() bool {
	const minReplicaCount = 3
	nodeIDs := m.listPeerIDs()
	return m.System.GetSystemState().Settings.Replicas >= minReplicaCount && len(nodeIDs) >= minReplicaCount-1 &&
		!slices.ContainsFunc(nodeIDs, func(nodeID keyspace.NodeID) bool {
			health := m.peers.GetHealth(nodeID)
			return !m.peers.IsAlive(nodeID) || health.IsBacklogged || health.QueueDelay.IsOverloaded() || health.Disk >= diskbudget.Full
		})
}
