# A returning node that had missed a split deleted the last copy of the child

**Found by** a model-run check of recovery.

**How it showed.** A node stopped, its range split, and a repair replaced it in the left half. Then the other two voters of the right half were lost.
The runbook started the node, which learned of its removal and deleted its unsplit replica. `recover range` then found no replica of the right half.

**Cause.** A descriptor proves something about its own span, but it was taken as a reason to destroy the whole replica.

**The same mistake elsewhere.** Three more paths lost the same keys in a directed test: the left half was merged away, the node was added to it again, or it sent the node a narrower snapshot.

**Fix.** Before a replica is removed or replaced, a leader with a majority must answer for each of its keys outside the proof or snapshot. Until then the replica stays, and recovery can read it.

The first version yielded to any offer that was marked as required. A model-run check of it lost the keys by one change of leader, since a new leader needs every member until the others have answered.
The second joined required offers that were up to 6 s apart, and another check lost the keys by four changes of leader. An offer that is not required now ends its range's series.

**Limit.** A snapshot that a range has needed for its majority for 3 s is accepted, and the node keeps a [detached copy](needed-snapshot-replaces-last-copy.md).

**Cost.** A replica that missed a split makes one call for each range that now holds its other keys. While one of those has no majority, the node cannot catch up in the others, unless they need it.

**Tests.** `TestSurvivorThatMissedSplitKeepsRightHalf` and `TestSurvivorThatMissedSplitServesLeftHalfThatNeedsIt` in internal/operations/recovery.
