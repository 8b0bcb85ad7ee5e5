# Put p99 in steady state

## Problem

At 667,000 puts/s the dense job had a put p99 of 8 to 12 ms on a young cluster, and 33 to 35 ms once uploads, eviction and compaction ran.
Hot gets stayed at 9.4 ms. They pass the same workers, but no disk. **The slowest puts wait for the disk, which the three nodes and `s3sim` share.
The changes here shorten syncs in microbenchmarks, but the job shows no gain in p99.**

## Method

A temporary build recorded the count, sum and maximum of each wait in every 50 ms: on the nodes, in `s3sim`, in the load generator and from the disk's counters.
It could also switch variants every few seconds within one run. Runs had a virtual machine of 32 cores to themselves, on a shared host.
Its disk is a virtio device with one queue, and ext4 without a journal, mounted with `discard`.

## What the slow puts wait for

One run of `4e081b23` at 667,000 puts/s had a p99 of 28.8 ms. In its last 150 s, an interval is slow if over 5% of its puts took over 20 ms. Maxima are averaged over the intervals.

| | During a garbage collection | Other slow intervals | The rest |
|---|---|---|---|
| Intervals | 80 | 101 | 2,820 |
| Share of all puts that took over 20 ms in them | 0.16% | 1.53% | 0.03% |
| The same over 10 ms | 0.32% | 2.56% | 2.70% |
| Longest WAL sync, ms | 5.5 | 22.1 | 3.2 |
| Longest wait for a worker, ms | 6.8 | 3.6 | 2.3 |
| Longest hold of a worker's mutex by another task, ms | 0.8 | 0.6 | 0.5 |
| Node cores in use | 9.6 | 7.6 | 8.7 |
| Writes, MB/s | | 339 | 450 |
| Discards, MB/s and ms per second | | 293, 345 | 164, 79 |

## Changes

**No `fstat` before a WAL write.** The log checks its segment's size before each write, to notice a truncation. From Linux 6.13 on, the write after an `fstat` gets a fine-grained timestamp.
The inode is then dirty at every sync instead of once per timer tick, and ext4 without a journal writes it between the data and the flush. `GetSize` now uses `lseek`.

| Median of 1,000 synced direct writes of 32 KiB, in ms, alternating | `fstat` | `lseek` |
|---|---|---|
| First series | 0.38, 0.28, 0.26 | 0.19, 0.15, 0.17 |
| Second series | 0.36, 0.37, 0.32 | 0.30, 0.28, 0.26 |

**Discards are spread out.** An unlink holds the device for about 0.3 ms per MB. The engine now pauses after each large table file, for at most a second in one pass.
`s3sim` truncates a deleted object in steps of 2 MiB. That corrects the benchmark and not the store: a real bucket frees no space on the nodes' disk.

| Syncs over 10 ms among about 9,000 of three writers, in three runs on a busy machine | At once | Spread out |
|---|---|---|
| No deletion | 5, 2, 1 | |
| Three processes each delete 20 files of 5 MiB | 3, 10, 22 | 5, 3, 0 |
| One deletes three files of 64 MiB | 18, 18, 19 | 7, 4, 2 |

## Variants within one run

They changed every 10 s for 240 s, with `--tiered-meters 4800`. Cells leave out garbage collections, and give the first run, then a second on a busy host.

| Variant | Median of the intervals' mean put latency, ms | Mean WAL sync, ms | Puts over 20 ms, % |
|---|---|---|---|
| None | 4.9; 5.7 | 0.86; 0.91 | 2.1; 30 |
| `lseek` | 6.3; 5.1 | 0.85; 0.79 | 30; 3.2 |
| `lseek` and spread discards | 3.2; 4.8 | 0.49; 0.76 | 0.2; 2.4 |
| The same, in other intervals | 3.9; 4.7 | 0.65; 0.69 | 6.8; 33 |
| `lseek` and no discards at all | 3.4; 9.7 | 0.54; 1.16 | 0.7; 28 |
| `lseek` and the bucket on tmpfs | 3.2; 8.1 | 0.47; 0.93 | 0.7; 30 |

These runs rank nothing. Their p99 was 1.4 and 3.1 s, because the disk was slow for up to 10 s at a time, with syncs of up to 315 ms, also without discards and without the bucket.

## Before and after

`c850c31e` and the same with all three changes ran alternately, with `--tiered-meters 4800`, 40 s of warm-up and one window of 30 s at each rate. Those are too short to count as steady.

| | Before | After |
|---|---|---|
| 667,000 puts/s: put p50, ms | 3.8, 4.8, 4.0 | 3.4, 16.9, 4.5 |
| Put p99, ms | 32, 65, 26 | 40, 189, 65 |
| Delay at a split, p99 in ms | 59, 159, 72 | 92, 475, 160 |
| Delay at a merge, p99 in ms | 126, 352, 61 | 117, 803, 219 |
| CPU per put, µs | 13.3, 13.4, 13.8 | 13.3, 12.5, 14.0 |
| 800,000 puts/s: put p99, ms | 2,097, 3,473, 1,044 | 971, 241, 2,114 |
| CPU per put, µs | 12.0, 12.4, 12.5 | 11.6, 11.9, 11.9 |

**At 667,000 puts/s, p99 was worse after the changes in all three pairs.** At 800,000 it was better in two. The ranges overlap, and the disk's slow periods decide each cell, so neither a gain nor a loss is established.
The changes stay on the evidence of the microbenchmarks. If a steadier disk confirms the loss, the spread discards are the first suspect: they send more requests, over a longer time.

## Wrong guesses

- **Garbage collections, background jobs or the workers' mutexes.** The nodes use less CPU in a slow interval than in a fast one. Collections take 0.16% of the 1% that a p99 of 20 ms allows.
- **`s3sim` syncs a whole object at once.** It already writes back every 256 KiB. It was writing in 55% of the slow intervals and 34% of the others.
- **Deletions as such.** One 5 MiB file every 70 ms in each of three processes left the syncs' p99 at 3.4 ms, against 3.2 without. Reusing the files gave 3.4 too, so that was not built.
- **A smaller job on a busy machine shows the same.** It could not tell `lseek` from `fstat`: mean put latency was 8.45 and 8.53 ms.

## What is left

[Reusing table files](table-file-reuse.md) later removed most discards. The cause of the disk's slow periods was not found. The long ones began 80 to 120 s after the load did, which suggests a limit of the host after 40 to 50 GB of writes, or the bucket's first deletions.
A run with a disk for each node would show how much of the tail belongs to the store; none was made for this entry.
A node cannot hide a slow disk that all three replicas share. Without the slow intervals, 3% of the puts still took over 10 ms before these changes.

CPU time was not reduced. At 800,000 puts/s, `4e081b23` spent 41.5% in the workers, 13.0% in reads, 12.1% in flushes, 7.0% in uploads, and 1.9% each in cold compaction and eviction.
Removing uploads, compaction and eviction altogether would thus save 11%. The largest leaves are system calls (13.4%), prefetches that miss the cache (8.8%), S2's encoder (7.7%) and `memmove` (5.6%).

`cmd/tierkv/default.pgo` was not renewed. It comes from a smaller job with replication streams, and has uploads, eviction and cold compaction, but hardly any bucket GETs.
