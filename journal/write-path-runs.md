# Runs of release 0.4 on a quiet machine

Every run that was made while the write path was rebuilt, in order. Each group had a fresh virtual machine with 32 AMD EPYC cores and one ext4 disk (1.7 GB/s of direct writes), on a shared host. No run had a wrong answer or an error.
Most are single short runs on a young cluster, made to choose the next step; only alternating runs support a claim of a gain.

The first run on a fresh machine often stalled for seconds in its first window, on old and new code alike. The guess is that the host backs memory and disk blocks at their first use, so later groups write 40 GB of memory and 16 GB of disk beforehand.

## Short runs of the dense layout

```sh
tierkv bench layout dense --tiered-meters 2400 --warmup 10s --duration 15s --set gc_interval=1m --set gc_grace=10s --rate 667000 --then-rates 900000
```

| Commit | Variant | 667,000: CPU per put, put p99 | 900,000 | Bytes between zones per put |
|---|---|---|---|---|
| `52b897d` | First on its machine | 13.1 µs, 2,408 ms | 11.7 µs, 158 ms | |
| `3d19ff91` | | 13.2 µs, 12.0 ms | 11.5 µs, 115 ms | 586, uncompressed |
| `52b897d` | | 14.0 µs, 14.8 ms | 11.5 µs, 90 ms | |
| `3d19ff91` | With a CPU profile | 12.7 µs, 7.5 ms | | |
| `3d19ff91` | `--compress-loopback` | 13.2 µs, 9.0 ms | | 314, of which replication 224 |
| `4f8fdf2e`, replication streams | `--compress-loopback` | 12.4 µs, 8.0 ms | 10.9 µs, 56 ms | 287, of which replication 197 |
| `4f8fdf2e` | With a CPU profile | | 10.6 µs, 195 ms | |

The streams cut the share of S2's encoder in the profile from 9.9% to 6.4%. System calls took 18.6% at 667,000 before them, and 14.3% at 900,000 after.
With `bench shapes --duration 3s`, they raised `uniform` from 468,657 to 510,019 calls/s, and lowered `sequential` from 1,343 to 1,247.

## Looking for the ceiling

| Commit | Setup | Offered | Acknowledged | CPU per put | Node cores of 12 |
|---|---|---|---|---|---|
| `4f8fdf2e` | Third window, after 30 million puts | 1,100,000 | 830,527 | 10.4 µs | 8.6 |
| `a0f1b944` | 18 s; first on its machine | 1,150,000 | 1,058,916 | 9.9 µs | 10.5 |
| `a0f1b944` | The same on tmpfs, with put p50 979 ms | 1,150,000 | 1,179,543 | 8.9 µs | 10.5 |
| `3d19ff91` | `replicas=1` | 1,800,000 | 1,356,368 | 5.0 µs | 6.8 |
| `387b26c4` | `replicas=1`, rising in 10 s windows; p99 174, 8.3 and 35 ms | 1,400,000 to 1,800,000 | All | 4.4 to 4.8 µs | |

The disk was the first suspect, wrongly: it wrote 490 to 630 MB/s with 1% of I/O wait. With one replica, the limit was a client whose backlog slowed its own connections, which `387b26c4` fixes.
At saturation, uploads get only their guaranteed share: 155 MiB were uploaded beside 4.3 GiB of flushes.

## Pausing background jobs during garbage collections

At 750,000 puts/s, with a forced collection every 2.9 s, each of which took 0.2 s of CPU. Put p99 in three windows of 8 s, in ms:

| Commit | First run | Second run |
|---|---|---|
| `9ac57d9f`, which pauses them | 47, 7.7, 11 | 1,417, 8.3, 17 |
| `a0f1b944` | 163, 74, 12 | 9.0, 27, 11 |

That shows no gain, and the change was dropped.

## Single runs of other benchmarks

