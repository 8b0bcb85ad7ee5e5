package control

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
)

// Readiness is what a node knows from its reports about the rest of the cluster. It is thread-safe.
type Readiness struct {
	mutex              sync.Mutex
	blockingReason     error
	nodeBlockingReason error
	// blockingPeers are the peers that were unreachable when a verdict last set nodeBlockingReason.
	blockingPeers []keyspace.NodeID
	// blockingReportCount is how many more reports must fail before the verdict in nodeBlockingReason lapses.
	blockingReportCount int
	// wasRedundant stays set, so that the failure of one node does not take all others out of a load balancer.
	wasRedundant      bool
	isSystemReachable bool
}

func newReadiness() *Readiness {
	blockingReason := errors.New("the system leader is waiting for the nodes' reports")
	return &Readiness{blockingReason: blockingReason, nodeBlockingReason: blockingReason}
}

// CheckCluster fails unless every range has a majority, and has had all its replicas since this process started.
func (r *Readiness) CheckCluster() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.blockingReason
}

// CheckNode fails while the coordinator finds that this node could not stand in for a peer that stops, and until it has assessed this process.
func (r *Readiness) CheckNode() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.nodeBlockingReason
}

// IsSystemReachable reports whether the last report succeeded.
func (r *Readiness) IsSystemReachable() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.isSystemReachable
}

// recordReport takes the outcome of a report that carried load.
func (r *Readiness) recordReport(nodeID keyspace.NodeID, load *nodeapi.NodeLoad, response *reportResponse, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isSystemReachable = err == nil
	verdict := response.Redundancy
	isLinkStillCut := slices.ContainsFunc(r.blockingPeers, func(id keyspace.NodeID) bool { return slices.Contains(load.UnreachablePeers, id) })
	if verdict != nil && verdict.WeakestNode == nodeID {
		r.nodeBlockingReason, r.blockingPeers = errors.New(verdict.WeakestNodeBlockingReason), slices.Clone(load.UnreachablePeers)
		r.blockingReportCount = missedReportCount
	} else if err != nil && r.blockingReportCount > 0 {
		// A lost report or a new system leader ends no lag or full disk. A disk that stays full keeps the verdict.
		if !load.IsAtDiskLimit {
			r.blockingReportCount--
		}
	} else if response.IsVerdictConclusive || err != nil && canVote(load) && !isLinkStillCut {
		// An outage of the system range must not keep a node that has recovered out of service.
		r.nodeBlockingReason, r.blockingPeers, r.blockingReportCount = nil, nil, 0
	}
	switch {
	case err != nil:
		r.blockingReason = errors.New("the system range does not answer")
	case verdict == nil:
	case verdict.UnavailableCount > 0:
		r.blockingReason = fmt.Errorf("%d ranges have no majority", verdict.UnavailableCount)
	case verdict.BlockingReason != "" && !r.wasRedundant:
		r.blockingReason = errors.New(verdict.BlockingReason)
	default:
		r.blockingReason, r.wasRedundant = nil, true
	}
}
