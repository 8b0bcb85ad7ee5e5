# A disk that was rolled back across a merge's freeze made its node panic at every start

**Found by** a model-run check of the core, on real processes.

**How it showed.** All nodes were killed between the append of `CommitMerge` and its apply. A follower rebooted on a copy from 89 ms earlier, was confirmed, received the entry and panicked, at four starts of four.
It never retired, and `status` said only that it was down. No data was lost.

**Cause.** Before `CommitMerge`, each node reports that its right replica is frozen and flushed. Floors cover votes and entries, but no log records that report, and no peer had saved the later position.
The apply then met a right replica that was not frozen, which it treated as impossible.

**Fix.** A missing, unfrozen or unflushed right replica at `CommitMerge` is proof of a rollback, and retires the node. The usual steps keep its files until the ranges have a majority without it.

**Rejected.** Waiting for the right replica to catch up: the other nodes destroy theirs at the merge. Asking for a snapshot: that adds a state to the merge for a disk that is known to be old.

**Same mistake elsewhere.** The other changes that only checkpoints hold are an installed snapshot and the floors themselves. Both are covered by the floors of the next boot.

**Cost.** None.

**Test.** `TestRollbackOfFreezeRetiresNode` in internal/server/node.
