# `recover range` forgot a manual boundary of its source

**Found by** a model-run check of the operator's commands, on real processes.

**Symptom.** After `range split`, and `recover range` before the next point, automatic merging removed the boundary.

**Cause.** The rebuilt range took `IsManualBoundary` only from the point.

**Fix.** The boundary is manual if the point or the source replica says so.

**Test.** `TestRecoveredRangeKeepsManualBoundaryOfItsSurvivor` in internal/operations/recovery.
