# A node with a slow start deposed healthy leaders

**Found by** reading the metrics of a [zone's return](../zone-return.md). In four of four runs, 120 to 1,300 leaderships moved between the two survivors just after the return, almost none by a transfer.
At 72% of the peak, the survivors failed 100,000 or more attempts, and in two of three runs p99 rose above 6 s within seconds.

**Cause.** Peers have 1 s to check a disk before the machine's record confirms it. That second began before the replicas were loaded, and a one-core node with 9,000 receives nothing for longer.
So it was confirmed before it listened. Each replica that it used before the second peer's answer then left a term gap, which deposes the leader. Simulated loading takes no time, so no test showed it.

**Fix.** The second counts from the end of the loading. It only delays a confirmation, and all peers together still confirm at once.

**Cost.** While a peer is absent, a node with a slow start takes part up to 1 s later. A peer that answers later than that still causes the elections.

**Test.** `TestSlowStartBesideLateWitnessCausesNoElection`. The fix is shown only in simulation; nodes of two and four cores loaded fast enough without it.
