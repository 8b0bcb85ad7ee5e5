package lastcopy

// Cause says why uploaded tables are to be released.
type Cause uint8

// The values of Cause.
const (
	// CauseAge also covers a move, and a removed copy on a disk with free space.
	CauseAge Cause = iota
	// CauseRequest also covers corrupt hot tables.
	CauseRequest
	CauseDiskPressure
	// CauseUrgent is disk pressure that would delay other work if it lasted.
	CauseUrgent
)

// IsDiskPressure reports whether the release is needed to free disk space.
func (c Cause) IsDiskPressure() bool { return c >= CauseDiskPressure }

// Verdict says whether uploaded tables may be released.
type Verdict uint8

// The values of Verdict, in order of severity.
const (
	VerdictAllowed Verdict = iota
	// VerdictNeedsCopy lets the tables leave a replica once a removed copy holds those of the damaged objects.
	VerdictNeedsCopy
	// VerdictDelayed waits for a check or a repair.
	VerdictDelayed
	// VerdictBlocked waits for the end of an outage, or for an operator.
	VerdictBlocked
)

// BucketState is what a node knows of the bucket as a whole.
type BucketState struct {
	IsUnavailable bool
	// IsSuspended is set while the bucket may be another one than the cluster's.
	IsSuspended bool
	// WasRecentlySuspended is set for some minutes after that, in which objects may be missing.
	WasRecentlySuspended bool
	// HasConflict is set while a witness does not find this node's uploads, and HasSeenConflict from then on.
	HasConflict, HasSeenConflict bool
	// IsCompared is set once the witnesses have confirmed that they use the same bucket.
	IsCompared bool
	// IsExpiring is set while a lifecycle rule will delete live objects.
	IsExpiring bool
}

func (b BucketState) isRoutinePressure(cause Cause) bool {
	return cause.IsDiskPressure() && !b.WasRecentlySuspended
}

// SkipsChecks reports whether tables are released without a request to the bucket, since writes must continue in an
// outage (P5).
func (b BucketState) SkipsChecks(cause Cause) bool {
	return b.isRoutinePressure(cause) && (b.IsUnavailable || b.HasConflict)
}

// TableState is the result of the check of a cold table.
type TableState uint8

// The values of TableState.
const (
	// TableUnchecked means that the bucket has not told whether the object exists.
	TableUnchecked TableState = iota
	// TableBeingRead and TableReadFailed mean that the object exists, and its content is unknown.
	TableBeingRead
	TableReadFailed
	TableIntact
	// TableDamaged means that the object is missing or truncated, or the table is corrupt.
	TableDamaged
)

// TableEvidence is what a node knows of a cold table of which the released tables hold writes.
type TableEvidence struct {
	State TableState
	// IsRebuildable is set if the hot tables hold all of its writes.
	IsRebuildable bool
	// WasDamaged is set if an earlier check, a rebuild or a collection cycle has found it damaged.
	WasDamaged bool
	// IsRepairOverdue is set if the damage has been known for repairTimeout.
	IsRepairOverdue bool
	// MayBeLost is set if the last collection cycle has found lost objects that it does not name.
	MayBeLost bool
}

// isDamaged holds until a check has found the table intact, so that an outage does not erase the knowledge.
func (t TableEvidence) isDamaged() bool {
	return t.State == TableDamaged || (t.WasDamaged && t.State != TableIntact)
}

// Release is the input of JudgeRelease.
type Release struct {
	Cause  Cause
	Bucket BucketState
	// AwaitsComparison is set if the hot tables are from release 0.4, so that only an operator can have an object
	// rebuilt from them.
	AwaitsComparison bool
	Tables           []TableEvidence
}

// JudgeRelease alone decides whether uploaded tables may leave a node's disk: by an eviction, with a move, or as a
// removed copy. It never allows that for a table that is known to be damaged (I15).
func JudgeRelease(release Release) Verdict {
	bucket := release.Bucket
	switch {
	case bucket.IsSuspended, bucket.IsExpiring:
		return VerdictBlocked
	case bucket.HasConflict && !bucket.isRoutinePressure(release.Cause):
		// An upload may have gone to a copy of the bucket while the objecting witness was silent.
		// A check would find it there.
		return VerdictBlocked
	case release.AwaitsComparison && bucket.SkipsChecks(release.Cause):
		return VerdictBlocked
	}
	verdict := VerdictAllowed
	for _, table := range release.Tables {
		verdict = max(verdict, release.judgeTable(table))
	}
	return verdict
}

func (r *Release) judgeTable(table TableEvidence) Verdict {
	// No automatic repair uses such tables, so neither a timeout nor a removed copy may take them from the replica.
	needsOperator := r.AwaitsComparison && table.IsRebuildable && r.Cause.IsDiskPressure()
	switch {
	case table.isDamaged() && needsOperator:
		return VerdictBlocked
	case table.isDamaged():
		return r.judgeDamagedTable(table)
	case r.Cause == CauseAge && !r.Bucket.IsCompared:
		// An earlier process may have uploaded the object to a copy of the bucket.
		return VerdictDelayed
	case table.State == TableIntact:
		return VerdictAllowed
	case needsOperator:
		return VerdictDelayed
	case table.State == TableBeingRead:
		return allowIf(r.Cause == CauseUrgent)
	case table.State == TableReadFailed:
		return allowIf(r.Cause != CauseAge)
	}
	return r.judgeUncheckedTable(table)
}

func (r *Release) judgeDamagedTable(table TableEvidence) Verdict {
	switch {
	case !r.Cause.IsDiskPressure(), !table.IsRepairOverdue:
		return VerdictDelayed
	case r.Cause == CauseUrgent && r.Bucket.isRoutinePressure(r.Cause):
		// Only the oldest table of a replica can be evicted (I2), so this one would keep all later ones on the disk.
		return VerdictNeedsCopy
	}
	// The keys stay readable for as long as other replicas can free space.
	return VerdictBlocked
}

func (r *Release) judgeUncheckedTable(table TableEvidence) Verdict {
	switch {
	case table.MayBeLost && r.Bucket.SkipsChecks(r.Cause):
		return VerdictBlocked
	case table.MayBeLost:
		return VerdictDelayed
	case r.Bucket.SkipsChecks(r.Cause):
		return VerdictAllowed
	case r.Bucket.HasSeenConflict && !r.Bucket.isRoutinePressure(r.Cause):
		return VerdictDelayed
	}
	return allowIf(r.Cause == CauseRequest || r.Cause == CauseUrgent)
}

func allowIf(isAllowed bool) Verdict {
	if isAllowed {
		return VerdictAllowed
	}
	return VerdictDelayed
}
