# The child of a replayed split got no floor after it had left both witnesses

**Found by** a model-run check of the floors, on real processes behind proxies. The release `f6a8410` has it too.

**How it showed.** During a bucket outage, R's disk was copied and R applied a split. The child moved from A and B to D and E. E crashed, and D and R acknowledged a put and crashed. R rebooted from the copy, applied the split again and voted for E. A get returned the old value.

**Cause.** A and B had only tombstones of the child, which count for a range that the node or an answer has. The split passed on the parent's confirmation, and a floor only if the parent's was unknown.

**Fix.** Until the survey after a reboot ends, a split checks the kept answers. If they are insufficient for the child and one has its tombstone, the child's floor is unknown.
So it is if the parent's floor is from an earlier boot and a voter has not answered again. For that, a parent keeps any floor until it has applied the commands in its log.

**Rejected.** A floor for every tombstone in an answer: most belong to ranges that never reach the node, so those floors would never end.

**Cost.** Such a child votes only after its new voters have answered or elected a leader. None in format.

**Tests.** `TestReplayedSplitWhoseChildHasMovedLosesNoWrite` in internal/server/node fails without the fix, and the rerun on real processes passed.
Delayed requests did not make a split precede the answers of a later boot, so only `TestChildMayHaveMovedIfRestartDiscardedAnswers` in internal/replication/multiraft covers that order.
