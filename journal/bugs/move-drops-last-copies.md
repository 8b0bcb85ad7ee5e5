# Moves to full disks dropped the last hot copies of a lost object

**Found by** a model-run test, on real processes.

**How it showed.** The bucket lost a range's objects. Its replicas then moved to three nodes without room for the uploaded tables. Every move succeeded, and the keys were unreadable for ever.

**Cause.** A snapshot or backfill that lacks room leaves out the uploaded tables. With the removal of the source that is an eviction, but [its check](eviction-drops-last-copies.md) did not run.

**Fix.** The receiver makes the check of a requested eviction for the tables that it leaves out, and has a damaged one rebuilt from the other members. Until then a learner refuses the snapshot, and a cold replica stays cold. A voter's snapshot needs no check, since it removes no other member.

**Rejected.** A check at the source's removal: it would read the range's hot data in every move, and a removed replica cannot rebuild.

**What stays.** While the bucket fails, the move proceeds unchecked, as an eviction by disk pressure does.

**Cost.** Such a move first reads the omitted tables from the bucket. It waits for an operator if only unverified copies could rebuild one, or if the bucket was replaced by an earlier copy.

**Test.** `TestMovesToSmallDisksKeepLastCopiesOfLostObject`.
