# Closed connections of slow senders kept the memory for large frames

Found by a model-run test. A regression of the [memory budget](../memory-budget.md).

**Symptom.** At `--memory-limit` 256 MiB, 40 Go clients sent values of 4 MiB at 5 Mbit/s each. A client on loopback then had 0 to 30 puts of 200 KB in 25 s, and others ended as unknown.

**Cause.** A slow message whose received part did not fit the slow pool kept the large pool, so the monitor closed its connection. Its reader was waiting for the slow pool, for up to 10 minutes, and gRPC ends a stream only once the reader has returned. So closing released nothing. The unit tests ended the stream when the socket closed, and hid this.

**Fix.** Closing a connection ends its wait. The waiters of the large pool also have queues that take turns: one for streams whose last large message was fast, and one for each power of two of the size.

| Variant, one run each | Puts of 200 KB in 25 s | Unknown |
|---|---|---|
| Before | 2 | 1 |
| Only the queues (the first guess, that the FIFO was the cause) | 11 | 1 |
| Both | 334, each within 0.3 s | 0 |

With both, a loopback client also had 124 puts of 4 MiB, each within 1 s.

**Remainder.** The first large message of a new stream waits behind the unknown senders of its size, for 50 to 300 ms each.

**Tests.** `TestClosedConnectionEndsItsWaitForTheSlowPool` and `TestShorterMessagesAndFastStreamsOvertakeUnknownSenders`.
