# The leader balancer could not relieve a node with thousands of leaders (M7)

**Found by** a model-run test of the main job on pinned CPUs, as a cause of the overloads after a zone's return (M2) and after a bucket outage (M4).

**How it showed.** A node with 4,000 leaders and a queue delay of up to 290 ms gave away under 100 a second, beside an idle peer.

**Cause.** A round moved at most 64 ranges, and none if those were under 2.5% of the load. A transfer that was still running reset the doubling of the steps. A peer at 80% CPU was no receiver, even without a queue.

**Fix.** From a queue delay of 20 ms on, a step is limited by a share of the ranges, up to an eighth, and a peer with an eighth of that delay is a receiver at any CPU use. A running transfer keeps the step's size.
Below 20 ms nothing else changes, since hundreds of transfers would cost a healthy node more latency than they save.

No run on real processes shows a gain for this change by itself ([runs](../cost-of-0.5-fixes.md#faults-at-high-load)).

**Test.** The cases with 4,096 ranges, and "busy peers without a queue", of `TestTransfersOfOneRound`.
