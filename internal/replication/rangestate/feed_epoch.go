package rangestate

import (
	"cmp"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/feedmeta"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

// A range that continues from an old copy of a disk reuses the sequences of the changes that it has lost. A term gap
// precedes its first new entry, so the range records at each gap where its history ended. A position has the epoch at
// which it was read, and is from a lost history if it lies between that end and the epoch after the gap (I23).

// MinTermGap is the least number of terms that a replica skips if its disk may be an old copy.
const MinTermGap = 1024

// maxForkCount bounds the forks that cover a whole range. A position from before the oldest is a gap.
const maxForkCount = 64

// FeedFork says that the changes of Span had reached PreviousEpoch and LastSequence, and continued in Epoch.
type FeedFork struct {
	Span          keyspace.Span     `cbor:"1,keyasint"`
	PreviousEpoch feedmeta.Epoch    `cbor:"2,keyasint,omitempty"`
	LastSequence  feedmeta.Sequence `cbor:"3,keyasint,omitempty"`
	Epoch         feedmeta.Epoch    `cbor:"4,keyasint"`
}

// ContainsPosition reports whether the changes that position has read are a prefix of the range's own, as far as
// its epoch shows. The caller also compares its sequence with that of the range's last change.
func (f *FeedState) ContainsPosition(position feedmeta.Position) bool {
	return position.Epoch <= f.Epoch && !slices.ContainsFunc(f.Forks, func(fork FeedFork) bool {
		isPastFork := position.Epoch > fork.PreviousEpoch || position.Sequence > fork.LastSequence
		return position.Epoch < fork.Epoch && isPastFork && fork.Span.Overlaps(position.Span)
	})
}

// GetEpoch also accepts nil.
func (f *FeedState) GetEpoch() feedmeta.Epoch {
	if f == nil {
		return 0
	}
	return f.Epoch
}

// AdvanceFeedEpoch returns the state in which an entry of term is applied. changeCount is that of the open generation.
// Replicas of a frozen range stop at different entries, so only AdvanceFrozenFeedEpoch may call this for one.
func (s *State) AdvanceFeedEpoch(term keyspace.Term, changeCount uint32) *State {
	if s.Feeds == nil || s.Feeds.Term == term {
		return s
	}
	next, feeds := *s, *s.Feeds
	next.Feeds, feeds.Term = &feeds, term
	if previous := s.Feeds; term < previous.Term+MinTermGap {
		feeds.Epoch += feedmeta.Epoch(max(term, previous.Term+1) - previous.Term)
	} else {
		// The term is a time, so it also exceeds the epochs that the lost history took from other ranges in merges.
		feeds.Epoch = max(previous.Epoch+MinTermGap, feedmeta.Epoch(term))
		feeds.Forks = appendFork(previous.Forks, FeedFork{s.Descriptor.Span, previous.Epoch, feedmeta.NewSequence(s.OpenGeneration, changeCount), feeds.Epoch})
	}
	return &next
}

// AdvanceFrozenFeedEpoch returns the state in which an entry of term, in the left range, commits merge and absorbs s.
// The terms of two ranges are unrelated, so only those of the left one show whether a term gap has followed the freeze.
func (s *State) AdvanceFrozenFeedEpoch(merge MergeState, term keyspace.Term, changeCount uint32) *State {
	if s.Feeds != nil && merge.PrepareTerm != 0 && term < merge.PrepareTerm+MinTermGap {
		term = s.Feeds.Term + 1
	}
	return s.AdvanceFeedEpoch(term, changeCount)
}

// appendFork takes a fork of the whole range.
func appendFork(forks []FeedFork, added FeedFork) []FeedFork {
	forks = slices.Concat(forks, []FeedFork{added})
	count := 0
	for i, fork := range slices.Backward(forks) {
		if fork.Span != added.Span {
			continue
		}
		if count++; count > maxForkCount {
			forks[i].PreviousEpoch, forks[i].LastSequence = 0, 0
			return forks[i:]
		}
	}
	return forks
}

func clipForks(forks []FeedFork, span keyspace.Span) (clipped []FeedFork) {
	for _, fork := range forks {
		if fork.Span = fork.Span.Intersect(span); !fork.Span.IsEmpty() {
			clipped = append(clipped, fork)
		}
	}
	return clipped
}

// mergeForks joins the parts that a split made of one fork.
func mergeForks(left, right []FeedFork) []FeedFork {
	forks := slices.Clone(left)
	for _, added := range right {
		index := slices.IndexFunc(forks, func(fork FeedFork) bool {
			return fork.Span.End == added.Span.Start && added == FeedFork{added.Span, fork.PreviousEpoch, fork.LastSequence, fork.Epoch}
		})
		if index >= 0 {
			forks[index].Span.End = added.Span.End
		} else {
			forks = append(forks, added)
		}
	}
	slices.SortStableFunc(forks, func(a, b FeedFork) int { return cmp.Compare(a.Epoch, b.Epoch) })
	return forks
}
