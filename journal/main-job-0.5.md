# Where the main job's time goes in release 0.5

The aim was 1,100,000 puts/s at a p99 of 20 ms on 12 cores. **It is missed.** In the [final runs](#final-runs), 950,000 has a p99 of 13 to 173 ms, against 174 to 5,079 ms for 0.4, and **800,000 has a worse p99 than with 0.4**. 1,100,000 overloads both. The other sections measure earlier builds.
**CPU per put at equal rates has not fallen.** The changes saved about 1 µs, and the [extra processors](extra-processors.md) spend that on a shorter tail.

## Runs before the bug fixes

`bench layout dense --rate 800000 --duration 15s --age 36000000 --then-rates 950000,1100000,1100000`, with `gc_interval=1m`, `gc_grace=10s` and `recovery_points=1`, on a quiet 32-core AMD EPYC machine.
The nodes were on its one disk, and the bucket on tmpfs. That placement is a change of method, and no gain: 0.4 got it through a `--node-program` that moved the files of `s3sim`. Each build used its own load generator, and 0.5's is a little cheaper.
`8c686dcd` and `6433524c` alternated three times. No run had an error or a wrong answer. The first pair had a profiler in its fourth window.

| Age, million puts | Offered | 0.4: put p99, ms | 0.5 | 0.4: µs per put | 0.5 | 0.4: acknowledged, thousands | 0.5 |
|---|---|---|---|---|---|---|---|
| 0 | 800,000 | 20, 15, 16 | 25, 52, 36 | 10.9, 10.9, 10.8 | 10.1, 10.3, 10.0 | All | All |
| 12 | 800,000 | 10, 9, 10 | 8, 12, 8 | 11.7, 11.6, 11.7 | 11.8, 11.1, 11.6 | All | All |
| 24 | 800,000 | 41, 43, 70 | 30, 18, 8 | 11.3, 11.1, 11.8 | 11.5, 10.8, 12.0 | All | All |
| 36 | 800,000 | 171, 87, 33 | 26, 34, 18 | 11.4, 11.4, 11.9 | 12.4, 11.6, 11.5 | All | All |
| 48 | 950,000 | 86, 36, 2,212 | 27, 15, 17 | 10.7, 10.5, 10.8 | 10.5, 10.9, 10.7 | 951, 950, 836 | All |
| 62 | 1,100,000 | 3,703, 3,211, 4,915 | 481, 2,146, 3,080 | 10.4, 10.2, 10.2 | 9.8, 10.0, 10.2 | 967, 876, 990 | 1,100, 1,014, 971 |
| 79 | 1,100,000 | 6,029, 1,065, 2,671 | 770, 146, 1,786 | 11.3, 10.5, 10.7 | 10.4, 10.4, 10.1 | 951, 1,053, 958 | 1,058, 1,095, 1,003 |

Windows of 15 s are too short to count as steady. The first one is worse in 0.5: its discards took 760 to 1,630 ms a second, against about 100. The likely cause is the removal of the preload's spare files.
The bucket on the nodes' disk was not measured again.

## Time

The limit is about 2 µs of CPU per put, summed from the measured costs of its cache misses, copies, compression and system calls. That is 6,000,000 puts/s; a realistic floor is 5.5 µs. The least latency is one sync and one round trip, about 1 ms.

| 0.5, in the runs above | Put p50, ms | Nodes' cores: user, kernel, waiting for the disk, idle | The three nodes' cores | Disk, MB/s | Discards, ms/s |
|---|---|---|---|---|---|
| 800,000, age 36 | 3.4 to 4.5 | 60%, 19%, 2%, 19% | 2.8 to 3.1 | 434 to 459 | 9 to 10 |
| 950,000 | 3.4 to 4.0 | 67%, 17%, 2%, 14% | 3.1 to 3.3 | 521 to 534 | 27 to 51 |
| 1,100,000 | 6 to 774 | 73%, 14%, 5%, 8% | 3.0 to 3.6 | 472 to 612 | 68 to 1,368 |

The nodes are within 0.2 cores of each other, so none is the last. Microseconds per put by the stacks of 12 s of `perf record`, on tmpfs, one run each:

| Part | Before, at 950,000 | `2cef768c`, at 950,000 | `369abb8d`, at 1,100,000 |
|---|---|---|---|
| Proposing | 1.06 | 1.12 | 1.14 |
| Following, and acknowledgements | 1.77 | 1.52 | 1.50 |
| Applying | 1.06 | 0.66 | 0.74 |
| The rest of the workers | 0.70 | 0.63 | 0.50 |
| WAL, peer links and Go's scheduler | 1.07 | 1.29 | 0.73 |
| Client links | 0.92 | 0.81 | 0.60 |
| Flushes | 1.67 | 1.41 | 1.40 |
| Uploads, compaction and eviction | 0.96 | 1.06 | 1.20 |
| Reads and bucket requests | 1.13 | 1.13 | 1.06 |
| Scans of replicas, garbage collection, other | 0.37 | 0.38 | 0.42 |
| **Total** | **10.72** | **10.02** | **9.30** |

The first run was on a busy host, and had a backlog. The last precedes the extra processors; its four windows after the first had a p99 of 26, 260, 19 and 25 ms, the second with the profiler.
One run of `2cef768c` on the disk acknowledged 1,100,000 at 9.2 µs and a p99 of 107 ms, which is better than the final runs. It had 4,800 tiered meters instead of 24,000, so fewer bucket reads; whether the extra processors cost throughput on a disk is not known.

## Each change by itself

Most figures are single runs; the entries have the methods.

| Change | Gain |
|---|---|
| [Entries staged in the memtable](staged-entries.md), in place of applying from pinned frames | About 0.5 µs, and a third of a garbage collection's work |
| [Puts without a call each](put-batches.md) | About 0.25 µs in its own functions; lost in the noise of the total |
| [Cheaper flushes](flush-cpu.md) | About 0.25 µs, for 0.4% to 0.9% more table bytes |
| [One read for all evictions](eviction-checks.md) and [other background work](background-cpu.md) | About 0.4 µs |
| [Reused table files](table-file-reuse.md) | Discards fall from 79 to 530 ms/s to 3 to 64 at 950,000; no gain in p99 is established |
| [Postponed work during a garbage collection](collection-backlog.md) | Median time over 20 ms per collection from 26 to 4 ms |
| [Two extra processors](extra-processors.md) | Puts over 20 ms from 11.7% to 2.3% on tmpfs, for 0.9 µs more |
| [Paced rounds](paced-rounds.md), in place of one loop per core | None; removed. The loop was not built, since all costs per round are about 0.7 µs |
| A new compiler profile | Not measured by itself |

## Other traffic

One run each of `8c686dcd` and `364f55d9`, with everything on the disk. The host was busy for 0.5's shapes and 0.4's atomic reports and feed, so **these runs do not show that 0.5 is no slower**.

| | 0.4 | 0.5 |
|---|---|---|
| `bench shapes --duration 2s`, calls/s: `uniform`, `sequential`, `incompressible` | 496,213; 1,320; 415,596 | 505,434; 1,330; 396,948 |
| `connections`, `one-range`, `hot-key`, `time-first` | 163,987; 357,864; 418,222; 392,335 | 140,793; 345,076; 390,817; 323,214 |
| `small-values`, `large-values`, `read-mostly`, `long-scans` | 652,147; 540; 878,829; 98 | 529,527; 391; 451,802; 70 |
| `bursts`, p99 in ms | 185 | 227 |
| A lone put through Go, gRPC and RESP, µs | 895; 1,281; 1,042 | 845; 1,134; 877 |
| The same with 64 callers, µs per put | 25; 45; 35 | 24; 45; 37 |
| Atomic reports at 600,000 puts/s: µs per put, p99 in ms | 18.1; 3,949 | 18.9; 2,040 |
| A followed feed at 667,000: acknowledged, µs per put, lag p99 in ms | 628,112; 14.6; 651 | 662,284; 12.5; 228 |

Three further alternating pairs of the shapes showed two regressions. The host's wait was 17, 0.4 and 5 s for 0.5, and under 2 s for 0.4.

| Shape | 0.4 | 0.5 |
|---|---|---|
| `connections`, p99 in ms | 42, 49, 42 | **111, 84, 76** |
| `bursts`, p99 in ms | 220, 170, 195 | **246, 258, 239** |
| `small-values`, thousands of calls/s | 674, 651, 639 | 490, 625, 547 |
| `read-mostly` | 790, 963, 921 | 557, 962, 737 |
| `uniform` | 477, 557, 522 | 519, 486, 513 |

The last three follow the host's wait; the quiet pair is within 13%. The [extra processors](extra-processors.md#choice) caused that of `connections`, which is fixed.
That of `bursts` did not repeat: 0.4 had 260, 268 and 255 ms, and 0.5 had 260, 569 and 191. Three runs with the client of 0.4 had 195 to 252 ms, and three without extra processors 213 to 279. The 569 is not explained.

With `--workers=4`, one run of the main job had a p99 of 42, 11, 11 and 156 ms at 950,000, and then **14** and 2,114 ms at 1,100,000, with 35 and 1,039 ms/s of discards.
One without the extra processors had 64 ms to 8.3 s at 950,000, with up to 26% of the cores waiting for the disk.

`b9811b8` ran once, at 150,000 puts/s for 8 s, with a p99 of 89 ms.

## What stands in the way

1. **CPU.** At 1,100,000 the cores are 5% to 13% idle, and the profile is flat: no part has a sixth. An entry still touches about 100 cache lines. Dense positions, batched gets and dirty lists were not built.
2. **Discards come back in an overload.** The two windows of 0.5 with the worst p99 had 767 and 1,368 ms of them a second, and 10% of the cores waited for the disk. Dead tables above 8% of the limit are freed without pauses, so an overload may feed itself. Cause and effect were not separated.
3. **Garbage collections.** A node makes 40 MB/s of garbage from many small sources, and a cycle marks for about 200 ms, which a node above 80% cannot absorb.

## After the limits on memory

`c829263a` and `76ced944` alternated three times on a quiet machine, with a young cluster and windows of 15 s. No run had an error or a wrong answer.

| Offered | Before: put p99, ms | After | Before: µs per put | After |
|---|---|---|---|---|
| 800,000, third window | 11, 14, 315 | 53, 7, 7 | 11.6, 11.5, 10.3 | 10.7, 11.6, 11.3 |
| 950,000 | 25, 42, 25 | 26, 73, 108 | 10.8, 10.3, 10.5 | 10.3, 10.1, 10.0 |
| 1,100,000 | 762, 2,327, 3,441 | 19, 44, 83 | 9.7, 9.1, 10.0 | 9.1, 9.7, 9.8 |

The three overloaded runs had intervals of 5 s with 890 to 1,730 ms of discards a second, and the others at most 280, with the same code for freeing tables.
That time adds up concurrent requests, of which an urgent pass has 32. Whether discards prolong an overload is still not separated.

## Final runs

`8c686dcd` (0.4) and `a2c504aa` alternated three times, 0.4 first, with the command and placement of the first section, on a 32-core AMD EPYC virtual machine that ran nothing else. No run was repeated or left out, and none had an error or a wrong answer. Later commits were not timed.
The host was shared: the machine's CPUs waited for it for 8.1, 10.1 and 1.9 s in the runs of 0.4, and for 14.1, 1.7 and 4.9 s in those of 0.5. A run took 147 to 173 s, and 2,124 to 2,408 s of CPU.

| Age, million puts | Offered | 0.4: put p99, ms | 0.5 | 0.4: µs per put | 0.5 | 0.4: acknowledged, thousands | 0.5 |
|---|---|---|---|---|---|---|---|
| 0 | 800,000 | 19, 36, 19 | 21, 35, 38 | 10.7, 10.9, 11.0 | 11.1, 9.9, 10.8 | All | All |
| 12 | 800,000 | 10, 9, 10 | 9, 8, 9 | 11.5, 11.6, 11.6 | 12.2, 11.3, 11.8 | All | All |
| 24 | 800,000 | 9, 13, 47 | 59, 424, 7 | 11.5, 12.0, 11.7 | 12.1, 11.1, 11.7 | All | All |
| 36 | 800,000 | 27, 14, 10 | 25, 317, 37 | 11.3, 11.9, 11.9 | 12.5, 10.9, 10.9 | All | All |
| 48 | 950,000 | 5,079, 174, 381 | 173, 23, 13 | 11.6, 10.6, 9.7 | 10.7, 10.8, 11.0 | 710, 950, 949 | All |
| 62 | 1,100,000 | 11,010, 778, 451 | 1,958, 3,621, 774 | 13.4, 10.0, 9.7 | 10.6, 9.8, 9.9 | 672, 1,059, 1,099 | 1,015, 979, 1,054 |
| 79; 75 in 0.4's first run | 1,100,000 | 13,959, 3,883, 6,291 | 2,163, 34, 934 | 12.9, 11.0, 10.6 | 11.1, 10.0, 10.6 | 726, 899, 970 | 985, 1,100, 1,068 |

| Age | 0.4: put p50, ms | 0.5 | 0.4: hot get p99, ms | 0.5 | 0.4: nodes' cores waiting for the disk, % | 0.5 | 0.4: idle, % | 0.5 |
|---|---|---|---|---|---|---|---|---|
| 0 | 2.9, 3.3, 3.3 | 3.2, 2.7, 2.9 | 15, 32, 13 | 8, 8, 9 | 2, 2, 2 | 2, 2, 2 | 27, 25, 24 | 24, 33, 26 |
| 12 | 3.2, 3.4, 3.4 | 3.3, 2.9, 3.0 | 9, 8, 9 | 8, 7, 7 | 1, 1, 1 | 1, 1, 1 | 22, 21, 21 | 17, 23, 19 |
| 24 | 3.2, 4.0, 3.9 | 4.6, 3.0, 2.9 | 8, 10, 10 | 11, 369, 7 | 1, 2, 2 | 2, 2, 1 | 22, 18, 20 | 16, 24, 20 |
| 36 | 4.2, 3.9, 3.6 | 3.4, 5.8, 4.6 | 10, 9, 9 | 15, 268, 10 | 3, 2, 2 | 1, 6, 4 | 25, 19, 19 | 15, 22, 23 |
| 48 | 1,507, 12.7, 22.1 | 7.7, 3.5, 3.7 | 5,046, 180, 354 | 137, 12, 11 | 13, 6, 11 | 6, 1, 1 | 20, 11, 13 | 10, 13, 11 |
| 62 | 3,867, 33.3, 22.3 | 1,106, 48.1, 11.6 | 6,423, 737, 444 | 1,942, 3,490, 750 | 11, 7, 4 | 6, 10, 7 | 12, 5, 7 | 4, 10, 7 |
| 79 | 2,753, 1,794, 913 | 416, 4.9, 235 | 7,897, 3,867, 3,064 | 2,114, 32, 831 | 13, 10, 10 | 7, 1, 3 | 11, 7, 8 | 4, 7, 3 |

- **At 800,000, 0.5's p99 is worse:** 8 of its 12 windows exceed 20 ms, against 3 of 12 for 0.4. The 424 and 317 ms are from the run with the least wait for the host, so that wait does not explain them. The cause was not looked for.
- At 950,000, 0.5 is better in each pair, but within 20 ms only once. The earlier 15 to 27 ms did not repeat in all runs.
- At 1,100,000, 0.5 is worse in two pairs of the first window, and better in all three of the second.
- The ranges of CPU per put overlap in every row.

0.4 itself moved between the two sets of runs, from 33 to 171 ms to 10 to 27 ms at age 36, and from 36 to 2,212 ms to 174 to 5,079 ms at 950,000. Three runs therefore do not separate a cost of the bug fixes from the variation between runs and machines.
