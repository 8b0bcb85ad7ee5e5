# The budget for range deletions omitted small maps and the copies in a checkpoint

**Found by** a model-run check of the [first fix](long-deletion-bounds.md), and by reading it.

**How it showed.** In a bucket outage, 1,009 deletions of 4,096-byte prefixes took nodes to 125 to 177 MiB of anonymous memory, with `--memory-limit 128MiB`.
In a simulated cluster, one deletion in each of many ranges passed the budget without a refusal or a rewrite.

**Causes.**
- A checkpoint encodes a whole map, and the encoder, the store and the log hold about ten copies of that at once. The budget counted one.
- The budget omitted maps that were not due for a rewrite. Each can have 0.6% of its tables' bytes, which together is more than the memory of a node with much cold data.
- A leader counted each unapplied batch of puts as a deletion, and so refused deletions early.

**Fix.** Encoded maps may take 1/64 of the memory. The budget counts every map that the node can rewrite, and the largest become due once those exceed half of it, so each refusal has a rewrite to come.
A follower's cold maps that are not due count on their leader. The leader sums the bytes of the deletions that it has proposed.

**Rejected.** A fixed share for each range: with thousands of replicas, it would rewrite a range after every few deletions while most of the budget is free.

**Cost.** In an outage, deletions with long bounds are refused up to four times sooner. A node whose maps exceed half of the budget rewrites tables earlier. Peaks in the same test are 102 to 109 MiB.

**Tests.** `TestLongRangeDeletionsStayWithinMemoryLimit` in test, `TestDeletionMapsOfManyRangesShareTheBudget` in internal/server/node and `TestOnlyProposedDeletionsTakeRoomInTheMap` in internal/replication/replica.
