# A bucket outage piled leaders on a few nodes (M4)

**Found by** a model-run test of the main job on six pinned nodes.

**How it showed.** One node led 4,400 ranges and another 200, and puts failed for a minute after the bucket was back.

**Cause.** Similar nodes fill seconds apart. Each handed its ranges to those that were about to be full, by itself and on placement's order, and then got none back for 30 s.

**Fix.** While uploads fail, a leader without headroom admits the writes that a majority has headroom for, up to 84% of its limit. As a follower it would store the same writes. It hands over only to a voter without disk pressure, or once it is full.
Placement takes no leadership from a full node if most members are nearly full, and the 30 s do not apply between such nodes.
An automatic split now needs headroom on a majority; a leader's own headroom no longer says enough.

**Runs.** A quiet machine, six one-core nodes at 60% of their peak, one run each. Both builds had the bounded retries of refused requests, and no put failed after the outage.

| | Without | With |
|---|---|---|
| Fewest leaders on a node at the outage's end, of 2,000 | 200 | 2,000 |
| Seconds with a p99 above 1 s, from 3 s after it | 8 | 4 |
| Worst p99 in that time | 7.0 s | 3.2 s |
| p99 is first within twice its earlier value after | 18 s | 15 s |

Later single seconds still reached 86 and 138 ms, against a median of 18 and 14 ms before the outage.

**Tests.** `TestLeadersStayWhileSimilarDisksFillInAnOutage` and `TestNodesThatFillTogetherKeepAndRegainTheirLeaders`.

The original scenario, at 65% with `1499e0fa`, had 11 of 65 seconds above 1 s instead of 42, and no failed put after the outage, in one quiet run.
