# The backlog of a sudden throttle fails the reads that follow it

**Found by** a model-run check of the [batch fixes](queued-cold-read-times-out.md). Fixed for pipelines, and open for single reads.

**How it showed.** Six pipelines on three nodes kept about 1,500 reads in flight, and the bucket then admitted 40 requests a second. In two runs on a busy machine, 1,658 reads of the pipelines failed, and 11 of 120 single `GET`s.

**Cause.** A read that gets one 503 waits behind the whole backlog. The batches' windows did not shrink, since first attempts succeeded as often as delayed retries. A pipeline whose reads were all in the backlog saw no success, and failed as a whole.

**Fix.** While the node's reads succeed after 5 s or more, a pipeline's timeout does not run. A success that is delayed by 2 s takes a sixteenth of the node's window; at 1 s the window oscillated under a steady throttle, and more values were read twice.
Requests that the circuit breaker holds back for throttling no longer reopen the client's window, which had cleared `object_store_throttled`.

**Tried for single reads, and undone.** The bucket's client served its newest read as often as its oldest, in its queue and among the reads that skip their backoff.

| Version | Failed single reads of 120 | Under a steady throttle of 15 or 30 a second |
|---|---|---|
| Whenever the oldest is 500 ms older | 2 | A model-run check had pipelines fail keys in 13 of 15 runs, against 1 key in 13 |
| Only from 256 waiters | 3 | Failures in 5 of 8 runs, and a rate-limited prefix starved other reads |
| That, with retries otherwise in order of arrival, and fewer [overdue reads](silent-objects-fill-the-window.md) | 8 | 1 key in 8 runs |

The middle of the queue waits twice as long, and a read that starts with the backlog or shares a fetch with it gains nothing. The leader cannot tell a single read from a batch's. A priority needs a new bit in requests, and a way to promote a shared fetch; that was not tried (`TestKnownIssueSuddenThrottleFailsSingleReads`).

**Cost.** An unreadable key of a pipeline fails only once the backlog has ended.

**Tests.** `TestPipelineBehindTheBacklogOfASuddenThrottleWaitsForItsTurn`, `TestBucketWindowShrinksWhenHalfOfItsReadsAreDelayed`.
