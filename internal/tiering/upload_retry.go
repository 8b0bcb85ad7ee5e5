package tiering

import (
	"slices"
	"sync"

	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
)

// maxRefusedPairCount bounds the memory of refusedPairs. An uploaded pair is never pending again, so none has to be removed.
const maxRefusedPairCount = 256

// refusedPairs holds the latest pairs whose upload was refused. Their retry includes all later writes, so it takes
// longer, and would otherwise lose every race with a series of splits and merges (I4).
type refusedPairs struct {
	mutex sync.Mutex
	pairs []rangestate.Pair
}

func (r *refusedPairs) recordRefusals(tasks []*task) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, t := range tasks {
		if t.command != nil && isTransient(t.err) {
			r.pairs = append(r.pairs, t.command.CommitUpload.Pairs...)
		}
	}
	r.pairs = slices.Delete(r.pairs, 0, max(len(r.pairs)-maxRefusedPairCount, 0))
}

// isRetry also recognizes the pairs that a split or merge has passed to another range.
func (r *refusedPairs) isRetry(state *rangestate.State) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.ContainsFunc(state.Pending, func(pending rangestate.Pair) bool {
		return slices.ContainsFunc(r.pairs, func(refused rangestate.Pair) bool {
			return refused.Generation == pending.Generation && refused.Span.Overlaps(pending.Span)
		})
	})
}
