# Five waiting batches made a node refuse every gRPC write above 4 KiB

Found by a model-run check of the servers, as a regression of the [write budget](grpc-writes-exceed-memory-limit.md).

**Symptom.** With the bucket down and a limit of 256 MiB, five batches of 8 MB each waited for one cold key. All 99 puts of 5 KiB from another client to another range got `ABORTED`.

**Cause.** A call holds its message until it ends, and only the node's sum decided a refusal.

**Fix.** A write that finds the budget full may use a reserve of the same size. A connection gets at most a sixteenth of what is free there, so a few cannot exhaust it, and the smallest writes are refused last. The same puts all succeed.

**Rejected.** Releasing the finished writes of a batch does not help if all wait, as without a quorum. A fixed share for each connection is exhausted by a fixed number of them.

**Limit.** While the budget is full, writes above 1/128 of the memory limit are still refused, and so are bursts above the budget. Without refusals, such loads took five times the limit.

**Cost.** Many connections can hold a quarter of the memory limit instead of an eighth. Each DATA frame of a write takes a mutex of the node.

**Test.** `TestWaitingWritesDoNotBlockSmallerOnes`.
