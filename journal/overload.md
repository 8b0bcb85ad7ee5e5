# Overload

## At the disk limit

### Problem

The dense job ran on three VMs of four cores with disk limits of 3 GiB. When the bucket was the bottleneck, throughput halved, and stayed there after the load had fallen.
The nodes reached their limits in turn. Each passed its 4,000 leaderships to a node that was seconds from its own limit, both by itself and on the planner's order.
A transfer voids the upload in progress, and about half of all uploads were refused.

### Options

| Option | Verdict |
|---|---|
| Send a finished upload's edit to the new leader | Not built. It would cover every cause of a transfer, but leaves the cost of the transfers. |
| Keep the leader while uploads progress, unless the successor has no disk pressure | Chosen. A small disk among large ones still passes its ranges on. |

### Runs

Thousands of puts acknowledged per second, in consecutive windows of 30 s. Each row is one run, without an error or a wrong answer. The later builds include other changes too.

| Code | `s3sim` | 450 offered | 650 | 1,300 | 1,300 | 300 |
|---|---|---|---|---|---|---|
| `1889e89` | Three VMs of one core | 290 | 225 | 270 | 208 | 225 |
| Leaders stay | The same | 383 | 295 | 296 | 241 | 265 |
| The same, 13 minutes of commits later | One VM of eight cores | 450 | 446 | 435 | 431 | 292 |
| `4952cdc` | The same | 450 | 502 | 468 | 462 | 300 |

In the last two rows no sample showed a node at its limit, so they say nothing about this change. Neither did a shorter run of `1889e89`, which acknowledged 421 and 405 of 900.
A run of `1889e89` with the larger `s3sim` is void: the bucket's disk filled.

### Not solved

The second row still falls to 63% of its best window. Uploads mostly waited for their PUTs, beside 4,800 GETs a second.
Leaderships also still moved: a saturated node twice reported itself as degraded for under a second, and the planner balanced counts and load.

## CPU overload of the main job

The [runs of 0.3 and 0.4](cost-of-fixes.md#release-03-against-the-fixes-for-04) went on with two windows of 25 s at 2,000,000 puts/s. Both load generators had one line added, which printed unknown outcomes.

| Commit | Host | Thousands of puts/s | CPU per put, µs | Put p99, s | Suspicions in these windows |
|---|---|---|---|---|---|
| `52b897d` | Contended | 460, 514 | 15.3, 14.5 | 23.2, 22.4 | 2 |
| `b0ce65f` | Contended | 616, 771 | 13.4, 12.3 | 21.6, 20.1 | 0 |
| `52b897d` | Contended | 625, 705 | 12.8, 12.4 | 19.5, 19.7 | 0 |
| `b0ce65f` | Quiet | 827, 895 | 10.9, 10.9 | 18.2, 17.2 | 1 |
| `52b897d` | Quiet | 847, 908 | 10.2, 10.3 | 18.1, 17.4 | 0 |
| `b0ce65f` | Quiet | 826, 881 | 10.6, 10.5 | 16.9, 16.7 | 0 |

No call failed or ended as unknown. On the quiet host `b0ce65f` acknowledged 2% to 3% less than the one such run of `52b897d`, which is too few runs to tell from noise.
Terms were not recorded, nor was the reason of the one suspicion; in `b0ce65f` no attempt failed for lack of a leader in these windows.

The expectation that this would exercise [load shedding](bugs/overload-loses-outcomes.md) was wrong: no node refused a request. One client's window of 16,000 requests is about 55 ms of such a node's work, so the excess waits in the generator.

## CPU overload by interface

Three nodes with 1 GiB each shared one CPU of a busy machine, and had 200 ranges. Each row is one run of 20 to 30 s, so rates vary by a factor of two between rows; rows marked with the same letter ran at the same time.

| Nodes | Load | Acknowledged | Refused | Unknown |
|---|---|---|---|---|
| 0.3 | Four `Writer`s of 0.3, 400,000 puts/s | 8,755,098 | 0 | 0 |
| 0.4 | The same | 3,481,660 | 57,725 | 32,812 |
| 0.3 (a) | The same | 3,579,568 | 0 | 0 |
| 0.4 (a) | The same | 3,170,256 | 0 | 0 |
| 0.3 (b) | The same | 3,956,980 | 0 | 0 |
| 0.4 (b) | Four `Writer`s of 0.4 | 3,446,842 | 0 | 0 |
| 0.4 | The same | 5,247,060 | 629,213 | 0 |
| 0.4 | One `Writer` of 0.4, 400,000 puts/s | 6,470,128 | 0 | 0 |
| 0.4 | 300 RESP connections with pipelines of 1,000 | 1,505,464 | 55,536 | 0 |
| 0.3 | 3,000 with pipelines of 200 | 139,684 | 222,469 | 299,047 |
| 0.4 | The same, two runs | 128,670 and 206,065 | 606,662 and 336,333 | 23,668 and 75,402 |

Shedding has a cost: where 0.3 survived without it, it acknowledged 13% to 15% more, presumably by larger batches and no retries.
[Unary gRPC calls](bugs/unary-overload-loses-outcomes.md) bypassed it. The RESP and gRPC runs were read back: no acknowledged write was missing, and no refused one present.

With 3,000 RESP connections, 74% of a node's CPU time went to `Pipeline.runTick`, which checked every waiting write every 50 ms ([since fixed](bugs/waiting-pipelines-consume-cpu.md)).
Avoiding its allocations did not help: 70,546 acknowledged and 198,890 unknown. A longer tick was rejected, since it also ends the writes of revoked users and of clients that have timed out.

With 100 ms added to every sync of all nodes, three `Writer`s loaded 2,768,397 values of 128 or 4,096 bytes without an error.
