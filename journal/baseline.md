# The baseline

The tag `baseline` (b9811b8) is the first commit that ran the main job end to end in the dense layout. It uses `go.etcd.io/raft/v3` for
every range. Later speed work is compared with it.

## Figures

The full job: 40 million meters, 12,000 ranges, 24,000 tiered meters, three nodes on 4 pinned CPUs each, 50,000 puts/s offered.
The machine was a 32-CPU AMD EPYC VM with a load average near 55 from other work, on the same CPUs and disk. So the runs show
that the answers are right and where the CPU goes; their latencies are upper bounds and vary fourfold.

    make bench RATE=50000 DURATION=120s WARMUP=45s SET="upload_age=30s hot_retention=30s"

| | Run 1 | Run 2 (`nice -n -15`) |
|---|---|---|
| Acknowledged puts/s | 50,015 | 49,993 |
| Put p50, p99, max | 89 ms, 2,023 ms, 15.9 s | 17 ms, 500 ms, 4.1 s |
| Worst range stall | 5.2 s | 2.6 s |
| State get p50, p99 | 101 ms, 2,032 ms | 26 ms, 490 ms |
| Server CPU per put | 128 µs | 146 µs |
| Splits, merges | 135, 145 | 134, 133 |
| Uploaded, evicted, compacted in the window | 539 MiB, 1.4 GiB, 188 MiB | 439 MiB, 1.4 GiB, 154 MiB |
| Object PUT/s, background requests/s | 0.7, 136 | 0.7, 151 |
| Largest resident set | 1.4 GiB | 1.3 GiB |
| Wrong answers; writes read back | 0; 120,000 | 0; 120,000 |
| Puts with an unknown outcome | 10 | 0 |

The ten unknown outcomes in run 1 had an unanswered attempt and were then delayed past the 10 s deduplication window.
Splitting into 12,000 ranges took 4 to 6 s, and the preload of 17.3 million readings with its three uploads about a minute.

An earlier 30 s window with default settings, in which nothing was uploaded, cost 114 µs per put, with put p50 9 ms and p99 268 ms.

## CPU by component

Node 1 in run 2, 275 CPU seconds. Each sample goes to the innermost component on its stack, except that garbage collection
and scans over all replicas are counted first.

| Component | Share |
|---|---|
| Raft library | 17.0% |
| Go garbage collection | 10.8% |
| `consensus`: the adapter and message codec | 10.4% |
| Periodic scans over all replicas (placement, tiering, cache warming) | 8.4% |
| `multiraft`: workers and dispatch | 7.8% |
| `replica` | 7.1% |
| `engine` and `table` | 6.0% |
| AWS SDK and HTTP | 5.9% |
| `transport` and `peer` | 5.9% |
| `wal`, syncs included | 5.0% |
| gRPC, `router` and `kv` | 4.3% |
| `rangestate`: apply and deduplication | 3.7% |
| `blockcache`, `cold` and `objstore` | 3.0% |
| Go scheduler and the rest | 4.7% |

G1 allows 18 µs per put (12 cores for 667,000 puts/s), about an eighth of run 2. Raft with its adapter and the garbage that they make is over a third.
The rest is spread thinly, so replacing the library alone cannot reach G1.

## Other observations

These are single runs on the same loaded machine, a few commits after the tag.

- Dense with `disk_limit=768MiB`, 70,000 puts/s offered and 2,400 tiered meters, so that uploads, evictions and compactions were driven by
  disk pressure: the cluster acknowledged 51,000 puts/s, with 0.7 PUT/s and 37 background requests/s, and stayed under 640 MiB a node.
  In this overload one range waited 46 s while others were served, and 7 puts ended with an unknown outcome. No answer was wrong.
- Sparse with `disk_limit=768MiB`, 150,000 puts/s offered and 6,000 tiered meters: 145,000 acknowledged at 49 µs per put, put p99 2 s, no
  wrong answer. Cold compaction had not started after 210 s.

## What the first real cluster found

Both bugs had passed a smoke test in simulated time, and both showed in the first run of the process-level tests.

- A write batch that followed `Freeze` in the log was refused, but still created an empty memtable. The merge then found its right replica
  unflushed, and all three nodes panicked. It needs writes in flight during a merge.
- A cluster that was reopened with every node on a new port never formed again: a heartbeat tells a peer the sender's new address, but nobody knew where to
  send one. Heartbeats for a peer that has not been heard now also go to the join addresses.

## A change that gained nothing: pacing a tiering job's proposals

In both baseline runs the backlog of puts peaked while all 12,000 ranges were being sealed and uploaded. The guess was that thousands of `Seal` and
`CommitUpload` commands at once held the workers, so commit 69f2003 limited a job to 2,000 proposals a second. Alternating runs did not confirm it
(`tierkv bench layout dense --rate 30000 --duration 24s --warmup 6s --tiered-meters 600 --set upload_age=12s`, load average 40 to 105):

| | Put p99, ms | Worst range stall, ms |
|---|---|---|
| Unpaced | 22, 31, 39 | 65, 110, 70 |
| Paced | 12, 75, 25 | 90, 146, 71 |

The difference is within the noise, and pacing adds 2 s to a job of 4,000 ranges, so it was reverted. The cause of the baseline's stalls of several seconds is
not established; competition for the CPUs is the likeliest. A quiet machine at a higher rate could still show a gain.
