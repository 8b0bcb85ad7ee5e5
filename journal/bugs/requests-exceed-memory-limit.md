# Three kinds of request exceeded the memory limit (fixed)

**Found by** model-run tests, without a fault.

| Load | Cause | Fix | Peak before and after, MiB |
|---|---|---|---|
| 32 `BatchGet` requests of 32 MB | Only the messages of writes had a budget. | These have one too. | 862 to 1,021; 413 of 512 |
| Atomic writes whose 16 newest-wins puts are all skipped | Each skipped put keeps a deduplication record for 10 s, and adds no byte that admission counts. | A leader bounds their rate by its memory limit. | 203 to 273; 150 of 192 |
| 150 gRPC connections with 1,000 small puts each | Nothing bounded the calls of all connections. | A count, with a reserve that no connection can exhaust. | 465; 183 to 189 of 256 |

**Wrong guess.** With the count alone, the third load still took 341 and 542 MiB. gRPC does not cancel the context of a call that a tap refuses, so its timer stays until the call's deadline: 500 bytes for each refusal.
The [limit on unary calls](unary-overload-loses-outcomes.md) had that cost too. Beyond a budget, a handler now refuses instead, and a connection with 16 such calls pauses its reading.
Calls that a tap refuses for their credentials or cluster were retained until [a later fix](requests-together-exceed-memory.md).

**Rejected.** One record with the set of skipped puts. Records are replicated state, so it needs a new format; the rate needs none.

**Cost.** At 192 MiB, a leader skips 35,000 puts a second beyond one in each write. A burst above 5,120 concurrent unary writes at 256 MiB gets refusals.

**Tests.** `TestKeysOfBatchGetsStayWithinMemoryLimit`, `TestRecordsOfSkippedPutsStayWithinMemoryLimit`, `TestCallsOfAllConnectionsAreBounded` and `TestRefusalsBeyondTheRetentionBudgetGoToHandlersAndPauseTheConnection`.
