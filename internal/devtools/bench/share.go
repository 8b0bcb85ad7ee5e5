package bench

import (
	"fmt"
	"strconv"
	"strings"
)

// maxShareCount keeps the busiest share's Zipf reports well within the part that its cycle gives up for them.
const maxShareCount = 256

// Share is one load machine's part of the job: the meters, tiered meters and Zipf ranks that are congruent to Index
// modulo Count. No other machine writes or reads their keys, so the machine's own ledger checks every answer.
// Each share spans all ranges, unless Options.PartitionCount assigns the meters.
type Share struct {
	Index uint32 `json:"index"`
	Count uint32 `json:"count"`
}

// wholeJob is the share of a run with one load machine.
var wholeJob = Share{Index: 0, Count: 1}

// ParseShare parses "I/N", where I counts from 1.
func ParseShare(text string) (Share, error) {
	numberText, countText, _ := strings.Cut(text, "/")
	number, numberErr := strconv.ParseUint(numberText, 10, 32)
	count, countErr := strconv.ParseUint(countText, 10, 32)
	if numberErr != nil || countErr != nil || number < 1 || number > count || count > maxShareCount {
		return Share{}, fmt.Errorf("%w: share %q is not I/N with 1 <= I <= N <= %d", ErrInvalidOptions, text, maxShareCount)
	}
	return Share{Index: uint32(number) - 1, Count: uint32(count)}, nil
}

// String returns the form that ParseShare takes.
func (s Share) String() string { return fmt.Sprintf("%d/%d", s.Index+1, s.Count) }

// countOwned returns how many of the indexes below totalCount belong to the share.
func (s Share) countOwned(totalCount uint32) uint32 {
	return (totalCount + s.Count - 1 - s.Index) / s.Count
}

// getGlobalIndex returns the share's index number localIndex.
func (s Share) getGlobalIndex(localIndex uint32) uint32 { return localIndex*s.Count + s.Index }

// getLocalIndex is the inverse of getGlobalIndex.
func (s Share) getLocalIndex(globalIndex uint32) uint32 { return globalIndex / s.Count }

func (Share) getRelativeSize(_, _ uint32) float64 { return 1 }

// isLeading reports whether the share also changes boundaries and samples the nodes, which only one machine may do.
func (s Share) isLeading() bool { return s.Index == 0 }
