# Splits at the evening peak

## Problem
Ranges with an even load pass `split_load` together. With `bc0087f`, put p99 then reached 487 ms on 6 machines and 2,073 ms on 24, against 41 ms with `auto_split=false`.

## Which part costs
Temporary timers in `bench peak --unpinned --nodes 4 --ranges 24` (156,000 puts/s on 8 cores of a busy machine, about 125 splits), one run each. Times are p50 / p90 / max in ms.

| Step | Before | After | Change |
|---|---|---|---|
| Wait for the lease | 0 / 0 / 0 | 0 / 0 / 0 | A wrong guess. Flushes now lose their pacing while a split waits, since the flush ahead is paced. |
| Encode deduplication records | 0.5 / 2.1 / 44 | 0.6 / 1.3 / 5.6 | |
| Flush while apply is paused | 3.1 / 27 / 129 | 2.3 / 5.8 / 24 | One split per leader instead of 8, which had made up to 24 unpaced flushes on a node. The flush ahead is paced and repeated. |
| Commit checkpoints and load both halves | 8.3 / 49 / 148 | 5.1 / 11 / 36 | The same. The parent also keeps its records, and the child's are decoded outside the worker. |
| The child's election | 17 / 150 / 404 | 0 / 0 / 0.6 | See below |
| Moves; transfers | 6; 71 | 0; 7 | Count margins include imminent splits and merges |
| Worst put p99 of 10 s; range stall | 733; 360 | 29; 62 | Without splits: 41; 77 and 39; 70 |

The changes were timed step by step in one build, not switched on one at a time. Two merges per node instead of 32 per plan left a merge's pause unchanged (p90 12 ms).

**No election.** Every log starts in term 5 and every campaign is for a later one, so term 5 never has an elected leader. The replica that leads the parent in the split entry's own term takes it.
Only one process ever meets that condition. Reads, and so `SettleSplit`, still wait for the child's first committed entry (I6). No format changed.

**Not built.** Sharing memtables between the halves would remove the remaining 9 ms, but the child's WAL entries would then precede its checkpoint.

## G15
`bench peak` on a quiet 32-core machine with one disk, one run each. Put p99 of each 10 s in ms, with / without splits:

| Peak puts/s | Day | Peak | | | | Night | | Ranges | Stall |
|---|---|---|---|---|---|---|---|---|---|
| 780,000 | 5.1 / 4.1 | 257 / 54 | 143 / 103 | 123 / 82 | 383 / 44 | 4.3 / 3.1 | 4.8 / 2.4 | 120, 458, 127 | 213 |
| 390,000, `split_load=1250` | 4.1 / 4.2 | 73 / 6.3 | 8.4 / 5.7 | 7.4 / 41 | 6.8 / 42 | 3.7 / 2.8 | 4.0 / 2.8 | 120, 461, 127 | 119 |

The stall limit is met and the ratio is missed. The two intervals with about 300 splits stay within 1.5 times. Two causes are open:
- The first interval of the peak has only four splits, of the busiest ranges. Stalls of that size also occur without splits, so the shared disk may be the cause.
- At 780,000 puts/s, p50 rises from 6 to 33 ms with the range count, while the nodes use 15 of 24 cores. Splitting an even load relieves no node and makes batches smaller.

## A trace of every second
Temporary output gave each second's latency, sync time, splits, flushes and compactions. Unless a row says so, a change's gain was not measured by itself.

| Finding | Change |
|---|---|
| The first second of the peak has a p99 of 40 ms without splits and 55 ms with them. Blaming the first splits was a wrong guess. | None |
| Three nodes with 30 ranges allocated 300 MB/s, and 75 MB/s with 118: only entries of up to 1 KiB were reused. | Reuse up to 64 KiB |
| The first wave of splits flushed up to 175 MB/s, and emptied two thirds of the memtables in 6 s. | A node spreads its splits over `split_delay`. With both changes, one pair of runs had ratios of 0.9 to 2.3. Another run, the first on its machine, had a p99 of 218 to 492 ms and a generator lag of 28 ms. |
| After the merges, compaction used 1.5 to 2.3 cores, at a p99 of 7 to 9 ms. A merge adds the lengths of two hot lists, but no read consults more tables. | A list is compacted by its depth. |
| A frozen range waited for its lease behind paced flushes, and its own flush yielded. | Neither waits. |
| **The load generator needs 5.8 to 6.6 cores and had six CPUs.** | It shares eight with `s3sim`. p50 then no longer rises with the range count: 2.4 to 3.1 ms with about 450 ranges, and 2.2 to 2.9 ms with 120. |

## Three runs against `bc0087f`
`bench peak`, alternately with `--node-program` of each commit, on an otherwise unused 32-CPU virtual machine. Put p99 in ms, with / without splits. No run had a wrong answer or an error.