| Commit | Command, after `tierkv bench` | Result |
|---|---|---|
| `3d19ff91` | `isolation --rate 333000 scans` | Put p99 rose from 5.0 to 24.7 ms and hot get p99 from 3.8 to 19.8, at 3,166 scans/s. A garbage collection fell in that window. |
| `3d19ff91` | `history --meters 600` | Stopped after 130 s, before its report |
| `d8f0356f` | `snapshot --tiered-meters 2400 --duration 20s --snapshots 2` | Published in 16.9 and 13.7 s; put p99 107 and 29 ms, at most 313 and 104. The windows without one had 2,851 ms (first on its machine) and 11 ms. |
| `d8f0356f` | `history --meters 300 --days 60 direct-month export-direct export-nodes` | 2,159,468, 2,560,423 and 544,389 rows/s, with 0.29, 0.30 and 2.50 GETs per month of a meter |
| `d8f0356f` | `history --compress-loopback --meters 300` | In [performance.md](../docs/performance.md#cold-reads) |
| `387b26c4` | `layout sparse --tiered-meters 1200 --rate 500000 --warmup 10s --duration 15s --then-rates 667000 --idle 25s` | 19.6 µs and p99 10.0 ms; 15.5 µs and 13.6 ms. Idle, the median node used 1.7% of a core and the busiest 4.3%. |
| `d9d21d12` | An experiment with the share of scans, on a busy host | Put p99 ratios of 1.13 and 1.28 at about 500 scans/s, 1.19 and 1.23 at 1,650 to 1,970, 1.33 at 3,226, and 1.70 at 2,928, for four settings |
| `17d83bd0` | `feed --warmup 25s --duration 20s`, on a busy host | 11.2 µs without a feed, 10.8 without a consumer (659,000 puts/s), 14.5 during 66 s of catch-up (557,000), 12.9 while following (653,000, lag p99 24.8 s), 13.1 with a node killed (417,000, 32.2 s) |
| `17d83bd0` | `meters --meters 100000000 --ranges 75000 --rate 40000` on 30 unpinned nodes, on a busy host | 499 µs per put, p99 13.6 ms; 243 syncs and 2,978 writes to peers per 1,000 puts |
| `eb38a158` | `go test -tags growth ./test/growth -run NodeReplacement -hot-mb 10000` | Full redundancy after 10.8 s, all hot copies after 151.8 s |
| `f616641b` | The 30 nodes again, with 250 million meters, on a busy host | 453 µs per put, p99 16.2 ms; 236 syncs and 2,504 writes to peers |
| `e6134f06`, not merged | `isolation --rate 333000 --duration 7s scans scans scans` | Put p99 ratios 1.36, 1.21 and 1.38, at 2,142 to 2,291 scans/s |
| `e6134f06` | `history --compress-loopback --meters 300 grpc-all go-isolation` | 756,280 rows/s through gRPC; beside 13.2 million scanned rows/s, put p99 was 66 ms instead of 5.6 |

## Shapes

`tierkv bench shapes --duration 4s`, once for each commit. The host was somewhat busy, more so for `52b897d`, and a quieter machine gave `3d19ff91` 468,657 in `uniform`, so part of the difference may be noise.

| Shape | `52b897d`: calls/s, p99 in ms | `eb38a158` |
|---|---|---|
| `uniform` | 329,237, 5.7 | 472,898, 4.4 |
| `sequential` | 967, 1.4 | 1,249, 1.1 |
| `connections` | 160,371, 38.1 | 144,940, 41.7 |
| `one-range` | 257,451, 12.3 | 319,261, 7.0 |
| `hot-key` | 276,216, 13.2 | 355,882, 6.1 |
| `time-first` | 253,802, 10.0 | 317,554, 7.6 |
| `bursts` | 50,000, 232.4 | 50,000, 195.6 |
| `small-values` | 341,545, 5.4 | 538,424, 4.1 |
| `large-values` | 548, 46.6 | 491, 82.9 |
| `incompressible` | 337,929, 6.0 | 397,660, 4.9 |
| `read-mostly` | 703,645, 6.0 | 904,226, 4.0 |
| `long-scans` | 74, 129.0 | 91, 117.2 |

A second pair gave 980 and 1,114 in `sequential`, and 139,714 and 148,046 in `connections`.

## Steady windows

One run of `100c8ae5` on a quiet host, with the default 24,000 tiered meters: `make bench-aged AGE=150000000 BENCH_FLAGS="--then-rates 800000,900000"`. 800,000 offered puts/s gave 776,000 at a p99 of 4 s, and 900,000 gave 813,000 at 16 s.
At 667,000 puts/s it took 12.9 to 13.4 µs per put, but put p99 was 33 to 35 ms in all three windows. The short runs above had 7.5 to 12 ms, and [release 0.3](figures-of-0.3.md#throughput-and-latency) had 11 to 18 ms at the same ages, on another machine.
That looked like a regression, which the alternating runs below did not confirm. The short runs hide it: they had a tenth of the tiered meters, and ended before uploads, eviction and compaction reached their rates. They also overstate the ceiling, which in this run was about 800,000.

Three later measurements, whose commits were not recorded:

- The sparse layout had a put p99 of 111 ms at 667,000 puts/s in a longer run, so the 13.6 ms of one window of 15 s misleads.
- Three alternating dense runs at 667,000, not steady, gave a p99 of 226, 35 and 38 ms at 14.0 to 14.1 µs for 0.3, and of 26, 179 and 49 ms at 12.5 to 13.3 µs for this design.
- Atomic reports held 667,000 puts/s for 30 s with a p99 of 127 ms, at 16.4 µs.

## Where the p99 rises

Below, "wait" is the time that the 32 virtual CPUs together waited for the host's during a run. A few seconds is a quiet host.
These are consecutive windows of 30 s of `4e081b23`, with a wait of 71 s. The last is at 800,000 puts/s, the others at 667,000.

| Age, million puts | 0 | 20 | 40 | 60 | 80 | 100 | 120 | 140 | 160 |
|---|---|---|---|---|---|---|---|---|---|
| Put p99, ms | 8.3 | 43 | 75 | 69 | 22 | 524 | 504 | 3,998 | 461 |
| Uploaded, MB | 207 | 1,513 | 1,314 | 1,370 | 1,397 | 1,647 | 1,423 | 1,423 | 1,935 |
| WAL syncs a second | 5,245 | 3,685 | 1,472 | 2,573 | 3,269 | 2,404 | 2,306 | 1,404 | 1,401 |
| Garbage collections | 2 | 1 | 0 | 3 | 0 | 2 | 1 | 3 | 0 |

The third window has no collection, an unchanged fixed-work time and a third of the syncs, so the disk is slow. At 800,000 the nodes' cores were 14% idle and 8% in I/O wait.
Three instrumented runs of 220 to 240 s had a p99 of 29, 1,401 and 3,064 ms, at waits of 4, 9 and 214 s; [steady-state-tail.md](steady-state-tail.md) analyses them.

A loop of synced 64 KiB overwrites (p50 0.16 ms) took at most 4 ms beside 160 MiB/s of direct writes, 8 ms if those files were also unlinked, and 24 ms beside buffered files of 32 MiB with one `fsync`.
I blamed `s3sim` for the last pattern, wrongly: it already writes back every 256 KiB. Filling the disk beforehand is probably useless, since the file system discards freed blocks. The later groups touch only memory.

Pacing removals and avoiding `fstat` showed no gain in p99. Three alternating runs, with `--tiered-meters 4800 --warmup 40s --duration 30s --then-rates 800000` and waits of 1 to 17 s:

| | Before, `c850c31e` | After, `28fe9d68` |
|---|---|---|
| 667,000: put p99, ms | 32 / 65 / 26 | 40 / 189 / 65 |
| CPU per put, µs | 13.3 / 13.4 / 13.8 | 13.3 / 12.5 / 14.0 |
| 800,000: put p99, ms | 2,097 / 3,473 / 1,044 | 971 / 241 / 2,114 |
| CPU per put, µs | 12.0 / 12.4 / 12.5 | 11.6 / 11.9 / 11.9 |

## Other traffic against 0.3

Three alternating runs of `bench shapes --duration 3s` and of `BenchmarkInterfaces` with `-benchtime 500ms`. No difference exceeds the spread of the runs, except that lone callers with small values are faster.

| | `52b897d` | `3d8d44e0` |
|---|---|---|
| `large-values`, calls/s | 437 / 474 / 442 | 501 / 428 / 488 |
| `connections`, thousand calls/s | 171 / 161 / 157 | 166 / 155 / 158 |
| 128 B, 1 caller: median µs per gRPC get, gRPC put, RESP get, RESP put | 909, 1,345, 650, 1,165 | 646, 1,191, 405, 1,018 |
| 128 B, 64 callers | 38.7, 49.8, 23.8, 39.4 | 37.0, 47.6, 23.5, 36.4 |
| 1 MiB, 1 caller | 4,513, 9,724, 2,818, 8,676 | 4,412, 9,116, 2,851, 7,877 |
| 1 MiB, 8 callers | 1,352, 3,493, 890, 3,229 | 1,245, 3,548, 861, 3,140 |

On another machine, `52b897d` and `4e081b23` had 460 and 461 against 502 and 452 in `large-values`, 160,000 against 179,000 in `connections`, and 1,049 against 1,291 in `sequential`.

## Final runs

`1ecc59d5`, `52b897d`, the peers and `b9811b8` ran in turn, three times, with waits under 3 s. [performance.md](../docs/performance.md#throughput-and-latency) has the figures.
CPU per put is 7% below that of 0.3, outside its range. The median p99 is 24 against 112 ms, but the ranges overlap, and the earlier alternating runs showed no difference.

`b9811b8` had a p99 of 76, 35 and 28 ms at 125,000 puts/s. A timeout of 95 s interrupted each of its runs before the read-back ended, and its lower steps were not recorded.
At the lower concurrency, etcd had 30,453, 34,487 and 32,493 puts/s at 11 to 12 ms, and Dragonboat's third run 93,021 at 16 ms.

| Commit | Command, after `tierkv bench` | Wait | Result |
|---|---|---|---|
| `1ecc59d5` | `layout dense --rate 667000 --warmup 100s --duration 120s` | 451 s | Steady; p50 10 ms, p99 228 ms, 13.8 µs, splits 500 ms, merges 823 ms |
| `1ecc59d5` | The variants with TLS, compression and atomic reports | 26 s | In performance.md. The atomic window began with a backlog and acknowledged 728,000 puts/s. |
| `28fe9d68` | Three faults at 333,000 | 3 s | In performance.md. The partition's stall of 28 ms is too short for a failover, and the node's leader count was not recorded. |
| `1ecc59d5` | `isolation --rate 333000 scans scans scans` | 13 s | Put p99 ratios 1.23, 1.04 and 1.10; hot gets 1.20, 1.06 and 1.14 |
| `883b8e9e` | `feed --warmup 25s --duration 15s` | 34 s | Catch-up at 892,000 changes/s; following at 389,000 puts/s with lag p99 15.5 s |
| `84194716`, not merged | The same | 1 s | 2,300,000; 477,000 and 7.6 s, with syncs of 18.9 ms |
| `1ecc59d5` | The same | 3 s | 2,792,000; 529,000 and 6.5 s, with syncs of 7.0 ms; 10.3 s with a node killed. 11.8 µs per put without a feed, 11.7 without a consumer, 14.3 while following. |
| `3d8d44e0` | `history --compress-loopback --meters 300 grpc-all` | 0 s | 682,014 rows/s |
| `1ecc59d5` | `shapes --duration 2s sequential` | 0 s | 1,150, 1,258 and 1,232 calls/s |

In the steady window, the first node's CPU time went to the workers (41%), flushes (12%), reads (12%), uploads (6%), sending to peers (4%), the WAL (3%), eviction (2%) and cold compaction (2%).
The largest leaves were system calls (14%), S2's encoder (7%), `loadBytes` (7%) and `memmove` (6%). At 13 µs per put, 12 cores end near 920,000 puts/s even with a perfect disk.

This release has not been measured after 600 million puts, or with `bench peak`.
