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
Many runs of both builds had about 115 leadership moves that no shedding explains. The proxies' searches of `/proc` were suspected wrongly: `WaitUntilBalanced` had returned before the system leader knew of the splits, so the first moves fell into the load.

Each mechanism was removed in turn from the directed tests: without the monitor, no fault moves a leader; without the relay, the cut link and the narrow link fail; without the deferral of campaigns, a degraded node wins elections.

## At half of the peak

With the benchmark's own load and a put p99 of about 100 ms as the limit, the peak is near 1,000,000 puts/s on 12 pinned cores (42 and 471 ms in two windows; 60 and 44 ms at 750,000),
and near 900,000 on six 4-core machines (92 and 177 ms; 36 and 43 ms at 600,000; seconds at 1,200,000). The [final runs](figures-of-0.3.md#gray-failures) miss G16 in 4 of 21 cases on one machine:

- `disk`, 1.52 and 1.59. RESP get rose from 5.1 and 4.8 ms to 7.7 and 7.6 ms; with other faults it mostly rises to about 6 ms. Not explained. `bc0087f` stays at 1.0, since two followers commit without the leader's sync: for this fault, shedding gains nothing within 11 s.
- `cpu`, 13.7. One second, 9 s into the fault, had a put p99 of 266 ms, while RESP p99 stayed at 16 ms. The host was busy in that run.
- `bandwidth`, 5.64. Three seconds had 91 to 111 ms, 6 s into the fault. Not profiled. The growth of the retained logs is a guess.

| Other runs | Commit | Fault: ratio |
|---|---|---|
| One machine, 200,000 puts/s, three runs, with `strace` | `c8e332f` | disk 38.8, 4.0, 5.2; cpu 0.86, 1.04, 1.16; delay 0.97, 0.99, 1.46; loss 1.08, 1.06, 1.31; link 1.34, 1.33, 1.28; bucket 1.09 |
| One machine, 350,000, busy host | `83e032f` | disk 1.45, bandwidth 2.18, delay 1.30 |
| One machine, 500,000, very busy host | `f91ffd9` | loss 2.07, bandwidth 1.02 and 2.94, cpu 0.94; two runs ended before the load, unbalanced |
| Six machines, 450,000 | `5f28fad` | 10 Mbit/s 1.69 (named after 6 s); no fault 1.01 |
| | `c47ab53` | loss 1.90 |
| | `c1e819c` | cpu 0.27, void: the healthy window had stalls of 500 ms. Without a fault, one run's put p99 moved between 23 and 561 ms a second. |

In the final runs on six machines, put p99 in ms went from 30.8 to 27.6 (disk), 28.3 to 28.4 (cpu), 21.9 to 23.4 (delay), 24.1 to 27.0 (loss) and 35.3 to 34.6 (bandwidth).

| Change | Cause | Effect |
|---|---|---|
| Seccomp instead of `strace` | An attached tracer stops every system call: 40,000 reads and writes took 5.5 s instead of 11 ms on a busy machine. The fault measured the tracer. | `disk` from 4.0 or more to 1.3 to 1.6, and `bc0087f` from 5.3 or more to 1.0 |
| The router asks a slow node's followers for leaders | A narrow link is never silent for 500 ms, and its redirects queue. Requests waited for the attempt timeout. | Worst second from 3.5 and 7.9 s to 0.6 to 2.1 s |
| Stalls of all links count together | Real loss stalls one TCP connection at a time. The proxy delays a tenth of all writes, so all links stall at once. | Found after about 1 s instead of 6 s; ratio from 1.90 to 1.20 |
| The required delay follows the peers' load growth, and a starved processor counts beside busy peers | Batching keeps machines 74% busy at 600,000 puts/s and 80% at 900,000, so utilization says little about capacity. | Decision tests only |
| Five timers per tick on a busy node | A stopped process has no queue delay, and one timer saw 20 ms of an 88 ms pause. The node first blamed its disk. | Slow seconds from 3 (one run) to 2 in two runs of three |
| A congested node keeps its finding while it suspects its peers | It had fewer than two peers to compare with. | Directed test only |
| Every catch-up append to a narrow link is paced | Each end of a suspicion could release 8 MiB a range. | Not isolated; spikes remain |

## Cost to the main job

In 60 s CPU profiles of the three dense nodes at 400,000 puts/s (`c1e819c`, 4-core machines, 14 µs of CPU a put), the monitor, link timers, relay and rerouting together had 0, 0.075% and 0.025% of the samples, so at most 0.01 µs a put.
That leaves out the larger heartbeats and the client, where a request gains one store and three comparisons. Throughput was not compared with the mechanisms removed.

## Sheds without a fault

| Cluster | Commit | Sheds |
|---|---|---|
| Three machines, dense, 400,000 puts/s for 10 minutes, put p99 28 to 1,139 ms a minute | `c1e819c` | None |
| The same layout and rate, another run | About `c1e819c` | One, of 4,028 leaderships, at 23 ms against 5 ms; that step's put p99 was 274 ms |
| Three machines, dense, 1,300,000 offered | After `f91ffd9` | Two, at 50 ms against 16 ms, and throughput fell from 440,000 to 260,000. `c1e819c` refuses such a finding. |
| Six machines, 900,000 for 20 s | `83e032f` | One, at 73 ms against 24 ms |
| Six machines, 900,000 for 240 s, put p99 up to 3.6 s | `c1e819c` | None during the load |
| Six machines, 1,000,000 for 163 s, put p99 up to 10 s | `c1e819c` | Three nodes within 4 s, for syncs of 31 to 58 ms against 8 to 10 ms |

In most runs on six machines, one to three nodes also shed during the 120 moves of the preparation, mostly for syncs of 33 to 320 ms, just after the previous run's files had been deleted. The findings ended within about 13 s.

## Expired stamps in the simulator

Seeds 7501500976, 7500401424, 7500500623 and 7500901079 of `0530f77` ended a put with an unknown outcome beside one degraded node. All had drawn a deduplication window of 2 s instead of 10 s.

- In three, a sudden round trip of 400 ms looked like a stall. The router abandoned the attempt, ignored any late answer, and retried through the leadership transfer for just over 2 s. It now uses that answer.
  With the window and the delay forced, 3 of 150 seeds failed before, and none with this change and the rerouting. A write that is in doubt for a whole window still ends as unknown (I10).
  So the probe, which allows a put 6 s, still fails rarely with the 2 s window. In seed 8502002379 of `ed08304`, a range had no leader from term 7 to term 9, for 2 s, and the degraded node then won. That is not fixed.
- In the fourth, the degraded node was not involved. Another node's clock had gone back, `admission.RateLimiter` took that for 8.4 s of debt, and a split waited for the paced flush. The limiter now stores the debt itself.

## Failures and wrong guesses

- **Weakened tests.** A second model found that `f106913` and `0eeb804` dropped three assertions: fast writes before the cut and the exact `UnreachablePeers` in `TestRequestsAreRelayedAroundCutLink`, and `UnavailableRanges` in `TestDegradedNodeServesWhenTheMajorityNeedsIt`.
  All three are restored and pass, the first after a warm-up of 1 s.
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

## An election beside a slow node

In seed 8502002379 at `ed08304`, a range had no leader for 2 s. A voter with a short log had raised its term while the slow node was taking over. Each of the three others then spent a campaign on learning that term, and backed off.
The slow node campaigned at last, and its own timer discarded its first vote. A pre-vote in a stale term now causes no backoff, and a vote restarts the timer.
With the first change applied to that range alone, the seed's put takes 1.5 s instead of failing after 3.1 s.
