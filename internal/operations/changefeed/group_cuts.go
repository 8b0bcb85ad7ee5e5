package changefeed

import (
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/feedmeta"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

// The changes of an atomic write have consecutive sequences, also once a split has divided its keys, and each page ends
// between log entries. No record says which changes form a write, but it can leave a page only at an open change.

// groupCut says which changes of each range a response holds.
type groupCut struct {
	// limit is the lowest position that has not caught up. All changes up to it are known.
	limit feedmeta.Sequence
}

// getLimit returns the highest sequence of read in the response. Above c.limit, its open changes lack their neighbours.
func (c groupCut) getLimit(read *groupRange) feedmeta.Sequence {
	if slices.ContainsFunc(read.openChanges, func(change feedmeta.Change) bool { return change.Sequence > c.limit }) {
		return c.limit
	}
	return feedmeta.MaxSequence
}

// findGroupCut also reports whether the cut is certain to divide no write. maxDistance is as in groupReader.
func findGroupCut(ranges []*groupRange, maxDistance feedmeta.Sequence) (_ groupCut, isSafe bool) {
	cut := groupCut{feedmeta.MaxSequence}
	for _, read := range ranges {
		if !read.isCaughtUp() {
			cut.limit = min(cut.limit, read.getLowest())
		}
	}
	before, after := feedmeta.Sequence(0), feedmeta.MaxSequence
	for _, read := range ranges {
		// A range that is not cut at the limit can pass a write on to another only at an open change.
		changes := read.openChanges
		if cut.getLimit(read) == cut.limit {
			changes = read.changes
		}
		for _, change := range changes {
			switch {
			case change.Kind.IsSpanChange():
			case change.Sequence > cut.limit:
				after = min(after, change.Sequence)
			case change.Sequence > before && change.Sequence+maxDistance > cut.limit && !read.endsAt(change.Key, cut.limit):
				before = change.Sequence
			}
		}
	}
	return cut, after-before > maxDistance
}

// endsAt reports whether a page has ended at sequence for key, so that no write to it continues beyond.
func (r *groupRange) endsAt(key []byte, sequence feedmeta.Sequence) bool {
	return r.end.FindMin(keyspace.Span{Start: keyspace.Key(key), End: keyspace.Key(key) + "\x00"}) == sequence
}
