package recovery

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/cluster/control"
	"github.com/curlew-grid/tierkv/internal/cluster/ownership"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

const tokenPollInterval = time.Second

// RecoverRanges permanently removes every node that does not answer, and replaces the ranges that this leaves without
// a majority by new ones. It refuses if a range is lost through other nodes than the voters of rangeIDs, unless that is
// empty.
//
// The fence is on nodes, since only the lost replicas know which splits, merges and moves they have committed.
func (c Client) RecoverRanges(rangeIDs []keyspace.RangeID) error {
	c.reportWait("each node has %s to answer before it counts as lost", silenceTimeout)
	s, err := c.findSurvivors()
	if err == nil && s.isSystemLost() {
		s, err = c.confirmSystemLoss(s)
	}
	if err != nil {
		return err
	}
	isSystemLost := s.isSystemLost()
	lost := s.findLostSpans(keyspace.UserSpan)
	if err := s.checkConsent(rangeIDs); err != nil {
		return err
	}
	if len(lost) == 0 && !isSystemLost {
		if c.reportLoss("Every range has a majority; nothing is lost."); c.IsDryRun || !s.state.Recovery.Pin.IsForRanges {
			return nil
		}
		return c.releaseRangesPin(s.state)
	}
	newestPoint, _ := s.state.Recovery.GetNewestPoint()
	c.InspectedPointID = &newestPoint.ID
	condition := &surveyCondition{Pin: s.state.Recovery.Pin, Lost: s.lost}
	if !isSystemLost {
		condition.NextNodeID = s.state.NextNodeID
		if condition.Token, err = c.watchClaims(s); err != nil {
			return err
		}
		// Cycles during the watch may have dropped newestPoint.
		if s.state, err = admin.GetSystemState(c.Router, c.Deadline); err != nil {
			return err
		}
	}
	if err := c.reportRangeLoss(s, lost, isSystemLost); err != nil || c.IsDryRun {
		return err
	}
	if isSystemLost {
		err = c.rebuildSystemRange(s)
	}
	if err == nil {
		err = c.rebuildUserRanges(s, lost, condition)
	}
	if err != nil {
		return fmt.Errorf("%w; run the command again", err)
	}
	return nil
}

// confirmSystemLoss fails if a system leader renews the ownership token. It repeats the survey at the end of that wait,
// since nodes may have returned.
func (c *Client) confirmSystemLoss(s *survey) (*survey, error) {
	observerID := c.nodeID
	observeToken := func(lost nodeSet) (ownership.TokenObservation, error) {
		return router.CallNode(c.Router, checkOwnerStopped, observerID, tokenRequest{lost}, c.Deadline)
	}
	first, err := observeToken(s.lost)
	if err == nil && first.RemainingWait > 0 {
		c.reportWait("checking for %s that no lost node still renews the ownership token in the bucket",
			first.RemainingWait.Round(time.Second))
	}
	needsSurvey := first.RemainingWait > silenceTimeout
	for current := first; err == nil && s.isSystemLost() && (needsSurvey || current.RemainingWait > 0); {
		if needsSurvey && current.RemainingWait <= silenceTimeout {
			needsSurvey = false
			s, err = c.findSurvivors()
		} else {
			c.sleepOutsideDeadline(min(current.RemainingWait, tokenPollInterval))
		}
		// Claims count only after the last survey, which uses a restarted node that answers.
		var lost nodeSet
		if err == nil && !needsSurvey {
			lost = s.lost
		}
		if err == nil {
			current, err = observeToken(lost)
		}
		if err == nil {
			err = current.CheckUnchanged(first, lost)
		}
	}
	if err == nil {
		s.token = first
	}
	return s, err
}

