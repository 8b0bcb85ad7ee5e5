# Polling waiting pipelines took most of a node's CPU time (fixed)

**Found by** a model-run test of [an overload by interface](../overload.md#cpu-overload-by-interface).

**Cause.** Every 50 ms, each pipeline visited all its steps, and checked the rights and the connection for each.

**Fix.** A closed connection or a deleted user denies all reads or all writes alike, so a tick checks one of each. It visits all steps only after such a denial, a change of the users, or when steps must end or the write window is full. The interval is unchanged.

**Measured.** Three nodes on one CPU, 3,000 connections with pipelines of 200 for 25 s; one run each. The second build also has [retry groups](retries-saturate-node.md).

| | Acknowledged | Refused | Unknown |
|---|---|---|---|
| Before | 108,969 | 659,375 | 332,456 |
| After | 878,357 | 1,563,043 | 0 |

Ticks still take a quarter of such a node, mostly for one system call on each socket. That check keeps a timed-out client's writes from following their resends.

**Tests.** `TestWaitingWritesAreNotPolled` and `TestDenialEndsWaitingWriteWithinTwoTicks`.
