# Flushing into dead extents

## Problem

The [reuse of whole files](table-file-reuse.md) left a quarter of the table bytes to be freed and allocated again. Worse, the first refused write freed every spare, of tables and of the WAL.
A [slow phase of the disk](disk-bandwidth.md) thus led to 200 to 290 MB/s of discards, and half of the WAL went to new blocks through the page cache. The job did not recover from that.

## Design

- **Flushes overwrite the gaps between live tables,** in whole pages, so a torn write damages no table. The gaps follow from the checkpoints, so no format changes and 0.5 reads the files. A table is built in memory and then gets the smallest gap of at least 64 KiB that holds it.
- **Files grow to 32 MiB.** The prototype's 128 MiB would let one damaged file affect nearly every range, and each release would move four times as long a list. Sizes were not compared in the job.
- **Leaders' and followers' tables go to different files.** They die at different times, and a direct write drops its neighbours from the page cache.
- **A dead extent is freed within 30 s,** as before, if no flush has used it. The prototype kept small ones for ever. `EraseDeadExtents` overwrites all dead bytes at once, also in shared pages; no command calls it yet.
- **Spares shrink by what refused work needs,** and the WAL's spares no longer hasten flushes.
- **The peak counts memtables and spares once,** up to 7% of the limit, since the one becomes the other. Without a limit, dead extents took 7% to 11% of the disk limit, for which 86% left no room. Nothing is admitted above 96% of the full sum.

A position no longer names a table for ever. Cached pages are keyed by a counter, and resumed snapshots compare the table's size and checksum too. The moves to overflow objects and of removed copies hold their tables.
The price is that an older copy of a file is no longer equal to it, which the restoration of files and the manual must allow for.

## Results

The main job on the disk at 950,000 puts/s, one run each on a busy host, which took up to 7% of the CPUs in the first and 13% in the second. Both builds leaked some tables through [another bug](bugs/shortened-version-leaks-tables.md).

| | Put p99 of seven windows of 15 s, ms | Then at 1,100,000 | Discards once eviction runs, MB/s |
|---|---|---|---|
| With extents | 53, 334, 260, 35, 872, 44, 55 | 15, 37 | 10 to 54 |
| Their parent | 94, 157, 1,057, 4,653, 3,768, 6,619, 5,243 | 6,750, 5,767 | 211 to 286 |

One such pair shows little about p99. In the [final runs](disk-bandwidth.md#final-runs), the aged windows at 800,000 and 950,000 made 12 to 19 discards a second against 56 to 96 with 0.5, and 4 to 23 MB/s against 9 to 53.
At 1,100,000 they discarded more bytes than 0.5 on a quiet host, 55 to 73 MB/s against 32 and 48, in half as many requests. In an overload, 141 to 214 MB/s remain.

On loop devices with 4,096-byte sectors, 50,000 puts/s and a limit of 400 MiB, flushes overwrote 68% of the dead bytes on both ext4 and XFS. The directory peaked at 83% and 81% of the limit, and no direct write fell back.
The simulator overwrote extents in 13 of 45 seeds, and found a planted overwrite of a live page in its first seed.

## Rejected

- Freeing parts of a file down to the limit, as the prototype did. Whole files are simpler, and those with the fewest dead bytes go first.
- One path for all writers. A compaction or a snapshot would have to hold a table of any size in memory, so these and flushes above 32 MiB still append to new files.
- Reuse in the caches, which wrote nothing to the disk in the job, and more spares for checkpoints, which free 2 to 11 MB/s.
