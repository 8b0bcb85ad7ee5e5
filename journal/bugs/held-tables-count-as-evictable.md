# Hot tables that no eviction could drop counted as evictable

**Found by** a model-run test of the upgrade from 0.4, on real processes. It was a regression of [the fix that keeps unverified copies](increment-omits-backfilled-tables.md).

**How it showed.** With the bucket down or an object lost, writes hung for 30 s and ended as `unavailable` at half of the backlog limit, while `status` expected no refusal. A lost object that nobody could rebuild did that for ever, to all ranges, and kept `node wait-ready` from passing.

**Causes.**
- The guard held the tables, but the disk budget counted them as evictable, so the node never reached its backlog limit. The same held for all tables after the bucket was replaced by an earlier copy.
- The evictor counted them towards its target, and so evicted too little of other ranges.
- The guard held them also for an object that they could not rebuild, and their comparison could never finish.

**Fix.** The guard tells a delay from a block, which lasts until an outage ends or an operator acts. Blocked tables lower the backlog limit, and disk pressure looks for space elsewhere. In an outage the limit shows that from the start; otherwise `status` points to `verify`.
An object that the copies cannot rebuild holds them only as long as it holds verified ones, and no longer makes `node wait-ready` wait.

**Rejected.**
- Evicting in an outage, as for verified tables: an object that is damaged and not yet noticed would lose its last copies.
- Treating an impossible comparison as a difference. That would release the copies of other damaged objects of the range.
- Counting every hold of 2 s or more. The wait for an ordinary repair then ended writes with `ErrDiskLimit`.

**Cost.** In an outage, a node that has not compared its tables refuses writes earlier, by their size.

**Tests.** `TestHeldUnverifiedCopiesCountAgainstBacklogLimit`, `TestHeldUnverifiedCopiesDoNotStopOtherEvictions`, `TestWritesStopAtBacklogLimitWhileEvictionIsSuspended` and `TestLostTableWithoutCopiesBlocksNeitherUpgradeNorWrites`.
