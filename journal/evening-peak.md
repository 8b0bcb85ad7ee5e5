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
