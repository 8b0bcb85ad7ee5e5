# Gets on the worker, and rarer scans

## Problem

Reads took 1.77 of the storage path's 4.95 µs per put in a quarter of the main job. A get that missed the memtables started a task, whose response needed a frame of its own. Periodic scans of all replicas took another 0.64.

The figures below are from three runs of that job at 120,000 puts/s on a busy Xeon. Each cluster had three builds, one on each node, whose positions were rotated.

## Gets

The worker now answers from the hot tables if every page that it needs is in memory. That covered 60,000 of a node's 76,800 gets. It must never wait for the disk:

| Way to wait | Remedy |
|---|---|
| A miss in the page cache | `preadv2` with `RWF_NOWAIT`. **That flag was wrongly thought to be enough.** On Linux 7.3 a miss still started a read of 16 pages, and such a submission can wait for a full queue. `cachestat` now precedes each read; it also sees swapped pages of a tmpfs. |
| An update of the access time | `O_NOATIME`. A file that refuses it is read only by tasks. |
| Opening a file | Only open files are read. |
| The last close of a removed file | It goes to a task. The prototype made it on the worker. |
| Many or large reads | 16 KiB for a block, and 64 steps for a batch, or about 32 gets. The others use tasks, and so all cores. |

Two gaps remain. Before Linux 6.5 only `RWF_NOWAIT` applies, and a hit on a page that the kernel has marked for read-ahead can submit the next window.
The simulated disk finds three of four reads resident, at random, so each seed runs both paths.

| µs per put | Tasks | Worker |
|---|---|---|
| Reads and bucket requests | 2.13, 2.10, 2.54 | 2.10, 1.96, 2.27 |

In the first run that node made 23% more GETs, and in the third the other one had a 13% slower core. The gain is thus about 0.15 µs. The prototype had measured 0.25, 0.39 and 0.20, without `cachestat`.

**Dropped: a list of 16-bit hashes instead of the index of a small memtable.** `Memtable.Get` had 0.59% to 0.77% of a node's samples with the index, and 0.75% to 0.83% with the list. Reading the new records costs more than inserting them.

## Rarer scans were dropped

The prototype ran five periodic scans four times as rarely on a busy node with 3,000 replicas or more, unless a peer was down or a disk was short. It had gained 0.10 to 0.13 µs per put.

| Percent of a node's samples | 0.5 | Prototype | What then starts up to 3 s later |
|---|---|---|---|
| Load monitor | 0.73 to 1.03 | 0.41 to 0.47 | Splits by load, and placement's view of leaders and lagging members |
| Polls of uploads | 0.68 to 0.89 | 0.44 to 0.53 | Uploads for a named snapshot, and for scans that meet tombstones |
| Metadata warmer | 0.53 to 0.66 | 0.25 to 0.44 | A follower's readiness for a failover |
| Hot compactor | 0.17 to 0.34 | 0.11 | |
| Replica collector | 0.17 to 0.22 | 0.08 to 0.11 | The removal of a merged or moved replica |

Waking each scan on its urgent events would undo the monitor's and the collector's gains, since the job splits or merges a range about once a second.
The rest is 0.6% of a node here. At 12,000 replicas the warmer already skips four rounds of five, which leaves an estimated 0.3%, or a tenth of the full job's noise. That does not pay for a second kind of pacing with events of its own.
Lists of changed replicas would not help either: nearly every replica of a busy node changes between two scans.

## Other results of the prototype

- Without reads the storage path saved 2.1 µs, and without uploads, eviction and cold compaction 1.25 (one run each). No further change that was considered exceeds 0.25.
- Huge pages for the executable gained under 2%, and prefetching into the second-level cache nothing. Lookups are not batched, since a round has about one get.
- No allocation site has over 7% of a node's 160,000 objects, so slabs would change little. Over 130 windows, p99 had a rank correlation of 0.85 with utilization and of 0.25 with collections.
