# Direct writes and the tail at 667,000 puts/s

## Problem
At `1889e89` the aged dense job had a put p99 of 34 ms at 667,000 puts/s on a quiet machine. Beside builds and tests on the other CPUs it had 0.4 to 5 s,
although each node left 0.75 of its four CPUs idle. All figures here are from that busy machine.

| Measure on one node | Value |
|---|---|
| A write and its cache flush in the block layer | 0.5 + 0.25 ms |
| The WAL's write and sync | 2.9 to 3.5 ms |
| Threads runnable but not running (`schedstat`) | 1.3 s per second, of which 0.1 to 0.3 after a wait for the disk |
| Discards, all three nodes | 700 to 1,100 a second, a fifth of the disk's time |
| GETs, all three nodes | 9,000 a second, 9% of the CPU time |

A blocking call hands its processor to another thread. The kernel often queues that thread, or the one that wakes from the disk, behind a running one for up to 2.8 ms.

## Method
Separate runs differed more than any change. So a temporary build read its switches from shared memory, and they were drawn at random for each interval of one run.
Cells are medians of the intervals.

## The WAL
560,000 puts/s, 25 intervals of 0.5 s each:

| Variant | Sync, ms | Mean write latency in the node, ms | Runnable, s/s |
|---|---|---|---|
| `pwrite` and `fdatasync`, two identical groups | 1.34, 1.45 | 3.74, 3.78 | 0.93, 0.97 |
| One blocking `O_DIRECT` write with `O_DSYNC` | 1.18 | 3.53 | 0.97 |
| **The same through `io_submit`, with the wait in the network poller** | 0.91 | 3.03 | 0.71 |

Kernel AIO was preferred to `io_uring`, whose sync runs on further threads of the process. A write that extends a file blocks either way, so only recycled segments use it.
A part of the syncs still took the old path, because the log removed spares just above its budget and created them again. It now keeps an eighth more.

## Other changes
| Change | By itself |
|---|---|
| Followers' tables bypass the page cache | No change of latency (4.45 against 4.31 ms, and 3.91 against 4.01). Writing tables took 0.8 and 2.7 s of a 12 s profile before, and 1.4 and 0.6 s after. Kept because it leaves the cache to the leaders' tables. |
| A flush writes all sealed memtables before all open ones | Alternating them had caused a hole of 4 to 8 KiB for each replica. Not timed alone. |
| Eviction in the order of uploads | It did not end those holes, which was the first guess. |
| [Uploads from a quarter of the disk](eviction.md) | 3,900 GET/s instead of about 9,000 after 120 million puts |
| A frame waits for at most 128 records | Put p50 5.65 to 5.20 ms and p99 14.8 to 13.6, for 0.3 µs per put; 32 intervals of 3 s each at 667,000 puts/s |
| Background jobs lose their spare capacity at a third of the former queue delay | p50 5.80 to 5.15 ms, p99 14.0 to 13.8, in the same intervals |
| [Adaptive batching](adaptive-batching.md) switched off | p50 5.25 to 5.50 ms, so it costs the dense job nothing |

## The collector
Most 3 s intervals then had a p99 of 12 to 22 ms, and about one in ten had 50 to 440 ms. Each node collected every 70 to 80 s.
A cycle marked for 530 ms on one core, and its write barriers took another 580 ms, mostly in the workers. Meanwhile the memtables grew, so the flush's guaranteed share rose just when the queue had to drain.

| Change | Part of the garbage before |
|---|---|
| Entries of up to 64 KiB are reused, instead of 1 KiB | 36% |
| A worker keeps 256 spare batches instead of 16 | 11% |
| No forced cycle every two minutes while the memory limit starts the cycles | |
| The flush's share rises over half of the memtable budget instead of a quarter | |

The percentages include the preload. Together, garbage fell to 14 MB/s. Not built: slabs for memtable chunks, slots and entries, which might shorten a cycle by a quarter.

## What did not help
- **A time slice of 100 µs** (`sched_setattr`), for all threads or only around a sync. Wake-ups waited less and preempted threads more.
- **Write-back without waiting** (`SYNC_FILE_RANGE_WRITE`): 5.41 and 5.97 ms against 5.70 and 6.52, with a worse 90th percentile.
- **Tuning the nodes while the client saw 12 ms and they saw 4.** The load generator was waiting for CPUs: `SCHED_IDLE` ranks a task only within its own autogroup.
