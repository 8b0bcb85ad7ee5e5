package recovery

import (
	"errors"
	"fmt"
	"slices"

	"github.com/curlew-grid/tierkv/internal/admin"
	"github.com/curlew-grid/tierkv/internal/control"
	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/kv"
	"github.com/curlew-grid/tierkv/internal/router"
	"github.com/curlew-grid/tierkv/internal/system"
)

// RecoverRanges permanently removes every node that does not answer, and replaces the ranges that this leaves without
// a majority by new ones. It refuses if a range is lost through other nodes than the voters of rangeIDs, unless that is
// empty.
//
// The fence is on nodes, since only the lost replicas know which splits, merges and moves they have committed.
func (c Client) RecoverRanges(rangeIDs []keyspace.RangeID) error {
	s, err := c.findSurvivors()
	if err != nil {
		return err
	}
	c.nodeID = s.survivors[0]
	isSystemLost := len(s.findLostSpans(keyspace.SystemSpan)) > 0
	if isSystemLost {
		err = c.addStoredState(s)
	} else if s.state, err = admin.GetSystemState(c.Router, c.Deadline); err == nil && s.hasUnknownMember() {
		err = errors.New("a node has joined meanwhile; run the command again")
	}
	if err != nil {
		return err
	}
	lost := s.findLostSpans(keyspace.UserSpan)
	if err := s.checkConsent(rangeIDs); err != nil {
		return err
	}
	if len(lost) == 0 && !isSystemLost {
		if c.reportLoss("Every range has a majority; nothing is lost."); c.IsDryRun || !s.state.Recovery.Pin.IsForRanges {
			return nil
		}
		return c.releasePin(s.state)
	}
	if err := c.reportRangeLoss(s, lost, isSystemLost); err != nil || c.IsDryRun {
		return err
	}
	if isSystemLost {
		err = c.rebuildSystemRange(s)
	}
	if err == nil {
		err = c.rebuildUserRanges(s, lost)
	}
	if err != nil {
		return fmt.Errorf("%w; run the command again", err)
	}
	return nil
}

func (s *survey) hasUnknownMember() bool {
	return slices.ContainsFunc(s.state.Nodes, func(node system.Node) bool {
		return node.HasAddress() && !s.survivors.containsNode(node.ID) && !s.lost.containsNode(node.ID)
	})
}

// addStoredState updates the survivors' state, which may be hours old, from the bucket and from their replicas.
func (c Client) addStoredState(s *survey) error {
	c.reportWait("checking that no lost node still renews the ownership token in the bucket")
	if _, err := router.CallNode(c.Router, checkOwnerStopped, c.nodeID, kv.Empty{}, c.Deadline); err != nil {
		return err
	}
	state := *s.state
	source, err := c.readSource(state.ClusterID, 0)
	if err != nil && !errors.Is(err, errNoPoint) {
		return err
	}
	if err == nil && source.selected.State.Version > state.Version {
		state = source.selected.State
	}
	state.Recovery.Points = source.adoption.Points
	for _, known := range s.replicas {
		state.GCEpoch, state.NextRangeID = max(state.GCEpoch, known.GCEpoch), max(state.NextRangeID, known.Descriptor.ID+1)
	}
	s.state = &state
	if s.classifyNodes(); len(s.survivors) == 0 {
		return errNoSurvivor
	}
	return nil
}

// checkConsent accepts the ID of a range that no longer exists, since a repeated command has replaced it.
func (s *survey) checkConsent(rangeIDs []keyspace.RangeID) error {
	lost := slices.Concat(s.findLostSpans(keyspace.SystemSpan), s.findLostSpans(keyspace.UserSpan))
	var acceptedNodes []keyspace.NodeID
	for _, id := range rangeIDs {
		index := slices.IndexFunc(lost, func(l lostSpan) bool { return l.owner != nil && l.owner.Descriptor.ID == id })
		switch isRebuilt := len(s.state.Recovery.LostNodes) > 0; {
		case index >= 0:
			acceptedNodes = append(acceptedNodes, lost[index].owner.Descriptor.ListNodes()...)
		case s.isCurrentRange(id) && (id != keyspace.SystemRangeID || !isRebuilt):
			return fmt.Errorf("range %d has a majority on the nodes that answer, and needs no recovery", id)
		case !isRebuilt || id >= s.state.NextRangeID:
			return kv.NewError(kv.StatusInvalid, "no node that answers knows range %d; --all needs no IDs", id)
		}
	}
	mayReturn := func(member keyspace.Replica) bool {
		return s.survivors.containsNode(member.NodeID) ||
			s.lost.containsNode(member.NodeID) && !slices.Contains(acceptedNodes, member.NodeID)
	}
	for _, part := range lost {
		if len(rangeIDs) > 0 && len(s.lost) > 0 && (part.owner == nil || part.owner.Descriptor.HasQuorum(mayReturn)) {
			return fmt.Errorf("span %s lacks a majority too, since nodes %v do not answer; start those that are not "+
				"permanently lost, or use --all", part.span, s.lost)
		}
	}
	return nil
}

