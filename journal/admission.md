# One admission controller

## Problem
Five mechanisms paced background work, and each had a cliff: flushes went from one task to four at 112% of the memtable budget, uploads stopped yielding at 80% of the backlog limit,
compactions after 8 s, catch-up ran at a quarter of its rate or all of it, and snapshots ignored the load. A node that was slightly behind therefore got all its background work at once.

## Design
| Question | Choice | Rejected |
|---|---|---|
| Feedback | The time average of the age of a worker's oldest event, and sync latency above twice its mean | CPU use: requests take whatever is free, in smaller batches, so it says little. |
| Control law | Spare capacity is a function of that delay, with a 20 ms time constant | Additive increase needs seconds to recover, and a collection lasts 300 ms. |
| Starvation | A guaranteed share that grows with the square of the class's backlog | Priorities alone starve compaction at saturation. |
| Many tasks of a class | One waits for the allowance and the others queue behind it | Reserving future time slots keeps 1,000 scans waiting for seconds after the load has fallen. |

A job that requests wait for, such as the last flush of a split, is not paced. [batch-jobs.md](batch-jobs.md) adds a slower control law for scans, backups and the like.

## Measurements
It landed together with [compressed links](peer-links.md) and table format 2, and its gain was not separated from theirs.

The first aged run on separate machines saturated after 140 million puts, at 400,000 puts/s. It stayed at 375,000 to 430,000 puts/s without a failed call for ten minutes, but never caught up.
Its profile showed hot compaction at 4% of a node: uploads now sweep less often, so ranges reached 16 hot tables just before each upload.
With 28, and with [followers evicting first](eviction.md), put p99 of the first six 120 s windows was 151, 96, 122, 124, 103 and 69 ms, against 73, 348, 1,606, 10,813, 14,549 and 10,027. One run each, on hosts of varying speed.

`O_DIRECT` for the WAL saved 20 to 55 of 130 µs of CPU per 40 KB sync in a small test program, about 1.5% of a node. It was [built later](direct-writes.md), for its latency.

## The shares as built

One controller per node (`admission`) paces everything but requests. A job computes for 250 µs, lets all runnable tasks and arrived packets go first, and waits if its class has used its allowance.
The allowance is a guaranteed share of the cores, plus an equal part of the spare capacity. That falls from the whole node to nothing as the workers' mean queue delay rises to 333 µs, or as syncs become slower than usual.

| Class | Guaranteed share | It grows with |
|---|---|---|
| Flush | 5% to 100% | Memtables or WAL beyond their budget |
| Upload | 3% to 50% | The data that awaits upload, and the time since uploads were last idle |
| Compaction | 2% to 25% | Runs beyond the limit, and the time since compaction was last idle |
| [Changes of feeds](change-feed.md) from the bucket, as a batch job | 15% | |
| Scans; range deletions; uploads that only a command waits for; warming, backups and `verify` | A few percent each | |

The last four are **batch jobs**. They start with a tenth of the spare capacity, get all of it within 4 s while the mean delay stays under 125 µs, or 50 µs for scans, and lose it above that.
On a node without puts and gets they have no limit. A page of a scan counts as one from its first GET or its 256th key on, or from its first cold block unless its limit is under 256 keys. It waits once for its turn, and gets a retryable refusal after 1.75 s.
An upload or compaction of many ranges proposes their entries eight per millisecond.

`tierkv_spare_capacity_ratio`, `tierkv_background_run_seconds_total` and `tierkv_background_wait_seconds_total` show its decisions.
