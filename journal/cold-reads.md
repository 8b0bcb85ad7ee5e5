# Cold reads and warm failover

## Problem
An uncached get should cost about one GET and be no slower at p99 than the store (G7). A failover should not multiply the GET rate (G8).
Measured with `tierkv bench cold`; the full-size figures are in docs/object-storage.md. Without warming, the GET rate after a failure rose 5.1x and 5.6x at full size.

Unless stated otherwise, the runs below use a flatter and smaller workload whose working set is near the cache size:
`--ranges 240 --tiered-meters 3000 --zipf-exponent 1.01 --warmup 45s`, on 8 cores that were shared with other jobs (load average 30 to 120 on 32 cores).

## What each mechanism gains
The two switches were turned off together, but they act on separate figures: the uncached phase reads on the leaders, which hold their own uploads' metadata either way.

| Mechanism | On | Off |
|---|---|---|
| Hedging at the 90th percentile: p99 of an uncached get, two runs | 120 and 117 ms, 1.10 GETs | 157 and 153 ms, 1.00 GETs |
| Warming: GETs a second before, and in the worst one-second window after SIGKILL | 250, 320 | 21, 1,090 |
| Warming: read p99 before, and in the worst second | 59 ms, 63 ms | 11 ms, 120 ms |

Metadata warming and block warming share one switch and were not measured apart. The refill after compaction is covered by a test that counts GETs, not by the benchmark.

**Warming has a steady-state price.** Each node caches the busy blocks of all its replicas, not only of those it leads, so the cluster's effective cache shrinks by up to the replication factor.
The hit ratio fell from 99.5% to 95.5% in the runs above, and from 94.4% to 91.8% at full size. Asking the other replicas before the bucket would recover some of that; it is not built.

Scans are not hedged: three runs at 1.1 GETs each would pass the budget of 3. A scan waits for the slowest of its GETs, so its p99 is about 200 ms.

## Which blocks to copy
With SIGSTOP, one run showed 1.67x in the worst one-second window. The guess was that followers lacked the blocks that the leader had read only once.
So a variant announced misses as well as hits, which makes a follower's cache mirror the leader's. Alternating runs with `--pause`:

| Copied | GETs a second before | Worst whole second | Worst window |
|---|---|---|---|
| Hit blocks (chosen) | 240, 245 | 301, 294 | 350 (1.46x), 338 (1.38x) |
| All blocks read | 357, 358 | 382, 380 | 406 (1.14x), 386 (1.08x) |

Mirroring improves the ratio only by raising its denominator: it sends more GETs both before and after the failure, because blocks that nobody reads again fill three caches. It was not kept.
The counts per 100 ms showed the other part of the peak: the rate dips for the 0.5 s in which the stopped leader's reads wait, and those reads then arrive together.
The benchmark at first reported only the worst window at any offset. It now also reports whole seconds from the failure, which is how G8 is stated.

## Runs that missed
Two of the runs with warming on missed the p99 limit of 2x: 2.71x (SIGSTOP, 240 ranges) and 2.89x (SIGKILL, 12,000 ranges). Their GET rates were 1.25x and 1.23x.
In the second, latencies by send time showed that about a tenth of the failed node's reads waited up to 0.4 s after the first answer, far longer than a GET, which points at late elections and not at the cache.
The first was not examined. Both ran on the overloaded cores; the full-size runs, on reserved cores, gave 1.14x and 1.61x.

## The disk cache
- **A file per block** was not built: it costs a create and an unlink per miss.
- **A log of segments (chosen).** Eviction deletes the oldest file, and a hit in the oldest quarter appends the record again. Writes are sequential and never synced.
- The first version measured a record's age in appended bytes but the limit in allocated pages. With small segments the rounding differed by up to 2x, so records were evicted before they counted as old,
  and the metadata refresh rewrote the cache for ever (5 MB in an idle minute for a 128 KiB cache). Both now use allocated bytes.

## Metadata distribution
Every replica fetching each new table's metadata from the bucket would be three GETs per table, and a dense node uploads thousands of tables at a time, which would break G6.
So the uploader keeps the metadata and the others copy it in batches. When nobody had it, all three replicas at first downloaded it a round apart; a follower now asks its leader twice more before it tries the bucket.

