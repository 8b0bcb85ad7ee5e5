# A cycle deletes the abandoned point that holds a lost range (open)

**Found by** a model-run check of returns to snapshots.

**How it shows.** The abandoned history has dropped all points of the snapshots, and after the return a range loses all its replicas before the first cycle. `recover range` refuses to empty it.
The next automatic cycle then deletes the abandoned point, and the range's keys with it.

**Cause.** `publishPoint` stores a point with a gap for the lost range, and `DeleteDropped` then removes the abandoned summaries.

**So far.** The refusal and the manual say to set `gc_paused`, which is no fix.

**To try.** Keep abandoned points, and their objects, while the new point has a gap that they cover.

**Test.** `TestKnownIssueCycleDeletesLastAbandonedPoint` in internal/recovery.
