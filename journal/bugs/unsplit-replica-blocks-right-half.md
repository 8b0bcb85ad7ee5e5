# A replica that missed a split blocks the right half while the left has no majority (open)

**Found by** a model-run test of [detached copies](needed-snapshot-replaces-last-copy.md).

**How it shows.** A node misses a split, and the right half then moves one of its other replicas. The left half loses both other voters, and the right half needs this node for its majority.
The right half accepts no write until the left has a leader, or `recover range` rebuilds the left. No data is lost.

**Cause.** The right half's snapshot overlaps the unsplit replica, which is still a voter of the left half. Only that half's leader can narrow or remove it.

**Designed, not built.** Detaching a copy and emptying the replica. It must keep its term and vote, and needs a floor at its log's end: it may hold the only record of a change of members that an older voter lacks.
The existing floors would not do, since a peer's evidence or `node confirm-disk` can lower them. The range could then get two leaders.

**Test.** `TestKnownIssueUnsplitReplicaBlocksRightHalf` in internal/operations/recovery.
