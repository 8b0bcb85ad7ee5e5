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

## Bursts
A trace of every second showed that single seconds decide a window's p99. The first row was measured by itself, the others only together.

| Finding | Change |
|---|---|
| A backup's uploads ran outside the batch classes, and each proposed hundreds of commits at once. Its walk over the manifests was not paced. | They are batch jobs, and a job proposes eight entries a millisecond. At 250,000 puts/s, the put and get ratios fell from 3.42 and 2.62 to 1.30 and 1.65. |
| The first second of the scans had a p99 of 14 to 44 ms, and most later ones 4 to 9 ms. Three nodes allocated 500 MB in it, mostly pages that grew by appending and then waited. | A page waits before its first cold block, pays for a whole page, and grows in pooled buffers. Pages start one at a time. |
| With a `batchTargetDelay` of 140 instead of 250 µs, put p99 beside scans was 5.7 instead of 11.7 ms, at no lower scan rate. One run each. | 125 µs, and a job starts with a tenth of the spare capacity. |
| A backup's 4 MiB responses bypassed the buffer pools. Copies between buckets were not paced at all. | Reads of under 1 MiB, four at a time. Direct copies are paced, which no benchmark covers. |
| **The benchmark was wrong again:** its 10 s ended before a backup had copied much. | The backup's window is 20 s. |

- Requested uploads first shared the class of `verify`. By the code, one 250 µs slice would then wait behind each whole table, while due uploads wait for the job, so they have their own class.
- Paced requests made more and smaller objects, which `TestRangesShareObjectsAndReads` found. A job now waits while its queue grows.
- A backup of the idle cluster fell from 248 to 268 MiB/s to 172 to 187, in runs with different data. The smaller reads or the paced proposals may be the cause.

## Three runs against `bc0087f`
`bench isolation --rate 333000`, alternately with `--node-program` of each commit, on an otherwise unused 32-CPU virtual machine. Cells are as above. No run had a wrong answer or an error, and no node exceeded 3.6 GiB.

| Commit | Put p99 of the four baselines, ms | Scans | `verify` | Backup | Deletions | CPUs waited for the host |
|---|---|---|---|---|---|---|
| `bc0087f` | 5.3, 4.6, 6.2, 750 | 53, 73, 5,909/s | 1.23, 1.19, 80/s | 2.60, 2.34, 74 MiB/s | 112, 156, 2,206/s | 5 s |
| `7897728` | 4.8, 4.6, 4.5, 5.5 | 1.70, 1.70, 1,422/s | 0.73, 0.80, 121/s | 1.39, 1.44, 108 MiB/s | 1.11, 1.11, 4,431/s | 8 s |
| `bc0087f` | 10, 14, 11, 5.8 | 32, 50, 5,461/s | 0.50, 0.53, 40/s | 2.09, 2.34, 108 MiB/s | 49, 79, 2,503/s | 36 s |
| `7897728` | 6.8, 5.4, 6.1, 3.8 | 2.36, 1.89, 1,948/s | 0.69, 1.03, 141/s | 1.09, 1.14, 75 MiB/s | 0.91, 1.10, 3,362/s | 3 s |
| `bc0087f` | 5.2, 4.9, 8.0, 1,081 | 22, 39, 7,474/s | 0.87, 0.98, 80/s | 1.63, 1.76, 108 MiB/s | 219, 388, 1,120/s | 147 s |
| `7897728` | 48, 14, 17, 631 | 0.55, 0.50, 1,030/s | 7.25, 8.79, 121/s | 0.72, 0.69, 0 MiB/s | 0.37, 0.35, 1,392/s | 540 s |

The last run measures the host. **Scans miss the target** in the other two. Those runs had no trace, so whether the first second is still the cause is unknown.
The scanners also share a process with the load generator.

## Cheaper scans
After [scans became cheaper](scan-speed.md), put p99 beside them rose 1.7 to 5 times. Two runs of `bench isolation --rate 333000 scans scans ...` on a quiet machine changed one switch for each window of 7 or 9 s.
Without a job, the workers' mean delay was mostly 16 to 42 µs, put p99 4.1 to 4.8 ms and hot get p99 3.5 to 3.9 ms. Ratios are to the preceding window.

| First run | Scans/s | Mean delay, µs | Put and get ratio | Put p99 of the first second, and the median second, in ms |
|---|---|---|---|---|
| Unchanged | 3,962 | 87 | 1.93, 2.20 | 32, 7 |
| The generator collects no garbage, as in all rows below but the marked one | 3,689, 4,335 | 84, 85 | 1.87, 2.19; 1.48, 1.64 | 34, 6; 8, 7 |
| At most 20% of the spare capacity | 2,659 | 32 | 1.49, 1.70 | 44, 5 |
| 10% | 1,548 | 50 | 1.23, 1.19 | 12, 5 |
| 10%, with collections | 1,692 | 27 | 1.23, 1.28 | 15, 5 |
| 5%; two nodes' collections fell in the window | 1,038 | 145 | 1.93, 1.67 | 21, 6 |
| 2% | 828 | 35 | 1.24, 1.26 | 15, 5 |
| A target delay of 90 µs, after a slow baseline | 2,927 | 76 | 0.92, 1.22 | 11, 6 |
| 60 µs | 2,012 | 52 | 1.22, 1.23 | 11, 6 |

**The first second was slow at any share, and the benchmark was wrong a third time.** Before it sent a scan, the generator locked 720 stripes of the ledger that its puts also use, and allocated 35 KB.
A profile of the first 90 ms had half of the generator's time in those 1,000 starts. It now reads the ledger without locks, allocates at the first entry, and maps its heap in advance. The three changes were measured together. The scans still start at once.

| Second run, with that generator | Scans/s | Mean delay, µs | Put and get ratio | Put p99 of the first second, ms |
|---|---|---|---|---|
| 125 µs, as before | 4,106 | 77 | 1.57, 1.72 | 8 |
| 125 µs, paced starts | 2,853 | 100 | 1.31, 1.57 | 6 |
| 70 µs | 2,918, 2,032, 2,116 | 51, 53, 100 | 1.25, 1.32; 1.20, 1.27; 1.53, 1.65 | 7, 6, 26 |
| 70 µs, paced starts | 3,128, 3,401, 1,905 | 53, 74, 71 | 1.27, 1.39; 1.44, 1.49; 1.47, 1.53 | 8, 8, 10 |
| 70 µs, and the callers start over 250 ms | 2,188 | 125 | 1.46, 1.39 | 6 |

- **Scans now have a target of 50 µs.** Every window with a mean delay of 50 to 53 µs had ratios below 1.4, and a long job settles at its target, which these short windows mostly did not reach. The value itself was in neither run.
  The other jobs keep 125 µs, at which they met the target.
- Paced starts gave the serialized first steps of pages a tenth of the cores. They showed no gain, and are not kept.
- A limit by the measured latency of puts had given put ratios of 1.21 to 1.38 at about 2,200 scans/s. It needs a baseline, which a job of hours never renews, and the lower target does about as well.
- A node's garbage collection in a window of seconds still decides that window, with or without a job.

## Cost to G1
In a 60 s CPU profile of one aged dense node at 667,000 puts/s, reporting delays and backlogs took 0.22%, the waits and yields of all background jobs 1.0%, those of scans 0.10%, and the paced proposals 0.05%.
The profile precedes the last four rows of [Bursts](#bursts).
