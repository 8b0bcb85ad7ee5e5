# Concurrent batches and pipelines made reads time out on a throttled bucket

Found by a model-run check of the pipeline fixes.

**Symptom.** At 200 requests/s, 8 callers each read 800 cold values of 34 KB. About 700 pipelined `GET`s failed. With `BatchGet`s, other clients' cold and hot `GET`s failed, and the batches took 57 s instead of 32 s.

**Causes.** Each caller's window grew to 500 whatever the latency. Batches read on while they dropped their values, so most were read twice. They held the memory for which hot reads wait. The bucket client's window bounded nothing when refusals came at once, so each retry was a draw with a growing backoff.

**Fix.** A node's batches divide one window of bucket reads, which shrinks while latency is 1 s above the bucket's own. A long batch that needs the bucket holds its values in the cold class, and stops reading when one is dropped. A throttled read keeps its slot for 200 ms and retries from the front of the queue, so reads are served in turn.

**Wrong guess.** The shared window alone passed against a model bucket with a queue. Against refusals, 115 of 6,400 reads still failed, since 70% of all requests were refused.

**Rejected.** A fixed threshold of latency shrinks the window on a bucket that is merely slow. A semaphore for the node lets the unreadable keys of one batch stop all others.

**Result.** No error in either form, 32 s, and the slowest cold `GET` of another client took 3 s. A bucket that answers every read with 503 now gets the rate of an outage.

**Cost.** One node forwards about 512 bucket reads of batches at a time, where each connection had 512. Long cold batches that exceed the cold class run one after another, so an `MGET` waits for that memory as long as the bucket serves others.

**Tests.** `TestConcurrentPipelinesDoNotTimeOutOnThrottledBucket`, `TestConcurrentBatchesDoNotFillTheQueueOfThrottledBucket`, `TestConcurrentMultiGetsDoNotTimeOutOnThrottledBucket`, `TestLatencyOfTheBucketDoesNotShrinkItsWindow`, `TestThrottledReadsOfAFastStoreAreServedInTurn`.
