# From 6 to 96 machines of four cores

[figures-of-0.3.md](figures-of-0.3.md#four-core-machines) has the method and the final runs. The designs are in [adaptive-batching.md](adaptive-batching.md) and [partitioned-ingest.md](partitioned-ingest.md).

## What ended the curve at 120,000 puts/s a node

The process never used more than 2.3 of 4 cores, which suggested a lock or a serial task. The profiles showed neither. A first run on 6 nodes, with p99 281 ms at 90,000 and 5.8 s at 120,000, showed:

- **The machine was nearly full.** The tunnel, its kernel threads and the loop device took 1.0 to 1.2 cores, and the host up to 0.6. In all later runs, too, nodes fell behind at 3.0 to 3.3 busy cores. Why the rest stays idle was not found.
- **First touches of memory are slow**, presumably because the guest returns free pages to its host. Mapping the heap was 22% of a profile 50 s into the run, with `--memory-limit 8GiB`. Later runs use the default limit and a warm-up of 60 s.
- **The busiest node had 1.8 times the median's requests.** It was then judged degraded and gave away all its leaderships. In the end two of six nodes led nothing.

A wrong guess: that BBR's probing and delayed acknowledgements stall the peer links. `ss` showed windows of 20 segments or more, and every link limited by the application.

## Runs before the final ones

One run each, on different sets of machines. The gains of the changes were not separated, since direct WAL writes and leader balancing arrived in the same hour.

| Nodes | Build | Puts/s per node: put p99 in ms | Cause of the worst step |
|---|---|---|---|
| 6 | Fixed intervals of 3 and 4 ms, splits on | 90,000: 40; 105,000: 412; 120,000: 65 | The busy regions moved, and three nodes were degraded in turn. |
| 24 | Adaptive batching, partitions | 80,000: 38; 105,000: 114 | One load machine |
| 24 | Also compression, direct writes, leader balancing | 125,000: 2,081; 100,000: 38, and 43 with a node down | One load machine; the others had 45 to 216 |
| 6 | The generator's heap mapped in advance, no balancing | 130,000: 42; 110,000 with a zone down: 73, and 75 after its return | |
| 6 | With balancing, steps of 30 s | 140,000: 30; 170,000: 45; 200,000: 220; 230,000: 137; 260,000: 2,376 | Nodes at 3.1 to 3.3 cores, and load machines at 80 to 90 MB/s |

## The final runs

- The three runs of a size used the same machines, with seeds 1 to 3. The 96 included the 24.
- The step of 145,000 was added for 96 nodes because it is 80% of 180,000. The rate of the faults was fixed beforehand, at 80% of the 155,000 that 24 nodes had sustained.
- The script ended the read-back of each 6-node run after about 70,000 of 120,000 keys, and that of one share on 96 nodes after 12,028. The reads in flight were reported as errors: about 500 and 127. No other operation failed.
- The 3,015 ms on 24 nodes was one load machine's 5.9 s; the others had 113 to 440 ms.

## Not solved

After a zone returned to 96 nodes, p99 of single seconds stayed at 1 to 4.8 s for about 30 s. The slow nodes were senders of catch-up at 3.0 to 3.3 busy cores.
Catch-up keeps a quarter of `snapshot_rate` however busy its sender is, which is the likely cause. A lower rate was not tried.
