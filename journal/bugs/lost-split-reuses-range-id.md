# A lost split gave two ranges one ID

**Found by** a model-run check of the witnesses' conflict detection, on real processes.

**How it showed.** A node served from an old copy, and the lost entries included a split. The next split got the same ID. Once the witness returned, writes that had followed the rollback read as missing.

**Cause.** The allocator was rolled back too. Every child starts at the same position, so two ranges with different spans formed one Raft group, with equal terms and no conflict to detect.

**Fix.** While a member of the system range is down, an allocation skips a [random number](rebuild-reuses-range-ids.md) of IDs. Such a rollback serves only while its witness is down, so the IDs differ except by chance.

**Still open.** The witness keeps the lost child, which overlaps the real ranges and is not exported. Once the restored node has retired, those keys have no majority until `recover range`.
A repair needs proof that the child descends from the conflicting entries, which no replica stores. Later allocations can also reach the lost ID while that child remains.

**Rejected.** A different initial term for each child: the lost child could win the election. An identity of the group in each message would be exact, but changes the protocol.

**A second attempt** removed [a reuse that needed no chance](repair-of-system-range-reuses-range-id.md). No allocator can exclude the rest: after an undetected rollback, its disks, memory and bucket equal those of the lost allocation, and a restored clock can too.
So only a random number separates the two. An exact fix needs the group's identity in replicated state and in every Raft message, including the compact ones. That raises the `Cluster` and `Peer` versions, and was not tried.

**Cost.** Range IDs have gaps after an outage.

**Tests.** `TestLostSplitHidesNoLaterWrite` and `TestKnownIssueLostSplitStopsRightHalf` in internal/node.
