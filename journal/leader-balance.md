# Balancing by queue delay

## Problem

The busiest node sets a cluster's latency. Placement evened out counts and request rates, as if machines were equal, and acted after 10 to 30 s.
The only other relief was the degradation monitor, which takes all leaders from a node once it is far behind, and later returns them all.

## Options

| Option | Verdict |
|---|---|
| Capacity weights in the coordinator | Not built for leaders. At 600 nodes a report is up to 2.4 s old, and the work would land on the system leader. |
| CPU time as the signal | Not built. Two-core nodes used about one core at 300,000 and at 600,000 puts/s, and also with 400 ms of backlog. It only excludes receivers. |
| The degradation report's delay | Not built. It stays high for over 8 s, so a node would shed everything. |
| **Each node compares the low end of its last second with the high end of its peers'** | Chosen. A common overload, or a pause of 600 ms, moves nothing. |

## Results

Four nodes had four cores and two had two, on AMD EPYC virtual machines whose speeds also differ. The main job had 132 ranges, 400,000 meters, `auto_split=false` and steps of 20 s, too short for uploads.
The builds alternated, differed only in `minDelay`, and both had the degradation monitor. Each cell has the put p99, in ms, of three seeds. No put failed, and no answer was wrong.

| Puts/s | Without the balancer | With it |
|---|---|---|
| 300,000 | 50, 52, 57 | 39, 50, 36 |
| 450,000 | 84, 183, 131 | 71, 45, 46 |
| 600,000 | 606, 249, 155 | 54, 46, 283 |

Both builds held every rate, so the gain in peak throughput is unknown. Equal machines and larger clusters were not measured.

- **Replica moves** have run only in simulation. In one run at 600,000 puts/s with `split_delay=2s`, the small nodes kept their replica counts, and one load machine's p99 was 293, 449 and 37 ms.
- **Dense layout**, one run on three four-core machines. The two nodes whose counters were kept moved no leader at 250,000 puts/s, and 24 at 400,000.
  The degradation monitor then moved 4,028 from one of them, which cost a second with a p99 of 451 ms. The exclusion of receivers above 80% CPU has only a unit test.

## Wrong guesses

- **A limit in the donor's report would stop placement.** The coordinator saw the new leader first, and sent a leadership back. A node that has lost one now gets none until its next report.
- **That limit could be a part of the usual third**, as after a degradation. A middling node that led more than a third could not express it, and shed 58 leaders in 24 s while placement returned them.
- **Leaders could return within 20 s, and four transfers a round would do.** A small node regained all of its leaders just before a step of load, and p99 was 1,901 ms, against 1,286 without the balancer.
  The return now waits 10 s and is slower, and a backlog triples the step. The two changes were measured only together.
