package rangestate

import (
	"cmp"
	"slices"
	"strings"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

// maxPurgeCount is the length from which a list gains only one purge per collection cycle.
const maxPurgeCount = 32

// maxPurgeBoundSize keeps a list to a few KiB, since every range can have one and no memory budget counts it.
const maxPurgeBoundSize = 64

// shortenBounds returns the smallest span that contains span and has no bound longer than maxPurgeBoundSize.
// It may extend beyond the range, whose own bounds can be long.
func shortenBounds(span keyspace.Span) keyspace.Span {
	if len(span.Start) > maxPurgeBoundSize {
		// A substring would retain the whole key.
		span.Start = keyspace.Key(strings.Clone(string(span.Start[:maxPurgeBoundSize])))
	}
	if len(span.End) > maxPurgeBoundSize {
		span.End = keyspace.NewPrefixSpan(span.End[:maxPurgeBoundSize]).End
	}
	return span
}

// Purge is an erased span whose bytes may remain in the unreferenced parts of objects.
type Purge struct {
	Span keyspace.Span `cbor:"1,keyasint"`
	// Epoch is that of the first collection cycle after the erasure, and zero until then.
	Epoch keyspace.GCEpoch `cbor:"2,keyasint,omitempty"`
}

// PurgeList is never modified in place. Its spans may overlap, and may include keys that were not erased, which only
// costs a rewrite.
type PurgeList []Purge

// AddSpan returns the list with a new purge.
func (l PurgeList) AddSpan(span keyspace.Span) PurgeList {
	if slices.ContainsFunc(l, func(purge Purge) bool { return purge.Epoch == 0 && purge.Span.ContainsSpan(span) }) {
		return l
	}
	started, waiting := PurgeList(nil), make(PurgeList, 0, len(l)+1)
	for _, purge := range l {
		if purge.Epoch != 0 {
			started = append(started, purge)
		} else {
			waiting = append(waiting, purge)
		}
	}
	waiting = append(waiting, Purge{Span: span})
	return append(started, joinPurges(waiting, max(1, maxPurgeCount-len(started)))...)
}

// advancePurges returns the purges that are not complete, with the cycle's epoch in the new ones.
func (s *State) advancePurges(command *AdvanceGCEpoch) (next PurgeList) {
	for _, purge := range s.Purges {
		// The epoch of a delayed command may already count as purged.
		if purge.Epoch == 0 && command.Epoch > s.GCEpoch {
			purge.Epoch = command.Epoch
		}
		if purge.Epoch == 0 || purge.Epoch > command.PurgedEpoch {
			next = append(next, purge)
		}
	}
	return next
}

func (l PurgeList) clipToSpan(span keyspace.Span) (clipped PurgeList) {
	for _, purge := range l {
		if purge.Span.Overlaps(span) {
			clipped = append(clipped, Purge{Span: purge.Span.Intersect(span), Epoch: purge.Epoch})
		}
	}
	return clipped
}

// mergePurges rejoins the purges that a split has cut, so that splits and merges do not lengthen the list.
func mergePurges(left, right PurgeList) PurgeList {
	merged := slices.Clone(left)
	for _, purge := range right {
		isLeftPart := func(other Purge) bool { return other.Epoch == purge.Epoch && other.Span.End == purge.Span.Start }
		if index := slices.IndexFunc(merged, isLeftPart); index >= 0 {
			merged[index].Span.End = purge.Span.End
		} else {
			merged = append(merged, purge)
		}
	}
	return merged
}

// joinPurges sorts purges of one epoch in place, and joins the neighbours with the longest common prefix until
// maxCount remain.
func joinPurges(purges PurgeList, maxCount int) PurgeList {
	slices.SortStableFunc(purges, func(a, b Purge) int { return cmp.Compare(a.Span.Start, b.Span.Start) })
	for len(purges) > maxCount {
		bestIndex, bestLength := 0, 0
		for index := range len(purges) - 1 {
			left, right, length := purges[index].Span.Start, purges[index+1].Span.Start, 0
			for length < min(len(left), len(right)) && left[length] == right[length] {
				length++
			}
			if length > bestLength {
				bestIndex, bestLength = index, length
			}
		}
		purges[bestIndex].Span = purges[bestIndex].Span.Enclose(purges[bestIndex+1].Span)
		purges = slices.Delete(purges, bestIndex+1, bestIndex+2)
	}
	return purges
}
