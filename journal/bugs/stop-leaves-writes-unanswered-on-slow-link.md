# A graceful stop left executed writes unanswered on a slow link

Found by a model-run check of the clients. `f6a8410` has it too.

**Symptom.** A client that read at 10 Mbit/s pipelined 400 pairs of a `GET` of 100 KB and a `SET`. After SIGTERM, 170 `SET`s were answered and 224 stored, although the documents tell clients to resend unanswered commands.

**Cause.** Writes run ahead of the replies of earlier reads, and the connection ends 11 s after the stop. Those values took longer.

**Fix.** A write starts only once the socket has space for all replies up to its own (`pipeline.Output`): three quarters of `SO_SNDBUF`, less `SIOCOUTQ`. The kernel delivers those after the close.
The session asks the kernel only when its last measurement is used up. Each reply without values counts 15 bytes, so plain writes still start together; an error that would exceed its space loses its message.
A `GET` has a size once it is done, so small reads delay the writes behind them by one round, and large ones until the client has read them. Input goes to the backlog during that wait.

**Options.**

| Option | Result |
|---|---|
| 0.3: from 7 s after the stop, a read before a write gets `-UNAVAILABLE` | Fixed the case above, but a reply that has begun cannot be withdrawn: one value of 4 MiB at 100 KB/s still lost the reply behind it. Removed. |
| The stop waits for a client that accepts data | The stop took 43 s instead of 11 s; an `MGET` of 128 MiB would take 22 minutes. The supplied deployments kill a node after 60 s. |
| A write waits until the earlier replies are written | Replies are ordered, so each pair of a `GET` and a `SET` takes a round of replication. `TestWritesAfterLargeReadsOfDistinctKeysRunConcurrently` failed. |
| A write passes a read that has stalled for 2 s, which then fails if its value is large | Not built. A slow bucket would fail valid reads, and the client sees the write's reply no earlier. |

Two chains needed more. In pairs of a `SET` and a `GET` of one key, each read waits for its write and the next write for that read, so such a read counts with the size that was written.
It gets `-UNAVAILABLE` if it finds a value that no longer fits. Writes to an unavailable range between large reads took one timeout each, 1,000 s for 100, so after the first timeout they get one attempt.

**Cost.** A write behind an unreadable key starts after that key's 10 s. Pairs of a `SET NX` or `SET IFEQ` and a `GET` of its key take one round each.

**What remains.** Input that arrives after the close resets the connection, which discards the socket's replies. The client then sees a broken connection, as after a crash.

**Tests.** `TestStopExecutesNoWriteBehindAReplyThatItCuts`, `TestClientThatReadsAfterAStopGetsTheReplyOfEveryExecutedWrite`, `TestWritesWaitOnlyForRepliesThatMayBeLarge`, `TestHeldWritesDoNotBlockAClientThatSendsBeforeItReads`,
`TestStopAnswersExecutedWritesOnASlowLink`, `TestStopKeepsValuesThatItCanDeliver`.
