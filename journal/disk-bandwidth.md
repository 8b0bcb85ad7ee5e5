# Why the main job collapses on the disk

## Problem

With steady logs, 1,334,000 puts/s held at a p99 of 11 to 14 ms with the nodes on tmpfs, and collapsed to seconds on the disk. `fio` had written as many bytes to that kind of disk with a sync p99 of 5 ms.
All runs below are the dense layout on 32 AMD EPYC cores, with the bucket on tmpfs. Three nodes share one virtio disk with one queue, and ext4 with `discard` and no journal. Each is one run unless it says otherwise. No answer was wrong.

## The cause

**The disk sustains less than the job writes.** It absorbs 750 MB/s for 15 to 25 s. It then serves only 420 to 670 MB/s for 12 to 33 s, in which single requests wait 10 to 20 ms, and this repeats.
That looks like a write cache of 7 to 12 GB in the host, which the guest cannot inspect. `fio` shows it without tierkv, once its files are as large as the job's:

```sh
fio --direct=1 --rw=write --time_based --runtime=75 --numjobs=3 --fallocate=truncate \
  --name=w --size=1g --bs=128k --sync=1 --rate=135m --name=t --size=4g --bs=256k --rate=105m --fdatasync=16
```

| Logs; tables | Offered, MB/s | Served, MB/s, in order of time |
|---|---|---|
| 3 × 1 GiB; 3 × 4 GiB, new files | 755 | 760 for 15 s, **416 to 629 for 33 s**, 1,200 for 18 s of catching up, then 580 to 680 |
| The same files, overwritten | 755 | 757 for 21 s, **503 to 663 for 18 s**, then 1,200 |
| The same files | No limit | **475 to 628**, except for 6 s at 2,070 |
| 3 × 64 MiB; 3 × 4 GiB | 755 | 760 for 21 s, **416 to 487 for 12 s**, recovery, and 556 to 669 from second 54 on |
| 3 × 256 MiB; 3 × 256 MiB | No limit | 2,500 throughout 15 s |

A put writes 560 bytes: 300 to the three WALs, 220 to tables, 20 to checkpoints, and the rest to metadata and padding. So the slow phases carry 750,000 to 1,200,000 puts/s, and 1,334,000 needs 750 MB/s.
The cache fills at about the time at which the nodes reach their disk limits, which made eviction look like the cause.

## Ablations

The block layer, `iomap` and ext4 were traced, and each event was attributed to a kind of file by its inode. The build was the prototype of steady logs and extents.

| Variant | Put p99 of the aged windows, ms | The worst window |
|---|---|---|
| Unchanged, 1,100,000 to 1,334,000 | 1,409 to 5,571 | Discards of 242 MB/s take 8% of the disk's time. The WAL frees 123 MB/s and allocates 119. |
| Nothing is punched or freed | 72 to 4,391 | No discards. The disk is 97% busy with 525 MB/s; a write's median is 6.6 ms instead of 0.1. |
| Spares have no limit, 1,334,000 | 8,159 to 11,862 | No discards, and the WAL allocates 2 MB/s. Writes fall to 283 MB/s for a moment. |
| Only the WALs on the disk | 9 to 52 | 400 MB/s over 3 GB of files. Every rate is acknowledged. |

In a healthy window at 1,100,000, the disk spent 46% of its time on 5,800 writes a second, 24% on 4,700 flushes, 5% on 1,100 inode writes, and 1% each on reads and discards. The caches wrote nothing: this kernel keeps dirty pages for ten minutes.

## Wrong guesses

- **"Discards return once eviction runs."** They do, but the job collapses without them. They are an effect, which then deepens the collapse.
- **"The WAL writes to new blocks."** That was the second guess, from the first trace. The budget did free all spares at the first refused write, and [no longer does](table-extents.md). Without any allocation, the job still collapses.
- **"The disk's bandwidth suffices."** The earlier `fio` test apparently stayed within the cache.
- **"Paced, direct overwrites are what the disk is good at."** `fio` does only those.
- **"A smaller WAL would be absorbed by the cache."** With logs of 64 MiB, the slow phases are as slow.

## Final runs

`8ce85879` (0.5) and `c9120119`, alternately, three times each. Windows last 12 s, so none counts as steady. The host took up to 16% of the CPUs in the second run of each.

```sh
tierkv bench layout dense --bucket-dir /dev/shm --rate 800000 --duration 12s --age 66000000 --then-rates 950000,1100000,1334000 \
  --set gc_interval=1m --set gc_grace=10s --set recovery_points=1
```

| Offered | Put p99, ms | With 0.5 | CPU per put, µs | With 0.5 |
|---|---|---|---|---|
| 800,000, aged | 24 / 178 / 9 | 9 / 32 / 16 | 10.2 / 9.7 / 11.8 | 12.0 / 13.8 / 11.7 |
| 950,000 | 8 / 8 / 16 | 22 / 791 / 39 | 9.4 / 9.1 / 10.7 | 10.6 / 12.2 / 11.3 |
| 1,100,000 | 12 / 24 / 20 | 17 / 7,209 / 19 | 8.9 / 8.7 / 8.0 | 9.8 / 13.6 / 9.9 |
| 1,334,000 | 7,602 / 1,012 / 4,358 | 4,080 / 10,551 / 6,783 | 8.8 / 8.0 / 9.3 | 9.9 / 16.1 / 10.5 |

