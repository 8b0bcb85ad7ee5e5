# Eviction dropped the last copies of damaged objects

**Found by** model-run tests, on real processes.

**How it showed.** With all hot copies present, keys were lost after a flipped bit and any eviction, or after a lost object and disk pressure. Once one input of a compacted table was evicted, eviction by age dropped the others unchecked, even in an outage.

**Cause.** The guard checked only an object's size, only for tables that could still be rebuilt, and not at all under disk pressure, which is the normal state of a full cluster.

**Fix.** Every eviction looks up each object that may share writes with its tables, and reads the tables that it could still rebuild. Under pressure it waits only until the node would refuse other work, then 1 s for a check and 30 s for a repair, and not at all if the bucket fails.

**Rejected.**
- Letting one replica read for all. They evict independently, so the last one's check would be days old.
- Reading partly evicted tables too. They cannot be rebuilt, and would be read once for each generation.
- Waiting without a bound. A full follower may need the space to learn of the repair.

**Tests.** `TestEvictionKeepsLastCopiesOfDamagedTable` and `TestEvictionByAgeKeepsCopiesOfPartlyEvictedTable`.

**Cost.** Each replica read its uploaded data from the bucket once, in extents of up to 4 MiB; under disk pressure they [now share one read](../eviction-checks.md). A lost object that cannot be rebuilt keeps its range's hot tables until disk pressure.
