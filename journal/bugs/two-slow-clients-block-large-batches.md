# Two slow readers of large `MGET`s failed the large batches of all other clients

**Found by** a model-run check of the [fix for one](slow-client-blocks-large-batches.md).

**How it showed.** At 256 MiB, two clients read 10,000 values of 1 KB slowly, and every other such batch failed for lack of memory until one had finished.

**Cause.** A reply kept its pool until its last byte. A client that reads steadily is never closed.

**Fix.** An `MGET` is no snapshot, so its values can be read again. Once a reply has kept other batches queued for 250 ms, the session releases it and reads the remaining keys in parts of 512, which queue for nothing.
A gRPC response is one message, and its connection was already closed after 2 s plus 1 s for each 2 MiB.

**A wrong first version** checked only between two values. On real sockets a write blocks for seconds, and three of four readers at 500 KB/s were closed as stalled.

**Rejected.** Closing the slow client fails a legal request. An error as an element of the array is valid RESP, but redis-py returns it among the values without raising.

**Cost.** Those keys are read twice, and if one [fails the second time](outage-cuts-resumed-reply.md), the connection ends inside the reply. No later command has started then.

**Tests.** `TestSlowClientsDoNotKeepLargeBatchesQueued`, `TestClientThatReadsNothingKeepsNoLargeBatchQueued`, `TestFailureInAResumedReplyEndsTheConnection`. They replace a test whose delivery blocked for ever outside any session.
