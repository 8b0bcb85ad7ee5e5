# Writes of 4 MiB exceed the minimum `--memory-limit`

Found by a model-run check of the limits. Open.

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

**Test.** `TestKnownIssueLargeWritesExceedMinimumMemoryLimit` is expected to fail.
