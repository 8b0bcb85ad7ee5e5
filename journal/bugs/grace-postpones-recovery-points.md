# No recovery point was stored while a cycle waited for `gc_grace`

**Found by** a model-run check of recovery.

**How it showed.** With `gc_interval=2s` and the default grace of 10 minutes, one compaction stopped all points. After the loss of all disks, writes of 60 s were gone, against a bound of 4 s.

**Cause.** The loop that starts cycles also slept for the grace.

**Fix.** Each cycle hands its new garbage to a task of its own. A set of scheduled names keeps later cycles, which find the same garbage, from holding and deleting it again.

**The same mistake elsewhere.**
- The selection of objects to purge, which may walk all manifests for ten minutes, has its own task too.
- A cycle that failed after issuing its epoch was not repeated for a whole `gc_interval`. It is repeated after 5 s, and the delay doubles, since each attempt uses up an epoch.
- A point had the time of its cycle's start, although its walk can follow minutes later, so the last point "before" a wrong deletion could hold it. It has the time of the walk's end.

**Rejected.** Listing the bucket on another task as well: the next cycles would drop the points that its comparison must read, and it would then keep all garbage.

**Cost.** The system leader holds the names of the garbage of one grace period.

**Tests.** `TestPointsAreStoredDuringGrace`, `TestCycleWithoutPointIsRepeatedSoon` and `TestPointTimeFollowsTheChangesThatItHolds` in internal/tiering/gc.