## The aged cluster
[docs/object-storage.md](figures-of-0.3.md#on-an-aged-cluster) has two runs, of `1889e89`. During the aging, the job sent about 7,000 GETs a second and had no error, and the windows' put p99 was 171 to 7,176 ms.
A first run had 1.13 GETs per get and 5.23 per scan; its failover is void, because a second benchmark started during it. Three more ended because the node was not failed in time.
The SIGKILL run came four minutes after another node's restart.

The scans are no fault of the filters. `explain` on all readings of 12 meters found each day in 1 to 12 objects, 5.25 on average, most of which held under ten corrected readings.
Reaching 3 GETs would need corrections in the local metadata, which is a new format, or a rewrite of the oldest run for every few of them. Neither is built.

More eager sweeps were tried in the count model of `TestAgedMainJobCompactsEvenly`, at 600 million puts, with corrections as a Poisson process. None reaches 3, so the fan-ins stay.

| `sweepFanIns` | 10, 6 | 6, 4 | 4, 3 | 3, 2 | 2, 2, 2, 2 | 2, then 1 |
|---|---|---|---|---|---|---|
| GETs per day scan | 5.7 | 4.7 | 4.2 | 4.2 | 3.7 | 3.6 |
| Bytes compacted per byte uploaded | 0.47 | 0.74 | 1.03 | 1.35 | 1.90 | 1.96 |
| Bucket bytes per live byte | 1.52 | 1.62 | 1.75 | 1.99 | 2.20 | 2.09 |

A `bench depth --size 33GB` run on a busy machine had 0.129 bytes per reading, and 1.10 GETs and 0.35 ms per get. Its scans (11.3 GETs per month, 0.02 for the latest ten) are void:
five stray uploads put the range over its run limit, and `s3sim` counts a compaction's GETs too.

## Runs of `bench cold`

`tierkv bench cold` starts three nodes and `s3sim` (p50 30 ms, p99 150 ms) and preloads the main job's history: 12,000 ranges, and a day of 24,000 meters in three runs.
It measures gets and scans with the block cache off. Then it reads history at 5,000 gets a second, Zipf over the meters, and after a minute kills the node that serves the most reads,
or with `--pause` stops it. `s3sim` counts the GETs, and every answer is checked. "Off" adds `--set hedge_reads=false --set warm_replicas=false`.

Each column is one run of about 3 minutes, with all processes on 10 cores of a busy 32-core AMD EPYC machine. No run had a wrong answer or an error.

| | Target | SIGKILL | SIGKILL, off | SIGSTOP | SIGSTOP, off |
|---|---|---|---|---|---|
| G7: GETs per uncached get | 1.2 | 1.10 | 1.00 | 1.11 | 1.00 |
| G7: its p99 | 150 ms | 118 ms | 159 ms | 115 ms | 152 ms |
| G7: GETs per meter-day scan | 3 | 3.00 | 3.00 | 3.00 | 3.00 |
| Hit ratio before the failure | 90-95% | 91.8% | 94.4% | 92.0% | 94.7% |
| GETs a second before | | 439 | 270 | 440 | 268 |
| G8: worst second from the failure on | 1.5x | 1.13x | 5.12x | 1.19x | 5.64x |
| Worst one-second window at any offset | | 1.20x | 5.68x | 1.37x | 7.68x |
| Read p99 before | | 68 ms | 59 ms | 71 ms | 59 ms |
| G8: worst second's p99 from the first new leader's first answer | 2x | 1.14x | 2.00x | 1.61x | 2.83x |
| G8: GETs for 24,000 hot keys after the failover | 0 | 0 | 0 | 0 | 0 |

The p99 includes reads that wait for the elections of other ranges, so it can pass 2x when the nodes are short of CPU, as in a later SIGKILL run with 2.37x, whose GET figures met their targets.

The capacity of `s3sim`: with client and server sharing 4 cores of an AMD EPYC machine, `go test ./internal/platform/objstore -run '^$' -bench S3sim -cpu 4` gives 910 MB/s of 16 MiB PUTs,
3.9 GB/s of 8 MiB GETs, and 6,700 GETs of 16 KiB a second.
