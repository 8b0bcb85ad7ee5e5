# `recover range` undid a `recover span` that its source had missed

**Found by** reading the code for mistakes like [this one](stale-survivor-revives-deleted-span.md), and then by a test.

**Symptom.** A node stopped with hot writes. `recover span` removed them, and a point was stored. Rebuilt from that node, the range had those writes again.
If the node held an unapplied range deletion from before the `recover span`, the recovered keys were deleted instead.

**Cause.** The deletion that `RecoverSpan` records is pruned at once, since no table precedes it. The log tail's deletions were repeated on the point's manifest, whatever had followed them.

**Fix.** The point's `RecoveredSpans`, which is never pruned, hides the survivor's earlier writes, and protects those keys from the earlier entries of its tail.

**Tests.** `TestMissedSpanRecoveryHidesWritesOfStaleSurvivor`, `TestCompactedSpanRecoveryHidesWritesOfStaleSurvivor` and `TestLaterSpanRecoveryOutlastsUnappliedDeletion` in internal/operations/recovery.