// isCurrentRange reports whether a known replica of the range has a start key that no later range is known to hold.
func (s *survey) isCurrentRange(id keyspace.RangeID) bool {
	return slices.ContainsFunc(s.replicas, func(known knownReplica) bool {
		return known.Descriptor.ID == id && !slices.ContainsFunc(s.replicas, func(other knownReplica) bool {
			return other.Descriptor.Epoch > known.Descriptor.Epoch &&
				other.Descriptor.Span.ContainsKey(known.Descriptor.Span.Start)
		})
	})
}

func (c Client) reportRangeLoss(s *survey, lost []lostSpan, isSystemLost bool) error {
	point, _ := s.state.Recovery.GetNewestPoint()
	summary, err := c.readSummary(point)
	if err != nil {
		return err
	}
	if len(s.lost) > 0 {
		c.reportLoss("Nodes %v do not answer, and will be removed permanently: their data is never used again.", s.lost)
	}
	if isSystemLost {
		c.reportLoss("The system range will lose the changes of settings and users that no surviving node has learned.")
		c.reportLoss("If its old majority runs where it reaches clients, but neither the bucket nor a surviving node, " +
			"the removed nodes serve old values and acknowledge writes that are lost. Keep them off such a network.")
	}
	for _, part := range lost {
		subject := fmt.Sprint("Span ", part.span)
		if part.owner != nil {
			subject = fmt.Sprintf("Range %d %s", part.owner.Descriptor.ID, part.span)
		}
		switch completeUntil, missing := findCompleteUntil(summary.Point, summary.ClipEntries(part.span)); {
		case part.source != nil:
			c.reportLoss("%s may lose the writes and deletions that node %d has not received.", subject, part.source.NodeID)
		case len(missing) > 0:
			c.reportLoss("%s has no replica, and no recovery point holds %v: all those keys will be lost.", subject, missing)
		default:
			c.reportLoss("%s has no replica, and returns to point %d. Its writes and deletions since about %s will be lost.",
				subject, summary.Point.ID, FormatTime(completeUntil))
		}
	}
	return nil
}

// distributeFence returns once no survivor accepts a message of a lost node, or a range of an earlier command.
func (c Client) distributeFence(s *survey) error {
	return c.runUntilError(len(s.survivors), func(index int) error {
		_, err := router.CallNode(c.Router, applyFence, s.survivors[index], s.state, c.Deadline)
		return err
	})
}

func (c Client) rebuildSystemRange(s *survey) error {
	s.state = s.state.RebuildWithout(s.lost)
	if err := c.distributeFence(s); err != nil {
		return err
	}
	if _, err := router.CallNode(c.Router, createSystemRange, s.survivors[0], s.state, c.Deadline); err != nil {
		return fmt.Errorf("rebuild the system range on node %d: %w", s.survivors[0], err)
	}
	return nil
}

// rebuildUserRanges decides again behind the fence, and so replaces only keys that two surveys have found lost.
func (c Client) rebuildUserRanges(s *survey, reported []lostSpan) (err error) {
	exclusion := system.RecoveryCommand{ExcludeNodes: &system.ExcludeNodes{IDs: s.lost}}
	if s.state, err = c.commitCommand(exclusion); err != nil {
		return err
	}
	point, _ := s.state.Recovery.GetNewestPoint()
	if s.state, err = c.replacePin(s.state, system.RecoveryPin{PointID: point.ID, IsForRanges: true}); err != nil {
		return err
	}
	summary, err := c.readSummary(point)
	if err == nil {
		err = c.distributeFence(s)
	}
	if err == nil {
		_, err = router.CallNode(c.Router, storeFence, c.nodeID, kv.Empty{}, c.Deadline)
	}
	if err == nil {
		// The system range serves by now, and may have moved to new nodes.
		err = c.collectReplicas(s, keyspace.UserSpan)
	}
	if err != nil {
		return err
	}
	lost := s.findLostSpans(keyspace.UserSpan)
	if !slices.Equal(listOtherSpans(reported), listOtherSpans(slices.Concat(reported, lost))) {
		return errors.New("more ranges lack a majority than were reported")
	}
	c.waitForLeaseExpiry(c.Router.GetScheduler().Now())
	if err := c.createRanges(s, point, groupPieces(lost, summary)); err != nil {
		return err
	}
	return c.releasePin(s.state)
}

func listOtherSpans(lost []lostSpan) []keyspace.Span {
	spans := make([]keyspace.Span, len(lost))
	for i, part := range lost {
		spans[i] = part.span
	}
	return keyspace.UserSpan.ListGaps(spans)
}

func (c Client) createRanges(s *survey, point system.RecoveryPoint, groups [][]piece) error {
	if len(groups) == 0 {
		return nil
	}
	firstID, err := router.CallRange(c.Router, control.AllocateRangeIDs, keyspace.SystemKey, len(groups), c.Deadline)
	if err != nil {
		return err
	}
	return c.runUntilError(len(groups), func(index int) error {
		group, nodeID := groups[index], groups[index][0].NodeID
		if nodeID == 0 {
			nodeID = s.survivors[index%len(s.survivors)]
		}
		request := createRequest{
			Pin: s.state.Recovery.Pin, Point: point, ID: firstID + keyspace.RangeID(index), Pieces: group,
		}
		if _, err := router.CallNode(c.Router, createRange, nodeID, request, c.Deadline); err != nil {
			return fmt.Errorf("rebuild span %s on node %d: %w", getGroupSpan(group), nodeID, err)
		}
		return nil
	})
}
