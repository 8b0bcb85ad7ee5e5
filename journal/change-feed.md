# The change feed

**Problem.** The only way to notice a reading was to poll 40 million meters. A consumer must get every committed change, in order per key, or a gap, and may stay away for 48 hours. Without a feed, a write must cost no more.

## Where the changes are kept

| Option | Verdict |
|---|---|
| Retain or upload the Raft log | It holds retried and refused writes, and pins the shared WAL. |
| Retain the uploaded runs | They lack overwritten values. |
| Sequence numbers in data tables | Changes every read and compaction. |
| Change tables in a list of their own | Checkpoints, splits, merges, Raft snapshots, overflow and the disk budget would each need a second path. |
| **Change tables in the hot list** | All of those work unchanged. Reads of keys skip them by one comparison, after the filter. |

A change table follows its generation's data tables in the list. Alternating them would have left no two adjacent tables to compact.
The price is that an incremental Raft snapshot of a range with a feed copies all of each generation that it touches, since it takes a prefix of the list.

## Sequences without a counter

The first plan stored a counter beside the deduplicator, raised by each write. But the hot list already has the change tables of every generation that is not uploaded, and a memtable counts its records.
So the sequence is the generation above an ordinal, computed at a flush or read. A split continues the generation and a merge opens a higher one, which orders each key. A snapshot's cursor is just the generation that its barrier opened.
Apply tests one flag per log entry. With a feed it also marks the end of an entry every 4 KiB, which keeps atomic writes whole and lets a poll skip to the memtable's tail.

The ordinals have no holes, so a missing table becomes a gap instead of a silent skip. For that, a range records all its keys locally, and only the upload filters by prefix.
A generation must have fewer than 2^32 changes. At the default `upload_size` it has a few million, but that setting has no maximum, so the task that stops deleted feeds also seals a generation at 2^30. Sequences pass 2^53 after two million generations, and then need a JSON parser with 64-bit integers.

## In the bucket

The collector could have treated segments as references, with a horizon and floors in every range. Instead **objects are deleted by the time in their names, and the state is never pruned**: index segments keep it logarithmic (at most 24 entries after 200 uploads with 40 boundary changes). A deletion that is too early is a gap, never a wrong answer.

Wrong guess: that the uploader's clock would do when a majority's did not agree. Simulator seed 56 named an object a year in the past, and it was deleted at once. The fallback is now the bucket's clock, which every node already estimates.

Dropping changes in a bucket outage would give writes 32 hours instead of 16. It was not built: it trades a promise for availability.

## Reading

Pushing needs subscriptions on the workers and state for each consumer. **Polling needs neither**, so an absent consumer costs nothing, and failover is the router's ordinary retry.
One call reads up to 1,024 ranges of a node from their leaders, without a quorum. Anything else, such as cold changes, a moved range or a gap, goes through a linearizable range method.

`--part` divides by hash. Spans would not need each part to read everything, but independent processes cannot agree on them while ranges split, and a feed is often created before the data.

A rebuilt range lacks the feed's registration, which is a gap by construction. A return to old disks reuses sequences, so it interrupts all feeds. That commit follows the restart by some seconds.
Wrong guess: that refusing a cursor ahead of its range would cover those. Two writes sufficed to skip a change. A node now serves no feed until the ownership takeover has ended and it has read the system state again.

`node confirm-disk --accept-data-loss` needs no quorum, so its interruption is asynchronous and a crash loses it. A marker file would survive the crash, but another replica can lead the range and serve an old cursor before the commit. So cursors and ranges have [epochs](bugs/accepted-loss-hides-feed-gap.md).

## Measurements

`tierkv bench feed --unpinned --rate 20000 --ranges 12000 --meters 400000 --duration 15s --warmup 10s --set upload_age=20s`, all processes on two cores of a busy machine:

| Phase | Result |
|---|---|
| A feed without a consumer | No difference in CPU above the noise of 3 µs per put |
| Catch-up | 304,000 changes/s |
| Following | Lag p99 259 ms, with the put's own latency |
| A node killed | Lag p99 848 ms, at most 1.9 s |

With 846,000 changes of the main job on the same two cores, from change tables and then from the bucket, `feed read --hex` took 0.9 and 1.5 s, `--json` (binary values) 1.8 and 2.2 s, and Python 1.0 and 1.3 s. A read of one change took 27 ms.
The simulator found each of the seven planted bugs within 4 seeds.

