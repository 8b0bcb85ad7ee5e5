# Many connections and kinds of request together exceeded `--memory-limit` (fixed)

**Found by** reading, and shown by a model-run test: 948 MiB at a limit of 256.

**Cause.** The streams of Go clients and unary reads had no bound across connections, and the shares of the other interfaces added up to more than the limit.
gRPC kept each call that was refused for its credentials or cluster until its deadline. Caches ignored a lowered cgroup limit.

**Fix, cost and wrong guesses.** See [the budget](../memory-budget.md). It also covers 1,000 busy Redis connections at 128 MiB, which peak at 106 to 114 MiB instead of 151.

**Tests.** `TestAllKindsOfRequestStayWithinMemoryLimit`, `TestBusyRedisConnectionsStayWithinMinimumMemoryLimit`, and those of `memorybudget` and of `internal/server/memory_budget_test.go`.
