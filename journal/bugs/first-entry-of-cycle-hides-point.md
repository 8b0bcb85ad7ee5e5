# A survivor with only a cycle's first entry counted as current

**Found by** a model-run check of [the wait for slow uploads](slow-upload-omits-range-deletion.md), on real processes.

**Symptom.** A node stopped while a cycle awaited an upload. `recover range` from it exited with 0, and dropped the later writes and range deletions that the point held.

**Cause.** Such a cycle advances the epoch twice, and the point has the second state. An equal epoch made the survivor current unless a compaction had released one of its objects.

**Fix.** The survivor is also older if the point has a later uploaded generation, range deletion or expiry. A log position in the point was rejected: it is not comparable across splits and merges, and stored points lack it.

**Test.** `TestSurvivorWithOnlyFirstEntryOfCycleIsOlderThanPoint` in internal/operations/recovery.
