package rangestate

import (
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/feedmeta"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

// firstGapTerm stands for the Unix time in milliseconds.
const firstGapTerm = 1_800_000_000_000

func newFeedRange(span keyspace.Span) *State {
	state := NewState(keyspace.Descriptor{ID: 2, Span: span})
	state.Feeds = &FeedState{Registrations: []FeedRegistration{{ID: 1, Span: span}}, Term: 5}
	return state
}

func readPosition(state *State, span keyspace.Span, changeCount uint32) feedmeta.Position {
	return feedmeta.Position{Span: span, Sequence: feedmeta.NewSequence(state.OpenGeneration, changeCount), Epoch: state.Feeds.Epoch}
}

// mergeAtTerm follows multiraft, which applies the left range's term to the frozen right one.
func mergeAtTerm(left, right *State, term keyspace.Term, changeCount uint32) *State {
	attempt := Attempt{LeftID: 2}
	leftCopy, rightCopy := *left.AdvanceFeedEpoch(term, changeCount), *right.AdvanceFrozenFeedEpoch(MergeState{PrepareTerm: left.Feeds.Term}, term, changeCount)
	leftCopy.Merge.Attempt, rightCopy.FrozenBy = attempt, attempt
	return Merge(&leftCopy, &rightCopy)
}

func TestForkRefusesExactlyThePositionsOfLostHistories(t *testing.T) {
	leftSpan, rightSpan := keyspace.Span{Start: "a", End: "m"}, keyspace.Span{Start: "m", End: "z"}
	left, right := newFeedRange(leftSpan), newFeedRange(rightSpan)
	const copiedCount = 10
	merged := mergeAtTerm(left, right, firstGapTerm, copiedCount)
	for name, test := range map[string]struct {
		position    feedmeta.Position
		isContained bool
	}{
		"the start of the feed":             {feedmeta.Position{Span: rightSpan}, true},
		"the last copied change":            {readPosition(right, rightSpan, copiedCount), true},
		"a change after the gap":            {readPosition(merged, rightSpan, 1), true},
		"a lost change":                     {readPosition(right, rightSpan, copiedCount+1), false},
		"a lost leader's change in a copy":  {readPosition(right.AdvanceFeedEpoch(6, copiedCount-1), rightSpan, copiedCount), false},
		"a change after a lost merge":       {readPosition(mergeAtTerm(left, right, 5, copiedCount), rightSpan, 1), false},
		"a lost gap":                        {readPosition(left.AdvanceFeedEpoch(firstGapTerm-1, copiedCount), leftSpan, copiedCount+1), false},
		"a lost gap with a clock far ahead": {readPosition(left.AdvanceFeedEpoch(firstGapTerm+5000, copiedCount), leftSpan, copiedCount+1), false},
	} {
		for _, state := range []*State{merged, merged.AdvanceFeedEpoch(2*firstGapTerm, 1), merged.clipToSpan(test.position.Span)} {
			if actual := state.Feeds.ContainsPosition(test.position); actual != test.isContained {
				t.Errorf("ContainsPosition is %t for %s, expected %t; the forks are %+v", actual, name, test.isContained, state.Feeds.Forks)
			}
		}
	}
}

func TestForksStayBounded(t *testing.T) {
	span := keyspace.Span{Start: "a", End: "z"}
	state := newFeedRange(span)
	var positions []feedmeta.Position
	for count := range uint32(2 * maxForkCount) {
		positions = append(positions, readPosition(state, span, count+1))
		term := firstGapTerm + keyspace.Term(count)*MinTermGap
		state = state.AdvanceFeedEpoch(term, count+1)
		state = mergeAtTerm(state.clipToSpan(keyspace.Span{End: "m"}.Intersect(span)), state.clipToSpan(keyspace.Span{Start: "m"}.Intersect(span)), term, 0)
	}
	if count := len(state.Feeds.Forks); count != maxForkCount+1 {
		t.Errorf("the state has %d forks, expected %d", count, maxForkCount+1)
	}
	for i, position := range positions {
		if actual, expected := state.Feeds.ContainsPosition(position), i >= maxForkCount; actual != expected {
			t.Errorf("ContainsPosition is %t before gap %d, expected %t", actual, i, expected)
		}
	}
}
