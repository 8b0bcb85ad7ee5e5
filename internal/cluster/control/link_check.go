package control

import (
	"fmt"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

// linkProbeTimeout allows for a link whose queue holds the snapshots of other moves.
const linkProbeTimeout = 3 * time.Second

// probeLinks makes a node call each of the given nodes, and returns those that did not answer.
var probeLinks = kv.NewQuery[[]keyspace.NodeID, []keyspace.NodeID](
	"control.probe_links", kv.ForNodes, kv.MetadataMemory)

func (s *service) handleLinkProbe(nodeIDs []keyspace.NodeID) ([]keyspace.NodeID, error) {
	deadline, unreachableIDs := s.Scheduler.Now().Add(linkProbeTimeout), slices.Clone(nodeIDs)
	err := sched.RunParallel(s.Scheduler, len(nodeIDs), len(nodeIDs), func(index int) error {
		if _, err := router.CallNode(s.Router, probeLinks, nodeIDs[index], nil, deadline); err == nil {
			unreachableIDs[index] = 0
		}
		return nil
	})
	return slices.DeleteFunc(unreachableIDs, func(id keyspace.NodeID) bool { return id == 0 }), err
}

// checkReceiverLinks fails if a receiver of a move and another of its nodeIDs cannot reach each other, because the range
// would then tolerate fewer failures than before. The move itself uses only the leader's links, and reports cover only
// nodes that already share a range.
func (c *coordinator) checkReceiverLinks(descriptor *keyspace.Descriptor, nodeIDs []keyspace.NodeID) error {
	voters := keyspace.Descriptor{Replicas: rangestate.ListVotersAfterJoint(descriptor.Replicas)}
	voterIDs := voters.ListNodes()
	receiverIDs, removedIDs := subtractIDs(nodeIDs, voterIDs), subtractIDs(voterIDs, nodeIDs)
	// In place of a failed or missing voter, a replica with any link is an improvement.
	isGrowth := len(nodeIDs) > len(voterIDs)
	isReplacement := slices.ContainsFunc(removedIDs, c.hasNodeFailed) || isGrowth && (len(voterIDs) == 1 || len(receiverIDs) == 1)
	isRequired := isGrowth || slices.ContainsFunc(removedIDs, c.isNodeLeaving)
	if len(receiverIDs) == 0 || isReplacement || isRequired && c.isLastOption(descriptor.ID, receiverIDs) {
		return nil
	}
	memberIDs := slices.DeleteFunc(slices.Clone(nodeIDs), c.hasNodeFailed)
	deadline := c.Scheduler.Now().Add(linkProbeTimeout + addressProbeTimeout)
	return sched.RunParallel(c.Scheduler, len(memberIDs), len(memberIDs), func(index int) error {
		sourceID, targetIDs := memberIDs[index], receiverIDs
		isReceiver := slices.Contains(receiverIDs, sourceID)
		if isReceiver {
			targetIDs = subtractIDs(memberIDs, []keyspace.NodeID{sourceID})
		}
		// Each link is probed from both ends, so a source that this node cannot call is skipped.
		if c.isPeerUnreachable(sourceID) {
			return nil
		}
		unreachableIDs, err := router.CallNode(c.Router, probeLinks, sourceID, targetIDs, deadline)
		if err != nil || len(unreachableIDs) == 0 {
			return nil
		}
		if isReceiver {
			return &cutLinkError{receiverID: sourceID, memberID: unreachableIDs[0]}
		}
		return &cutLinkError{receiverID: unreachableIDs[0], memberID: sourceID}
	})
}

func (c *coordinator) isPeerUnreachable(id keyspace.NodeID) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.isUnreachableFrom(c.NodeID, id)
}

func (c *coordinator) isNodeLeaving(id keyspace.NodeID) bool {
	node, _ := c.findMember(id)
	return !node.State.KeepsReplicas()
}

// isLastOption reports whether one of receiverIDs was refused before. The planner repeats one only if it has no other.
func (c *coordinator) isLastOption(rangeID keyspace.RangeID, receiverIDs []keyspace.NodeID) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(subtractIDs(receiverIDs, c.ensureRangeRecord(rangeID).cutReceivers)) < len(receiverIDs)
}

// cutLinkError is the failure of checkReceiverLinks that another receiver can avoid.
type cutLinkError struct{ receiverID, memberID keyspace.NodeID }

func (e *cutLinkError) Error() string {
	return fmt.Sprintf("the link between receiver node %d and node %d does not work", e.receiverID, e.memberID)
}

// recordCutReceiver starts a new list when a receiver repeats, so that the others, whose links may work again, are retried.
func (r *rangeRecord) recordCutReceiver(id keyspace.NodeID) {
	if slices.Contains(r.cutReceivers, id) {
		r.cutReceivers = nil
	}
	r.cutReceivers = append(r.cutReceivers, id)
}

// hasNodeFailed reports whether a node is down, removed or unable to write to its disk.
func (c *coordinator) hasNodeFailed(id keyspace.NodeID) bool {
	node, isMember := c.findMember(id)
	return !isMember || !node.IsLive || !node.StalledSince.IsZero()
}

func subtractIDs(ids, excludedIDs []keyspace.NodeID) []keyspace.NodeID {
	return slices.DeleteFunc(slices.Clone(ids), func(id keyspace.NodeID) bool { return slices.Contains(excludedIDs, id) })
}
