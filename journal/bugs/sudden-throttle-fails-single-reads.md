# The backlog of a sudden throttle failed the reads that followed it

**Found by** a model-run check of the [batch fixes](queued-cold-read-times-out.md).

**How it showed.** Six pipelines on three nodes kept about 1,500 reads in flight, and the bucket then admitted 40 requests a second. A single `GET` started every 400 ms.

| Two runs, on a busy machine | Failed single reads of 120 | Failed reads of the pipelines |
|---|---|---|
| Before | 11 | 1,658 |
| After | 2 | 0 |

**Cause.** A read that got one 503 waited behind the whole backlog. The batches' windows did not shrink, since first attempts succeeded as often as delayed retries. A pipeline whose reads were all in the backlog saw no success, and failed as a whole.

**Fix.** Behind a backlog, the bucket's client serves the newest read as often as the oldest, both in its queue and among the reads that skip their backoff. A success that is delayed by 2 s takes a sixteenth of the node's window.
While the node's reads succeed after 5 s or more, a pipeline's timeout does not run. Requests that the circuit breaker holds back for throttling no longer reopen the window, which had cleared `object_store_throttled`.

**Wrong guesses.** Reordering the queue alone did nothing when refusals come at once, since the oldest read's retries take every token. The first test of that passed by accident: its reads arrived in phase with the tokens. Without the rule for pipelines, the reordering failed 2,000 of their reads. Taking a sixteenth at a delay of 1 s made the window oscillate under a steady throttle, and up to 14% more values were read twice.

**Still open.** A read that starts with the backlog, or shares a fetch with one of its reads, is not told from a batch's (`TestKnownIssueSuddenThrottleFailsSingleReads`). With singles among the batches' blocks, 15 of 120 failed, against 13 of 60 before. A priority would need a new bit in requests, and a way to promote a shared fetch; neither was tried.
That test used to model the leader as one queue that nothing overtakes, and now runs the bucket's client.

**Cost.** A read in a backlog waits up to twice as long. A second read retries every 2 ms.

**Tests.** `TestBacklogOfASuddenThrottleDoesNotFailLaterReads`, `TestPipelineBehindTheBacklogOfASuddenThrottleWaitsForItsTurn`, `TestBucketWindowShrinksWhenHalfOfItsReadsAreDelayed`.
