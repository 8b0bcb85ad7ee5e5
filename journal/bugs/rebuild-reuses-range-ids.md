# Random gaps exhausted the range IDs that a rebuild skips

**Found by** reading the [fix of reused range IDs](lost-split-reuses-range-id.md). It was not shown on real processes.

**Symptom.** After about 480 allocations while a member of the system range was down, a system range that `recover range` rebuilt from that member could issue IDs of the lost history.

**Cause.** The rebuild skipped 1,000,000 IDs, and each of those allocations took a gap of up to 4,096.

**Fix.** The rebuild skips 10^12 IDs, which covers over 900,000 of the largest allocations. It is computed by the command and not by a log entry, so no format changes.
That leaves room for gaps of up to 524,288. Two blocks of 64 IDs after a rollback then overlap with a chance of about 1 in 4,100, instead of 1 in 32.

**Cost.** Range IDs have 13 digits after such a rebuild.

**Test.** `TestRebuildSkipsTheRangeIDsOfALongOutage` in internal/cluster/control.
