// Package diskbudget keeps a node's files under its disk limit (I12). Every decision is a pure function of a Usage;
// a Budget only holds the reservations that go into one.
package diskbudget

// The levels are in percent of the limit, one for each measure of a Usage.
const (
	// Above storedLevel, uploaded tables are evicted.
	storedLevel = 66
	// Above retainedLevel, clients' writes must wait for an upload.
	retainedLevel = 76
	// Above peakLevel, clients' writes must wait for flushes and evictions.
	peakLevel = 88
	// margin separates the kinds of work at a level: what can wait stops one margin before clients' writes, and what
	// completes admitted writes goes on for one or two more. The rest of the limit is for votes, commands and checkpoints.
	margin = 4
	// No work takes the peak above maxPeakLevel, even if no flush can overwrite a spare.
	maxPeakLevel = peakLevel + 2*margin
)

const (
	// unappliedCopyCount is how many further copies of an entry in the WAL can reach the disk before one is freed:
	// its table, and the record that moves it out of an old segment.
	unappliedCopyCount = 2
	admittedCopyCount  = unappliedCopyCount + 1
	// uploadSlackBytes is the room that a small disk keeps for the writes that arrive while an upload starts and runs.
	uploadSlackBytes = 128 << 20
)

// State says how close a node is to its disk limit.
type State uint8

// The states, in order of severity.
const (
	Normal State = iota
	// Pressure makes the leaders of the node's ranges seal and upload early.
	Pressure
	// AtLimit means that the node has no headroom for new writes.
	AtLimit
	// Full means that the node also stores no writes as a follower.
	Full
	// OutOfSpace means that the file system refuses writes.
	OutOfSpace
)

// Files is a measurement of a node's data.
type Files struct {
	// FixedBytes is the checkpoints and the ballast.
	FixedBytes             int64
	CacheBytes, CacheLimit int64
	// TableBytes leaves out a table that is being written, which still counts as its memtable or its reservation.
	TableBytes, MemtableBytes int64
	// ReleasedBytes is the dead tables that the file system has yet to free. TableBytes leaves them out too.
	ReleasedBytes int64
	// SpareTableBytes is the part of ReleasedBytes that stays as long as GetSpareTableLimit allows.
	SpareTableBytes int64
	// WALBytes includes the closed segments and the records that are not written yet.
	WALBytes, ClosedWALBytes int64
	// SpareWALBytes is the part of WALBytes that stays as long as GetWALRecyclingLimit allows.
	SpareWALBytes  int64
	IsBallastInUse bool
	// SpareBallastBytes is the part of the ballast that votes, commands and checkpoints can do without.
	SpareBallastBytes int64
}

// Usage is what a node's disk holds and has promised.
type Usage struct {
	Files
	Limit int64
	// Capacity is what Limit would be if none were configured.
	Capacity int64
	// BacklogBytes is not uploaded, and EvictableBytes is.
	BacklogBytes, EvictableBytes int64
	// OverheadBytes is what the tables and memtables took beyond those two when they were measured, such as deleted data.
	OverheadBytes int64
	// AdmittedBytes is the entries between admission and the WAL, and UnappliedBytes those between the WAL and apply.
	AdmittedBytes, UnappliedBytes int64
	// ReservedBytes is promised to snapshots and compactions in progress.
	ReservedBytes int64
	// RefusedBytes is the space that a recently refused write needed. A large one can lack space below every level.
	RefusedBytes int64
	// DeniedBytes is the space that a recently refused snapshot or replacement needed.
	DeniedBytes int64
	// Shortage is the least state that recently refused work calls for.
	Shortage State
}

func (u *Usage) getShare(percent int64) int64 { return u.Limit * percent / 100 }

// getStoredBytes returns everything but the WAL and the dead tables, as if all entries were applied and flushed.
func (u *Usage) getStoredBytes() int64 {
	return u.FixedBytes + u.CacheBytes + u.TableBytes + u.MemtableBytes + u.AdmittedBytes + u.UnappliedBytes
}

// getRetainedBytes returns the stored bytes that only an upload can free. It counts the caches as full, so that nodes
// with the same replicas reach their limits together, and none falls behind the others.
func (u *Usage) getRetainedBytes() int64 {
	return u.getStoredBytes() + max(u.CacheLimit-u.CacheBytes, 0) - u.EvictableBytes
}

func (f *Files) getTotalBytes() int64 {
	return f.FixedBytes + f.CacheBytes + f.TableBytes + f.ReleasedBytes + f.MemtableBytes + f.WALBytes
}

