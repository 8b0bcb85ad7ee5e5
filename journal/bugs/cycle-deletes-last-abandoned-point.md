# A cycle deleted the abandoned point that held a lost range

**Found by** a model-run check of returns to snapshots.

**How it showed.** The abandoned history had dropped all points of the snapshots, and after the return a range lost all its replicas before the first cycle. `recover range` refused to empty it.
The next automatic cycle then deleted the abandoned point, and the range's keys with it.

**Cause.** `publishPoint` stored a point with a gap for the lost range, and `DeleteDropped` then removed the abandoned summaries.

**Fix.** A cycle whose point lacks a span keeps every ignored point that holds it, and counts that point as a reference. `recover range` uses the same list for its refusal.
The list includes all published points, so it does not depend on `abandoned-points`, which the operator may have deleted.

**The same mistake elsewhere.** `recover cluster` took the point with the gap, and the successor would have deleted the abandoned one. Without `--point` it now refuses too.

**Rejected.** Failing the cycle would leave the other ranges without a point. Copying the abandoned manifest into the new point would revive abandoned writes unasked, and name objects of epochs that a successor does not adopt.

**Cost.** The abandoned points and their objects stay until the range answers or is given up. A cycle whose point lacks a span reads the ignored summaries.

**Tests.** `TestCyclesKeepLastAbandonedPoint` and `TestCycleDeletesAbandonedPointOnceItsRangeAnswers` in internal/operations/recovery.
