# A witness removed a merged range without exporting its lost writes

**How it showed.** After an [undetected rollback](rollback-without-witness.md), the absent witness's replicas were replaced, and the range was merged into its left neighbour. The returning witness removed the last copy of the lost writes.

**Cause.** A removal compares the log with that of the range's leader, and a merged range has none.

**Fix.** Such a replica is exported before a removal or a snapshot destroys it, unless each other voter has verified its disk against this node's record in this boot. The cost is an unneeded export if a former voter is down or removed.

**Rejected.** Keeping the term starts of absorbed ranges grows the state with each merge. Exporting only while a node reports `writes_lost` races with the retirement that precedes that report.

**What remains.** A witness that crashed within 200 ms of the copy has no later record, so it exports nothing.

**Tests.** `TestWitnessExportsLostWritesOfMergedRange` and `TestMergedRangeIsNotExportedWithoutRollback` in internal/server/node.
