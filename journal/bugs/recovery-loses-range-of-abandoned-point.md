# `recover range` emptied a range that an abandoned point held

Found by a model-run check of the record of abandoned points.

**Symptom.** After a return to snapshots whose points had all been dropped, the system range's majority and all replicas of a range were lost before the next cycle. `recover range` lost 30 of 30 keys, and the next cycle deleted the point that held them.

**Cause.** The listing hides abandoned points, and the command took "no listed point" for "no point".

**Fix.** Before it changes anything, the command looks for an ignored point that holds a span which would become empty. It then refuses, and says how to use the point or to give up the keys.

**Rejected.** Using the point unasked would bring back abandoned writes. Storing a point right after the return deletes the abandoned ones, although the new one may lack a silent range or name collected objects that `verify` has not yet reported.

**Limits.** While the system range survives, only `recover cluster` can use an abandoned point.

**Cost.** A manual step in that state, and a few bucket reads when a span has neither a replica nor a point.

**Tests.** `TestRangeRecoveryRefusesToLoseKeysOfAnAbandonedPoint`, `TestRangeRecoveryRefusesUntilIgnoredSummariesAreDeleted` and `TestClusterRecoveryUsesThePointThatRangeRecoveryRefuses` in `internal/operations/recovery`.
