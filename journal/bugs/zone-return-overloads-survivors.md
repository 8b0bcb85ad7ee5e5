# A zone's return overloaded the nodes that had carried its outage (M2)

**Found by** a model-run test of the main job on pinned CPUs.

**How it showed.** At 60% of the peak rate, 38 of the 70 seconds after the return had a p99 above 1 s, and puts failed.

**Cause.** The catch-up and its control work added a fifth to nodes with less than that to spare. It never fell below a quarter of `snapshot_rate` plus the write rate, and the returned node took no leadership until it was nearly done.

**Fix.** The catch-up yields to the receiver's disk. Yielding to queue delays too was built and removed. An overloaded leader's current ranges go to the returned node at once. [zone-return.md](../zone-return.md) has the runs, the cost and what remains.

**Tests.** `TestBusyNodesDoNotProlongACatchUp`, `TestReturnedNodeRegainsItsLeadersFromOverloadedPeers`, `TestReturnedNodeRelievesOverloadedPeersWhileItCatchesUp`, `TestCatchUpWaitsOnlyForAPeakThatPasses` and `TestOverloadedNodesAreGivenNoLeaderships`.
`TestReturnedNodeLeadsEarlyOnlyToRelieveAnOverload` replaces the known issue, and includes `TestRestartedNodeLeadsOnlyAfterCatchingUp`.
