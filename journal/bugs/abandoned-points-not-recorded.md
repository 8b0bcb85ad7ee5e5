# `recover range` and `recover cluster` took the point of an abandoned history

Found by a model-run check of the fixes to recovery.

**Symptom.** Disks were lost between a return to snapshots and the next cycle. All 30 keys got the abandoned values: with `recover cluster`, and with `recover range` if no survivor had a system replica or the abandoned history had rebuilt that range.

**Cause.** Nothing durable recorded the return. `recover range` inferred it from ownership tokens, which often prove nothing, and `recover cluster` did not try.

**Fix.** A takeover that finds no owner record stores the names of all points that its state does not keep, before its first token. The listing of points omits them. The comparison of tokens is gone.

**Rejected.** Deleting those points at once would leave nothing if the abandoned history has dropped all earlier ones, and would prevent a return to later snapshots.

**Limits.** If all disks are lost before that takeover, about 6 s after the start, `recover cluster` [needs `--point`](all-disks-lost-during-snapshot-return.md).

**Cost.** One object, one skipped GC epoch, and a HEAD for each cluster in a listing of points.

**Tests.** `TestAbandonedPointIsIgnoredWithoutASystemReplica` and `TestClusterRecoveryIgnoresAbandonedPoints` in `internal/operations/recovery`.
