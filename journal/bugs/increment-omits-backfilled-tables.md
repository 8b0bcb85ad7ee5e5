# An incremental snapshot omitted backfilled tables

**Found by** a model-run test, by reading, and shown on real processes. Millions of random writes and 23,000 seeds had missed it.

**How it showed.** A cold replica evicted writes that a stopped node had missed, got them back by its backfill, and then caught that node up. The node served 900 of 900 keys wrongly: overwritten, missing or deleted. A conditional write or the rebuild of an object made that permanent.

**Cause.** A backfill gave its tables the initial log index as `LastIndex`, as if all preceded the replica's own snapshot. The increment therefore left them out, and the receiver's list had a gap (I2).

**Fix.** They keep the index of the offer. A receiver treats the initial index in an offer of release 0.4 as unknown.

**Gaps that 0.4 has left.** `LastIndex` is not stored, so a restart ends the cause, but not a gap. Each hot record and offer now has a field that 0.4 drops. Without it, all uploaded generations are unverified: reads take them from the bucket until the replica has compared its tables with it. Snapshots, backfills, splits and merges pass the mark on. Rejected:
- Finding the gap in the metadata. It can lie inside one generation, and hot compactions and complete snapshots erase every trace of the increment.
- Comparing replicas. Snapshots and backfills pass a gap on, so all can agree.
- Evicting all uploaded tables at the upgrade. That drops the last copies of any lost object, and leaves every node cold for `hot_retention`.
- Dropping tables that differ. If 0.4 rebuilt the object from a gap, they are the right ones.

A damaged object cannot be compared, and the first version of this fix therefore hid its last copies for ever. `verify --accept-unverified-copies` now rebuilds it from unverified tables if no replica is down, all that have them agree, and a whole table's entry count matches.

**What an independent check found.** The comparison excused a missing key if any part of its cold table was evicted, so a split exposed the gap. It now decides by key, and what it cannot compare counts as evicted. Replicas that had all found a difference still rebuilt the object, so that result is now stored and passed on. An upgrade in a bucket outage went on until no replica could serve hot keys, so such a replica now avoids the leadership, and `node wait-ready` waits for its comparison.

**Why that rebuild is not automatic.** The second version made it so, and required two copies of a clipped table. That left a last copy unusable, and still answered wrongly: if every copy has one gap, and its table is lost before any comparison, only a missing key of a whole table shows the gap. Such a cluster is identical to one without a gap, so no automatic rule can serve one and refuse the other. Reads now fail, the copies stay, and the operator, who may have the object in a backup, decides. That costs an operator's step where 0.4 repaired by itself, for objects that are damaged during this one upgrade.
A model-run check found that the copies did not stay: an urgent eviction gave up on the repair after 30 s, and dropped all three. Disk pressure now evicts unverified tables only after their objects were read intact, and writes are refused instead (`TestDiskPressureKeepsUnverifiedCopies`, whose case of an outage also passes without the fix). `status` still reports the object only after a collection cycle.

**Simulator.** It checks each hot list before and after every change, from its own decoding of the tables, and a directed fault shuffles the steps above. A backfill now also follows a checkpoint, since its tables could reflect range deletions that the stored state lacked.

**Tests.** `TestIncrementIncludesBackfilledTables`, `TestGapOfEarlierReleaseGivesNoWrongAnswer`, `TestHotCopiesOfEarlierReleaseServeAfterTheirComparison`, `TestGapInPartlyEvictedTableIsNotExposedBySplit`, `TestLostObjectIsRebuiltFromLastUnverifiedCopy`, `TestUnverifiedCopiesAreNotUsedAutomatically`, `TestLostObjectIsNotRebuiltFromGapOfAllReplicas`, `TestLostObjectIsRebuiltFromUnverifiedCopiesOnlyIfTheyAgree`, and the planted bug "an increment omits backfilled tables".

**Cost.** After its upgrade, and after each snapshot from a node of 0.4, a replica reads once the cold tables that share generations with its hot ones. A rolling upgrade waits for that, and so for the bucket. After a stop of all nodes, reads of uploaded data need the bucket until then.
