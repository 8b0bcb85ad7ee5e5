# Splits took a small follower above its disk limit

**Found by** a model-run test of [an earlier fix](../disk-limit.md#splits-at-the-limit), which protected only the leader.

**How it showed.** About 2,500 splits took a follower with a limit of 3 MiB above it.

**Cause.** Commands and snapshots without tables need no admission, but each split, and each new replica, adds a checkpoint.

**Fix.** A node reports in its heartbeats that it lacks range space if its checkpoints take 2% of its limit, and their possible growth would take it to 92%. Then:

- A leader refuses a split while a live member reports that, with `ErrDiskLimit` and the node's ID.
- The node stores no committed split that it has missed, and refuses the snapshot of a new replica. `status` reports `replicas_out_of_space`.

A minority that is full of other data still blocks no split, since it has fewer checkpoints, or its file system is full. Nodes of 0.4 ignore the report and never send it.

**Wrong guesses.** The state `Full` is no criterion: the checkpoint files swing between one and 2.25 times their live data, so splits would resume after each compaction. A first formula without the logs' open segments still exceeded the limit by 8%.

**Still open.** If a majority needs the node, it accepts those snapshots (`TestKnownIssueNeededFollowerExceedsLimitWithMissedSplits`). It must either exceed its limit or stop the ranges, since a start cannot wait for checkpoints in the bucket.

**Cost.** Such a node blocks the splits of its ranges until it has space or is down. The follower of the test stops them at 761 ranges and 63% of its limit, since segments of 256 KiB are half of that disk.

**Tests.** `TestSplitsStayWithinLimitOfSmallFollower` and `TestMissedSplitsStayWithinLimitOfSmallFollower` in internal/server/node.
