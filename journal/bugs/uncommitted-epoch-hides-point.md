# An uncommitted GC epoch made a stale survivor count as current

**Found by** a model's reading of `chooseSources`, and then by a test that proposes the entry directly. It was not shown on real processes.

**Symptom.** `recover range` ignored the newest point, and returned the older values of the survivor.

**Cause.** Any epoch above the point's counted as proof that the log held the point's entry. A cycle's entry does prove that, since the leader confirms its term after the epoch is issued. A span recovery reads its epoch after that confirmation, so a leader that is paused in between can append it to a stale log.

**Fix.** An unapplied epoch counts only if the log has the point's entry, or if that entry is from an adopted cluster. Without that exception, an unapplied `recover cluster --point` would be replaced by the newest point.

**Tests.** `TestUncommittedEpochDoesNotMakeSurvivorCurrent` and `TestUnappliedClusterRecoveryFollowsAdoptedPoints` in internal/operations/recovery.