| Commit | Day | Peak | | | | Night | | | Worst ratio | Stall | Ranges: most, last |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `bc0087f` | 11.5 / 8.7 | 272 / 42 | 6,554 / 39 | 11,993 / 117 | 12,911 / 70 | 4,620 / 5.0 | 17 / 4.2 | 6.4 / 3.3 | 920 | 4,497 | 316, 127 |
| `7897728` | 4.7 / 4.4 | 29 / 9.1 | 33 / 11 | 11 / 9.5 | 20 / 7.1 | 4.8 / 2.4 | 5.2 / 2.7 | 2.5 / 2.2 | 3.2 | 67 | 434, 124 |
| `bc0087f` | 4.9 / 4.4 | 11 / 8.8 | 138 / 16 | 34 / 11 | 24 / 20 | 97 / 2.6 | 100 / 2.5 | 4.6 / 2.8 | 40 | 337 | 446, 122 |
| `7897728` | 4.0 / 4.5 | 7.4 / 10 | 26 / 12 | 35 / 11 | 26 / 11 | 4.2 / 2.8 | 8.9 / 2.4 | 3.0 / 2.8 | 3.8 | 70 | 447, 128 |
| `bc0087f` | 4.3 / 4.0 | 9.9 / 7.5 | 46 / 15 | 25 / 8.8 | 18 / 17 | 19 / 2.9 | 12 / 3.2 | 3.1 / 2.8 | 6.5 | 115 | 458, 125 |
| `7897728` | 5.3 / 4.2 | 9.1 / 8.6 | 13 / 11 | 6.0 / 6.0 | 7.6 / 6.6 | 6.5 / 3.1 | 11 / 2.2 | 40 / 2.1 | 19 | 133 | 453, 122 |

In the first run the CPUs waited 358 s for the host, against at most 25 s in the others, and 3.2 million puts were not sent.
**The ratio is still missed.** Merges cost 1.5 to 5 times in every run. Each writes up to four files on three nodes, which here share a disk; that is the likely cause, and untested. The 40 ms of the last run are unexplained.
Splitting only where a node is overloaded was not built, since G15 requires an even load to triple the ranges.

## Separate machines
Six 4-core virtual machines, two load machines and 72 ranges; `bench meters --schedule` with 10 s at 156,000 puts/s, 40 s at 468,000 and then 58,500. That job also makes its own split and merge every second.
The builds were those just before and after `4538fee`. No run had a wrong answer.

| Run | Day | Peak | | | | Night | | | Stall |
|---|---|---|---|---|---|---|---|---|---|
| `merge_delay=2s`, first | 18 / 20 | 115 / 29 | 24 / 24 | 20 / 22 | 19 / 22 | 17 / 15 | 15 / 15 | 14 / 16 | 137 / 137 |
| Second | 20 / 16 | 26 / 22 | 27 / 22 | 26 / 24 | 25 / 23 | 19 / 16 | 19 / 18 | 18 / 16 | 60 / 74 |
| Third | 17 / 22 | 21 / 426 | 27 / 44 | 22 / 106 | 20 / 30 | 15 / 19 | 16 / 18 | 14 / 15 | 81 / 628 |
| `bc0087f`, afterwards | 26 / 19 | 432 / 38 | 672 / 88 | 428 / 80 | 59 / 41 | 62 / 18 | 68 / 19 | 25 / 17 | 442 / 145 |
| Default `merge_delay` | 25 / 21 | 34 / 30 | 38 / 32 | 30 / 29 | 29 / 27 | 23 / 22 | 16 / 19 | 18 / 18 | 99 / 123 |

The ranges grew to about 260 to 280 and, with the short delay, returned to about 75. The 115 ms come from the second of the rate's step, before any automatic split had finished.

The last run had a night of 650 s, in which p99 was 15 to 48 ms, and 15 to 18 ms from the first merge on. Its baseline was interrupted after 210 s; the worst ratio until then was 3.5, in an interval without a wave of splits or merges.
**It ended with about 130 ranges**, 50 s after the first merge. The job's own splits may have restarted the other pairs' `merge_delay`; that was not confirmed.

## Cost to G1
Shares of a 60 s CPU profile of one aged dense node at 667,000 puts/s. It precedes the compaction by depth.

| Mechanism | Share |
|---|---|
| A split and a merge every second, with their flushes | 0.31% |
| Measuring the ranges' load; the split queue had no sample | 0.33% |
| Wider count margins | 0.005% |
| Finding an entry buffer's size | 0.03%; the whole pool has 1.9%, and had 2.0% in an earlier profile |
| Choosing hot compactions | 0.03% |
