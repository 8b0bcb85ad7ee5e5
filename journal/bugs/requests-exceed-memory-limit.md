# Batches, idle connections, scans and large writes exceeded `--memory-limit`

Found by a model-run check of the limits, of the clients and of storage.

**Symptom.** One `BatchGet` took 2.1 GiB and one `MGET` 1.0 GiB of 512 MiB. With 256 MiB, 400 idle connections kept 2.0 GiB, a scan took 675 MiB, and 120 `SET`s of 4 MiB took 395 MiB.

**Cause.** Limits on values were checked between windows, and an overdraft admitted any size. A connection kept its steps. Each input of a merge kept its last block. The RESP input budget was fixed.

**Fix.** Values count toward the limit as they arrive, and only the first undelivered command may overdraw. Steps return to a pool. A merge skips overwritten large values at once, and iterators drop large buffers. RESP budgets follow the memory limit.

**Rejected.** Only dropping passed blocks fixed forward scans. In reverse the bounds are inexact, and all inputs loaded the value before the first was returned. Only shrinking the input budget would let connections each hold a part and wait for more, hence its overdraft.

**Open.** Writes of 4 MiB exceed the minimum limit of 128 MiB: a profile shows up to 144 MB live, mostly in pooled and growing byte buffers.

**Cost.** Below 512 MiB, a command may read less than 128 MiB. Blocks above 256 KiB are read without a pooled buffer.

**Tests.** `TestValuesOfACommandAreBoundedAfterSmallOnes`, `TestIdleConnectionsKeepNothingOfTheirLastBatch`, `TestLargeCommandsInProgressAreBoundedByTheMemoryLimit`, `TestMergeKeepsNoBlocksOfOverwrittenValues`; `TestKnownIssueLargeWritesExceedMinimumMemoryLimit` is expected to fail.
