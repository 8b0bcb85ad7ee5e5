# Degraded nodes

## Problem

The failure detector knew only alive and down. In `bc0087f`, a node with 100 ms of delay each way kept its leaderships, p99 was 410 ms, and `status` said ok.
One cut link failed a third of the RESP writes through either end, and a node without the bucket failed a third of all cold reads.

## Options

| Option | Verdict |
|---|---|
| Placement drains the node | Not built. It needs the system leader, which may be the slow node. |
| Peers suspect a slow node | Only for a congested link, where a transfer would wait in the same queue. A suspected node is missing from quorums. |
| Absolute thresholds | Not built. They shed everywhere at once when all nodes are slow. |
| Both ends of a cut link shed | Not built. The third node of three would lead everything, whereas a relay costs one hop. |
| A degraded node fails `/readyz` | Not built. It would help callers behind a load balancer, but a node that is always slow would block every rolling restart. |
| **Each node compares itself with its peers' heartbeats** | Chosen. It compares its own median with their upper quantile, which rises first and falls last in a common slowdown. |

## Results

`tierkv bench gray-failure --unpinned --rate 30000 --duration 5s` with `GOMAXPROCS=3`, on a shared 32-core machine. There was one run of each build, at far less than half of peak load.
The cells are p99 in ms, healthy and then from 3 s after the start of the fault.

| Fault | Request | `bc0087f` | `f106913` | Its worst ratio of five kinds of request |
|---|---|---|---|---|
| Syncs of 100 ms | put | 5.3, 14 | 10.4, 8.1 | 1.27 |
| A fifth of the CPU time | put | 3.8, 88 | 4.4, 4.5 | 1.03 |
| 100 ms each way | put | 5.3, 420 | 5.0, 8.1 | 2.86 |
| 10% loss | put | 5.2, 713 | 6.0, 8.6 | 1.42 |
| 10 Mbit/s | put | 5.9, 5,833 | 4.6, 7.6 | 2.44 |
| One cut link | RESP set | 5.1, 5,014 | 5.3, 4.8 | 1.05 |
| No bucket | cold get | 114, 6,554 | 109, 119 | 1.81 |

`status` named 7 of 7 faults instead of none, no request failed, and no healthy node shed. Three ratios miss the target of 1.5 by a few milliseconds; healthy windows differed as much from each other.
Many runs of both builds had about 115 leadership moves that no shedding explains. The proxies' searches of `/proc` are suspected, and now run one at a time; that is not confirmed.

A put gains only tests of a field that is zero. The cost to the main job's throughput was not measured.
Each mechanism was removed in turn from the directed tests: without the monitor, no fault moves a leader; without the relay, the cut link and the narrow link fail; without the deferral of campaigns, a degraded node wins elections.

## Failures and wrong guesses

- **Weakened tests.** A second model found that `f106913` and `0eeb804` dropped three assertions: fast writes before the cut and the exact `UnreachablePeers` in `TestRequestsAreRelayedAroundCutLink`, and `UnavailableRanges` in `TestDegradedNodeServesWhenTheMajorityNeedsIt`.
  All three are restored and pass, the first after a warm-up of 1 s.
- **RESP with a slow disk.** In three [alternating runs](../docs/performance.md#gray-failures), RESP get p99 rose from 46 to 1,786, from 3.9 to 15 and from 4.1 to 21 ms. Not profiled.
- **A healthy cluster shed.** The first rule spared only peers above 80% CPU. On three machines at 400,000 puts/s and 62% to 70% CPU, one node shed 19,447 leaderships in 7 findings within 5 minutes.
  Each lasted under a second, with 20 to 68 ms of queue delay against 5 to 22 ms. The hold grew to 6 minutes, the other two saturated at 77% CPU, and put p99 rose from about 110 ms to 13 s.
  Simulated tasks take no time, so no test could show it. The rule now projects the peers' utilization, and a hold ends once they are as slow as the node was.
- **No hysteresis.** With 10% loss the finding ended and returned, and 19 ranges changed leaders 30 times.
- **Shedding before the heartbeat.** Placement sent the leaderships back before the peers knew the verdict, and random successors needed further corrections.
  The first guess, a wrong suspicion, was false. With both fixed, seeds that exceeded the bound on moves fell from 5 of 60 to 0 of 80.
- **Stale routes.** A former leader behind a narrow link does not know its successor, so every request tried it first. A new leader now adds its route to such a request's response.
- **An unnegotiated relay bit.** Nodes of `bc0087f` closed the stream, which gave a first baseline a million errors. The handshake now offers the relay.
- **The benchmark's proxy** looked up all connections' owners when a fault began, which stalled every link and caused over 200 elections.
- **Time until refusal.** A 30 s mean that spans uploads is near zero when an outage begins. Growth since the lowest recent value was no better (90 minutes predicted, 26 left). It now counts from the last upload.
