# A cut-off range served during a restore, and lost a write

Found by a model-run check of backups. `recover cluster` had the same fault, which a test confirmed.

**Symptom.** A range with its majority on nodes that could not reach the system range answered "not found" and acknowledged a put during the restore, which then replaced the put.

**Cause.** The refusal rested on each node's copy of the system state, and the command did not wait for nodes that lacked it.

**Fix.** Each range logs a `Fence` with the restore's system version, and is checked for data after that entry. Writes are then refused at apply, and reads against the applied state.
A leader whose node has a later system version without a restore logs that before its next request, so no command has to reach a range to reopen it.
Both entries raise `RecoveryCount`, so a delayed load of `recover cluster` cannot follow a write.

**Rejected.** A minimum system version that leaders check before they propose. A leader accepts writes before it has applied all of its log, so one could follow the fence.

**Cost.** Two entries per range. The first request to each range after a restore waits for one commit. A restore waits for a range that cannot reach the system range.

**Tests.** `TestRestoreKeepsWriteOfCutOffRange`, `TestClusterRecoveryKeepsWriteOfCutOffRange`, and `fence_test.go` in `internal/replication/rangestate` and `internal/replication/replica`.
