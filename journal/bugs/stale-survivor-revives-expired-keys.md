# With a damaged table, `recover range` revived expired and deleted keys

**Found by** reading the code for mistakes like [this one](stale-survivor-revives-deleted-span.md), and then by a test.

**Symptom.** A node missed an expiry, a range deletion or a `recover span`. A later point had a damaged table with hot copies on that node. Rebuilt from it, the range had the removed keys again.

**Cause.** To replace the table, the recovery builds on the survivor's own manifest and hot tier, and took nothing from the point. A point also had no record of what had expired.

**Fix.** Points store `GenerationFloors`, in a field that earlier releases ignore. The point's deletions, recovered spans and floors are applied to the survivor's tables and hot writes.
A floor counts only where no table of the point has an older generation, since floors of cluster version 2 also cover live tables.
Floors that are derived from the manifest alone would work for older points too. They were rejected: a wrong `OldestGeneration` would then discard the last copy of a key.

**Limit.** A point of an earlier release has no floors. The first cycle after the upgrade stores one that has.

**Tests.** `TestMissedExpiryHidesWritesOfStaleSurvivor` and `TestMissedDeletionHidesTablesOfStaleSurvivor` in internal/operations/recovery.
