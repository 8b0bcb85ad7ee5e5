# `recover range` took the shorter of two logs

**Found by** a model-run check of recovery, on real processes with five replicas.

**Symptom.** One survivor held a split and 24 later puts without their commit index. The other had applied the split and 5 puts. `recover range` exited with 0, and 19 acknowledged puts were lost.

**Cause.** `compareData` ranked the epoch of the applied descriptor above the end of the log.

**Fix.** Between replicas of one range that are at most one split or merge apart, the log decides. Doing so at any distance was rejected: after a split and a merge, the applied replica has the writes of the temporary right half, which are in no entry of the log. The entry of a second change carries the commit index of the first.

**Test.** `TestSourceHasTheLongestLogAcrossOneSplitOrMerge` in internal/operations/recovery.
