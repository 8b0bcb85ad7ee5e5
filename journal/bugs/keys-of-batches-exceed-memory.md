# The keys and small values of batches exceeded `--memory-limit`

Found by a model-run check of the pipeline fixes.

**Symptom.** At 256 MiB, 30 `BatchGet`s of 10,000 values of 1,000 bytes took 650 MiB, and 50 `MGET`s of 4,000 took 411 MiB. In a bucket outage, 40 waiting `BatchGet`s took 306 MiB.

**Cause.** Neither the step of a key nor a value up to 1 KiB had a reservation, however many one command held.

**Fix.** Beyond 32 keys, each key reserves 2 KiB before its step exists, until the response has left. A RESP part ends where that fails, and a single command queues with only its request. The three loads now take 248, 220 and 203 MiB.

A queue must not let slow batches block hot ones. So a queued batch that waits for the bucket or a range moves to a second pool, or restarts there. While others queue, reads that have stalled for 2 s fail early, and a batch that is still queued 2 s before its deadline reads its hot keys.

**Rejected.** Smaller steps only raise the number of batches that it takes. Reserving each small value as it arrives drops and repeats reads under plain load. With one pool, one cold batch of 10,000 keys blocks all other large ones on a small node.

**Cost.** Large batches queue: at 256 MiB one of 10,000 keys runs at a time, and 25 at 4 GiB. A queued batch's cold keys can fail before its deadline. A client that does not read the reply of a queued command is closed like one that holds large values.

**Tests.** `TestBatchesOfSmallValuesStayWithinMemoryLimit`, `TestKeysOfWaitingBatchesStayWithinMemoryLimit`, `TestBatchesThatWaitForTheBucketDoNotKeepHotBatchesQueued`, `TestBatchThatQueuesUntilItsDeadlineStillReadsItsHotKeys`, `TestCommandWithoutMemoryForItsKeysIsRefusedWithoutEffect`.
