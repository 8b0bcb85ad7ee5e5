# The aged cluster

[docs/performance.md](../docs/performance.md) has the current figures. Runs here are single ones on [separate machines](peer-links.md) at 400,000 puts/s, in 120 s windows.

## A billion puts at `96eed00`
It had paged tables, compaction sweeps, compressed links and the admission controller. No call failed and no answer was wrong.

| Million puts | 0 to 530 | 530 to 770 | 770 to 1,050 |
|---|---|---|---|
| Put p99, ms | 69 to 151 | 259, 8,520, 4,784, 406, 365 | 106 to 217 |
| Bytes compacted per byte uploaded | 0.1 to 0.95 | 1.3 to 1.9 | 1.2 to 1.9 |
| Most runs | 14 | 22 | 14 |
| CPU per put, µs | 19.2 to 21.1 | 20.6 to 21.3 | 19.6 to 20.8 |

| Finding | Change |
|---|---|
| The metadata cache kept the pages of compacted tables until it was full, at 803 MB. Leaders' hot tables fell from 1.5 to 0.9 GB, and GETs rose by 45%. | The cache follows the live metadata. |
| In a wave of compactions, a range waited for its turn in key order and reached 22 runs. | Ranges over the run limit go first. |
| Objects moved at the link's full speed. That this caused the slow windows is a guess. | Transfers are paced by their class. Not measured alone. |
| The live heap was 1.95 GB, with a cycle every 30 s. | [Less garbage](heap.md): 8.5 MB/s instead of 43, and only the two-minute cycle. |

## Two compaction policies
`96eed00` ran against itself with `91b1d7c` reverted, on the same machines 50 minutes apart, for 480 million puts.

| | Sweeps | Staggered size tiers |
|---|---|---|
| Compacted, of 31 GiB uploaded | 17 GiB | 22 GiB |
| CPU per put in the second and tenth window, µs | 20.2, 20.8 | 18.8, 20.2 |
| Put p99 in the last three windows, ms | 129, 133, 70 | 399, 315, 4,162 |

The hosts were quieter during the second run, whose best windows had 36 to 56 ms, so only the counts compare well. The sweeps' own count model predicted 0.69 bytes per byte at 1.2 billion puts; the real run had 1.04 at one billion.

## Shedding made it worse
With the first version of [degraded-node detection](degraded-nodes.md), one of three nodes shed 19,447 leaderships in five minutes, and put p99 reached 13 s. Shedding now requires that the peers can carry the load.
An earlier run on those machines, at `bca6601`, also fell 22 s behind in its first minutes and then recovered. Its cause was not found.

## Open points
- A young cluster at 500,000 puts/s is slower than with `bc0087f`: a median p99 of 23 ms against 17. It compacts 215 to 290 MiB in that window where the old one did nothing. Not profiled.
- At 667,000 puts/s the nodes use 10 of 12 cores, and p99 is 34 ms.

## Simulator runs
| Commit | Seeds | Failed | Causes |
|---|---|---|---|
| `d301baf` | 17,637 | 3 | A follower kept empty references that its leader lacked. Fixed. |
| `50033c9` | 31,893 | 43 | 39: the simulator's operator used old addresses. 2: the history check did not let a write of unknown outcome follow an expiry. A second model confirmed both from replays. 1: a clock step during start-up delayed expiry. 1: no redial after a clock was set back. All fixed. |
| `3cf15c2` | 40,454 | 6 | Below. |
| `0530f77` | 35,200 | 7 | Below. |

| Seed at `3cf15c2` | Failure |
|---|---|
| 7403900857, 7403403198 | A node exits as a copy without cause. Fixed in `b9c6e94`. |
| 7402100342 | A node exceeds a 3 MiB disk limit by 0.8%: an append held until a split was stored without disk admission. Fixed in `7c25896`. |
| 7403501077 | Unreferenced objects remain after the final collection. The check requested one every 1.5 s, which fenced a compaction step of 2 s; `7072e96` backs off. Continuously requested collections can starve real compactions too. |
| 7401902567 | One of five replicas of a range never catches up, after rotated addresses and a full voter. Not diagnosed. |
| 7403502538 | A put ends with an unknown outcome while one node is delayed. Not diagnosed. |

| Seed at `0530f77` | Failure, not fixed |
|---|---|
| 7500601428 | I15: a voter's retired files are gone after a failed sync of `retired/` and a power loss. That the power loss only undid the rename is a guess. |
| 7500401424, 7500500623, 7500901079, 7501500976 | A put ends with an unknown outcome ("stamp expired") while one node is degraded. |
| 7500500270 | After the faults, a range keeps a replica on a node that is not running. |
| 1032928441280 | With a full voter, a minority down and the bucket back, a put is refused at the disk limit. |

At `3cf15c2`, eight of nine planted bugs that were tried were found. "Delete without the ownership token" survived 2,000 seeds, although it was found at `ff036b0`.
