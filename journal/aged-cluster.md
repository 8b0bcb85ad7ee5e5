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
- At `50033c9`, a young cluster at 500,000 puts/s was slower than with `bc0087f`: a median p99 of 23 ms against 17. It compacts 215 to 290 MiB in that window where the old one did nothing. Not profiled.
- At 667,000 puts/s the nodes use 10 of 12 cores, and p99 was 34 ms at `fd51915` (9.6 and 17.2 ms at 333,000 and 500,000). [Direct writes](direct-writes.md) followed.
- The last window of run 3 of `docs/performance.md` had 30,000 to 75,000 puts outstanding for about 20 s, and no suspicion. The nodes' CPUs lost 3.9 s to the host in those 30 s, against 0.3 to 1.4 s in the three minutes before. Not profiled.
- In run 2, nodes were suspected six times without a fault, five of them in its slow windows. A direct write completes on a kernel worker of the disk's interrupt CPU, which the load generator shared. Run 3 left that CPU free, and also had a suspicion.
- On separate machines at `473eeb0`, p99 and GETs (2,400 to 5,600 a second) rose through the hour. At `50033c9`, the windows had 119, 183, 58, 43, 67, 35, 39, 52, 39, 44, 46 and 48 ms. That cold metadata displaces hot tables is a guess.

## Simulator runs
They are in [simulator-bugs.md](simulator-bugs.md#later-batches).
