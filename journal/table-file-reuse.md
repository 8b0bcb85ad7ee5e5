# Reusing table files

## Problem

From 800,000 puts/s on, the nodes' table writes set the put p99: 13 to 52 ms, against 9 to 10 with only the WALs and checkpoints on the disk.
Three nodes share one virtio disk with one queue, and ext4 without a journal, mounted with `discard`.

## The disk

In a C program, three logs wrote 100 MB/s each with direct, synced writes, beside three writers of 80 MB/s in files of 4 MiB. The variants alternated three times, for 1.6 s each,
while builds used the same disk. A cell is the time from a record's arrival to the end of its sync, in ms.

| Bulk writers | p50 | p90 | p99 |
|---|---|---|---|
| None | 0.61 | 1.00 | 16.6 (probably a build) |
| New files in pieces of 256 KiB; each removes an old one | 0.81 | 2.89 | 6.6 |
| The same, with 30 removals at once | 0.72 | 1.32 | 13.1 |
| New files, pieces spread evenly over time | 0.76 | 1.72 | 5.7 |
| **Overwritten files** | 0.67 | 1.08 | 2.6 |
| Overwritten, spread evenly | 0.65 | 1.00 | 1.6 |
| Overwritten, spread evenly, pieces of 64 KiB | 0.59 | 0.87 | 1.2 |
| Overwritten, pieces of 1 MiB | 0.67 | 2.06 | 3.6 |

**Freeing space costs more than writing it.** Removing 4 MiB took 4 ms, during which the device served no sync.
[An earlier test](steady-state-tail.md) found no gain from reuse, with less data in flight.

## Variants in the job

A temporary build switched variants between windows of 8 s, at 800,000 puts/s with the bucket on tmpfs. It had the first version of the reuse, which kept only whole table files.
In two of three runs the host was busy, and every variant had windows with a p99 of seconds. This is the third, with two windows each:

| Variant | Put p99, ms | Discards, MB/s | Discards, ms per second |
|---|---|---|---|
| Release 0.4's pauses between removals | 55, 81 | 187 | 325 |
| No pauses | 39, 68 | 213 | 299 |
| Pieces of 64 KiB, each after a WAL sync | 47, 50 | 264 | 401 |
| Reuse | 113, 301 | 219 | 712 |
| Reuse with 400 MB of spares, whatever the budget | 27, 84 | 84 | 95 |
| Reuse, and pieces after syncs | 79, 14 | 173 | 83 |

These rank nothing, but they showed that this version left most discards in place.

## Where the other discards came from

Three nodes with a limit of 1,000 MiB and 1,800 ranges took 100,000 puts/s. Cells are MB per node in the 85 s after eviction had begun, in which each wrote about 695 MB of tables. One run each.

| | Removed tables | Holes | Trimmed ends | WAL segments | Checkpoints | All |
|---|---|---|---|---|---|---|
| Without reuse (inferred) | 695 with the holes | | 0 | 300 | 11 | 1,005 |
| Spares, and deferred holes | 143 | 254 | 26 | 298 | 11 | 732 |
| **With the last three changes below** | 55 | 91 | 41 | 15 | 15 | 217 |

- **Spares.** A flush renames and overwrites the dead file that is closest to its estimated size, and truncates the rest.
- **Deferred holes.** One table of a range that was split, busy or moved often outlives its file by an eviction. The file then becomes a spare, instead of being punched first.
- **The WAL keeps its segments.** Its files take up to 16.4% of the limit, and it kept 14%. It also counted its own spares as other data, so each upload's flushes made it remove the segments that they had freed.
- **Sealed memtables get a file of their own** if they are large. They are evicted an upload before the open ones, which left a hole in every such file.
- **Room for spares:** up to 7% of the limit, while stored data and spares stay below 69% and the peak below 86%. The first version stopped at 84%, which the WAL alone nearly reaches.

## Before and after

The full job at 950,000 puts/s on a quiet machine, with the nodes on the disk and the bucket on tmpfs. One run each, in four consecutive windows of 20 s:

| | Put p99, ms | Discards, ms per second |
|---|---|---|
| `5771f358`, without reuse | 155, 194, 81, 18 | 79, 131, 530, 118 |
| `a9418bc7`, with it | 10, 274, 23, 25 | 3, 64, 41, 45 |

The discards' time fell to a fifth. The p99 was better in two windows and worse in two, so one pair of runs establishes no gain in it.

## What it costs

Dead tables stay for up to 30 s while large flushes go on, and for 5 s after the last. A burst of writes reaches the peak level 2% of the limit sooner at worst; a refusal frees all spares.

## Not built

- **Pieces between syncs.** A node sees only its own WAL, and the other two keep the disk busy. In the overloaded windows, waiting for a sync before each piece slowed the flushes, and p99 was among the worst.
  Smaller or evenly spread pieces gain about 1 ms, for four times the system calls or a flush that holds its checkpoint locks longer.
- **Fewer bytes.** zstd [saves a tenth](table-format.md) of the tables, which is 4% of the writes, for over 1 µs per put.
- **Writing new tables into the holes of live files.** The format allows it, but cached pages and the restoration of files assume that a file is written once.
- **Write-back of the caches.** They are never synced, and this kernel keeps dirty pages for ten minutes, so they took no part.

The pauses between removals stay: they halve the p99 of the C program, and apply to whatever is not reused.
