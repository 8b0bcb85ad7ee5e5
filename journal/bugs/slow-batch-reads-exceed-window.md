# Cold reads of a BatchGet exceeded its window

Found by a model-run check of the pipeline fixes, before any release had it.

**Symptom.** With the bucket paused, 40 `BatchGet`s of 10,000 cold keys took about 500 MiB of a limit of 256 MiB. With the bucket throttled to 200 requests/s, 8 batches of 800 cold keys made the `GET`s of other clients time out.

**Cause.** Under a shared deadline a read left the window after 100 ms while still in flight, so a whole batch was soon in flight. The earlier fix covered only RESP.

**Fix.** Every read stays in the window until it ends. Only slow writes leave it. The results are allocated after the reads.

**Still open.** The 40 batches take 306 MiB, since each key has a step from the start (`TestKnownIssueKeysOfWaitingBatchesExceedMemoryLimit`). On the throttled bucket the other clients still time out, since each window grows to about 500 reads (`TestKnownIssueConcurrentBatchesFillTheQueueOfThrottledBucket`).

**Rejected.** Halving the window at a mean latency above 1 s or 400 ms left 2 or 0 failed cold `GET`s instead of 5, but a hot `GET` still timed out waiting for response memory. It would also reduce the window to 4 on a bucket that is merely slow.

**Cost.** Once unreadable keys fill the window (32 at first, 4 to 512 later), the batch's remaining keys fail at its deadline even if they are hot (`TestKnownIssueManyUnreadableKeysUseUpTheDeadlineOfABatch`). `TestColdKeysDoNotFailTheOtherKeysOfABatch` therefore has 31 cold keys instead of 100.

**Test.** `TestSlowReadsOfABatchStayInTheWindow`.
