# Two `feed read` commands in one pipe stored values that the source never had

**Found by** a model-run test on real processes. Release 0.4 has it too.

**How it showed.** Two parts wrote to the pipe of one `batch write`, and 17 to 26 of 20,000 keys got pieces of each other's values.

**Cause.** A pipe keeps only 4 KiB of a write together, and the command locked only files.

**Fix.** A run locks the pipe while it writes a batch, and while it waits for the reader. The lock that ends an atomic write has its own byte, and so is never held beside another run's batch.
If a killed run has left a truncated line, another run's wait does not end the atomic write before it; `batch write --atomic` fails instead.

**Cost.** Two system calls for each batch. A paused run that holds the lock blocks the others. Other programs that write to the same pipe take no lock.

**Tests.** `TestFeedPartsShareAPipeWithoutSplicingLines`, `TestWaitingFeedReadEndsNoAtomicWriteOfAKilledOne`.
