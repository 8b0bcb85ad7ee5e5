# More processors than cores

## Problem

At 1,100,000 puts/s on tmpfs, put p99 was 19 to 26 ms even in windows with at most two garbage collections, and 17% of the nodes' cores were idle.

## What a node does while its workers are behind

A [temporary build](paced-rounds.md#method) sorted each node's intervals of 20 ms by the longest wait for a worker. One run of 120 s at 1,130,000 puts/s on a quiet machine, with four processors and without the intervals near a collection. Times are in cores.

| Longest wait, ms | Intervals | CPU time | Flushes, uploads, compactions | The workers' batches; the busiest one's | They wait for their mutex | They wait after a yield | Longest time slice of a job, ms |
|---|---|---|---|---|---|---|---|
| Under 2 | 2,910 | 3.29 | 0.40, 0.18, 0.03 | 1.38; 0.49 | 0.05 | 0.02 | 0.6 |
| 2 to 5 | 1,803 | 3.40 | 0.35, 0.17, 0.07 | 1.53; 0.58 | 0.07 | 0.09 | 1.9 |
| 5 to 12 | 646 | 3.44 | 0.31, 0.20, 0.13 | 1.69; 0.67 | 0.07 | 0.34 | 5.3 |
| Over 12 | 203 | 3.58 | 0.41, 0.25, 0.12 | 1.74; 0.70 | 0.09 | 0.73 | 9.6 |

No worker is saturated, and mutexes do not matter. Runnable workers wait for a processor while half a core is idle, so some processors are held by threads that do not run.
The likely reasons are system calls and page faults that block briefly, and two threads in one core's queue; they were not told apart. A job that has waited long then takes a long slice, which prolongs the others' wait.

## Variants

They changed every 2 s, 20 intervals each. The second run had `--workers 4`. Cells give the first run, then the second.

| Variant | CPU per put, µs | Mean latency, ms | Puts over 20 ms, % |
|---|---|---|---|
| [Paced rounds](paced-rounds.md) | 8.96; 8.82 | 9.2; 8.4 | 15.1; 4.9 |
| With slices of at most 1 ms, and guaranteed shares of at most 0.75, 0.45 and 0.15 cores | 8.90; 8.91 | 8.6; 8.8 | 9.9; 4.6 |
| The same, and a worker that is behind waits for a poll of the network | 9.00; 8.80 | 8.3; 7.3 | 9.1; 1.8 |
| No paced rounds | 8.86; 8.89 | 4.9; 5.5 | 11.7; 2.1 |
| With those limits of slices and shares | 8.95; 8.97 | 5.4; 5.9 | 8.7; 5.3 |
| **No paced rounds, and six processors** | 9.82; 9.80 | 4.3; 3.8 | 2.3; 0.6 |

## Choice

Six processors use the idle time: the nodes are then 92% busy, with smaller batches and more searching for work. That tenth would be wasted at a moderate load.
So `parallelism` adds two processors, or one on two or three cores, while the process uses 72% of its cores and reads 10 MB/s for each, and for 3 s after that. Only the case of four cores was measured, and only with a fixed count.
Under a CPU quota it adds none: the extra threads would run on other cores, exhaust the quota, and stop the whole process until the next period.

**Many connections get none.** With 3,334 callers, each on its own connections, the extra threads raised p99 from 53, 39 and 50 ms to 76, 73 and 54, in alternating runs with and without `GOMAXPROCS=4`. Release 0.4 had 43 to 59 ms, and its client with the new nodes 60 to 105.
Their reads have about 500 bytes, and those of the main job 5,000 or more, so the extra processors now need a mean of 1 KiB. On a quiet machine that gave 42, 41 and 57 ms against 76, 61 and 63, at 136,000 to 175,000 calls/s against 159,000 to 194,000.

## Wrong guesses

- **Bursts of uploads saturate one node at a time**, since their guaranteed share grows to two cores. The jobs use hardly more in the slow intervals, and limiting their shares gained nothing.
- **The idle time is only a mean over nodes.** That holds for garbage collections, but not here.

## What is left

- In these runs, a collection still delayed puts for 1, 9, 120 and 651 ms with six processors, in the [measure](collection-backlog.md#gain) of which a window of 30 s may have 300.
- One worker per core was better in all six variants, but that compares only two runs. It is not the default, also because nodes with different counts convert every frame, as they would throughout a rolling upgrade.
