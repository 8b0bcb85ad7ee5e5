# `Writer.Close` outlasted its timeout (fixed, never released)

**Found by** a model-run test: with a `Timeout` of 1 s and 20,000 conditional puts of one key, `Close` took 13 s. It takes no context, so a shutdown could not bound it.

**Cause.** The [fix for slow links](slow-link-loses-outcomes.md) restarts the timeout of queued writes at each success, and did so after `Close` too.

**Fix.** A `Writer`'s operations share a `router.DeadlineRenewal`, whose deadlines `Close` limits to one `Timeout` from its call.
Renewals are applied lazily, so ignoring them after `Close` would have failed an old backlog at once.

**Cost.** As in earlier releases, `Close` fails the writes that do not finish in that time. `Flush` waits for them.

**Tests.** `TestWriterCloseIsBoundedByTimeout`, for a busy key, and `TestStoppedRenewalsEndAMovingQueue`, for a connection's queue.
`TestWriterTimeoutOfBusyKeyRunsFromItsLastResult` now waits with `Flush`.
