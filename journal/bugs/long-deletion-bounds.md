# Range deletions with long bounds exceeded the memory and disk limits, and prevented snapshots

Found by model-run checks of request histories, storage and limits.

**Symptom.** After 4,600 deletions of 4,000-byte prefixes, every snapshot of the range exceeded the 64 MiB of a method request, so no replica could be repaired or moved.
In a bucket outage, such deletions took nodes to six times `--memory-limit`, and above the disk limit, where they stayed after the outage.

**Cause.** The rewrite threshold and the node's budget counted spans, at 192 bytes each, although one can hold 8 KiB. Nothing bounded one range's map, or the checkpoints that hold it.

**Fix.** Each node of `deletion.Map` sums the bytes of its spans, which now decide both. The budget also covers the disk, with 1/32 of its limit.
A leader refuses a deletion once a map has 16 MiB, and a merge that would give 24 MiB. Apply refuses nothing, so old entries replay as before.
Only a checkpoint prunes a hot map, so its growth, or a refusal, now causes one.

**Cost.** Long bounds cause rewrites up to 43 times sooner, and are refused that much sooner in an outage.

This fix was [incomplete](deletion-budget-omits-maps-and-copies.md), and deletions still [stop in an outage](range-deletions-stop-in-outage.md).

**Tests.** `TestLongDeletionBoundsAreLimitedByTheirBytes`, `TestLongDeletionBoundsOverAMemtableNeedNoBucket` and `TestMergeWaitsForTheCompactionOfLargeDeletionMaps` in internal/server/node.
