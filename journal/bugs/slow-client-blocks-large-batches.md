# One slow reader of a large `MGET` failed the large batches of all other clients

Found by a model-run check of the batch fixes, before any release had it.

**Symptom.** At 256 MiB, a client read 40 MB at 1 MB/s. Meanwhile every batch of 10,000 hot keys failed for lack of memory. At 500 KB/s the reader was disconnected.

**Cause.** The command kept the whole [fast pool](keys-of-batches-exceed-memory.md) while its reply was written. Any waiter had every stalled connection closed, whatever pool that held.

**Fix.** A command that waits for its client leaves the fast pool, as one that waits for the bucket does. A batch that queues has only the holders of its own pool closed.

**Left open then.** A second such reader finds the slow pool full and keeps the fast one. Large batches that need the slow pool also wait for the first. A reply cannot be streamed, since one failed key makes it an error, so serving any number of them exceeds `--memory-limit`, as the last release did ([fix](two-slow-clients-block-large-batches.md)).

**Cost.** None measured.

**Tests.** `TestSlowClientDoesNotKeepOtherBatchesQueued`, `TestStalledClientIsClosedWhenBatchesQueueForItsPool`.
