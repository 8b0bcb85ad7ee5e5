package rangestate

import (
	"errors"
	"fmt"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

// InitialTerm is the term at which the log of a new range begins.
const InitialTerm keyspace.Term = 5

// checkNoBoundaryChange fails while a split or merge of this range is unfinished.
func (s *State) checkNoBoundaryChange() error {
	if s.HasMerge() {
		return fmt.Errorf("a merge with range %d is in progress", s.Merge.Attempt.RightID)
	}
	if s.HasUnsettledSplit() {
		return fmt.Errorf("the split at log index %d is not settled", s.UnsettledSplit.Index)
	}
	return nil
}

// checkBoundaryChange holds the conditions that a split and both sides of a merge share.
func (s *State) checkBoundaryChange(epoch keyspace.Epoch) error {
	if err := s.checkEpoch(epoch); err != nil {
		return err
	}
	if s.Descriptor.ID == keyspace.SystemRangeID {
		return errors.New("the bounds of the system range are fixed")
	}
	if !s.Descriptor.HasOnlyVoters() {
		return errors.New("a membership change is in progress")
	}
	return s.checkNoBoundaryChange()
}

func (s *State) checkConfigVersion(version keyspace.ConfigVersion) error {
	if version != s.Descriptor.ConfigVersion {
		return fmt.Errorf("the command expects config version %d, not %d", version, s.Descriptor.ConfigVersion)
	}
	return nil
}

func (s *State) applySplit(split *Split, position UnsettledSplit) (parent, child *State, err error) {
	if err := s.checkBoundaryChange(split.Epoch); err != nil {
		return nil, nil, err
	}
	span := s.Descriptor.Span
	if split.Key == span.Start || !span.ContainsKey(split.Key) {
		return nil, nil, fmt.Errorf("split key %q is not strictly inside %s", split.Key, span)
	}
	if split.ChildID <= keyspace.FirstUserRangeID || split.ChildID == s.Descriptor.ID {
		return nil, nil, fmt.Errorf("range ID %d is not available for the child", split.ChildID)
	}
	if split.ChildGroupID > MaxGroupID {
		return nil, nil, fmt.Errorf("group ID %d exceeds %d", split.ChildGroupID, MaxGroupID)
	}
	parent = s.clipToSpan(keyspace.Span{Start: span.Start, End: split.Key})
	child = s.clipToSpan(keyspace.Span{Start: split.Key, End: span.End})
	parent.Descriptor.Epoch++
	child.Descriptor.Epoch++
	parent.UnsettledSplit = position
	if child.Feeds != nil {
		child.Feeds.Term = InitialTerm
	}
	child.Descriptor.ID, child.Descriptor.IsManualBoundary = split.ChildID, split.IsManual
	child.Lineage = s.Lineage.deriveChild(SplitRecord{
		ParentID: s.Descriptor.ID, ParentEpoch: split.Epoch, Index: position.Index, Term: position.Term, ChildGroupID: split.ChildGroupID,
	})
	return parent, child, nil
}

func (s *State) applySettleSplit(settle *SettleSplit) error {
	if !s.HasUnsettledSplit() || settle.Index != s.UnsettledSplit.Index {
		return fmt.Errorf("no unsettled split is at log index %d", settle.Index)
	}
	s.UnsettledSplit = UnsettledSplit{}
	return nil
}

func (s *State) applySetLeaderZone(command *SetLeaderZone) error {
	if command.NextVersion != 0 && command.NextVersion != s.LeaderZoneVersion+1 {
		return fmt.Errorf("the leader zone has version %d, expected %d", s.LeaderZoneVersion, command.NextVersion-1)
	}
	s.LeaderZone, s.LeaderZoneVersion = command.Zone, max(s.LeaderZoneVersion, command.NextVersion)
	return nil
}

func (s *State) applySetManualBoundary(command *SetManualBoundary) {
	s.Descriptor.IsManualBoundary = command.IsManual
	if command.FencesMerges {
		s.Descriptor.ConfigVersion++
	}
}

func (s *State) applyPrepareMerge(prepare *PrepareMerge, index keyspace.LogIndex) error {
	if err := s.checkBoundaryChange(prepare.Epoch); err != nil {
		return err
	}
	if err := s.checkConfigVersion(prepare.ConfigVersion); err != nil {
		return err
	}
	left, right := &s.Descriptor, &prepare.Right
	if left.Span.End == "" || left.Span.End != right.Span.Start {
		return fmt.Errorf("span %s of range %d does not follow %s", right.Span, right.ID, left.Span)
	}
	if !right.HasOnlyVoters() || !slices.Equal(left.ListNodes(), right.ListNodes()) {
		return fmt.Errorf("range %d does not have exactly one voter on each of the nodes %v", right.ID, left.ListNodes())
	}
	s.Merge.Attempt = Attempt{LeftID: left.ID, PrepareIndex: index, RightID: right.ID, RightEpoch: right.Epoch, RightConfigVersion: right.ConfigVersion}
	s.Merge.PrepareTerm = prepare.Term
	return nil
}

// checkRightSide fails unless attempt names this range as its right side.
func (s *State) checkRightSide(attempt Attempt) error {
	if attempt.RightID != s.Descriptor.ID || attempt.LeftID == 0 {
		return fmt.Errorf("attempt %+v does not merge range %d into another", attempt, s.Descriptor.ID)
	}
	return nil
}

func (s *State) applyFreeze(attempt Attempt) error {
	if err := s.checkRightSide(attempt); err != nil {
		return err
	}
	if err := s.checkBoundaryChange(attempt.RightEpoch); err != nil {
		return err
	}
	s.FrozenBy = attempt
	return s.checkConfigVersion(attempt.RightConfigVersion)
}

func (s *State) applyUnfreeze(attempt Attempt) error {
	if err := s.checkRightSide(attempt); err != nil {
		return err
	}
	if s.IsFrozen() && s.FrozenBy != attempt {
		return fmt.Errorf("%w, by attempt %+v instead of %+v", ErrFrozen, s.FrozenBy, attempt)
	}
	s.FrozenBy = Attempt{}
	// The new version refuses a Freeze of this attempt that arrives later, however many attempts follow.
	if s.Descriptor.ConfigVersion == attempt.RightConfigVersion {
		s.Descriptor.ConfigVersion++
	}
	return nil
}

func (s *State) checkMerge(expected MergeState) error {
	if expected.PrepareTerm = s.Merge.PrepareTerm; !s.HasMerge() || s.Merge != expected {
		return fmt.Errorf("the command expects merge state %+v, not %+v", expected, s.Merge)
	}
	return nil
}

func (s *State) applyAbortMerge(attempt Attempt) error {
	s.Merge.IsAborted = true
	return s.checkMerge(MergeState{Attempt: attempt, IsAborted: true})
}
