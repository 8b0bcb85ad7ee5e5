# A lost split gave two ranges one ID

**Found by** a model-run check of the witnesses' conflict detection, on real processes.

**How it showed.** A node served from an old copy, and the lost entries included a split. The next split got the same ID. Once the witness returned, writes that had followed the rollback read as missing.

**Cause.** The allocator was rolled back too. Every child starts at the same position, so two ranges with different spans formed one Raft group, with equal terms and no conflict to detect.

**First fix.** While a node is down, an allocation skips a [random number](rebuild-reuses-range-ids.md) of IDs. [A second attempt](repair-of-system-range-reuses-range-id.md) widened that.
No allocator can exclude the rest: after an undetected rollback, its inputs equal those of the lost allocation. The witness also kept the lost child, which blocked the snapshots of the real ranges.

**Fix, in cluster version 4.** Three things were wrong, and each has its own part.

| Problem | Fix |
|---|---|
| Two groups with one range ID exchanged messages | The split draws a 31-bit group ID. Messages and snapshots of another group are refused. |
| Nothing linked the child to the conflict in its parent | The child stores the positions of its last eight ancestral splits. A conflict exports each descendant, and replaces it by a replica without data. A tombstone would have blocked the real range with that ID. |
| The lost routes spread to every directory, where the higher epoch wins | The witness has the serving ranges raise their epochs above the lost ones, and stores that request until they have. Meanwhile a route alone no longer removes a replica that is not frozen: the leader of its first key must agree. |

**Rejected.**
- A different initial term for each child: the lost child could win the election.
- Random 64-bit range IDs need no format, but operators type these IDs, and each WAL record would grow.
- A group ID only in the messages that are not compact: both children lead the same first term, whose appends are compact.
- Discarding a child because another range serves its first key: once the restored node retires, that range needs the witness for its majority.
- Letting a leader raise its epoch whenever a directory hides it: the old majority of a rebuilt range would then displace the new one.

**Cost.** Four bytes and two comparisons for each message of a range that a split created.

**Remaining.** The rolled-back writes are [a limit of the fault model](rollback-without-witness.md). A split of cluster version 3 has no lineage, so the random gap stays.

**Tests.** `TestLostSplitIsExportedAndHidesNoLaterWrite` in internal/server/node has ten scenarios, including a reused ID and a crash of the witness.
