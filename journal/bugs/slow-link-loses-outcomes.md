# A queue that outlasted its timeout got no acknowledgement (fixed)

**Found by** a model-run test of a default `Writer` on a link of 20 Mbit/s. After 35 s no put was acknowledged; in 90 s, 152,741 ended as unknown and 106,717 as unavailable. Atomic writes of one busy key failed alike.

**Cause.** A write's deadline began at the call, and the queue is sent oldest first, so each write left just before its deadline. The rule against that ran only after a refusal for CPU time, and a slow link refuses nothing.

**Fix** (`router/progress.go`).
- A request in a backlog is not sent with less time left than 1.5 times the recent latency. That is the lowest latency of two intervals, so one stall or one slow range refuses nothing.
- The timeout of a `Writer`'s unsent write restarts at each result on its connection, or of its key. An outage still ends all writes one timeout after the last success. It does not restart at an overloaded node, whose excess is refused early.
- A connection starts with 4,096 writes in flight, and that limit follows the latency. A burst would otherwise be in flight before any answer has shown the rate.

**Rejected.** Blocking `Put` by the predicted queue time. A producer fills the default 128 MiB before the first answer, so the limit would have to start low, and `Put` could no longer buffer an outage.

**Wrong guess.** The limit of writes in flight first stayed until answers raised it. 4,096 deletions that waited for the bucket then blocked all hot reads of their connection, so it is lifted when answers stop.

**Cost.** `Writer.Flush` can take longer than `Timeout`, for as long as writes succeed. `Close` [cannot](writer-close-exceeds-timeout.md).

**After.** About 24,000 acknowledgements in every 10 s, and no error, on the slow link; no error for the busy key.

**Tests.** `progress_test.go` in internal/routing/router, and `TestWriterTimeoutOfBusyKeyRunsFromItsLastResult`.
