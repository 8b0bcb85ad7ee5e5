# `recover range` applied a `recover span` that was never committed

Found by a model-run check of the fixes to recovery.

**Symptom.** A leader appended the entry and crashed. The others aborted the recovery, deleted an unrelated prefix and stored a point. Rebuilt from the old leader, all 30 keys returned to the values of the aborted recovery.

**Cause.** The point's last deletion number counted as proof of the commit, but the unrelated deletion had taken that number.

**Fix.** A range records which spans it has recovered, with their deletion numbers, and each point holds that record. A later point that lacks the entry's span proves that the entry was replaced.

**Rejected.** The manifest's deletions are pruned after a compaction, and `recover abort` raises the recovery count too, so neither is proof.

**Cost.** A field in the range state, the entry and the point. It is never pruned, and grows by at most two spans per range for each `recover span` or `recover cluster`. Entries of cluster version 2 keep the old rule.

**Test.** `TestLaterDeletionDoesNotPassForAnUncommittedSpanRecovery` in `internal/operations/recovery`.
