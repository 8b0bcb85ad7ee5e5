package rangestate

import (
	"fmt"
	"reflect"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/invariant"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/effect"
	"github.com/curlew-grid/tierkv/internal/storage/deletion"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
)

// requireInvariants checks the step of command before any caller sees it. A split clips references and pairs, so
// production checks those too.
func (s *Step) requireInvariants(command *Command) {
	if s.State == s.Previous {
		return
	}
	before, after := []*State{s.Previous}, []*State{s.State}
	if s.Child != nil {
		after = append(after, s.Child)
	}
	uploadedCount := s.countUploadedPairs(command)
	if s.Child == nil {
		invariant.RequireNoError("I2", checkPendingCount(s.Previous, s.State, uploadedCount))
	}
	if s.Child == nil && !invariant.IsExhaustive() {
		return
	}
	// A recovery or restore can bring back a table with an earlier span (I8).
	if !effect.ContainsType[effect.SpanReplaced](s.Effects) {
		invariant.RequireNoError("I1", checkReferenceSpans(before, after, s.State.Descriptor.Span.End))
	}
	invariant.RequireNoError("I2", checkPairsRemain(s.Previous.listUnuploadedPairs()[uploadedCount:], after))
	if invariant.IsExhaustive() {
		invariant.RequireNoError("I2", checkFloors(s.State))
		invariant.RequireNoError("declared effects", s.checkDeclaredEffects())
	}
}

// requireMergeInvariants is requireInvariants for a merge.
func requireMergeInvariants(left, right, merged *State) {
	after := []*State{merged}
	invariant.RequireNoError("I1", checkReferenceSpans([]*State{left, right}, after, left.Descriptor.Span.End))
	invariant.RequireNoError("I2", checkPairsRemain(slices.Concat(left.listUnuploadedPairs(), right.listUnuploadedPairs()), after))
}

// countUploadedPairs returns the number of oldest pending pairs that command may end.
func (s *Step) countUploadedPairs(command *Command) int {
	switch {
	case command.CommitUpload != nil:
		return len(command.CommitUpload.Pairs)
	case command.LoadManifest != nil && !command.LoadManifest.ReplacesHotData:
		// Those pairs hold only deleted keys.
		return len(s.Previous.Pending) - len(s.State.Pending)
	}
	return 0
}

// listUnuploadedPairs returns the pending pairs and the open one, oldest first.
func (s *State) listUnuploadedPairs() []Pair { return append(slices.Clip(s.Pending), s.getOpenPair()) }

// checkPendingCount takes constant time. It fails unless only an upload has removed pairs, and each seal has added one.
func checkPendingCount(previous, next *State, uploadedCount int) error {
	expectedCount := len(previous.Pending) - uploadedCount + int(next.OpenGeneration-previous.OpenGeneration)
	if next.OpenGeneration < previous.OpenGeneration || len(next.Pending) != expectedCount {
		return fmt.Errorf("range %d goes from %d pending pairs and open generation %d to %d and %d, with an upload of %d pairs",
			next.Descriptor.ID, len(previous.Pending), previous.OpenGeneration, len(next.Pending), next.OpenGeneration, uploadedCount)
	}
	return nil
}

// checkPairsRemain fails if one of states takes writes of pairs for uploaded, or would upload them out of order.
func checkPairsRemain(pairs []Pair, states []*State) error {
	spansByGeneration := map[keyspace.Generation][]keyspace.Span{}
	for _, state := range states {
		var previous keyspace.Generation
		for _, pair := range state.listUnuploadedPairs() {
			if pair.Generation < previous {
				return fmt.Errorf("range %d lists generation %d after %d", state.Descriptor.ID, pair.Generation, previous)
			}
			previous = pair.Generation
			spansByGeneration[pair.Generation] = append(spansByGeneration[pair.Generation], pair.Span)
		}
	}
	for _, pair := range pairs {
		if gaps := pair.Span.ListGaps(spansByGeneration[pair.Generation]); len(gaps) > 0 {
			return fmt.Errorf("generation %d is no longer pending in %s, although no upload has it", pair.Generation, gaps[0])
		}
	}
	return nil
}

