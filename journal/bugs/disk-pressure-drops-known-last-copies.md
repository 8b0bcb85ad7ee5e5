# Disk pressure evicted the last hot copies of a lost object

Found by a model-run review, and shown on real processes.

**Symptom.** A compacted object was lost while part of its keys were still hot. `status` reported `objects_lost`, and ordinary writes then made 30 of 30 readable keys unreadable, without an export. The same happened to tables that cannot be rebuilt for other reasons, to those of snapshots, and at once in a bucket outage.

**Cause.** Eviction and removal decided separately. A removed copy of a damaged table was kept and exported, but urgent eviction gave the table up after 30 s, so that a full follower could catch up. In an outage it asked nothing, and it remembered no damage for more than ten minutes. A table that it could not rebuild counted as intact if its object existed, even after `verify` had found it corrupt.

**Fix.** One function decides for all releases, and never allows one for known damage. Nodes store what they know, and evict such tables into a removed copy. [The design](../last-copy-owner.md) has the options.

Reading the evictor showed a related gap: after a merge between the decision and the edit, it could drop tables of the other range that no check had seen. A decision now covers only the generations and keys that it has judged.

**Test.** `TestDiskPressureExportsLastCopiesOfDamagedTable`, `TestOutageKeepsLastCopiesOfKnownDamage`, `TestWritesAreRefusedIfLastCopiesFillTheDisk`, `TestEvictedCopyRebuildsLostObjectAfterOutage` and `TestDecisionDropsOnlyTheTablesThatItCovers`.

`TestRemovedCopyOfKnownDamageOutlastsFullDiskInOutage` ended by deleting the copy on a disk that refused every new block. That worked only while the record fitted into the checkpoint file's last block, which the damage record now fills. Its last step gives the disk 64 KiB; the check that the copy stays is unchanged.
