package admin

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/system"
)

const (
	// These bound the length of a Problem, whatever the size of the cluster.
	maxListedIDCount = 6
	maxHotSpotCount  = 3
	maxKeyLength     = 40
	// A backlog is reported once it is past backlogWarningShare of its limit and will reach it within backlogWarningTime.
	// Disk pressure starts uploads at about half the limit, so growth up to a little beyond that is normal.
	backlogWarningShare = 0.7
	backlogWarningTime  = 15 * time.Minute
)

// Severity ranks a Problem.
type Severity string

// SeverityCritical means that requests fail now. SeverityWarning means that they may soon. SeverityNotice is work in progress.
const (
	SeverityCritical Severity = "critical"
	SeverityWarning  Severity = "warning"
	SeverityNotice   Severity = "notice"
)

// Problem is one finding in a Status. Its texts are printable.
type Problem struct {
	// Code is stable, for scripts.
	Code     string   `json:"code"`
	Severity Severity `json:"severity"`
	Summary  string   `json:"summary"`
	// Cause is the error behind Summary, if there is one.
	Cause string `json:"cause,omitempty"`
	// Action tells the operator what to do next.
	Action string `json:"action"`
}

type problemList []Problem

func (l *problemList) addProblem(code string, severity Severity, summary, action string) {
	*l = append(*l, Problem{Code: code, Severity: severity, Summary: summary, Action: action})
}

// addFailure adds a critical problem with the whole text of its error, which ends with the root cause.
func (l *problemList) addFailure(code, summary, cause, action string) {
	l.addProblem(code, SeverityCritical, summary, action)
	(*l)[len(*l)-1].Cause = keyspace.FormatText(cause)
}

// ListProblems returns what is wrong, most severe first. The result is not nil.
func (s *Status) ListProblems() []Problem {
	problems := problemList{}
	s.checkQuorums(&problems)
	s.checkLeases(&problems)
	s.checkDisks(&problems)
	s.checkStorage(&problems)
	s.checkBucket(&problems)
	s.checkBuilds(&problems)
	s.checkDegradation(&problems)
	s.checkRedundancy(&problems)
	s.checkHotSpots(&problems)
	s.checkMaintenance(&problems)
	s.checkUpgrade(&problems)
	s.checkRetentionDelay(&problems)
	s.checkOpenImports(&problems)
	order := []Severity{SeverityCritical, SeverityWarning, SeverityNotice}
	slices.SortStableFunc(problems, func(a, b Problem) int { return slices.Index(order, a.Severity) - slices.Index(order, b.Severity) })
	return problems
}

func (s *Status) checkQuorums(problems *problemList) {
	// A voter may also be a node that was replaced at its address, or that an interrupted recovery has removed.
	downNodes := append(s.selectNodes(func(node *NodeInfo) bool { return !node.IsLive }), s.State.Recovery.LostNodes...)
	nonVotingNodes := s.selectNodes(func(node *NodeInfo) bool { return node.Load.IsUnconfirmed || node.Load.IsDiskStalled })
	nonVotingNodes = append(nonVotingNodes, downNodes...)
	var blockingNodes []keyspace.NodeID
	for _, info := range s.Ranges {
		if info.Leader == 0 {
			blockingNodes = append(blockingNodes, listBlockingNodes(nonVotingNodes, info.ListVoters())...)
		}
	}
	if len(s.UnavailableRanges) > 0 {
		problems.addProblem("ranges_unavailable", SeverityCritical, "No leader for "+formatIDs("range", s.UnavailableRanges)+": reads and writes of those keys fail.",
			getQuorumAction(downNodes, blockingNodes))
	}
	if len(s.ReadOnlyRanges) > 0 {
		problems.addProblem("writes_refused", SeverityCritical, "Writes are refused in "+formatIDs("range", s.ReadOnlyRanges)+".",
			"A majority of their nodes is at the disk limit, damaged or down, or too few nodes have joined. The other problems say which.")
	}
	if !s.IsComplete {
		problems.addProblem("ranges_missing", SeverityCritical, "Some keys have no leader that answers, and their range is unknown. A node may still hold an older replica.", getQuorumAction(downNodes, downNodes))
	}
	if !s.IsSystemAvailable {
		voters := s.SystemVoters
		if voters == nil {
			voters = downNodes
		}
		problems.addProblem("system_range_unavailable", SeverityWarning, "System range: no leader. Joins, settings and repairs wait; other ranges now need the bucket.",
			getQuorumAction(downNodes, listBlockingNodes(nonVotingNodes, voters)))
	}
}

