# A node that lost CPU time in an overload ended writes as unknown (fixed in part)

**Found by** the work on [load shedding](overload-loses-outcomes.md), which blamed the leader's limit and the router's prediction.

**Cause.** A trace of the windows showed another. The throttle reopened its window with time, tenfold in a second, from 1 s after the last refusal. A node that has slowed down sends its refusals late, so it was flooded just then, and latency rose to 18 s.

**Fix.** While the throttle is active, each write that is answered more than 750 ms above the base latency shrinks the window, and only fast answers reopen it. If the smallest window is still slow, that latency becomes the base, so a slow disk does not keep the window closed.

Unknown outcomes among 160,000 puts in simulated time, with the loss at different moments:

| Router | A third of the CPU time | A quarter | Runs of a steady overload with a transfer or an election |
|---|---|---|---|
| Before | 1,439 to 2,238 | 2,763 to 17,278 | 0 of 24 |
| Slow answers shrink the window for 3 s after a refusal | 2 of 6 runs, up to 108 | 5 of 6, up to 759 | |
| For 10 s, in proportion to the delay | 2 of 6, up to 209 | 6 of 6, up to 415 | |
| Without a time limit, and reopened by answers; target of 500 ms | 0 of 60 | 5 of 60, up to 80 | 4 of 24 |
| The same with 750 ms (chosen) | 0 of 40 | 12 of 40, up to 633 | 0 of 24 |
| The same with 1 s | 3 of 40 | 26 of 40, up to 2,939 | 0 of 24 |

With a time limit, the window reopened because the paced node no longer refused anything. At 500 ms, the nodes at times did not count as overloaded, and exchanged leaderships. The rate of the steady overload is about 2,380 puts/s, against 2,360 before.

After other changes to the write path, larger samples showed two more causes:
- Requests of the first 2 s, before the throttle has a rate, were queued until 5 s remained, and 4 of 40 runs with a third lost some. The strict check now waits for a prediction: 0 of 40.
- A paced node could go 5 s without a refusal, and then got a leadership in 1 of 64 runs. An overload now lasts from a refusal until the saturation ends: 0 of 100.

**What remains.** A write that is in flight at the loss may have only 5 s left. No sender can prevent that from being too little after a large enough loss.

**A third is not safe either.** A later sample had unknown outcomes in 12 of 200 schedules, 3 to 282 each. Of eight that were traced, four had writes that were sent with 5 to 6 s left, and four had elections or transfers.
Sending only with 6.5 s left gave 5 of 200, with up to 531. That was left out: it would also refuse the writes of an ordinary backlog after 3.5 s.
With half of the CPU time, 2 of 200 schedules had 13 and 79. With a third, one of those two had a finding before the loss: at the start of the overload, a node compared its wait with reports that its stalled peers had not renewed.
Discounting old reports would also blind a slow node, which reads them late, so that was not built.

**Tests.** `TestCPULossInOverloadKeepsOutcomes`, which allows unknown outcomes in 1 of 5 schedules with half of the CPU time and in 4 of 20 with a third (with one schedule each, it failed for about one change in 14). Its second reader called that weaker for each schedule, so none may have more than 600. Also `TestThrottleReopensAlthoughSlowDiskKeepsLatencyHigh`.
`TestKnownIssueCPULossInOverloadLosesOutcomes` shows the remainder with a quarter. Of 200 schedules, 52 had unknown outcomes: 3 to 979, and once 1,819.
Most of those 1,819 were submitted before the loss, waited in the queue, and were then sent to nodes that had nearly stopped answering. The test's bound of 1,600 for the first such schedule therefore failed for about one change in 50.
It now bounds the median of the first three by 1,200; the old throttle had at least 2,763 in every run.
