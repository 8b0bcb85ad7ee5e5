# An overload of unary gRPC calls ended almost all of them as unknown (partly fixed)

**Found by** a model-run test of [load shedding](overload-loses-outcomes.md) through each interface. Release 0.3 collapses too.

**Symptom.** Callers sent `Put` calls in an open loop at twice the peak rate. Within seconds no call succeeded, and all ended with `DEADLINE_EXCEEDED`.

**Cause.** A unary call costs several times as much CPU as its write, and waits in the Go scheduler before and after the router. Neither the router nor the leader sees that queue, and even their refusals arrived too late.

**Fix.** While the run queue stays long, `server.callLimiter` bounds the calls in progress by the recent rate of successes and the call's timeout. It refuses in gRPC's tap, before a goroutine starts.

Three nodes on one CPU of a busy machine, 12 connections, 25,000 puts/s for 20 s with a timeout of 2 s; one run each:

| | Acknowledged | Refused | Unknown |
|---|---|---|---|
| Before | 2,868 | 1,331 | 495,717 |
| After | 232,704 | 258,758 | 8,484, two thirds of them in the first 4 s |
| Before, at 22,000 puts/s from a generator that was itself overloaded | 63,728 | 12,334 | 223,873 |
| After, likewise | 90,010 | 66,157 | 146,095 |

**Rejected.** A fixed limit on calls. Those that wait for a quorum or the bucket would fill it, and a burst that meets its deadlines would be refused.

**What remains.** The calls of the first 500 ms are all admitted. A client library queues calls beyond 4,096 on a connection, where the node cannot refuse them.

**Test.** `TestOnlyLastingSaturationRefusesUnaryCalls`.