func (s *Status) checkLeases(problems *problemList) {
	if nodeIDs := s.listNodesWithoutLease(); len(nodeIDs) > 0 {
		problems.addFailure("lease_missing", "Requests are refused on "+formatIDs("node", nodeIDs)+" for lack of a lease.",
			s.findNode(nodeIDs[0]).LeaseFailure,
			"Restore the system range or the bucket, or the path to either. docs/copies.md has the other causes.")
	}
}

// listBlockingNodes returns the voters that cannot vote now, unless the others are a majority and so can elect a leader.
func listBlockingNodes(nonVotingNodes, voters []keyspace.NodeID) []keyspace.NodeID {
	if blocking := intersectNodes(voters, nonVotingNodes); 2*len(blocking) >= len(voters) {
		return blocking
	}
	return nil
}

// intersectNodes keeps the order of nodes.
func intersectNodes(nodes, selected []keyspace.NodeID) []keyspace.NodeID {
	return slices.DeleteFunc(slices.Clone(nodes), func(id keyspace.NodeID) bool { return !slices.Contains(selected, id) })
}

func getQuorumAction(downNodes, blockingNodes []keyspace.NodeID) string {
	missing := intersectNodes(downNodes, blockingNodes)
	if len(missing) == 0 {
		return "Wait a few seconds for an election. If this lasts, check the nodes' logs and the network between them."
	}
	return "Start " + formatIDs("node", missing) + " on the same --data-dir. If that is lost, see `tierkv recover range`."
}

func (s *Status) checkStorage(problems *problemList) {
	failingNodes := s.selectNodes(func(node *NodeInfo) bool { return node.ObjectStoreFailure != "" })
	spaceAction := "Run `tierkv range tier --evict`, or raise the limit with `tierkv config set disk_limit SIZE`."
	if len(s.selectNodes(func(node *NodeInfo) bool { return node.Load.IsAtDiskLimit && node.Load.PendingComparisonCount > 0 })) > 0 {
		spaceAction = "Run `tierkv verify`: hot data of release 0.4 is not evicted while one of its objects is damaged."
	}
	if s.getExpiration() != "" {
		spaceAction = "Remove the bucket's lifecycle rule, which stops eviction."
	}
	if len(failingNodes) > 0 {
		spaceAction = "Restore access to the bucket, or raise the limit with `tierkv config set disk_limit SIZE`."
		problems.addFailure("object_store_failing", s.describeBucketFailure(failingNodes),
			s.findNode(failingNodes[0]).ObjectStoreFailure,
			"Check the bucket and the nodes' --s3-* flags. Uploads and uncached cold reads wait for it.")
	}
	refusal := s.EstimateRefusal()
	if fullNodes := s.selectNodes(func(node *NodeInfo) bool { return node.Load.IsAtDiskLimit }); len(fullNodes) > 0 {
		problems.addProblem("disk_limit", SeverityCritical, "Disk limit reached on "+formatIDs("node", fullNodes)+": writes stop once a majority is at its backlog limit.", spaceAction)
	} else if refusal.NodeID != 0 && refusal.Remaining < backlogWarningTime && s.findNode(refusal.NodeID).Load.GetBacklogShare() > backlogWarningShare {
		problems.addProblem("backlog_growing", SeverityWarning, fmt.Sprintf("At the current growth of its upload backlog, node %d refuses writes in %s.", refusal.NodeID, refusal.Remaining), spaceAction)
	}
	if s.OutOfSpaceCount > 0 {
		problems.addProblem("replicas_out_of_space", SeverityWarning, "A replica is behind for lack of disk space in "+formatCount(s.OutOfSpaceCount, "range")+".", spaceAction)
	}
	if stalled := s.selectNodes(func(node *NodeInfo) bool { return node.Load.IsDiskStalled }); len(stalled) > 0 {
		problems.addProblem("disk_stalled", SeverityWarning, "A disk sync is overdue on "+formatIDs("node", stalled)+".",
			"Check the disk and the kernel log. If it is failing, run `tierkv node decommission "+formatArguments(stalled)+"`.")
	}
}

func (s *Status) checkRedundancy(problems *problemList) {
	downNodes, values := s.selectNodes(isDown), &s.State.Settings
	// A decommission cannot finish without the quorums, and would discourage the restart that brings them back.
	if hasQuorums := s.IsComplete && s.IsSystemAvailable && len(s.UnavailableRanges) == 0; len(downNodes) > 0 {
		action := "Start the process, or check the network. `tierkv node list` has the addresses."
		if hasQuorums {
			action = s.getDownNodeAction()
		}
		problems.addProblem("nodes_down", SeverityWarning, "No answer from "+formatIDs("node", downNodes)+".", action)
	}
	if s.UnderReplicatedCount == 0 {
		return
	}
	action := fmt.Sprintf("None: repair starts once a node has been down for %s (repair_delay). `tierkv range list` shows it.", values.RepairDelay)
	if activeCount := len(s.selectNodes(func(node *NodeInfo) bool { return node.IsLive && node.State == system.NodeActive })); activeCount < values.Replicas {
		action = fmt.Sprintf("Start or add nodes (`tierkv node --join ...`): replicas=%d, with %s up and active.", values.Replicas, formatCount(activeCount, "node"))
	} else if !s.IsSystemAvailable {
		action = "Restore the system range, whose leader runs repairs."
	} else if len(s.UnavailableRanges) > 0 {
		action = "Restore the unavailable ranges first: only a range with a majority can be repaired."
	} else if len(downNodes) > 0 && len(s.selectNodes(isAwaited)) == 0 {
		action = "None: the decommission replaces them without waiting for repair_delay."
	}
	problems.addProblem("under_replicated", SeverityWarning, "Too few live replicas in "+formatCount(s.UnderReplicatedCount, "range")+", counting the system range.", action)
}