// getPeakBytes returns the most that the files can reach without new writes.
func (u *Usage) getPeakBytes() int64 {
	return u.getTotalBytes() + sumPromisedBytes(u.ReservedBytes, u.AdmittedBytes, u.UnappliedBytes)
}

func sumPromisedBytes(reservedBytes, admittedBytes, unappliedBytes int64) int64 {
	return reservedBytes + admittedCopyCount*admittedBytes + unappliedCopyCount*unappliedBytes
}

// GetFreeableWALBytes returns the closed segments, less an allowance for unapplied entries, which a flush only moves.
func (u *Usage) GetFreeableWALBytes() int64 { return max(u.ClosedWALBytes-2*u.UnappliedBytes, 0) }

// CanMoveUnapplied reports whether the file system and the spare ballast can hold a copy of all unapplied entries, and
// then still leave fitsBallast room for the entries that they wait for.
func (u *Usage) CanMoveUnapplied() bool {
	availableBytes := u.SpareBallastBytes
	if !u.IsBallastInUse {
		availableBytes += max(u.Capacity/diskSharePercent*100-(u.getTotalBytes()-u.MemtableBytes), 0)
	}
	return 2*u.UnappliedBytes <= availableBytes
}

// getLastingBytes returns the peak bytes that remain after flushes and the work in progress.
func (u *Usage) getLastingBytes() int64 {
	return u.getPeakBytes() - u.GetFreeableWALBytes() - u.ReservedBytes - u.ReleasedBytes - u.SpareWALBytes
}

// getTableLimit returns the retained bytes that are left for tables and memtables.
func (u *Usage) getTableLimit() int64 {
	return max(u.getShare(retainedLevel)-u.FixedBytes-max(u.CacheBytes, u.CacheLimit), 0)
}

// GetBacklogLimit returns the backlog at which writes are refused. It is the limit that P5 states.
func (u *Usage) GetBacklogLimit() int64 {
	limit := max(u.getTableLimit()-u.OverheadBytes, 0)
	if u.GetState() == OutOfSpace {
		// A quota, or a lack of inodes, does not lower Limit.
		return min(limit, u.BacklogBytes)
	}
	return limit
}

// GetState returns what the node tells the leaders of its ranges.
func (u *Usage) GetState() State {
	state, retainedBytes := Normal, u.getRetainedBytes()
	// This matters after the limit has fallen, when the logs could otherwise keep writes waiting indefinitely.
	unfreeableBytes := u.getLastingBytes() - u.EvictableBytes
	switch {
	case u.IsBallastInUse:
		state = OutOfSpace
	case retainedBytes >= u.getShare(retainedLevel+2*margin) || unfreeableBytes >= u.getShare(peakLevel+margin):
		state = Full
	case retainedBytes >= u.getShare(retainedLevel) || unfreeableBytes >= u.getShare(peakLevel):
		state = AtLimit
	// Every replica holds the backlog, so a larger one would displace the uploaded tables that leaders read.
	case u.BacklogBytes >= min(u.Limit/4, max(u.getTableLimit()-uploadSlackBytes, u.Limit/8)):
		state = Pressure
	}
	return max(state, u.Shortage)
}

// CanAdmitRetry reports whether a node without headroom has space for a write whose first attempt went unanswered.
func (u *Usage) CanAdmitRetry() bool {
	return u.GetState() != OutOfSpace && u.getRetainedBytes() < u.getShare(retainedLevel+margin)
}

// CanHoldMoreRanges reports whether the node has space for the checkpoint of another replica. Its current checkpoints
// take liveBytes, and their files can grow by growthBytes before they are compacted.
func (u *Usage) CanHoldMoreRanges(liveBytes, growthBytes int64) bool {
	// Few checkpoints fit into the reserve, so a minority that is full of other data blocks no split.
	return liveBytes < u.getShare(margin/2) || u.GetState() == OutOfSpace ||
		u.getRetainedBytes()+u.WALBytes-u.ClosedWALBytes+growthBytes < u.getShare(peakLevel+margin)
}

// isNearPassingPeak reports whether clients' writes are about to be refused for space that flushes and the file system will free.
func (u *Usage) isNearPassingPeak() bool {
	// The budgets of the WAL and of the spares keep a busy node up to 4% and 2% below peakLevel.
	peakBytes := u.getPeakBytes()
	isNear := peakBytes-u.SpareTableBytes-u.SpareWALBytes >= u.getShare(peakLevel-margin+1) ||
		peakBytes-u.getOverlapBytes(u.Limit) >= u.getShare(peakLevel-1)
	return isNear && u.getLastingBytes() < u.getShare(peakLevel-margin) && u.GetState() < AtLimit
}

func (u *Usage) hasReserve() bool {
	return u.GetState() < Full && u.Shortage < AtLimit && u.getLastingBytes()-u.EvictableBytes < u.getShare(peakLevel-margin)
}

