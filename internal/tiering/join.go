package tiering

import (
	"slices"

	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
)

// maxJoinedFragmentCount keeps a join from making a rewrite due. Further small tables are compacted as usual.
const maxJoinedFragmentCount = maxFragmentCount * 3 / 4

// planJoin returns the oldest adjacent runs that do not overlap, as the uploads of ascending keys do not.
// They become one run without a rewrite.
func planJoin(state *rangestate.State, options Options) compactionPlan {
	m := state.Manifest
	if len(m.Runs) < options.FanIn {
		return compactionPlan{}
	}
	for end := len(m.Runs); end >= 2; end-- {
		first := end - 1
		for first > 0 && !slices.ContainsFunc(m.Runs[first:end], m.Runs[first-1].Overlaps) &&
			options.segments.CountJoinable(m.Runs[first-1:end]) == end-first+1 {
			first--
		}
		if end-first >= 2 && int64(m.CountReferences())-m.GetBytes()/(options.ObjectSize/8) <= maxJoinedFragmentCount {
			plan := newPlan(m, first, end, state.Descriptor.Span)
			plan.isJoin = true
			return plan
		}
	}
	return compactionPlan{}
}

func newJoinCommand(state *rangestate.State, plan compactionPlan) *rangestate.Command {
	return &rangestate.Command{CommitCompaction: &rangestate.CommitCompaction{
		Epoch: state.Descriptor.Epoch, Span: plan.span, Inputs: plan.inputs.Runs, Depth: plan.depth, IsJoin: true,
	}}
}
