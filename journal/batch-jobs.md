# Batch jobs beside the main job

## Problem
Only scan pages of over 1,024 keys were paced, and a meter's day has 720. `verify`, the reads of a backup, block warming and the tables of a snapshot were not paced at all.

## Steps
`bench isolation` with three one-core nodes and 40,000 puts/s on a busy machine. Hot get p99 in ms, one run unless several are listed; without a job it was mostly 3 to 12.

| Step | Scans | `verify` | Backup | Deletions |
|---|---|---|---|---|
| Before | 502 | 26 | 77 | 11 |
| Every job is charged to `admission`, by an estimate where other tasks do the work | 41, 36 | 8.8 | 36 | 14, 11 |
| The share of batch jobs ramps slowly; pages yield; backups reuse buffers | 12, 6.2, 17, 19 | 7.6 | 15, 13 | 8.0 |
| A burst of scans starts a few at a time | 29, 9.0, 23 | | 13 | |

- **The current delay is not enough.** A cold scan computes 30 ms after its admission, so an idle-looking node admits far too many, and then none. An integral term replaces that cycle by a steady rate.
- **The staggered start** showed no gain within this noise. It stays because a page sorts memtables before its first wait, a quarter of its CPU time in a profile.
- **No limit without puts and gets** raised deletions on the idle cluster from 1,800 to about 15,000 a second. They then overran their memory budget between two measurements, so the queue now counts those that it delivers.
- **The first benchmark was wrong** twice. Its one baseline preceded all flushes, and its backup wrote to the nodes' disk, as in the first row above.

## G17
`bench isolation --rate 250000` on a quiet 32-core machine, one run each. Without a job, put p99 was about 4 ms and hot get p99 2.5 ms. Cells are the put ratio, the get ratio and the job's rate.

| `batchTargetDelay` | Scans | `verify` | Backup | Deletions |
|---|---|---|---|---|
| 250 µs (chosen) | 1.20, 1.49, 2,470/s | 0.83, 0.96, 141 ranges/s | 3.42, 2.62, 56 MiB/s | 1.04, 1.20, 10,200/s |
| 625 µs | 3.27, 4.08, 2,920/s | | 2.27, 2.68, 161 MiB/s | 1.63, 1.35, 9,300/s |
| Idle cluster | 5,230/s | 91 ranges/s | 289 MiB/s | 55,800/s |

Nodes stayed at 3.6 of 4 GiB. Backups miss the target. They first seal, flush and upload all 12,000 ranges, outside the batch classes, and the baseline is too young to have uploads of its own.
The seals have been paced since, which is not measured. The commits of one upload still arrive together, and the feedback still does not see the queues of followers.