// GetWALLimit returns the freeable WAL bytes that the disk has space for. Near the peak level it falls by one byte
// for each byte of other data, so that the priority of flushes grows with the excess.
func (u *Usage) GetWALLimit() int64 {
	state, limit := u.GetState(), u.Limit/8
	if state >= Full || u.Shortage >= AtLimit {
		return 0
	} else if state == AtLimit {
		// Tables are smaller than memtables. But writes still arrive, and a limit of zero would flush all for each segment.
		limit /= 4
	}
	otherBytes := u.getPeakBytes() - u.GetFreeableWALBytes() - u.SpareTableBytes - u.SpareWALBytes + u.RefusedBytes
	return min(limit, max(u.getShare(peakLevel-margin)-otherBytes, 0))
}

// GetEvictionTarget returns how many bytes of uploaded tables must be evicted.
func (u *Usage) GetEvictionTarget() (byteCount int64) {
	if storedBytes := u.getStoredBytes(); storedBytes > u.getShare(storedLevel) {
		byteCount = storedBytes - u.getShare(storedLevel-margin)
	}
	if u.RefusedBytes > 0 {
		// Unapplied writes count, since they may commit only together with the refused one.
		byteCount = max(byteCount, u.getLastingBytes()+u.RefusedBytes-u.getShare(peakLevel-margin))
	}
	if u.GetState() == OutOfSpace {
		// A quota does not show in the free space, so the limit may not have fallen.
		byteCount = max(byteCount, u.MemtableBytes+2*maxBallastBytes)
	}
	return byteCount
}

// GetLimitToKeep returns the lowest limit under which keptBytes of the evictable bytes make no eviction urgent,
// even with the largest caches.
func (u *Usage) GetLimitToKeep(keptBytes int64) int64 {
	return (u.getStoredBytes() - u.CacheBytes - u.EvictableBytes + keptBytes) * 100 / (retainedLevel - margin - blockCachePercent - metadataCachePercent)
}

// RaiseLimit assumes limit if it is higher, and forgets the refusals that it would have avoided.
func (u *Usage) RaiseLimit(limit int64) {
	if limit <= u.Limit {
		return
	}
	u.Limit = limit
	if u.getLastingBytes()+u.RefusedBytes <= u.getShare(peakLevel-margin) {
		u.RefusedBytes = 0
	}
	if u.Shortage < OutOfSpace {
		u.Shortage = Normal
	}
}

// IsEvictionUrgent reports whether the node refuses some work until it has evicted.
func (u *Usage) IsEvictionUrgent() bool {
	return u.getStoredBytes() > u.getShare(retainedLevel-margin) || u.RefusedBytes > 0 || u.GetState() >= AtLimit
}

func (u *Usage) canHoldOptionalWork() bool {
	return u.getStoredBytes()+u.ReservedBytes <= u.getShare(retainedLevel-margin) &&
		u.getPeakBytes()-u.getOverlapBytes(u.Limit) <= u.getShare(peakLevel)
}

func (u *Usage) canHoldSnapshot(byteCount, replacedBytes int64) bool {
	// A snapshot that replaces more than it brings is how a full node frees space.
	return u.getPeakBytes() <= u.getShare(maxPeakLevel) &&
		(byteCount <= replacedBytes || u.getRetainedBytes()+u.ReservedBytes-replacedBytes <= u.getShare(retainedLevel))
}

// canHoldInherited lets the entries that a leader admitted under a former, higher limit exceed the current one, as
// stored data does until it is uploaded. They commit only all together, and no upload can commit before them.
func (u *Usage) canHoldInherited(byteCount int64) bool {
	// Under a constant limit, leaders keep their entries within this share.
	hasLimitFallen := u.UnappliedBytes > u.Limit/tailDivisor
	canFreeSpace := u.TableBytes+u.ReleasedBytes+u.ReservedBytes+u.GetFreeableWALBytes() > u.getShare(margin)
	return hasLimitFallen && !canFreeSpace && u.GetState() != OutOfSpace &&
		u.getPeakBytes()+admittedCopyCount*byteCount <= u.Capacity
}

// fitsBallast lets inherited entries use the ballast once another process has filled the file system. That process may
// also take whatever the node frees, and their range serves no read until they commit.
func (u *Usage) fitsBallast(byteCount int64) bool {
	isFileSystemFull := u.GetState() == OutOfSpace || u.Capacity > 0 && u.getTotalBytes() > u.Capacity
	return isFileSystemFull && u.UnappliedBytes+u.AdmittedBytes+byteCount <= u.SpareBallastBytes
}
