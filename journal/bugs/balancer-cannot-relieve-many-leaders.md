# The leader balancer could not relieve a node with thousands of leaders (M7)

**Found by** a model-run test of the main job on pinned CPUs, as a cause of the overloads after a zone's return (M2) and after a bucket outage (M4).

**How it showed.** A node with 4,000 leaders and a queue delay of up to 290 ms gave away under 100 a second, beside an idle peer.

**Cause.** A round moved at most 64 ranges, and none if those were under 2.5% of the load. A transfer that was still running reset the doubling of the steps. A peer at 80% CPU was no receiver, even without a queue.

**Fix.** From a queue delay of 20 ms on, a step is limited by a share of the ranges, up to an eighth, and a peer with an eighth of that delay is a receiver at any CPU use. A running transfer keeps the step's size.
Below 20 ms nothing else changes, since hundreds of transfers would cost a healthy node more latency than they save.

Beside receivers with spare CPU time or far fewer requests, the first step now moves 3% instead of nothing, and a few slow transfers no longer hold back the next step.

**Runs.** One one-core node leads all 9,000 ranges at 207,000 puts/s, and its peers are undrained. Each row is one run on a shared machine, whose speed changed between them, as the second column shows.

| Balancer | p99 before the undrain, ms | Worst p99 after it | Seconds of 18 above 1 s |
|---|---|---|---|
| As in 0.4 | 352 | 3,408 | 14 |
| Steps by share | 432 | 1,761 | 6 |
| And the larger first step | 134 | 303 | 0 |
| And more concurrent transfers by placement | 148 | 324 | 0 |

Only the first two rows are comparable. An earlier pair went the other way: 1.5 s for the second variant, and 4.8 s for the last. In four later runs the node was not overloaded, and the balancers did not differ.
So the steps by share probably help, and **no gain is proved for the larger first step**. The additional concurrent transfers were removed again (`bf32b50c` has them).

A node that counted as degraded then still [led all or nothing](starved-node-leads-all-or-nothing.md).

**Test.** The cases with 4,096 ranges, "the first round of an overload" and "busy peers without a queue", of `TestTransfersOfOneRound`.
