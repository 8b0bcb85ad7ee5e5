# A slow node kept its leaderships while its peers had a backlog (fixed in part)

**Found by** [a power loss on 24 machines](../faults-on-24-machines.md#why-more-puts-failed), after which puts failed for 45 s with "the leader is overloaded".

**On one machine.** Three one-core nodes with 6,000 ranges take 120,000 puts/s. After a backlog has formed, signals stop two of them for 70 ms in every 170, and the third for 140 in every 180.
The slow node then served under 1,000 of its 40,000 puts/s for over 10 s, and the rest failed with the same message. Busy loops on its core alone did not show that: the peers' queues stayed short, so the balancer relieved it within about 10 s.

**Causes,** from traces of the monitors and of the client's windows:

- Following the peers' backlog took the slow node's CPU time, so its latency was 0.5 to 2 s at any window, and the client's throttle closed the window. The node served 35,000 to 50,000 puts/s once that backlog was gone.
- The monitor needed ten times the peers' wait, and saw two to four times.
- The balancer moved few ranges, or none. It selects those with requests in the last 200 ms, and transfers nothing to a peer that was overloaded in the last 5 s.
- The client predicted each queued put's turn from the first 2 s, and refused 200,000 puts that had over 50 s left. That was a moment after the finding, where there was one.

**Fix.**

- An overloaded node is `slow-cpu` if, for 1 s, most peers serve twice its requests per leadership, with more CPU time and a shorter wait. That holds during its start too. It needs no new field in the heartbeats.
  All leaders go, since [half is no relief](starved-node-leads-all-or-nothing.md), and return by feedback. The condition on CPU time keeps expensive requests from counting as a slow processor.
- A request with over 15 s left stays queued for the first 7.5 s of an excess.

**Results.** The builds alternated on a machine with a load average of 66 to 213. No answer was wrong.

| Backlog | Build | Failed puts | Unsent puts | Put p99, s | Longest stall of a range, s |
|---|---|---|---|---|---|
| The generator pauses for 6 s | Before | 454,477; 830,679; 17,853 | 0 | 18.6, 13.2, 7.7 | 16.7, 20.7, 15.1 |
| | The finding alone | 0; 273,584; 0 | 0 | 9.8, 8.4, 9.4 | 7.8, 13.3, 10.5 |
| A power loss of 4 s | Before | 269; 719,369; 1,557,246 | 0; 833,744; 0 | 17.6, 16.3, 12.6 | 8.8, 24.5, 25.3 |
| | Both changes | 5,728; 3,036; 0 | 418,301; 0; 0 | 13.8, 16.8, 15.0 | 17.1, 15.0, 7.9 |

No other node was degraded in the runs with a power loss. These builds preceded the bound of 500 ms below; the peers waited 50 to 120 ms in the traces.

**Cost.** The puts that no longer fail wait instead, so the backlog lasts about as long as before. In an overload that no transfer ends, a `Writer` gets its first refusals 7.5 s later, and can be full meanwhile.

**What remains.** A peer that waits 500 ms or more counts as no receiver, since a transfer to it times out. Without that bound, ten simulated runs at each of two rates had 278 and 206 unknown outcomes instead of none, for 1% more acknowledged puts
(`TestKnownIssueOverloadedPeersRelieveNoSlowNode`). Whether the peers on the 24 machines were below it is unknown.
In one run of the earlier build, a healthy node's rate also stayed near zero for 14 s. That did not recur with the traces on.

**Tests.** `TestOverloadedPeersRelieveOnlyASlowNode`, `TestThroughputShortfall` and `TestBacklogWaitsForReliefOfSlowNode`.
