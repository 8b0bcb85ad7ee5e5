# Each child's snapshot copied all of its parent's tables

Found by a model-run check of ranges.

**Symptom.** After 64 MiB were split into 48 ranges, balancing sent over 2 GiB, and gets failed meanwhile.

**Cause.** A split only clips references, and a snapshot copies whole tables.

**Fix.** Before a snapshot, the leader rewrites the tables of which it references only a part, as a hot compaction. Later offers reuse the result.

**Rejected.** Clipping in memory would hold up to a range for each snapshot, and repeat the work for each refused offer.

**Cost.** The leader writes the child's share once. Without optional disk space, or for overflow tables, it still sends whole tables.

**Test.** `TestMovesAfterASplitCopyEachKeyOnce`.
