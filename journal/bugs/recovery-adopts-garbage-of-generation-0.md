# `recover range` still adopted objects that awaited deletion

**Found by** a model's reading of [the first fix](recovery-adopts-scheduled-garbage.md), and then by tests. It was not shown on real processes.

**Symptom.** The rebuilt range became unreadable after `gc_grace`, if the survivor's released tables came from a recovery, or if the point had a damaged table.

**Cause.** Tables of generation 0 were exempt from the check, and every recovery produces those. With a damaged point, an older survivor's objects were used as long as they existed.

**Fix.** The check no longer reads the table's generation. Only a recovery after the point can add an old object, and it raises the range's last deletion number or its epoch. Without either, an old object that the point lacks is released.
If the chosen manifest still names such an object, because of a damaged point or an unapplied span recovery, the extraction copies it under the current epoch.

**Rejected.** A refusal would be permanent if the cycle has ended without its deletions. Copying without the check would copy all data of a span recovery that follows the point.

**Wrong guess.** A rebuilt range seemed to need a comparison of generations, but the removal of the lost nodes always issues an epoch.

**Cost.** In those two cases the command copies whole objects, also those that an older point keeps.

**Tests.** `TestRecoveredRangeNamesNoReleasedObjectOfSpanRecovery` and `TestRecoveredRangeNamesNoReleasedObjectInsteadOfDamagedOne` in internal/operations/recovery. `TestSpanRecoveryAfterThePointSurvivesTwoRangeRecoveries` checks that a later survivor still counts as later.
