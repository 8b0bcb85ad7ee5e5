# A zone's return

## Problem

One of three zones is down for 30 s at 60% of the peak rate. Its return was worse than its absence: a p99 of seconds, for up to a minute (M2).
All runs have three nodes of one CPU each, 9,000 ranges, 2 GiB of memory and a disk limit of 1 GiB on tmpfs. The peak is what they acknowledge in 25 s of overload, 207,000 to 270,000 puts/s.
That overstates what they sustain, since uploads fall behind meanwhile. No run had a failed put or a wrong answer.

## Where the time goes

One run of the final design at 157,500 puts/s, on a shared machine. Times count from the process's start, and the gauges behind them lag by up to 5 s.

| Phase | Half | 90% | Last | Limit |
|---|---|---|---|---|
| The node serves | | | 2 s | |
| Ranges are current | 9 s | 15 to 19 s | 19 to 25 s | 16 s: following takes 35% of its core, so 30 s of it are repaid from the other 65% |
| Leaders have returned | 15 to 19 s | 19 s | 25 s | |
| Put p99 of each second from 3 s on | 29 ms | | 414 ms | 1 of 30 seconds was above 150 ms |

Until 90% were current, the returned node computed for 79% to 89% of the time, and the survivors for 87% to 94%. Waits for the disk and the network were not measured; the files were in memory.
The last ranges were last because they wait in a queue. In a run with `gctrace`, the slow seconds on a survivor coincided with its garbage collections, which mark for 0.4 to 0.8 s on one core.

A survivor that is also the system leader, in percent of its core, from profiles of 6 s at 162,000 puts/s before the catch-up yielded:

| | Outage | 4 to 10 s after the return |
|---|---|---|
| Raft messages outside streams: probes, backlogs, heartbeats | 5.8 | 13.1 |
| The worker's other work, with 1.7 for backlogs and 3.4 for ticks | 30.2 | 27.8 |
| Placement's plans | 0.8 | 6.9 |
| Transfers and reports; the balancer; snapshots | not separated | 2.9; 1.5; 1.1 |
| Flushes, uploads and compaction | 26.4 | 17.9 |
| All | 92.8 | 98.7 |
| Acknowledged, of 162,000 puts/s | all | 125,000 |

So a return adds about a fifth of a core. Losing 1,500 leaderships saves only about 12%, since a follower does most of a leader's work: 82% against 71% in another run.
A range repays its catch-up and transfer after about 9 s. **A survivor without that much slack must slow the return down; hurrying only builds a queue.**

## Options

A quiet machine ran five variants at once, one run each. Cells are the seconds of 39 with a p99 above 150 ms, and the worst p99 in ms, from 3 s after the return.

| Leaders return | Catch-up yields to | 135,000 puts/s | 153,000 |
|---|---|---|---|
| At 95%, as before | Nothing | 1; 721 | 1; 171 |
| Range by range | The receiver | 3; 1,040 | 6; 1,556 |
| Range by range | Both, the sender up to 4-fold | 9; 1,237 | 9; 958 |
| Range by range | Both, up to 16-fold | 3; 901 | 10; 1,270 |
| Range by range | Both, from 5 ms instead of 10 | 9; 1,245 | 4; 303 |

The survivors had slack in those runs, and returning leaders early only did harm. A local run showed why: at three times the write rate, the returned node's WAL and dead tables reached the peak level, and it refused 120,000 attempts as a leader.

Chosen:

