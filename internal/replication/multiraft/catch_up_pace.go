package multiraft

import (
	"sync"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/peer"
)

// A catch-up costs its senders more CPU time than the returned node takes from them in the first seconds, and they
// still carry that node's load. So it slows down with the queue delay at either end (journal/zone-return.md).
const (
	// Above catchUpDelay, the rate falls with the square of the delay.
	catchUpDelay = 10 * time.Millisecond
	// maxReceiverSlowdown applies only beyond the write rate, so the catch-up of a node that stays busy ends.
	maxReceiverSlowdown = 8
	// maxSenderSlowdown includes the write rate, so the backlog can grow. It falls to 1 in the second half of yieldDuration.
	maxSenderSlowdown = 16
	// yieldDuration counts from the return of a peer that was suspected for minAbsence.
	yieldDuration, minAbsence = 2 * time.Minute, 2 * time.Second
)

func computeSlowdown(queueDelay time.Duration, maxSlowdown float64) float64 {
	ratio := float64(queueDelay) / float64(catchUpDelay)
	return max(min(ratio*ratio, maxSlowdown), 1)
}

// peerReturns remembers when a peer last ended an absence. It is thread-safe, and its zero value has seen none.
type peerReturns struct {
	mutex          sync.Mutex
	suspicionTimes map[keyspace.NodeID]time.Time
	returnTime     time.Time
}

func (p *peerReturns) recordEvent(now time.Time, nodeID keyspace.NodeID, event peer.Event) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch suspicionTime, isSuspected := p.suspicionTimes[nodeID]; {
	case event == peer.Suspected && !isSuspected:
		if p.suspicionTimes == nil {
			p.suspicionTimes = map[keyspace.NodeID]time.Time{}
		}
		p.suspicionTimes[nodeID] = now
	case event == peer.Alive && isSuspected:
		if delete(p.suspicionTimes, nodeID); now.Sub(suspicionTime) >= minAbsence {
			p.returnTime = now
		}
	}
}

// getSenderSlowdown returns the factor by which this node's own queue delay lengthens a catch-up.
func (m *Manager) getSenderSlowdown() float64 {
	m.peerReturns.mutex.Lock()
	elapsed := m.Scheduler.Now().Sub(m.peerReturns.returnTime).Abs()
	m.peerReturns.mutex.Unlock()
	remainingShare := 1 - float64(elapsed)/float64(yieldDuration)
	return computeSlowdown(m.Admission.Delays.GetRange().High, maxSenderSlowdown*min(2*remainingShare, 1))
}
