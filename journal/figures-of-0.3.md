# The figures of release 0.3

The runs behind the manual of release 0.3 (`52b897d`), with the targets of that time. [targets.md](targets.md) has the present ones.

Figures for the [main job](../docs/benchmark.md) in the dense layout: three nodes on 12 pinned cores, 12,000 ranges, 40 million meters, real syncs, and a split and a merge every second.
The machine was a 32-CPU AMD EPYC virtual machine on a shared host. It ran nothing else, except where a section calls it busy.

## Throughput and latency

```sh
make bench-aged BENCH_FLAGS="--then-rates 500000,333000,333000,333000,333000 --fault kill,pause,partition --fault-duration 45s --json"
```

Runs 1 and 2 used commit `473eeb0` and had no window at 500,000 puts/s; run 3 used `2c906cf`. Every window held the offered rate, without a wrong answer or an error, and with at most 3.6 GiB resident.
The machine was busy: other work ran on its last 12 CPUs, at a lower priority than the load generator. Times are in milliseconds.

Put p99 in consecutive 120 s windows at 667,000 puts/s; † is not in [steady state](../docs/benchmark.md#steady-state):

| Age, million puts | 0 | 80 | 160 | 240 | 320 | 400 | 480 | 560 | 640 |
|---|---|---|---|---|---|---|---|---|---|
| Run 1 | 15.9† | 13.2 | 18.4 | 18.4 | 27.1 | 24.1 | 14.6 | 13.9 | 12.4 |
| Run 2 | 13.7† | 11.3 | 15.3 | 20.4 | 27.1 | 153 | 132† | 918 | 42.5† |
| Run 3 | 12.5† | 12.5 | 13.9 | 15.6 | 17.0 | 11.5 | 12.6 | 13.6 | 197 |

The nodes use 10 of their 12 cores at this rate, which leaves little margin. In the slow windows of run 2, the load generator too needed up to a quarter more CPU time. The last window of run 3 had a backlog for about 20 s, of unknown cause.

The windows after 600 million puts:

| Puts/s | 333,000 | 500,000 | 667,000 |
|---|---|---|---|
| Age, million puts | 720 / 720 / 780 | 720 | 640 / 640 / 640 |
| Put p50 | 1.4 / 1.8 / 3.4 | 2.7 | 3.0 / 3.9 / 4.0 |
| **Put p99** | 7.5 / 9.1 / 21.0 | 12.4 | 12.4 / 42.5 / 197 |
| Put p99 of the worst second | 17 / 22 / 37 | 118 | 183 / 289 / 432 |
| Worst range stall | 49 / 33 / 52 | 153 | 249 / 713 / 426 |
| Hot get p99 | 3.0 / 4.5 / 14.8 | 7.2 | 9.2 / 35.6 / 159 |
| Delay at a split, p99 | 15 / 18 / 55 | 38 | 31 / 122 / 434 |
| Delay at a merge, p99 | 38 / 42 / 95 | 63 | 56 / 103 / 545 |
| Server CPU per put, µs | 25.2 / 25.7 / 23.9 | 18.3 | 14.8 / 14.8 / 14.8 |
| Uploaded, GiB | 2.8 / 2.6 / 2.5 | 4.0 | 5.6 / 5.2 / 5.6 |
| Compacted, GiB | 3.6 / 6.3 / 3.4 | 4.0 | 6.0 / 8.6 / 4.9 |
| Object PUT/s | 2.1 / 2.7 / 2.1 | 2.6 | 3.4 / 3.7 / 3.1 |
| Background requests/s | 17 / 80 / 16 | 19 | 30 / 155 / 24 |

### Against the previous release

```sh
tierkv bench layout dense --rate 667000 --warmup 70s --duration 60s --set gc_interval=1m --set gc_grace=10s
```

Three alternating runs each, on clusters that were under 100 million puts old and not in steady state:

| | `bc0087f` | `a460d66` |
|---|---|---|
| Put p50, ms | 10.0 / 6.8 / 7.3 | 3.5 / 2.7 / 2.8 |
| Put p99, ms | 62.0 / 53.5 / 81.9 | 26.5 / 17.3 / 10.5 |
| CPU per put, µs | 14.3 / 14.8 / 15.0 | 14.0 / 14.0 / 14.3 |
| Delay at a split, p99, ms | 223 / 98 / 112 | 56 / 32 / 24 |
| Delay at a merge, p99, ms | 186 / 115 / 217 | 91 / 106 / 85 |
| GET/s for reads | 8,254 / 8,358 / 8,960 | 2,245 / 2,247 / 2,239 |
| Background requests/s | 2 to 3 | 10 to 13 |

## An hour on separate machines

One run of commit `473eeb0` on [separate machines](../internal/devtools/bench/README.md#separate-machines) held 333,000 puts/s for 1.2 billion puts, without a wrong answer or an error. The three nodes were pinned to 4 of their 8 cores; the load machine had 8, and six `s3sim` machines had 2.
Put p99 in its twelve windows of 5 minutes was 37, 533, 26, 36, 36, 33, 42, 54, 45, 46, 118 and 60 ms; all but the first were in steady state. CPU per put stayed between 18.4 and 20.9 µs. These machines' speed varies, and their network is tunnelled.

## The evening peak

`tierkv bench peak` ran three times per commit, alternately, on new clusters and without a wrong answer or an error.

| | `bc0087f` | `7897728` |
|---|---|---|
| Put p99 of the worst 10 s, ms | 12,911 / 138 / 46 | 33 / 35 / 40 |
| Worst ratio to `auto_split=false` at the peak | 184 / 8.6 / 3.0 | 3.2 / 3.3 / 1.2 |
| The same at night, while ranges merge | 920 / 40 / 6.5 | 2.0 / 3.8 / 19 |
| Worst range stall, ms | 4,497 / 337 / 115 | 67 / 70 / 133 |

The host was busy during the first run of `bc0087f`. On six 4-core machines at 468,000 puts/s (`bench meters --schedule`), the worst ratio was 4.0, 1.2 and 1.0, against 11 in one run of `bc0087f`.
With the default `merge_delay` it was 1.2 at the peak and 3.5 at night. [The journal](evening-peak.md#separate-machines) has the intervals.

## Batch jobs

`tierkv bench isolation --rate 333000` ran three times per commit, alternately, on clusters that were minutes old, without a wrong answer or an error, and within the memory limit. Each ratio is the worse of put and hot get p99.

| Job | `bc0087f` | `7897728` | Its rate in `7897728` |
|---|---|---|---|
| Scans | 73 / 50 / 39 | 1.70 / 2.36 / 0.55 | 1,422 / 1,948 / 1,030 a second |
| `verify` | 1.23 / 0.53 / 0.98 | 0.80 / 1.03 / 8.79 | 121 / 141 / 121 ranges/s |
| Backup | 2.60 / 2.34 / 1.76 | 1.44 / 1.14 / 0.72 | 108 / 75 / 0 MiB/s |
| Deletions | 156 / 79 / 388 | 1.11 / 1.10 / 0.37 | 4,431 / 3,362 / 1,392 a second |

The host was busy during the third run of `7897728`, with a put p99 of 14 to 631 ms without a job, so its ratios are unreliable.

## Gray failures

Each figure is the ratio of p99 from 3 s after the start of the [fault](../internal/devtools/bench/README.md#gray-failures) to p99 before it, for the worst request type, at about half of the peak load and on a new cluster.
On one machine, `tierkv bench gray-failure --rate 500000 --duration 8s` ran three times per commit, alternately.
On six 4-core EPYC virtual machines, whose network runs through tunnels, `tierkv bench gray-failure external --rate 450000` ran once per fault.

| Fault | `bc0087f` | `c1e819c` | Six machines |
|---|---|---|---|
| `disk` | 0.16 / 0.98 / 1.08 | 1.30 / **1.52** / **1.59** | 0.97 (50 IOPS, commit `5f28fad`) |
| `cpu` | 430 / 610 / 615 | **13.7** / 1.21 / 1.20 | 1.02 (16 busy loops) |
| `delay` | 312 / 461 / 412 | 1.13 / 1.07 / 1.33 | 1.11 |
| `loss` | 259 / 579 / 573 | 1.09 / 1.21 / 1.18 | 1.20 |
| `bandwidth` | 2.22 / 144 / 2.82 | 1.13 / **5.64** / 1.21 | 1.07 |
| `link` | 1,024 / 1,499 / 1,491 | 1.30 / 1.20 / 1.13 | Not run |
| `bucket` | 75 / 79 / 71 | 0.99 / 1.03 / 1.09 | Not run |

With the new code no request failed, and `status` named the node and the cause every time. `bc0087f` named none, and had 38 to 73 errors in each run of `link` and `bucket`.
With a real narrow link, `status` took 9 s to name it.
With `disk`, only RESP gets exceed 1.5: about 5 ms became 7.7 ms. The 0.16 is a stall in the healthy window.
On one machine, a cluster's first 12 s are slower than the next (put p99 of about 15 ms against 9 ms), which favours all ratios but those of RESP gets and cold gets.

## Compared with others

Each system ran after each [run above](#throughput-and-latency), with three replicas on the same 12 cores and with syncs on. Dragonboat and etcd take a closed loop of 128-byte puts for 6 s,
at five and two levels of concurrency, and do no reads, splits or tiering. Their drivers are not part of this repository.

| System | Most puts/s with p99 within 20 ms | CPU per put | Next level |
|---|---|---|---|
| Dragonboat v4 with Pebble, 48 groups | 78,800 / 81,200 / 68,000 | 102 to 115 µs | Up to 129,300 at 28 ms |
| etcd 3.7 | 31,300 / 29,200 / 24,700 | 265 to 294 µs | Up to 35,100 at 25 ms |

Dragonboat's highest rate at those levels was 254,800 puts/s, at a p99 of 35 ms. On an idle machine it has reached 159,000 within 20 ms, and etcd 37,200.
The first working tierkv (`b9811b8`, on `go.etcd.io/raft`) reached 25,000 to 75,000 there.

## The sparse layout

```sh
make bench LAYOUT=sparse RATE=333000 WARMUP=310s
```

One run of the previous release (`f599165`) held 333,000 puts/s in steady state, at p50 4.3 ms, **p99 15.9 ms** and 34 µs of server CPU per put. It had no wrong answer and no error.

## Overload

```sh
tierkv bench layout dense --rate 667000 --warmup 15s --duration 25s --then-rates 2000000,2000000 --set gc_interval=1m --set gc_grace=10s
```

These are consecutive 25 s windows in three runs of `b0ce65f`, on new clusters. The host was busy during the first run. No call failed, no answer was wrong, and no node used more than 3.6 GiB.

| Offered puts/s | Acknowledged, thousands | Put p50 | Put p99 |
|---|---|---|---|
| 667,000 | 665 / 667 / 667 | 26.4 / 2.7 / 2.8 ms | 864 / 10.5 / 9.2 ms |
| 2,000,000 | 616 / 827 / 826 | 11.1 / 7.3 / 6.9 s | 21.6 / 18.2 / 16.9 s |
| 2,000,000 | 771 / 895 / 881 | 6.5 / 7.2 / 6.5 s | 20.1 / 17.2 / 16.7 s |

The excess waits in the client, which keeps at most about 16,000 small requests in flight per node, so the nodes had nothing to [refuse](../docs/degraded-nodes.md#overload). The generator drops what it has not sent when a window ends.
With a saturated bucket, the disks reach their limits and throughput [falls to 63%](overload.md) of its peak.

## Failover

The last three windows of each [run above](#throughput-and-latency) take one node away for 10 s with a [fault](../internal/devtools/bench/README.md#faults), at 333,000 puts/s. Latencies and stalls are in milliseconds.

| | `kill` | `pause` | `partition` |
|---|---|---|---|
| Put p99 in the 3 s before | 4 / 8 / 8 | 198 / 7 / 11 | 6 / 6 / 6 |
| **Range stall** | 440 / 481 / 561 | 1,400 / 725 / 720 | 777 / 1,016 / 1,002 |
| Seconds until p99 is 20 ms | 0.5 / 1.7 / 1.4 | 2.0 / 0.8 / 2.3 | 0.9 / 2.4 / 1.7 |
| Put p99 while the node is down | 13 / 125 / 69 | 15 / 14 / 14 | 10 / 106 / 15 |
| Put p99 after its return | 39 / 35 / 35 | 36 / 158 / 11 | 43 / 95 / 37 |
| Range stall after its return | 271 / 76 / 95 | 71 / 292 / 114 | 90 / 264 / 249 |
| Seconds until it has caught up | over 32 / over 32 / 24 | 21 / over 32 / 16 | 22 / 29 / 19 |

"Over 32" means not before the next fault. Run 3 has the faster catch-up. The plot shows that run, with the highest value of each second.

![Put p99 around a node's failure and return](../docs/images/failover.svg)

## Restart and idle use

After each `kill` above, the node served again 4.9, 3.7 and 4.6 s after its start.

With 12,000 replicas each, the three nodes of the [overload run](#overload) were 403 to 423 MiB resident 110 s after its end, and used 4.1%, 6.0% and 6.9% of a core in the next 30 s.
Memory falls below 512 MiB about 80 s after the last request, once the memtables are flushed.

## Other traffic

`tierkv bench shapes` runs each [shape](../internal/devtools/bench/README.md#shapes) for 10 s. This is one run of the previous release (`f599165`), on new clusters and without a wrong answer or an error.

| Shape | Calls/s | Values per second | p50 | p99 | Server cores |
|---|---|---|---|---|---|
| `uniform` | 408,478 | 50 MiB | 2.3 ms | 6.3 ms | 7.2 |
| `sequential` | 1,110 | 139 KiB | 0.9 ms | 1.1 ms | 1.5 |
| `connections` | 155,172 | 19 MiB | 19.8 ms | 72.2 ms | 10.1 |
| `one-range` | 264,755 | 32 MiB | 3.3 ms | 21.9 ms | 3.6 |
| `hot-key` | 293,101 | 36 MiB | 3.0 ms | 20.9 ms | 3.0 |
| `time-first` | 282,525 | 34 MiB | 3.3 ms | 12.8 ms | 3.5 |
| `bursts` | 50,000, as offered | 6.1 MiB | 132.1 ms | 182.3 ms | 0.5 |
| `small-values` | 392,562 | 6.0 MiB | 2.4 ms | 5.4 ms | 6.9 |
| `large-values` | 381 | 381 MiB | 40.4 ms | 72.2 ms | 6.0 |
| `incompressible` | 323,979 | 40 MiB | 2.8 ms | 12.4 ms | 6.8 |
| `read-mostly` | 557,901 | 68 MiB | 1.4 ms | 8.3 ms | 7.1 |
| `long-scans` | 77 | 935 MiB | 104.4 ms | 129.0 ms | 3.4 |

Calls on separate connections cannot share a frame, so `connections` is bound by system calls, in the load generator too. A call of `long-scans` returns 100,000 keys.

## State of the targets

| Target | State |
|---|---|
| G1 | Not reliably met: 667,000 puts/s had a p99 within 20 ms in 15 of the 24 windows after the first. That rate is 4.2 times Dragonboat's best within 20 ms. |
| G2 | Met in the one run of [the sparse layout](#the-sparse-layout), on a young cluster of the previous release. |
| G3 | Met in two of three aged runs. |
| G4 | The stall limit is met in five of nine faults, and no caller saw an error. p99 passes 20 ms while the node catches up; see [Failover](#failover). |
| G5 | Met in 11 of those 24 windows. |
| G6 | Met. |
| G7, G8 | On an aged cluster, a day scan costs 5.2 GETs instead of 3, and the p99 of G8 was 2.07x in one of two failovers. The rest is met; see [object-storage.md](#on-an-aged-cluster). |
| G9 | Runs and rewrites are met, and the bucket's size from a range's third day on; see [tiering.md](../docs/tiering.md#measured-cost). Rewrites are missed under a [retention](../docs/retention.md#measured-cost) longer than `purge_age`. |
| G10 | Restart, the memory limit and idle memory are met. Idle CPU is up to 6.9% on virtual machines; see [Restart and idle use](#restart-and-idle-use). |
| G11 | Missed: 600 nodes held 667,000 puts/s, but at a p99 of 309 ms, and the burst reached 2,030,000; see [below](#600-nodes-g11). |
| G12 | Missed: 75%; see [below](#one-core-machines-g12). |
| G13 | After 600 million puts, G1 held in one of three runs, and 500,000 puts/s in the one that tried it. On [separate machines](#an-hour-on-separate-machines), the ratio holds only through one slow early window; p99 otherwise rose by half or more. |
| G14 | Met, but the CPU time of a get only on busy one-core nodes; see [object-storage.md](#depth). |
| G15 | No range stalls over 250 ms. The ratio is missed on one machine, and met in two of four runs on six; see [The evening peak](#the-evening-peak). |
| G16 | Met for five [faults](#gray-failures) on six machines, in one run each. On one machine, missed in 4 of 21 runs: twice for RESP gets with a slow disk, once with a slow processor and once with a narrow link. |
| G17 | Missed for scans. Met for the other [batch jobs](#batch-jobs) in the two runs on a quiet host. |
| G18 | Met in one run: 13.9 million puts/s on 96 machines, and narrowly for the rate per node; see [below](#four-core-machines). |
| G19 | Met; see [recovery.md](../docs/recovery.md). |

## Targets

The full layout is 12,000 ranges on 600 single-core machines.

| | Measure | Target |
|---|---|---|
| G1 | Dense throughput with put p99 within 20 ms | 667,000 puts/s, and twice that of comparable stores |
| G2 | Sparse throughput with put p99 within 20 ms | 333,000 puts/s |
| G3 | Dense latency at 333,000 puts/s | Put p50 3 ms, hot get p99 10 ms |
| G4 | One node fails at that rate | No range stalls over 500 ms (SIGKILL) or 1 s (SIGSTOP, partition); p99 is back within 3 s; callers see no error |
| G5 | Request delay from a boundary change, p99 | Split 50 ms, merge 100 ms, with no object request |
| G6 | Object requests at G1's rate | 10 PUT/s, and 300 background requests/s |
| G7 | Uncached cold reads | A get costs 1.2 GETs and has the store's own p99; a day scan costs 3 GETs |
| G8 | Failover under 5,000 skewed history reads/s | No GET for hot data; at most 1.5 times the GET rate and twice the read p99 |
| G9 | One range over a year, scaled down 1,000 times | 16 runs, 6 bytes uploaded per new byte, a bucket of 1.5 times the live data |
| G10 | A node with 12,000 replicas | Idle at 5% of a core and 512 MiB; serves 10 s after a restart; stays within `--memory-limit` |
| G11 | The full layout | 667,000 puts/s sustained, and a one-minute burst of 3,000,000 with nothing lost |
| G12 | Scaling from 6 to 96 machines | 80% of the puts/s per node |
| G13 | Age | G1 and G3 hold after 600 million puts. In an hour on separate machines, put p99 of the last 10 minutes is within 1.25 times that of minutes 5 to 15. |
| G15 | Load rises until the range count triples, and falls until the ranges merge | In every 10 s, put p99 within 1.5 times that with `auto_split=false`; no range stalls over 250 ms |
| G17 | Half of the peak load beside a batch job | Put and hot get p99 within 1.5 times; the job uses the spare capacity; within `--memory-limit` |
| G18 | 96 machines of four cores, with uploads and compaction | 10,000,000 puts/s with put p99 within 100 ms, and 80% of the puts/s per node of 6 such machines |

## Scaling

The [main job](../docs/benchmark.md) on 6 to 600 separate machines. 96 machines of four cores acknowledged **13.9 million puts/s at a p99 of 58 ms**.
No run had a wrong answer or lost an acknowledged write.

| Target | Result |
|---|---|
| G18: 10 million puts/s on 96 machines, with p99 within 100 ms | Met in one run: p99 was 39 ms at 10.1 million. |
| G18: 80% of the puts/s per node of 6 machines | Met narrowly, at 81%: 145,000 against a median of 180,000. The margin is smaller than a step. |
| G12: the same 80% on [one-core machines](#one-core-machines-g12) | Missed: 75% |
| G11: [600 nodes](#600-nodes-g11) | Missed by an older build, and not measured since |

## One-core machines (G12)

The same build and method, with `--memory-limit 3GiB`, steps of 15 s, and one load machine for 6 nodes or 12 for 96. The node's process gets about 0.4 cores.
A step is sustained if 99% of its puts are acknowledged in time, none fails, and p99 is under 1 s.

| Nodes | Put p99 in ms at 15,000 puts/s per node | At 20,000 | At 25,000 | Highest sustained step |
|---|---|---|---|---|
| 6, three runs | 594, 165, 108 | 387, 1,073, 244 | 4,620, 1,098, 2,507 | 20,000, 15,000, 20,000 |
| 96, one run | 229 | 3,244 | 12,714 | 15,000 |

**Overload.** With 30,000 to 60,000 puts/s offered to each, the 96 nodes acknowledged 26,000 to 38,000, at a p99 of up to 41 s.
From the step of 20,000 on, 233,519 puts failed, and all sampled errors were `ErrOutcomeUnknown`. At the end, `status` reported `unavailable`.

## 600 nodes (G11)

This run on one-core machines used commit bf55d00 with the change of a56a326, which has neither [adaptive batching](../internal/replication/README.md#batching) nor partitioned ingest.
The tunnel and the disk left a node's process about 0.3 cores. The [journal](scale-out.md#machines-and-method) has the commands and every phase.

| Target | Result |
|---|---|
| G11: 667,000 puts/s on 600 nodes, with p99 within 20 ms of the round trips | The rate was held. Put p99 was 309 ms, with round trips of 81 ms from the saturated load machines. |
| G11: a one-minute burst of 3,000,000 puts/s | 2,030,000 puts/s were acknowledged and none failed. The load machines were saturated. |
| Power loss of a node, a zone and all 600 nodes | Ranges stalled for up to 1.8, 3.2 and 59 s. In the last, 1.95 million puts returned an error. |

### The system leader

With the system range on one-core machines, that build could not start 600 nodes. The present code's leader [runs 600 processes](../docs/capacity.md#the-control-plane) with 0.21 cores of such a machine, at a light client load.
That is not tested on 600 machines.

## Four-core machines

These runs used commit `eadc599`. None had a wrong answer or lost an acknowledged write. One more, on 6 nodes with 40 million meters, 12,000 ranges and `--memory-limit 8GiB`, held 667,000 puts/s at a p99 of 31 ms over 120 s, and 770 ms in the 40 s after a zone lost power.

![Put p99 against puts per second and node, for 6, 24 and 96 nodes](scaling-of-0.3.svg)

Put p99 in ms over steps of 60 s, for each run. Every step's offered rate was acknowledged, and no put failed.

| Puts/s per node | 105,000 | 130,000 | 145,000 | 155,000 | 180,000 | 205,000 |
|---|---|---|---|---|---|---|
| 6 nodes | 29, 27, 26 | 31, 44, 33 | | 41, 54, 40 | 72, 72, 138 | 182, 248, 387 |
| 24 nodes | 38, 35, 36 | 50, 47, 49 | | 74, 68, 70 | 3,015, 109, 143 | |
| 96 nodes | 39 | 48 | 58 | 112 | | |

**The limit** is the busiest machine. It falls behind at about 3.1 busy cores, of which the node's process has 2.0 to 2.3. The network tunnel and the disk's loop device take the rest.

**The clients** use [partitioned ingest](../docs/api.md#partitioned-ingest), which keeps the syncs and packets per put constant from 24 nodes on. With 32 clients that each wrote to all of 24 nodes,
a node made five times as many client reads and writes, and p99 at 60,000 puts/s per node was 65 ms instead of 43.

### Power loss on 96 nodes

The same run continued at 11.9 million puts/s, which is 86% of its highest step within 100 ms. No put failed.

| Phase | Put p50 | Put p99 | Worst range stall |
|---|---|---|---|
| Before, 15 s | 21 ms | 59 ms | 0.2 s |
| One node is down, 20 s | 21 ms | 57 ms | 0.8 s |
| Its zone of 32 nodes is down, 30 s | 28 ms | 356 ms | 1.9 s |
| The zone has restarted, 55 s | 33 ms | 1,835 ms | 3.5 s |

The return is worse than the outage. The other nodes still lead most ranges, and catch-up raises their output from 40 to 60 MB/s, and to 96 on the busiest.
The zone caught up only in the 30 s after the load ended. 631,172 acknowledged writes were then read back.

### Method

The machines are AMD EPYC virtual machines on shared hosts, in three zones. They differ in speed by up to a factor of two, and a round trip takes 2 to 4 ms.
Each node has 20 ranges, 66,667 meters and 40 tiered meters. Uploads and compaction run in every step, and eviction from the second on. The busy regions move at the start of each step.
The runs are too short for an [aged cluster](../docs/benchmark.md#steady-state), and caches answer nearly all cold reads.

There is one load machine of 8 cores for three nodes. On 96 nodes, the busiest averaged 4.4 cores in the step of 145,000, and the busiest of 22 `s3sim` machines 0.7 of its 2.

```sh
tierkv s3sim serve --address 0.0.0.0:7400 --data-dir bucket        # on each bucket machine
tierkv s3sim fault --latency-p50 30ms --latency-p99 150ms
tierkv node --data-dir data --address HOST:7401 --listen-address 0.0.0.0:7401 --insecure --zone ZONE --join SIX_NODES \
  --s3-endpoint ALL_BUCKET_URLS --s3-bucket tierkv --s3-path-style --s3-access-key dev --s3-secret-key dev
tierkv init --set disk_limit=6GiB --set upload_age=30s --set hot_retention=2m --set auto_split=false
SIZES="--meters 6400032 --ranges 1920 --tiered-meters 3840"
tierkv bench preload $SIZES --partitions 32
tierkv bench meters $SIZES --share I/32 --seed 4 --start-time TIME --recording share-I \
  --schedule warm:5760000:60s,step:10080000:60s,step:12480000:60s,step:13920000:60s,step:14880000:60s
```

### Cost per put

| At 130,000 puts/s per node | 6 nodes | 24 | 96 |
|---|---|---|---|
| WAL syncs per 1,000 puts | 2.2 to 2.6 | 2.1 to 2.3 | 2.1 |
| Socket writes to peers | 10 to 12 | 17 to 19 | 18 |
| Socket reads from and writes to clients | 15 to 18 | 24 to 25 | 26 |
| Packets that the median node sent | 31 to 32 | 44 | 45 |
| Cores of its process, and of its machine | 1.5, 2.4 | 1.6, 2.6 | 1.5, 2.6 |

Its syncs then last about 10 ms instead of 2. At 155,000 puts/s, the workers take 28% of the process, flushes 15%, peer connections 12%, uploads and compaction 12%, client streams 11% and the WAL 9%.

`auto_split=false` keeps the 20 ranges. With the default, 6 nodes had 563 ranges after three minutes, and p99 31 ms at 125,000 puts/s each.

## Cold reads

Every answer was checked, and none was wrong. Bold figures miss their [target](#targets).

### On an aged cluster

Two runs on [separate machines](../internal/devtools/bench/README.md#separate-machines) with 6 cores a node, after 650 million puts, with a bucket latency of 30 ms (p99 150 ms).
The second command measures uncached reads, and then sends 5,000 skewed gets a second while the busiest node is killed or paused; it prints which, and when.

```sh
tierkv bench meters --endpoints A:7401 --rate 400000 --age 600000000 --duration 125s
tierkv bench cold --endpoints A:7401 --s3-endpoint http://S1:7400,http://S2:7400,http://S3:7400,http://S4:7400 --warmup 3m
```

| | Target | SIGKILL | SIGSTOP |
|---|---|---|---|
| GETs per uncached get; its p99 | 1.2; 150 ms | 1.15; 133 ms | 1.14; 133 ms |
| GETs per scan of a meter's day, whose corrections lie in several runs | 3 | **5.19** | **5.30** |
| Cache hit ratio before the failure | 90-95% | 91.5% | 92.1% |
| Rise of GETs in the worst second after it | 1.5x | 1.12x | 1.14x |
| Rise of the read p99 | 2x | **2.07x** | 1.25x |
| GETs for hot keys | 0 | 0 | 0 |

Without `warm_replicas` and `hedge_reads`, GETs rose over fivefold [on a young cluster](cold-reads.md#runs-of-bench-cold).

### Depth

`tierkv bench depth --size 22GB` reads uniformly from one range with 188 days of readings in 12 runs. Its three nodes each have 128 MiB of memory and 1 GiB of disk, and shared an idle AMD EPYC machine of 8 cores.

| | Target | Result |
|---|---|---|
| Local index and filter per reading | 0.25 bytes | 0.13 bytes |
| GETs per get | 1.2 | 1.08 to 1.10 |
| Index read from disk per get | 64 KiB | 8.5 KiB; 12.3 KiB with `--size 33GB` |
| CPU per get on busy one-core nodes (`--node-cores 1 --rate 6500`) | 0.2 ms | 0.18 ms; they do not sustain 8,000 gets/s |
| The same with [idle CPU](cold-get-cpu.md): `--rate 5000`; the defaults | 0.2 ms | **0.23 ms; 0.31 to 0.33 ms** |
| GETs per scan of a day; a month; the latest ten readings | 3; 8; 0 | 1.6; 6.9; 0 |

## The control plane

Beyond its own replicas, an ordinary node stores only the list of nodes and the directory, which takes about 250 bytes per range. [Placement](../docs/operations.md#placement) keeps it to about 30 Raft peers,
and it closes idle connections above 16. The system leader also has a connection from every node. Above 32 nodes it takes their calls in batches, every 70 ms, so that they share ReadIndex rounds.

Growth, measured: 12,000 ranges on three nodes, then 27 more processes on the same machine (`go test ./test -run GrowthSpreads -full -v`).
Balancing ended after 35 s on 8 AMD EPYC cores, and after up to 106 s on 12 busy ones. Every node had within 8% of the mean
of 1,200 replicas and at most 18 Raft peers, and no call failed.

600 nodes with 12,000 ranges, measured once: the system range on five one-core virtual machines, and 595 more processes on seven machines of 8 cores, which they saturated while starting.
The commands were `tierkv node`, `tierkv bench preload --ranges 12000`, and a power loss of every machine. [A section above](#600-nodes-g11) has 600 machines under load.

| Phase | Time | System leader's process | Its machine, with the network tunnel |
|---|---|---|---|
| 3,000 puts/s | | 21% of a core | 44% |
| Restart of 595 nodes over 19 s, until a new client has written to every range | 5 s after the last start | 26% to 34% | 52% to 64% |
| Then, 5,134 leadership transfers | About 10 s | 27% to 30% | 73% to 81% |

Simulated without client load (`go test ./internal/cluster/control -run LifeCycle -v -timeout 0 -nodes 600 -ranges 12000`), the system leader needed at most 15% of an AMD EPYC core in any phase, and 25% with 1,000 nodes and 20,000 ranges.
With 100,000 ranges, mass splits and moves need up to three cores; 1,000 nodes with that many were not simulated to the end. The [journal](control-plane-scale.md#the-simulated-life-cycle-by-phase) has each phase.

### 400 TB of manifests

Simulated with 2.5 PB in 38 million synthetic objects (`go test ./internal/tiering/gc -run LargeManifests -v -timeout 0 -ranges 75000 -nodes 1 -points 3`, which needs 40 GB), a manifest takes 138 kB of memory.
A collection cycle holds at most 175 MB on the system leader, with a day's 945,000 unreferenced objects. It finds them after 3.5 minutes of requests, at 100 ms for each of 38,873 listings, 30 ms for others and 80 MB/s each.
That excludes CPU time, which is about 1.5 minutes (extrapolated from 3,000 ranges). It then deletes 2,000 objects a second.
