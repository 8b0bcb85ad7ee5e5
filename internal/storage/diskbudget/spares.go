package diskbudget

// A spare is dead space that the node overwrites, instead of freeing it and allocating other (journal/table-extents.md).
// Spares shrink by what other work needs, and no more: freeing all of them would slow the disk just when it is behind.

const (
	// spareLevel is the peak up to which spares stay, apart from their overlap with the memtables.
	spareLevel = peakLevel - margin/2
	// An eviction frees a margin at once. As much again is in extents that are too small until their neighbours die.
	maxSpareTablePercent = 2*margin + 2
	// maxOverlapPercent leaves the spares' full peak below maxPeakLevel by most of a margin.
	maxOverlapPercent = 7
)

// getOverlapBytes returns the space that the peak counts twice, since flushes will put memtables into spare extents.
func (f *Files) getOverlapBytes(limit int64) int64 {
	return min(f.SpareTableBytes, f.MemtableBytes, limit*maxOverlapPercent/100)
}

// getSpareRoom returns the space below spareLevel that neither other data nor refused work needs.
func (u *Usage) getSpareRoom(otherBytes int64) int64 {
	return u.getShare(spareLevel) - otherBytes - u.RefusedBytes - u.DeniedBytes
}

// GetSpareTableLimit returns how many of the ReleasedBytes may stay on the disk.
func (u *Usage) GetSpareTableLimit() int64 {
	if u.GetState() >= AtLimit {
		return 0
	}
	room := u.getSpareRoom(u.getPeakBytes() - u.ReleasedBytes)
	// A reservation gets no share of the overlap, since it is for a new file.
	if u.DeniedBytes == 0 {
		room += min(u.MemtableBytes, u.getShare(maxOverlapPercent))
	}
	return max(min(u.getShare(maxSpareTablePercent), room), 0)
}

// GetUrgentReleasedBytes returns the ReleasedBytes above which freeing them matters more than the latency of syncs.
func (u *Usage) GetUrgentReleasedBytes() int64 {
	return max(u.getShare(2*margin), u.SpareTableBytes+u.getShare(margin))
}

// GetWALRecyclingLimit returns the size up to which a WAL with a budget of maxBudget keeps its spare segments.
// Unlike GetWALLimit, it does not fall when a truncation turns closed segments into spares.
func (u *Usage) GetWALRecyclingLimit(maxBudget int64) int64 {
	if u.GetState() >= AtLimit {
		return 0
	}
	// The open segments, and the closed ones that wait for a flush, add up to half to the budget.
	room := u.getSpareRoom(u.getPeakBytes() - u.WALBytes - u.SpareTableBytes)
	return max(min(min(maxBudget, u.Limit/8)*3/2, room), 0)
}
