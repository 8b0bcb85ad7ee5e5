# Moves to full disks dropped the last hot copies of a lost object

**Found by** a model-run test, on real processes.

**How it showed.** The bucket lost a range's objects. Its replicas then moved to three nodes without room for the uploaded tables. Every move succeeded, and the keys were unreadable for ever.

**Cause.** A snapshot or backfill that lacks room leaves out the uploaded tables. With the removal of the source that is an eviction, but [its check](eviction-drops-last-copies.md) did not run.

**Fix.** The receiver makes the check of an eviction for the tables that it leaves out, and has a damaged one rebuilt from the other members. Until then a learner refuses the snapshot, and a cold replica stays cold. A voter's snapshot needs no check, since it removes no other member.

**What a second check found.** One move lost the keys if the other replicas had already evicted them, and a bucket latency of 1.5 s skipped the check. Before the voters are swapped, each live outgoing one now checks the objects of which no remaining member has copies. Both checks wait as long as the bucket works.

**Rejected.** A check at the source's removal: a removed replica cannot rebuild. Checking all its tables would read the range's hot data in every move.

**What a third check found.** A latency of 3 s counted as an outage, in which a decommission dropped the copies of 12 ranges unchecked. The outgoing voter's check now waits in an outage too, so such a move does; the repair of a dead node does not.
After an import over deleted keys no copies were recognized, since the check used `HasHotCopies` instead of `CanBeRebuilt`. `TestMoveAfterImportRebuildsLostObject` covers that. A lost table that cannot be rebuilt now blocks the move of its last copies.

A silent outgoing voter, and one with a part of a table, are [another bug](removed-replica-deletes-last-copies.md).

**Cost.** Each move makes a few more calls, and first reads from the bucket the tables whose last copies it drops. It waits for an operator if only unverified copies could rebuild one, or if the bucket was replaced by an earlier copy.

**Tests.** `TestMovesToSmallDisksKeepLastCopiesOfLostObject` and `TestMoveOfLastHolderRebuildsLostObject`.
