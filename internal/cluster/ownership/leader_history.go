package ownership

import (
	"slices"
	"sync"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

// maxLedTermCount bounds leaderHistory. A forgotten term only makes `recover range` refuse once.
const maxLedTermCount = 64

// readLeaderHistory is the node method that returns what a process knows of the lease requests of some nodes.
var readLeaderHistory = kv.NewQuery[[]keyspace.NodeID, leaderReport](
	"ownership.read_leader_history", kv.ForNodes, kv.MetadataMemory)

type leaderReport struct {
	// Terms are those of the system range in which the process has led. No other process has granted a lease in them.
	Terms []keyspace.Term `cbor:"1,keyasint,omitempty"`
	// RequestSequences has the newest token of the log at each node's last request.
	RequestSequences map[keyspace.NodeID]system.OwnerSequence `cbor:"2,keyasint,omitempty"`
}

// leaderHistory holds all lease requests of this process, whose last ones reach no owner record. It is thread-safe.
type leaderHistory struct {
	mutex            sync.Mutex
	terms            []keyspace.Term
	requestSequences map[keyspace.NodeID]system.OwnerSequence
}

func (h *leaderHistory) addTerm(term keyspace.Term) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if !slices.Contains(h.terms, term) {
		h.terms = append(h.terms[max(0, len(h.terms)+1-maxLedTermCount):], term)
	}
}

func (h *leaderHistory) addRequest(nodeID keyspace.NodeID, sequence system.OwnerSequence) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.requestSequences == nil {
		h.requestSequences = map[keyspace.NodeID]system.OwnerSequence{}
	}
	h.requestSequences[nodeID] = max(h.requestSequences[nodeID], sequence)
}

func (h *leaderHistory) buildReport(nodeIDs []keyspace.NodeID) (leaderReport, error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	report := leaderReport{Terms: slices.Clone(h.terms), RequestSequences: map[keyspace.NodeID]system.OwnerSequence{}}
	for _, nodeID := range nodeIDs {
		if sequence, isKnown := h.requestSequences[nodeID]; isKnown {
			report.RequestSequences[nodeID] = sequence
		}
	}
	return report, nil
}

// GetSystemTerm returns the value of TokenObservation.SystemTerm. It must precede the observation.
func GetSystemTerm(r *router.Router, deadline time.Time) (keyspace.Term, error) {
	response, err := router.CallRange(r, getStatus, keyspace.SystemKey, kv.Empty{}, deadline)
	return response.Term, err
}

// checkLeaseRequests fails unless the leader of each term from watched to currentTerm reports that none of lostNodes
// has requested a lease since watched.
func (r *renewer) checkLeaseRequests(watched TokenObservation, currentTerm keyspace.Term, lostNodes []keyspace.NodeID) error {
	firstTerm := watched.SystemTerm
	if firstTerm == 0 {
		firstTerm = currentTerm
	}
	own, _ := r.history.buildReport(lostNodes)
	reports := []leaderReport{own}
	if firstTerm < currentTerm {
		reports = append(reports, r.collectLeaderReports(lostNodes)...)
	}
	var terms []keyspace.Term
	for _, report := range reports {
		for _, nodeID := range lostNodes {
			if sequence, isKnown := report.RequestSequences[nodeID]; isKnown && sequence >= watched.Token.Sequence {
				return newRenewedLeaseError(nodeID)
			}
		}
		terms = append(terms, report.Terms...)
	}
	for term := firstTerm; term < currentTerm; term++ {
		if !slices.Contains(terms, term) {
			return kv.NewError(kv.StatusFailed, "the system leader of term %d has restarted or does not answer, and may have granted a lease "+
				"to nodes %v, which may then have acknowledged writes; if one of them has run since this command began, "+
				"start it instead", term, lostNodes)
		}
	}
	return nil
}

// collectLeaderReports asks all other members, since the system range may have moved. A node that does not answer
// has a zero report.
func (r *renewer) collectLeaderReports(lostNodes []keyspace.NodeID) []leaderReport {
	nodes, deadline := r.Host.GetSystemState().Nodes, r.Scheduler.Now().Add(firstTimeout)
	reports := make([]leaderReport, len(nodes))
	_ = sched.RunParallel(r.Scheduler, len(nodes), len(nodes), func(index int) (err error) {
		if nodeID := nodes[index].ID; nodeID != r.NodeID && !slices.Contains(lostNodes, nodeID) {
			reports[index], err = router.CallNode(r.Router, readLeaderHistory, nodeID, lostNodes, deadline)
		}
		return err
	})
	return reports
}

func newRenewedLeaseError(nodeID keyspace.NodeID) error {
	return kv.NewError(kv.StatusFailed, "node %d has renewed its lease, and may have acknowledged writes; "+
		"repair the network instead, or stop that node", nodeID)
}