A poll cost 6.3 µs for each range, 43% of it in allocation. Polling every 20 ms took a third of a node's CPU at 600 ranges, so the interval grows by 0.2 ms a range, up to 140 ms.
After that, and a shortcut for ranges without new changes, the run above gave a lag p99 of 220 ms, 991 ms through the kill, and a catch-up of 460,000 changes/s.

**At 667,000 puts/s the target is missed.** One run of `tierkv bench feed --warmup 25s --duration 20s` in the pinned dense layout, on a somewhat busy host, checked 75.7 million changes and found none wrong:

| Phase | Puts/s | CPU per put | Consumer |
|---|---|---|---|
| No feed | 667,000 | 11.2 µs | |
| No consumer | 659,000 | 10.8 µs | |
| Catch-up, 66 s | 557,000 | 14.5 µs | 757,000 changes/s |
| Following | 653,000 | 12.9 µs | Lag p99 24.8 s |
| A node killed | 417,000 | | Lag p99 32 s |

The puts fell about 10 s behind during the catch-up and never recovered, and the lag counts from when a put was due. The nodes used 8 of their 12 cores.
At a twentieth of the rate, ranges and disk limit, the puts kept up, catch-up ran at four times their rate, and lag p99 was 221 ms. So the benchmark now also prints how far the puts are behind, the upload backlog and the sync latency.

## Catch-up

`tierkv bench feed --unpinned --rate 100000 --ranges 2000 --meters 660000 --duration 12s --warmup 10s --set disk_limit=1GiB`, all processes on four cores of a busy machine, one run each:

| Build | Catch-up | GETs/s | Following, lag p99 |
|---|---|---|---|
| Before | 227,000 changes/s | 305 | 168 ms |
| With the first two changes below | 679,000 changes/s | 968 | 168 ms |

| Change | Reason |
|---|---|
| An admission class of 15% for pages from the bucket, which pay by their size | Each paid 1 ms of the scans' 5%, so a busy node of four cores served about 200 a second, however small. A consumer that is slower than the writes never catches up. |
| A poll locks each worker once for up to 256 ranges | It locked twice for each range, and a busy worker releases its mutex only between batches. Its gain was not measured by itself, and at this size the lag shows none. |
| The benchmark checks contents on other goroutines, and asks for the lag ten times a second | A check took 0.44 µs, which alone is nearly three times the target's rate, and `GetLag` visits every range. |

Tried and not kept: encoding a job's changes after it has released the uploads' encoding mutex. On one idle node, `range tier` of 2.8 million puts took 3.4 to 4.0 s against 4.1 to 4.5 s in three alternating runs.
The guess was that one encoder cannot keep up, but that is 660,000 puts/s for a node that needs 222,000.

At full size with these changes (`--warmup 25s --duration 15s`), on a host so busy that the job without a feed had stalled for seconds in the run before, 40.9 million changes were checked and none was wrong:

| Phase | Puts/s | Puts behind | Flushed | Consumer |
|---|---|---|---|---|
| No feed | 667,000 | 0.01 s | 156 MiB/s | |
| No consumer | 643,000 | 0.6 s | 193 MiB/s | |
| Catch-up, 26 s | 511,000 | 6.6 s | 283 MiB/s | 892,000 changes/s |
| Following | 389,000 | 12.9 s | 193 MiB/s | Lag p99 15.5 s |

So the consumer keeps up with the puts that commit, and the lag is mostly their backlog.

One run on a quiet host, of a build that also had the overlap of uploads above, checked 37.0 million changes and found none wrong:

| Phase | Puts/s | CPU per put | Puts behind | Mean WAL sync | Consumer |
|---|---|---|---|---|---|
| No feed | 667,000 | 11.2 µs | 0 s | 0.6 ms | |
| No consumer | 667,000 | 11.9 µs | 0.01 s | 0.7 ms | |
| Catch-up, 6 s | 663,000 | 14.0 µs | 0.05 s | 1.5 ms | 2,300,000 changes/s |
| Following | 477,000 | 15.6 µs | 4.3 s | 18.9 ms | Lag p99 7.6 s |
| A node killed | 732,000 | 9.6 µs | 2.8 s | 3.4 ms | Lag p99 10.2 s |

**The catch-up meets its target, and the lag does not.** The puts fell behind when syncs became 30 times slower, with the upload backlog at 1.9 GiB, far below its limit.
The three nodes share one disk, and a feed raises their flushes from 162 to 284 MiB/s. That this volume is what slows the disk is a guess: no run has given each node its own disk, or compared the same minute without a feed.
