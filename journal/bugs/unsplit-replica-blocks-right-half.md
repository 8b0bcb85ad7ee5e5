# A replica that missed a split blocked the right half while the left had no majority

**Found by** a model-run test of [detached copies](needed-snapshot-replaces-last-copy.md).

**How it shows.** A node misses a split, and the right half then moves one of its other replicas. The left half loses both other voters, and the right half needs this node for its majority.
The right half accepts no write until the left has a leader, or `recover range` rebuilds the left. No data is lost.

**Cause.** The right half's snapshot overlaps the unsplit replica, which is still a voter of the left half. Only that half's leader can narrow or remove it.

**Rejected.** Detaching a copy and emptying the replica. It must keep its term and vote, and needs a floor at its log's end: it may hold the only record of a change of members that an older voter lacks.
The existing floors would not do, since a peer's evidence or `node confirm-disk` can lower them. The range could then get two leaders.
The wrong guess was that the replica had to make way. Replicas share no storage by key, so only the span index forbade an overlap.

**Fix.** If the replica has no leader, and a range with a higher epoch that starts inside its span has needed the node for 3 s, the node installs that range beside it. The span index finds such an enclosing replica from the spans alone, so no record is new.

**Why it is safe.**
- No term, vote, entry or key of the enclosing replica changes, so its group's elections and `recover range` see what they saw before.
- The snapshot proves that a split has committed. A replica can lead only with that entry, and serves only after it has applied it (I7).
- An enclosing replica creates no child at a split, since the child would overlap newer data. That takes no copy from a majority (I6): either the node has the child's snapshot, or the boundary inside its span came from a later change, which follows the child's first commit.
- The dropped keys can still be a last copy (I15), so a detached copy keeps them until majorities serve them.
- The installation holds the enclosing replica's checkpoint lock, which its split needs too.

**Cost.** It needs cluster version 5, since release 0.4 stops at a split whose child has data. After an undetected rollback that erased the split, a left half that was leaderless at the installation can serve beside the lost child, as it already can beside a child that has a majority without this node.

**A bug of the first fix.** A model-run test let an enclosing replica catch up through 60 splits and 50 MiB of writes. Each dropped child's copy held the whole remaining log, which took the node to 2.4 GiB of disk and memory at limits of 512 MiB.
A copy now ends with its split, since later entries concern only the parent's keys.

**Still open.** If the node also missed the commit of a merge, its frozen right replica lies inside the offered span or has the same start. The left replica needs it to apply that merge, and the index has one replica for each start (`TestKnownIssueUnmergedReplicaBlocksRightHalf`).

**Tests.** `TestRightHalfServesBesideUnsplitReplica`, `TestCopyOfDroppedChildEndsWithItsSplit`, `TestEnclosingReplicaKeepsLastCopyOfDroppedChild` and `TestUnsplitReplicaEnclosesNoRangeBeforeFinalization` in internal/operations/recovery.
The simulator seldom meets the condition, so 600 seeds from 510000 ran on a build that encloses at every offer. All passed, with over 500 such installations and over 50 dropped children.
