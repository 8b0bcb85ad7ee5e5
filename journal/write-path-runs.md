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

One run of `100c8ae5` on a quiet host, with the default 24,000 tiered meters; [performance.md](../docs/performance.md#throughput-and-latency) has its command and windows.
At 667,000 puts/s it took 12.9 to 13.4 µs per put, but put p99 was 33 to 35 ms in all three windows. The short runs above had 7.5 to 12 ms, and [release 0.3](figures-of-0.3.md#throughput-and-latency) had 11 to 18 ms at the same ages, on another machine.
The cause is unknown, and may be a regression. The short runs hide it: they had a tenth of the tiered meters, and ended before uploads, eviction and compaction reached their rates. They also overstate the ceiling, which in this run was about 800,000.
