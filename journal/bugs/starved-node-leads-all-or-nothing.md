# A starved node led everything or nothing (M7)

**Found by** a model-run test on pinned CPUs, and again on 24 machines of which about eight lost one or two of their four cores to the host.

**How it showed.** At 2,000,000 puts/s, five to seven of the 24 led nothing and others nearly twice their share. Leaders returned to nodes that were still slow, and left again; 240 s had 137,000 transfers. Two nodes led nothing for three minutes after their host had recovered.

**Causes.**

- The return after a finding was a ramp of 10 s without feedback, so it always ran into the next finding.
- Each relapse multiplied the time for which the node led nothing. Findings as mild as syncs of 20 ms against 6, during the first moves, had raised it to four minutes before the load began.
- The long window kept a finding for 10 s after the backlog had gone.
- The leader balancer drained a node whose delay has a floor, such as 6 ms on a shared core, since no transfer lowers that.

**Fix.** A finding still takes all leaders. After `slow-cpu` or a mild finding they return after 5 s, at a speed that falls to zero as the node's wait nears 12 ms and twice its peers' delay.
The growing hold, now a minute at most, only bounds them to half of what the node led; busier peers lift that bound. A finding ends with its backlog, unless the process pauses.
Below 20 ms, the balancer leaves a node a third of its peers' requests, and it drops its own limit when the monitor takes over.

**Options.** Three nodes of two cores with 6,000 ranges, one of them stopped for 6 ms in every 9. One run each at 300,000 puts/s, on a shared machine.

| On a finding | Put p99 of the slow seconds |
|---|---|
| All leaders go (before, and chosen) | 0.2 to 1.1 s for three seconds |
| Half of them go, up to three times | 1 to 5 s for 15 seconds. Following takes most of a node's time, so half is no relief from a backlog. |
| Half go if no backlog has formed | All three halvings that met the first uploads were followed by a full finding within 1.3 s. Removed. |

**Wrong guesses.** A ramp that stops at 15 ms is too close to the 20 ms of a finding, and relapsed in simulation. The median of the last 1.5 s as its signal ignores the bursts that cause a finding.

**Cost.** A starved node that leads again is exposed to its next loss of capacity. In these runs it had about 340 leaders when its first uploads began, which gave two seconds with a p99 of 0.7 to 1 s and a second finding. The earlier build was still in its hold then.

On three nodes of four cores at 500,000 puts/s, the stopped node waited about 12 ms without any leader, so it kept 0 to 16 in three runs, and p99 stayed near 10 ms.
The earlier build returned 357 in its one quiet run, had a p99 of 70 ms, and lost them again. **So with this fault and idle peers, the result is still about none.** A stable part is shown in simulation, and on two cores.

**Tests.** `TestStarvedNodeLeadsWhatItCanCarry`, `TestBurstsOfStarvationLeaveNoLongHold`, and "a third of the peers' requests" of `TestTransfersOfOneRound`.

**A regression of this fix.** A second model-run test found that a round trip of 24 ms made idle peers count as busier, which lifted the bound after every relapse. Only their wait for a processor counts now (`TestDistantPeersDoNotLiftTheLimitAfterRelapses`).

**Another regression:** [a steady delay kept the leaders away](steady-delay-keeps-leaders-away.md).
