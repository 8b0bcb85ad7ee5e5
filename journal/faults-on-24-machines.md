# Faults at high load on 24 machines

## The question

Are the causes that one machine showed ([a zone's return](zone-return.md), [a power loss](power-loss-recovery.md), [retries](overload.md), [leaders](leader-balance.md)) those of [what 24 machines showed for 0.4](scale-out.md#6-twenty-minutes-on-24-machines)?
One machine cannot tell: its nodes had one CPU or less, shared one disk, and lost no cores to a host.

Release 0.4 (`8c686dcd`) and `c829263a` run the earlier schedule on the same machines, each with its own load generator: twelve minutes without a fault, a zone's loss and return, and a power loss of all nodes.
The earlier run's size is kept, since a smaller one had not shown the episodes without a fault: 24 nodes of four cores, 12 load machines of six and 26 bucket machines of two.
The local cases M2 and M3 pass only in part, so the new build is not expected to meet the targets.

## Both builds on the same machines

One run each, `c829263a` first; 194 core-hours. 238,001 and 234,096 writes were read back, and no answer was wrong. The hosts took 0.5 of a node's four cores on average in both runs, and a whole core or more in 16% and 19% of the samples.

| Phase | Put p99, 0.4 | `c829263a` | Failed puts, 0.4 | `c829263a` | Unsent puts, 0.4 | `c829263a` |
|---|---|---|---|---|---|---|
| Three times 240 s at 2,000,000 puts/s | 1.3, 0.4, 2.5 s | 1.4, 0.2, **11.8 s** | 222,437 | 27,805 | 0 | **3,572,908** |
| 60 s at 1,500,000 | 1.3 s | **7.8 s** | 1,063 | **8,176** | 0 | 0 |
| A zone is down, 60 s | 29.6 s | 4.6 s | 187,142 | 98 | 2,394,927 | 0 |
| It returns, 240 s | 13.6 s | 6.7 s | 99 | **65,466** | 911,303 | 0 |
| All nodes lose power, 120 s | 54.5 s | 37.0 s | 2,437,749 | 1,450,245 | 46,838,557 | 8,806,682 |

An unsent put is one that the generator had to drop, since its `Writer` was full.

| Seconds until half, 90% and all nodes had | 0.4 | `c829263a` |
|---|---|---|
| Started, at the zone's return | 8, 13, 13 | 9, 16, 16 |
| Confirmed their disks | 17, 41, 41 | 11, 20, 20 |
| Caught up | 95, 184, 184 | **235; four of eight not within 240** |
| Started, after the power loss | 8, 10, 14 | 8, 10, 13 |
| Confirmed their disks | 28, 55, 61 | 14, 16, 18 |
| Caught up | 43, 112, 113 | 82, 114, 115 |

During the catch-ups the mean machine had 0.9 idle cores, the node's process used 1.6 to 1.8, and the host took 0.4 to 0.6. The kernel and the network tunnel had the rest. The profiles are flat, with the workers at 31% to 39%.

## The answer

**In part.** The evidence did cost 0.4 up to 47 s after the start, and now costs 5. Its collapse with a zone down is gone, which fits the retries as its cause, though no run separated that. Three causes remained:

1. **An overloaded node was not relieved.** One led 4,000 to 6,600 ranges and refused writes for 80 s, while eight others answered in under 30 ms. That alone made the p99 of 11.8 s.
2. **Slow nodes led all or nothing.** Five nodes on average led under 100 ranges, in both builds, some for minutes after their hosts had recovered.
3. **The catch-up's yielding was a regression.** It took at least 2.5 times as long, and the survivors stayed overloaded all the while. Placement then also started about 800 moves, most of which timed out.

**Wrong guess.** That a survivor without slack should slow the return down: on one-core nodes that had helped.

## A third run

The question: do the fixes of these three ([leaders](leader-balance.md), [catch-up](zone-return.md)) hold at this size, beside the new memory budget? It has new machines and half of the schedule, so it can show a failure but no exact gain.

`3b1b86df` ran once, for 63 core-hours. 235,827 writes were read back, and no answer was wrong. Five machines lost a core or more to their hosts for much of the run, and one over two.

| Phase | Put p50, p99 | Failed puts | Unsent puts |
|---|---|---|---|
| Twice 120 s at 2,000,000 puts/s | 18, 178 ms; 20, 140 ms | 0 | 0 |
| 30 s at 1,500,000 | 24, 125 ms | 0 | 0 |
| A zone is down, 60 s | 49 ms, 9.1 s | 181 | 393,064 |
| It returns, 180 s | 31 ms, 10.7 s | 229,118 | 1,198,509 |
| All nodes lose power, 100 s | 56 ms, 23.7 s | **5,466,628** | 12,356,036 |

- **Without a fault,** slow nodes led hundreds to a few thousand ranges instead of none or all, and no node refused writes for more than 40 s. The earlier runs' first 240 s had a p99 of 1.3 and 1.4 s.
- **The zone** had caught up after 92 to 106 s, and p99 was under 1 s from 51 s after its return. The outage itself was an overload, with three of the 16 survivors slow.
- **After the power loss,** half of the nodes had started after 9 s, confirmed their disks after 16 s and caught up after 19 s; the last after 17, 20 and 60 s. No put failed from 50 s on, but more failed than in either earlier run.

### Why more puts failed

Of the puts due in the first two seconds after the power loss, 0.9 million failed in this run and 1.2 million with `c829263a`; the examples are mostly unknown outcomes after an expired stamp.
The rest failed at 80,000 to 155,000 a second for most of 45 s, while 1.1 to 1.8 million a second were acknowledged.

- **Seven machines lost 1.2 to 2.4 cores to their hosts in that period,** against one in the run of `c829263a`.
- Three of them led 2,500 to 3,100 ranges each, which are offered 50,000 to 61,000 puts/s, and served 3,000 to 11,000 at the worst. That shortfall of about 150,000 a second matches the failures.
- The only other error of puts among the examples is "the leader is overloaded". The router gives it at once to a write whose turn it predicts after the deadline, here 60 s. Such a write has no effect.
- **They were not relieved for 30 s, which is open.** Their peers were working off the outage's backlog, with queue delays of 100 to 400 ms, so none counted as a receiver. The degradation monitor ignores processors until 5 s after a catch-up.
  Queue delay cannot tell a slow node from a backlogged one. Comparing the answers per leadership could; that was [built later](bugs/overloaded-peers-relieve-no-slow-node.md), and has not run on separate machines.

This is an inference from rates. The recordings keep only ten errors each, and a refusal by the memory budget has the same message. Nothing points to the window of bytes in transit, but no run separated it.