// watchClaims fails if a lost node renews its claim, as it does while it acknowledges writes out of the survivors' reach.
// It returns the first observation, or nil if no node is lost.
func (c *Client) watchClaims(s *survey) (*ownership.TokenObservation, error) {
	if len(s.lost) == 0 {
		return nil, nil
	}
	term, err := ownership.GetSystemTerm(c.Router, c.Deadline)
	if err != nil {
		return nil, err
	}
	first, err := router.CallNode(c.Router, checkOwnerStopped, c.nodeID, tokenRequest{}, c.Deadline)
	if err != nil {
		return nil, err
	}
	first.SystemTerm = term
	c.reportWait("checking for %s that no lost node still renews its claim in the bucket", ownership.ClaimWatchDuration)
	c.sleepOutsideDeadline(ownership.ClaimWatchDuration)
	last, err := router.CallNode(c.Router, checkOwnerStopped, c.nodeID, tokenRequest{}, c.Deadline)
	if err != nil {
		return nil, err
	}
	// The surviving system leader keeps replacing the token.
	last.Token, last.Version = first.Token, first.Version
	return &first, last.CheckUnchanged(first, s.lost)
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
		return s.lost.containsNode(member.NodeID) && !slices.Contains(acceptedNodes, member.NodeID)
	}
	mayRegainQuorum := func(descriptor *keyspace.Descriptor) bool {
		return descriptor.HasQuorum(func(member keyspace.Replica) bool {
			return s.getVoters().containsReplica(descriptor.ID, member) || mayReturn(member)
		})
	}
	for _, part := range lost {
		if len(rangeIDs) > 0 && len(s.lost) > 0 && (part.owner == nil || mayRegainQuorum(&part.owner.Descriptor)) {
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
	if err := c.checkIgnoredPoints(s.state, lost, summary); err != nil {
		return err
	}
	if err := c.inspectSources(s, lost, summary); err != nil {
		return err
	}
	if len(s.lost) > 0 {
		c.reportLoss("Nodes %v do not answer, and will be removed permanently: their data is never used again.", s.lost)
	}
	if isSystemLost {
		c.reportLoss("The system range will lose the changes of settings and users that neither a surviving node nor the bucket has.")
		if len(s.state.Retention.Rules) > 0 {
			c.reportLoss("The retention rules may be outdated, and will remove nothing until `tierkv retention resume`.")
		}
		c.reportLoss("If its old majority runs where it reaches clients, but neither the bucket nor a surviving node, " +
			"the removed nodes serve old values and acknowledge writes that are lost. Keep them off such a network.")
	}
	if restore := s.state.Restore; restore.IsActive() && !restore.IsRecovery {
		c.reportLoss("The restore of backup %s will stop. Run `tierkv restore` again after this recovery.", restore.BackupID)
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
func (c Client) distributeFence(s *survey, condition *surveyCondition) error {
	return c.runUntilError(len(s.survivors), func(index int) error {
		_, err := router.CallNode(c.Router, applyFence, s.survivors[index], fenceRequest{*s.state, condition}, c.Deadline)
		return err
	})
}

func (c Client) rebuildSystemRange(s *survey) error {
	condition := &surveyCondition{Lost: s.lost, MaxVersion: s.state.Version}
	s.state = s.state.RebuildWithout(s.lost)
	for i, node := range s.state.Nodes {
		// No system leader could reinstate a survivor whose disk has returned.
		if node.State == system.NodeReplaced {
			s.state.Nodes[i].State = system.NodeActive
		}
	}
	// No survivor is fenced before one has replaced the watched token. The others may lack the bucket.
	request := fenceRequest{*s.state, &surveyCondition{Lost: s.lost, MaxVersion: condition.MaxVersion, Token: &s.token}}
	if _, err := router.CallNode(c.Router, applyFence, c.nodeID, request, c.Deadline); err != nil {
		return err
	}
	if err := c.distributeFence(s, condition); err != nil {
		return err
	}
	if _, err := router.CallNode(c.Router, createSystemRange, c.nodeID, request, c.Deadline); err != nil {
		return fmt.Errorf("rebuild the system range on node %d: %w", c.nodeID, err)
	}
	return nil
}

// rebuildUserRanges decides again behind the fence, and so replaces only keys that two surveys have found lost.
func (c Client) rebuildUserRanges(s *survey, reported []lostSpan, condition *surveyCondition) (err error) {
	// Replacements join as soon as the system range serves, and healthy ranges may then move to them.
	s.firstJoinedID = s.state.NextNodeID
	exclusion := system.RecoveryCommand{ExcludeNodes: &system.ExcludeNodes{IDs: s.lost}}
	if s.state, err = c.commitIfSurveyHolds(exclusion, condition); err != nil {
		return err
	}
	// The node has checked the condition before the log entry, and not at it.
	if err := condition.checkState(s.state); err != nil {
		return err
	}
	if s.state, err = c.supersedeRestore(s.state); err != nil {
		return err
	}
	point, _ := s.state.Recovery.GetNewestPoint()
	if s.state, err = c.pinForRanges(s.state, point); err != nil {
		return err
	}
	summary, err := c.readSummary(point)
	if err == nil {
		err = c.distributeFence(s, nil)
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
	c.addCurrentRoutes(s, listUnreportedSpans(s.findLostSpans(keyspace.UserSpan), reported))
	lost := s.findLostSpans(keyspace.UserSpan)
	if len(listUnreportedSpans(lost, reported)) > 0 {
		return errors.New("more ranges lack a majority than were reported")
	}
	c.waitForLeaseExpiry(c.Router.GetScheduler().Now())
	if ids := s.state.Feeds.ListOverlappingIDs(listSpans(lost)); len(ids) > 0 {
		if _, err := c.commitIfSurveyHolds(system.RecoveryCommand{InterruptedFeedIDs: ids}, nil); err != nil {
			return err
		}
	}
	if err := c.createRanges(s, point, s.planRanges(lost, summary)); err != nil {
		return err
	}
	return c.releaseRangesPin(s.state)
}

// supersedeRestore makes a running restore fail, since it would not load the rebuilt ranges again. Its repetition does.
// The recovery of a cluster is superseded by the pin instead.
func (c Client) supersedeRestore(state *system.State) (*system.State, error) {
	restore := state.Restore
	if !restore.IsActive() || restore.IsRecovery {
		return state, nil
	}
	restore.Sequence++
	next, err := admin.SetRestore(c.Router, restore, c.Deadline)
	if err == nil && next.Recovery.Pin != state.Recovery.Pin {
		err = errSuperseded
	}
	return next, err
}

// addCurrentRoutes asks the leaders of spans for their descriptors, since a healthy range may have left all survivors.
// It ends at the first that does not answer, whose keys then still count as lost.
func (c Client) addCurrentRoutes(s *survey, spans []keyspace.Span) {
	for _, rest := range spans {
		for {
			deadline := c.Router.GetScheduler().Now().Add(2 * silenceTimeout)
			route, err := router.CallRange(c.Router, nodeapi.DescribeRange, rest.Start, kv.Empty{}, deadline)
			if err != nil {
				return
			}
			s.replicas = append(s.replicas, knownReplica{Descriptor: route.Descriptor})
			if route.Descriptor.Span.ContainsSpan(rest) {
				break
			}
			rest.Start = route.Descriptor.Span.End
		}
	}
}

// listUnreportedSpans returns the keys of lost that are not in reported.
func listUnreportedSpans(lost, reported []lostSpan) []keyspace.Span {
	return keyspace.UserSpan.ListGaps(append(listOtherSpans(lost), listSpans(reported)...))
}

func listOtherSpans(lost []lostSpan) []keyspace.Span {
	return keyspace.UserSpan.ListGaps(listSpans(lost))
}

func listSpans(lost []lostSpan) []keyspace.Span {
	spans := make([]keyspace.Span, len(lost))
	for i, part := range lost {
		spans[i] = part.span
	}
	return spans
}

func (c Client) createRanges(s *survey, point system.RecoveryPoint, plans []rangePlan) error {
	if len(plans) == 0 {
		return nil
	}
	firstID, err := router.CallRange(c.Router, control.AllocateRangeIDs, keyspace.SystemKey, len(plans), c.Deadline)
	for _, indexes := range listStages(plans) {
		if err != nil {
			break
		}
		err = c.runUntilError(len(indexes), func(i int) error {
			plan := &plans[indexes[i]]
			request := createRequest{
				Pin: s.state.Recovery.Pin, Point: point, ID: firstID + keyspace.RangeID(indexes[i]), Pieces: plan.pieces,
				Choices: c.Choices,
			}
			if _, err := router.CallNode(c.Router, createRange, plan.nodeID, request, c.Deadline); err != nil {
				return fmt.Errorf("rebuild span %s on node %d: %w", getGroupSpan(plan.pieces), plan.nodeID, err)
			}
			return nil
		})
	}
	return err
}