- **Leaders return early only from an overloaded node.** Otherwise they wait for 95%.
- **The catch-up waits while its receiver's peak is within 3% of that level**, for at most 3 s at a time. Refusals on the returned node fell to under 100, but it also led later in that run.
- **Later [removed](#on-separate-machines): it slows down with the square of the queue delay above 10 ms.** For the sender that includes the new writes, which had been a floor of about 150 ranges a second, and ends after two minutes.
  With overloaded survivors, p99 grew by 0.8 s a second after the return without this, and by 0.3 s with it, against 0.2 s during the outage itself. These are single runs on a shared machine.
  The cost: redundancy returns up to two minutes later, and in that run leaders were even only after 45 s.
- **Less waste.** Placement requested 10,000 transfers in 8 s that leaders refused, since the receiver was overloaded; it now knows that. A busy system leader plans at most twice a second,
  a range whose backlog waits skips ticks, the returned node polls less often while it is far behind, and the balancer pauses after an empty round. None of these was timed by itself.

## Wrong guesses

- **The missing leaderships were the cause.** With them returned range by range, and nothing else, a quiet run at 60% had 19 slow seconds and a worst p99 of 4.1 s. The build without that had none, at a rate 9% lower. At 72% both had about 38.
- **The catch-up should hurry until the returned node has its share.** See the repayment time above; not built.
- **85% of the limit is above a healthy node's peak.** Spare files keep it at 86%, and the catch-up nearly stopped. Spares are now left out, and the wait is bounded.

## Results

One run each; no put failed, and no answer was wrong. `1499e0fa` returns leaders range by range, and `33a267ff` is the chosen design.

| Build and machine | Load | Put p99 during the outage | After the return |
|---|---|---|---|
| `1499e0fa`, quiet | 60% | 45 ms, median second | Worst second 721 ms |
| The same | 72% | 918 ms, median second | 5.5 s; worst second 7.8 s |
| `33a267ff`, shared | 60%, 187,000 puts/s | 45 ms | 424 ms; worst second 651 ms |
| The same | 72%, 220,000 puts/s | 1.2 s | 2.0 s |
| `1499e0fa`, nodes of four cores on a real disk, on a host 2.6 times slower than usual | 660,000 puts/s | 383 ms | 3.1 s; not caught up after 47 s |

**The target is missed**, and at 72% the outage itself is an overload. No run on nodes of several cores had a quiet host.

## What stands in the way

The target is a p99 of at most 150 ms in every second from 3 s on. On one-core nodes it is missed in one to three seconds of a good run, by garbage collections; the outage has those too, and so do some runs without a fault.
A rate that leaves the survivors no slack still gives seconds. The worker then gets only 36% to 41% of the core, and background jobs, reads and the network the rest.

## On separate machines

On 24 machines at 1,500,000 puts/s, the zone needed 227 s or more to catch up, against 91 s for 0.4, and the survivors' writes took 100 to 450 ms throughout. After a power loss, most catch-ups took 56 to 100 s.
Those machines wait 10 to 40 ms for a worker in ordinary operation, so the slowdown never ended. While it included the new writes, the backlog could grow. Merges failed for as long as a member lagged.
**Both slowdowns are removed,** and the pace is that of 0.4 again: redundancy matters more than a few slow seconds.

That costs latency on one-core nodes. At 60%, on a shared machine, nine seconds had a p99 of 1.1 to 1.5 s, and the catch-up took 26 s. Both survivors were already 89% to 98% busy before the return.

Three four-core nodes on a real disk, with 12,000 ranges at 600,000 puts/s, alternated three times on a quiet machine. No put failed.

| Build | Catch-up, s | Worst p99 of a second after the return, ms | Seconds with an interval of 100 ms above 150 ms, of 35 |
|---|---|---|---|
| `c829263a`, with the slowdowns | Over 35, 23, 30 | 225, 161, 350 | 5, 1, 4 |
| `8835fed9`, without | 26, 23, 26 | 177, 146, 313 | 2, 1, 2 |

The other seconds had 10 to 80 ms. The isolated slow ones look like the garbage collections above, but these runs did not record those.

At 72% on one-core nodes, both builds still fail: the survivors were 90% to 100% busy during the outage, and p99 then reached 9 and 14 s, against 22 s for `c829263a`. The catch-up took 35 and 44 s, against 81.
Those runs also revealed [elections at the return](bugs/slow-start-deposes-leaders.md), and precede that fix.
