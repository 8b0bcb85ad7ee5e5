package admin

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

// ConfirmDisks states that the nodes' disks were not rolled back, so that their ranges serve without the absent voters.
// It needs no quorum, and confirms none unless all the nodes can be confirmed.
func ConfirmDisks(r *router.Router, nodeIDs []keyspace.NodeID, acceptsDataLoss bool, deadline time.Time) error {
	s, err := surveyNodes(r, keyspace.SystemSpan, deadline, func(s *survey) bool {
		return s.countLiveNodes(nodeIDs) == len(nodeIDs)
	})
	if err != nil {
		return err
	}
	for _, id := range nodeIDs {
		if _, isMember := s.state.FindNode(id); !isMember {
			return kv.NewError(kv.StatusInvalid, "node %d is not a member of the cluster", id)
		} else if s.descriptions[id] == nil {
			return kv.NewError(kv.StatusFailed, "node %d does not answer; start it first", id)
		} else if s.descriptions[id].Load.IsRolledBack && !acceptsDataLoss {
			return kv.NewError(kv.StatusFailed, "the disk of node %d was rolled back, as its machine has recorded; "+
				"start the other nodes, or add --accept-data-loss", id)
		}
	}
	failures := make([]error, len(nodeIDs))
	_ = sched.RunParallel(r.GetScheduler(), len(nodeIDs), len(nodeIDs), func(index int) error {
		// The node has just answered. A longer wait could reach a process that has started since.
		status, err := router.CallNode(r, nodeapi.GetNodeStatus, nodeIDs[index], kv.Empty{}, limitDeadline(r, deadline, nodeTimeout))
		if err == nil {
			request := nodeapi.ConfirmDiskRequest{AcceptsDataLoss: acceptsDataLoss, ProcessID: status.ProcessID}
			_, err = router.CallNode(r, nodeapi.ConfirmDisk, nodeIDs[index], request, deadline)
		}
		if err != nil {
			failures[index] = fmt.Errorf("confirm the disk of node %d: %w", nodeIDs[index], err)
		}
		return nil
	})
	return errors.Join(failures...)
}

// checkDisks reports the nodes that have lost files, or wait for evidence that their disks are current (I13).
func (s *Status) checkDisks(problems *problemList) {
	if nodes := s.selectNodes(func(node *NodeInfo) bool { return node.Load.HasErasedCheckpoints }); len(nodes) > 0 {
		problems.addProblem("checkpoints_erased", SeverityCritical,
			"Another program emptied or overwrote checkpoints/*.log of "+formatIDs("node", nodes)+
				", so a restart can lose their replicas. Ranges without an intact majority refuse writes.",
			"Keep log rotation away from the data directories. Then restart these nodes ONE AT A TIME, "+
				"each after the previous one has rejoined and no range is under-replicated.")
	}
	if nodes := s.selectNodes(func(node *NodeInfo) bool { return node.Load.HasServedAfterRollback }); len(nodes) > 0 {
		problems.addProblem("writes_lost", SeverityWarning,
			"The data directory of "+formatIDs("node", nodes)+" has proof that a node served from an old copy of its disk, "+
				"or after a recovery had replaced it, so acknowledged writes may be lost.",
			"Send those writes again; see \"Lost writes\" in docs/copies.md for the keys in lost-writes/. Run `tierkv verify`. "+
				"Then delete that directory and the file ROLLBACK in the data directory.")
	}
	if nodes := s.selectNodes(func(node *NodeInfo) bool { return node.Load.HasBlockedExport }); len(nodes) > 0 {
		problems.addProblem("export_blocked", SeverityWarning,
			"An obsolete replica of "+formatIDs("node", nodes)+" cannot be exported to lost-writes/, and stays. That can block a repair.",
			"Give that node more space, or delete its earlier exports. If no node was restored from a copy of its disk, "+
				"you can also start it on an empty directory.")
	}
	if nodes := s.selectNodes(func(node *NodeInfo) bool { return node.Load.ExportBytes > 0 && !node.Load.HasServedAfterRollback }); len(nodes) > 0 {
		problems.addProblem("exports_kept", SeverityWarning,
			"The directory lost-writes/ of "+formatIDs("node", nodes)+" has keys of replicas that could not be compared with their ranges, or of a damaged object. "+
				"It counts against the disk limit.",
			"For files named *object-*, see \"Last copies\" in docs/runbooks.md. Delete the others, "+
				"unless a node was restored from a copy of its disk; then see \"Lost writes\" in docs/copies.md.")
	}
	if nodes := s.selectNodes(func(node *NodeInfo) bool { return node.Load.IsRolledBack }); len(nodes) > 0 {
		problems.addProblem("disk_rolled_back", SeverityWarning,
			"The data directory of "+formatIDs("node", nodes)+" is an old copy, and serves nothing.",
			"Start the other nodes, from which it is then rebuilt, or restart it on its current data directory. "+
				"If only old copies remain, see \"A retired node\" in docs/failure-detection.md.")
	}
	nodes := s.selectNodes(func(node *NodeInfo) bool { return node.Load.IsUnconfirmed && !node.Load.IsRolledBack })
	if len(nodes) == 0 {
		return
	}
	severity, summary := SeverityNotice, "The disk of restarted "+formatIDs("node", nodes)+" is not confirmed yet."
	ranges, _ := s.ListAllRanges()
	if slices.ContainsFunc(ranges, func(info RangeInfo) bool {
		return info.Leader == 0 && len(intersectNodes(info.ListVoters(), nodes)) > 0
	}) {
		severity = SeverityCritical
		summary = "Ranges wait for proof that the disk of restarted " + formatIDs("node", nodes) + " is current."
	}
	action := "If no such disk was restored from a copy or snapshot, run"
	if len(s.selectNodes(isDown)) > 0 {
		action = "Start the nodes that are down. Or, if no such disk was restored from a copy or snapshot, run"
	}
	problems.addProblem("disk_unconfirmed", severity, summary,
		action+" `tierkv node confirm-disk "+joinIDs(nodes, " ")+"`. First ensure that no directory that a move left behind can start.")
}
