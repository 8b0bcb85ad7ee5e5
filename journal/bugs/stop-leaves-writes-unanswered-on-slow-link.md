# A graceful stop left executed writes unanswered on a slow link

Found by a model-run check of the clients. `f6a8410` has it too.

**Symptom.** A client that read at 10 Mbit/s pipelined 400 pairs of a `GET` of 100 KB and a `SET`. After SIGTERM, 170 `SET`s were answered and 224 stored, although the documents tell clients to resend unanswered commands.

**Cause.** Writes run ahead of the replies of earlier reads, and the connection ends 11 s after the stop. Those values took longer.

**Fix.** Once the output has blocked more than 7 s after the stop, a `GET` or `MGET` that precedes a write of its part gets `-UNAVAILABLE` instead of its values. The same case has 175 answered and 175 stored.

**Rejected.** Starting a write only after all earlier replies are sent: one cold read would delay every later write, also outside a stop. Waiting for the client: the stop would have no bound.
Omitting values at the end of the grace, or without blocked output: reads would fail that can still be delivered.

**Cost.** Those reads fail even if their values would have arrived in the last 4 s.

**Still open.** A reply that has begun cannot be withdrawn. If it and the socket's buffer take more than those 4 s, the writes behind it stay unanswered (`TestKnownIssueStopCutsSlowReply`).

**Attempts.** Two prototypes each ended that test's failure, and each broke another promise. Neither was kept.

| Prototype | Result |
|---|---|
| A write starts only after the earlier values of its pipeline are in the socket | A write waits for the timeout of an unreadable key, as it would in a bucket outage (P5). `TestUnreadableKeysDoNotDelayLaterCommands` and `TestWritesAfterLargeReadsOfDistinctKeysRunConcurrently` failed. |
| The stop does not end a connection that has an unanswered write, while its client accepts data | The test's stop took 43 s instead of at most 11 s. An `MGET` of 128 MiB would take 22 minutes at that rate. The supplied deployments kill a node after 60 s, which loses the reply and also the record of the shutdown. A longer bound only moves the threshold. |

The three promises conflict. A write behind a slow read runs before the value's size or the stop is known. Its reply must follow that value, which cannot be withdrawn once it has begun, and the client decides how long that takes.

**Tests.** `TestStopAnswersExecutedWritesOnASlowLink`, `TestStopKeepsValuesThatItCanDeliver`.