**1,334,000 is missed.** The new build acknowledged 1,039,000 to 1,307,000 of it, and 0.5 478,000 to 1,054,000.
Of all 24 windows at 800,000, 13 were within 20 ms, against 15 with 0.5. So the tail at that rate has not improved: the disk sets it, and the first window of a run often has the discards of the one before.
On tmpfs, the same write path held 1,334,000 at 8, 14 and 14 ms in windows of 8 s, for 7.6 to 7.9 µs.

### Windows of 120 s

**Short windows flatter the job: 1,100,000 does not hold in long ones.** This is one run of `2cab11b1`, with `--rate 1100000 --duration 120s --age 390000000`. It ended at about 500 million puts.

| Millions of earlier puts | Acknowledged | Put p50; p99; p99 of the worst second, ms | CPU per put, µs | Steady | Discards a second | CPU that the host took |
|---|---|---|---|---|---|---|
| 0 | All | 4.7; 2,458; 4,784 | 9.0 | No | 54 | 1% |
| 132 | All | 5.9; 877; 2,851 | 9.5 | Yes | 126 | 0% |
| 264 | All | 4.8; 152; 293 | 9.6 | Yes | 211 | 0% |
| 396 | 901,000 | 6,619; 24,904; 25,821 | 11.1 | No | 315 | 5% |

The run was not traced, so the last window's collapse may come from the disk, the host or the cluster's age. The discards grow more numerous and smaller with age, which suggests that the table files fragment. Both are open.

### Where the time goes

| | 950,000 | 1,100,000 | 1,334,000 | 1,334,000 on tmpfs |
|---|---|---|---|---|
| Put p50, ms; the limit is about 1, for one sync and one round trip | 2.8 to 3.8 | 3.3 to 5.1 | 216 to 1,032 | 2.4 to 2.8 |
| Put p99, ms | 8 to 16 | 12 to 24 | 1,012 to 7,602 | 8 to 14 |
| The nodes' cores: computing | 51% to 63% | 56% to 61% | 61% to 72% | 64% to 68% |
| In the kernel, for sockets and the disk | 19% to 20% | 17% to 19% | 14% to 15% | 18% to 20% |
| Idle, with a disk request open | 1% | 1% to 3% | 6% to 11% | 0% |
| Idle | 18% to 29% | 18% to 25% | 8% to 16% | 13% to 17% |
| Written, MB/s; the slow phases allow 420 to 670 | 505 to 536 | 594 to 612 | 485 to 699 of 750 | |
| Discarded, MB/s | 15 to 23 | 55 to 73 | 141 to 214 | |
| WAL syncs a second | 5,000 to 6,500 | 3,400 to 5,500 | 540 to 1,060 | 14,200 to 15,900 |

The slowest puts wait for a sync that is queued in the disk. A window can fall between two slow phases, as most of those at 950,000 and 1,100,000 did. In two longer runs at 950,000, the worst windows had 872 and 1,794 ms.

### 3,000 operations a second

Each node's cgroup allowed 2,600 writes and 400 reads a second. At 950,000 puts/s, four of six windows had a p99 of 14 to 82 ms, and two had 745 and 1,794 ms, at the age of the first slow phase. 1,101,000 was acknowledged at 293 ms.
So operations did not limit the rate: a node then made about 2,200 a second and 1,200 flushes, and group commit takes fewer as they get slower. A volume's bandwidth comes first. At 187 bytes per put and node, 125 MiB/s carries about 700,000 puts/s (calculated).

## What stands in the way

Half of a value, 64 bytes, is random. Each node writes it twice, so even perfect encodings need 384 bytes per put, or 512 MB/s: more than the slowest phases serve. What remains:

- **A disk for each node,** which then takes 250 MB/s. This is how clusters are deployed, but not the main job.
- **Writing each value once,** with tables that point into the WAL's segments. That needs about 390 MB/s (estimated). Eviction would then have to free segments that mix all ranges, and every upload would read scattered values.
- **Followers that keep their data in the WAL until it is uploaded** would need about 530 MB/s and 2.4 GB more memory a node, and have nothing hot after a failover (estimated).

Neither redesign was built. Writing whole blocks when the WAL grows would save a read before about 0.3% of the syncs; it was tried and dropped, since it changes the sizes of small segments.

## Stalls

A window at 800,000 with a p99 of 537 ms, slow gets, 18% idle CPU and no collection had been unexplained. The slow phases have that signature: at 950,000, puts had 1,794 ms and gets 1,638, with 17% idle CPU. That window was not traced, so this is an inference.

[`/debug/stall-trace`](../docs/monitoring.md#traces-of-stalls) returns the execution trace of a node's next stall. With a threshold of 30 ms on a busy host, 12 of the 13 stalls listed were syncs, and one was a worker, for 49 ms. Only these kinds were read, not the traces, which had up to 5 MB.
Windows with the recorder took up to 0.4 µs more per put than the mean of their neighbours, which is within the noise of that run but too much to leave on. It therefore runs only while a request waits, which also needs no flag, no restart and no disk space.
