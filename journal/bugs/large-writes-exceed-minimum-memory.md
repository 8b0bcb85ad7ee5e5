# Writes of 4 MiB exceed the minimum `--memory-limit`

Found by a model-run check of the limits. Fixed in part.

**Symptom.** With 30 puts of 4 MiB in flight from one Go client and a limit of 128 MiB, the leader peaks at 160 to 172 MiB. A follower reached 142 MiB once.

**Cause.** No single budget is at fault. Each stage admits at least one value and copies it, and heap profiles of the leader show about 30 copies at once: 6 in the stream, 2 in the log, 4 to 5 for the WAL, 3 to 4 for the followers, 5 in memtables, and 8 to 10 in a flush and an upload.

**Attempts that failed**, each added to the previous one:

| Change | Peaks of the leader in MiB |
|---|---|
| None | 171, 170, 166 |
| Buffers above 4 MiB have their exact size instead of a power of two, and are not pooled | 162, 167, 167 |
| Go's soft limit is 48 MiB below the limit | 153, 160, 177 |
| One upload at a time, and half of the budget for memtables | 166, 178, 162, 187 |

The followers then stayed below 120 MiB, but the leader's live heap still reached 128 to 142 MB. None of these changes was kept.

**Partial fix.** The [smaller budgets](small-writes-exceed-minimum-memory.md), and pool classes with 128 KiB of padding, in which a value and its headers no longer take 8 MiB.
On four cores the leader's anonymous memory fell from 131 to 112 MiB, in one run each. With the mapped executable, or on 32 cores, it still exceeds the limit.

**Not tried.** Sharing one buffer between the stream, the log, the WAL and the send queues, which changes the ownership of buffers along the whole write path. A higher minimum would only withdraw the promise.

**Second partial fix.** The [budget for all requests](../memory-budget.md) admits one large write at a time, and paces them while the heap is above its target. Tables no longer copy an incompressible value, the WAL copies it once less, and [compactions](compaction-holds-a-value-of-each-run.md) hold fewer.
60 puts now peak at 111 to 114 MiB, and the anonymous memory of 100 at 75 MiB. Over 300 puts, some node reached 125 to 143 MiB in five runs, of which 40 MiB are the executable; profiles showed WAL groups of several values.
A gRPC batch of 32 MiB exists as frames and as decoded values, and takes 138 to 145 MiB. At 256 MiB, 3,000 busy RESP connections and 900 gRPC clients took 264 MiB.

**Third partial fix.** With [pacing by the heap](large-requests-ignore-the-heap.md), 60 puts peak at 109 to 120 MiB in 23 runs. 300 reached 123 to 128 in three runs with stricter pacing, which is no margin.
The batch of 32 MiB remains: gRPC holds its frames until the decoder returns, so 64 MiB and the executable leave 24 for the node. It needs a decoder that takes frames as they arrive, which gRPC has no interface for.

**Tests.** `TestLargeWritesStayWithinMinimumMemoryLimit` checks the RSS after 60 puts. `TestKnownIssueLargestBatchesExceedMinimumMemoryLimit` is expected to fail.