// checkFloors fails if state hides hot data that is not uploaded.
func checkFloors(state *State) error {
	for _, pair := range state.listUnuploadedPairs() {
		if floor := state.GenerationFloors.FindMax(pair.Span); floor > deletion.Number(pair.Generation) {
			return fmt.Errorf("range %d hides the generations below %d in %s, where %d is not uploaded",
				state.Descriptor.ID, floor, pair.Span, pair.Generation)
		}
	}
	return nil
}

// checkReferenceSpans fails if a table that before references supplies a further key in after. Production checks only the
// references that touch boundary, the key of a split or merge, since a map of all would double the worker's pause.
func checkReferenceSpans(before, after []*State, boundary keyspace.Key) error {
	isExhaustive := invariant.IsExhaustive()
	isChecked := func(span keyspace.Span) bool {
		return isExhaustive || span.End == boundary || span.ContainsKey(boundary)
	}
	type tableID struct {
		object manifest.ObjectID
		offset int64
	}
	spansByTable := map[tableID][]keyspace.Span{}
	for _, state := range before {
		for reference := range state.Manifest.ListReferences() {
			if isChecked(reference.Span) {
				id := tableID{reference.Table.Object, reference.Table.Offset}
				spansByTable[id] = append(spansByTable[id], reference.Span)
			}
		}
	}
	for _, state := range after {
		for reference := range state.Manifest.ListReferences() {
			if !isChecked(reference.Span) {
				continue
			}
			spans, wasReferenced := spansByTable[tableID{reference.Table.Object, reference.Table.Offset}]
			if wasReferenced && len(reference.Span.ListGaps(spans)) > 0 {
				return fmt.Errorf("the table at offset %d of object %s has span %s in range %d, and had only %v",
					reference.Table.Offset, reference.Table.Object, reference.Span, state.Descriptor.ID, spans)
			}
		}
	}
	return nil
}

// checkDeclaredEffects fails if the state shows a change of which the consumers of effects would not learn.
func (s *Step) checkDeclaredEffects() error {
	previous, next := s.Previous, s.State
	removesSpan := effect.ContainsType[effect.SpanDeleted](s.Effects) || effect.ContainsType[effect.SpanReplaced](s.Effects)
	hasExpiry := effect.ContainsType[effect.DataExpired](s.Effects)
	isSplit := effect.ContainsType[effect.RangeSplit](s.Effects)
	editsRuns := removesSpan || hasExpiry || isSplit ||
		effect.ContainsType[effect.RowsImported](s.Effects) || effect.ContainsType[effect.ColdTablesChanged](s.Effects)
	var subject string
	switch {
	case !removesSpan && next.Manifest.Deletions.GetLast() > previous.Manifest.Deletions.GetLast():
		subject = "range deletions"
	case !editsRuns && !haveSameLiveRuns(previous.Manifest, next.Manifest):
		subject = "cold tables"
	case !isSplit && next.Descriptor.Span != previous.Descriptor.Span:
		subject = "span"
	case !effect.ContainsType[effect.MembersChanged](s.Effects) && !slices.Equal(next.Descriptor.Replicas, previous.Descriptor.Replicas):
		subject = "members"
	default:
		return nil
	}
	return fmt.Errorf("entry %d changes the %s of range %d, but has the effects %#v", s.Position.Index, subject, next.Descriptor.ID, s.Effects)
}

// haveSameLiveRuns ignores the references that range deletions hide entirely, which several commands prune.
func haveSameLiveRuns(a, b manifest.Manifest) bool {
	isSameRun := func(a, b manifest.Run) bool { return reflect.DeepEqual(a, b) }
	return slices.EqualFunc(a.PruneDeletions().Runs, b.PruneDeletions().Runs, isSameRun)
}
