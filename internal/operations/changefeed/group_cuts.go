package changefeed

import (
	"cmp"
	"slices"
	"sort"

	"github.com/curlew-grid/tierkv/internal/base/feedmeta"
)

// The changes of an atomic write have consecutive sequences, also once a split has divided its keys. No record says
// which they are, so a cut is safe only where that is certain from the sequences.

// groupPiece is a span of a key group whose keys were read together.
type groupPiece struct {
	feedmeta.Position
	isCaughtUp bool
	// cut is the highest sequence of the piece's changes in the response.
	cut feedmeta.Sequence
}

func newGroupPiece(position feedmeta.Position, isCaughtUp bool) groupPiece {
	return groupPiece{position, isCaughtUp, feedmeta.MaxSequence}
}

// getLimit returns the sequence up to which all changes of the piece are known. No atomic write with one of its keys has
// changes on both sides of it.
func (p groupPiece) getLimit() feedmeta.Sequence {
	if p.isCaughtUp {
		return feedmeta.MaxSequence
	}
	return p.Sequence
}

// groupPieces is in key order.
type groupPieces []groupPiece

func (p groupPieces) findLowest() groupPiece {
	return slices.MinFunc(p, func(a, b groupPiece) int { return cmp.Compare(a.getLimit(), b.getLimit()) })
}

func (p groupPieces) findIndex(key []byte) int {
	return sort.Search(len(p), func(index int) bool { return string(p[index].Span.Start) > string(key) }) - 1
}

// assignCuts cuts the pieces that may share writes at their lowest limit, within the generation of the lowest of all.
// It changes nothing and returns false if that may divide a write, whose keys would all be in pieces with higher limits.
// maxDistance is the largest difference between the sequences of two successive changes of one write.
func (p groupPieces) assignCuts(changes []feedmeta.Change, maxDistance feedmeta.Sequence) bool {
	lowestLimit := p.findLowest().getLimit()
	sequences := make([][]feedmeta.Sequence, len(p))
	for _, change := range changes {
		if index := p.findIndex(change.Key); !change.Kind.IsSpanChange() && change.Sequence.GetGenerationEnd() == lowestLimit.GetGenerationEnd() {
			sequences[index] = append(sequences[index], change.Sequence)
		}
	}
	cuts := make([]feedmeta.Sequence, len(p))
	for _, indexes := range p.listLinkedPieces(sequences, lowestLimit, maxDistance) {
		cut := lowestLimit.GetGenerationEnd()
		for _, index := range indexes {
			cut = min(cut, p[index].getLimit())
		}
		before, after := feedmeta.Sequence(0), feedmeta.MaxSequence
		for _, index := range indexes {
			cuts[index] = cut
			for _, sequence := range sequences[index] {
				if sequence > cut {
					after = min(after, sequence)
				} else if p[index].getLimit() > cut {
					before = max(before, sequence)
				}
			}
		}
		if after-before <= maxDistance {
			return false
		}
	}
	for index := range p {
		p[index].cut = cuts[index]
	}
	return true
}

// listLinkedPieces returns the sets of pieces that may share a write above lowestLimit, in its generation.
// Two pieces that each have a change with one sequence were in different ranges by then, and a merge begins another generation.
func (p groupPieces) listLinkedPieces(sequences [][]feedmeta.Sequence, lowestLimit, maxDistance feedmeta.Sequence) (sets [][]int) {
	isFinished := func(index int) bool {
		mayBeDivided := func(sequence feedmeta.Sequence) bool { return sequence+maxDistance > lowestLimit }
		return p[index].getLimit() >= lowestLimit.GetGenerationEnd() && !slices.ContainsFunc(sequences[index], mayBeDivided)
	}
	isLinked := func(a, b int) bool {
		return !isFinished(a) && !isFinished(b) && !slices.ContainsFunc(sequences[a], func(sequence feedmeta.Sequence) bool {
			_, isRepeated := slices.BinarySearch(sequences[b], sequence)
			return isRepeated && sequence <= lowestLimit
		})
	}
	for index := range p {
		slices.Sort(sequences[index])
		joined := []int{index}
		sets = slices.DeleteFunc(sets, func(set []int) bool {
			isJoined := slices.ContainsFunc(set, func(other int) bool { return isLinked(index, other) })
			if isJoined {
				joined = append(joined, set...)
			}
			return isJoined
		})
		sets = append(sets, joined)
	}
	return sets
}