func (s *Status) checkHotSpots(problems *problemList) {
	hotSpots := slices.SortedFunc(slices.Values(s.HotSpots), func(a, b RangeInfo) int { return cmp.Compare(b.Stats.Load, a.Stats.Load) })
	for _, info := range hotSpots[:min(len(hotSpots), maxHotSpotCount)] {
		format, action := "Hot spot: range %d takes %.0f requests/s, most of them for key %s", "Cache that key in the application, or spread it over several keys. No split divides a key, or the key group with that prefix."
		if info.Stats.HotSpot.IsMoving {
			format, action = "Hot spot: range %d takes %.0f requests/s on keys that keep advancing, now near %s", "Put a prefix, such as a hash, before the advancing part of the key."
		}
		problems.addProblem("hot_spot", SeverityWarning, fmt.Sprintf(format, info.Descriptor.ID, info.Stats.Load, keyspace.AbbreviateText(string(info.Stats.HotSpot.Key), maxKeyLength)), action)
	}
}

func (s *Status) checkMaintenance(problems *problemList) {
	if s.State.Restore.IsRecovery {
		problems.addProblem("restore_in_progress", SeverityCritical,
			"A lost cluster is being recovered: all reads and writes are refused.",
			"If `tierkv recover cluster` has stopped, run it again.")
	} else if s.State.Restore.IsActive() {
		problems.addProblem("restore_in_progress", SeverityCritical, fmt.Sprintf("Backup %.*q is being restored: all reads and writes are refused.", maxKeyLength, s.State.Restore.BackupID),
			"If `tierkv restore` has stopped, run it again to continue, or with --abort.")
	}
	if nodes := s.selectNodes(func(node *NodeInfo) bool { return node.State == system.NodeDraining }); len(nodes) > 0 {
		problems.addProblem("nodes_draining", SeverityNotice, "Leaders are kept off "+formatIDs("node", nodes)+".", "After the maintenance, run `tierkv node undrain "+formatArguments(nodes)+"`.")
	}
	s.checkDecommissions(problems)
}

// isDown leaves out a replaced node, which is not expected to answer.
func isDown(node *NodeInfo) bool { return !node.IsLive && node.HasAddress() }

func (s *Status) selectNodes(isSelected func(*NodeInfo) bool) (nodeIDs []keyspace.NodeID) {
	for i := range s.Nodes {
		if isSelected(&s.Nodes[i]) {
			nodeIDs = append(nodeIDs, s.Nodes[i].ID)
		}
	}
	return nodeIDs
}

func (s *Status) findNode(id keyspace.NodeID) *NodeInfo {
	return &s.Nodes[slices.IndexFunc(s.Nodes, func(node NodeInfo) bool { return node.ID == id })]
}

func formatCount(count int, noun string) string {
	if count == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", count, noun)
}

// formatIDs returns text such as "node 3", "nodes 3, 4" or "40 nodes (3, 4, 5, 6, 7, 8, ...)".
func formatIDs[ID any](noun string, ids []ID) string {
	switch {
	case len(ids) == 1:
		return fmt.Sprintf("%s %v", noun, ids[0])
	case len(ids) <= maxListedIDCount:
		return noun + "s " + joinIDs(ids, ", ")
	default:
		return fmt.Sprintf("%d %ss (%s, ...)", len(ids), noun, joinIDs(ids[:maxListedIDCount], ", "))
	}
}

// formatArguments returns a placeholder instead of a partial list, so that a copied command never does half of the job.
func formatArguments(nodeIDs []keyspace.NodeID) string {
	if len(nodeIDs) > maxListedIDCount {
		return "ID..."
	}
	return joinIDs(nodeIDs, " ")
}

func joinIDs[ID any](ids []ID, separator string) string {
	texts := make([]string, len(ids))
	for i, id := range ids {
		texts[i] = fmt.Sprint(id)
	}
	return strings.Join(texts, separator)
}
