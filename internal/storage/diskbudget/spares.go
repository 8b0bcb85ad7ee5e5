package diskbudget

// A spare is a dead file that the node overwrites instead of removing it and creating another (journal/table-file-reuse.md).

func (u *Usage) allowsSpares() bool { return u.GetState() < AtLimit && u.RefusedBytes == 0 }

// GetSpareTableLimit returns how many of the ReleasedBytes may stay on the disk. They take little more than the space
// that stored data reaches anyway before the next eviction.
func (u *Usage) GetSpareTableLimit() int64 {
	if !u.allowsSpares() {
		return 0
	}
	// An eviction frees a margin and what was written while it began. Some of that is in files that die only in the next.
	const slack = 3
	storedRoom := u.getShare(storedLevel+slack) - u.getStoredBytes() - u.ReservedBytes
	peakRoom := u.getShare(peakLevel-margin/2) - (u.getPeakBytes() - u.ReleasedBytes)
	return max(min(u.getShare(margin+slack), storedRoom, peakRoom), 0)
}

// GetUrgentReleasedBytes returns the ReleasedBytes above which freeing them matters more than the latency of syncs.
func (u *Usage) GetUrgentReleasedBytes() int64 { return u.getShare(2 * margin) }

// GetWALRecyclingLimit returns the size up to which a WAL with a budget of maxBudget keeps its spare segments.
// Unlike GetWALLimit, it does not fall when a truncation turns closed segments into spares.
func (u *Usage) GetWALRecyclingLimit(maxBudget int64) int64 {
	if !u.allowsSpares() {
		return 0
	}
	// The open segments, and the closed ones that wait for a flush, add about a third to the budget.
	peakRoom := u.getShare(peakLevel-margin) - (u.getPeakBytes() - u.WALBytes - u.SpareTableBytes)
	return max(min(min(maxBudget, u.Limit/8)*11/8, peakRoom), 0)
}
