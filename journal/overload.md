# Overload at the disk limit

## Problem

The dense job ran on three VMs of four cores with disk limits of 3 GiB. When the bucket was the bottleneck, throughput halved, and stayed there after the load had fallen.
The nodes reached their limits in turn. Each passed its 4,000 leaderships to a node that was seconds from its own limit, both by itself and on the planner's order.
A transfer voids the upload in progress, and about half of all uploads were refused.

## Options

| Option | Verdict |
|---|---|
| Send a finished upload's edit to the new leader | Not built. It would cover every cause of a transfer, but leaves the cost of the transfers. |
| Keep the leader while uploads progress, unless the successor has no disk pressure | Chosen. A small disk among large ones still passes its ranges on. |

## Runs

Thousands of puts acknowledged per second, in consecutive windows of 30 s. Each row is one run, without an error or a wrong answer. The later builds include other changes too.

| Code | `s3sim` | 450 offered | 650 | 1,300 | 1,300 | 300 |
|---|---|---|---|---|---|---|
| `1889e89` | Three VMs of one core | 290 | 225 | 270 | 208 | 225 |
| Leaders stay | The same | 383 | 295 | 296 | 241 | 265 |
| The same, 13 minutes of commits later | One VM of eight cores | 450 | 446 | 435 | 431 | 292 |
| `4952cdc` | The same | 450 | 502 | 468 | 462 | 300 |

In the last two rows no sample showed a node at its limit, so they say nothing about this change. Neither did a shorter run of `1889e89`, which acknowledged 421 and 405 of 900.
A run of `1889e89` with the larger `s3sim` is void: the bucket's disk filled.

## Not solved

The second row still falls to 63% of its best window. Uploads mostly waited for their PUTs, beside 4,800 GETs a second.
Leaderships also still moved: a saturated node twice reported itself as degraded for under a second, and the planner balanced counts and load.
