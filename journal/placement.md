# Placement: copysets without a table

## Problem

At 600 nodes, a node that places its 60 replicas freely talks to about 120 peers. Its frames carry one message each, any three
simultaneous failures are likely to take some range's majority, and every merge needs a move first. The target was about 30 peers,
with balance within 25% and little more copying than growth requires.

## Options

1. **A table of copysets computed from the member list.** Not built. Each join or departure changes many entries, and each changed entry moves data.
2. **A table stored in the system range and edited incrementally.** Not built. It is a second description of where ranges are, and must be
   reconciled with manual moves, unfinished repairs and changes of `replicas`.
3. **Copysets derived from the ranges, for each plan.** Built. A move goes to a set that is in use, to the source set with one node replaced, or to a new
   set of the emptiest nodes. New sets are rationed by each member's peer count. Nothing is stored, so a new system leader needs only reports.

Each move must lower the sum of squared utilizations by a margin, which is both the hysteresis and the reason why balancing ends.
Load and disk moves are guarded against each other only by thresholds, so termination across dimensions is tested
(30 seeded random histories) and not proven.

## Measurements

The model in `internal/placement` starts 12,000 ranges on three of 600 nodes in three zones and applies each plan at once. The minimum is 35,820 copies.
Each row changes one thing.

| Variant | Plans | Copies | Leader transfers | Most peers | Neighbours on the same nodes |
|---|---|---|---|---|---|
| As built: about 4 copysets a node | 65 | 35,850 | 894 | 11 | 83% |
| No limit on copysets or peers | 65 | 35,821 | 4,053 | 123 | 0% |
| About 1 copyset a node | 65 | 35,991 | 816 | 5 | 92% |
| No new sets of the emptiest nodes | 255 | 37,752 | 3,569 | 15 | 74% |
| Ranking moves by gain per copy, without a cost per operation | 65 | 35,851 | 895 | 11 | 83% |

Bounding the peers costs 0.1% more copying. One copyset a node looks best in this table, but then a failed node's leaders and
repair traffic land on two or three others; four was chosen for that reason, without a measurement of it.

## Wrong guesses

- **A limit on copysets would bound peers well enough.** The first version allowed 24/(replicas-1) sets a node, so six with five replicas. After a
  zone was lost, rebuilt and returned, the survivors were all at the limit, and replica counts stuck at 31 to 63 around a mean of 50. Sets that
  differ in one member add one peer, not four. The limit is now on peers, with a looser one on sets.
- **The cost per operation in the ranking would decide whether whole ranges move at once.** It changes nothing in growth (last row); offering the whole new set does.
- **Sorting the receivers for each move was the planner's main cost.** Replacing the sort, together with the peer limit above, took growth to 1,000 nodes and 100,000 ranges only from 135 s to 104 s of planning
  over 522 plans, on a noisy machine. At 600 nodes the largest part of the profile is now the linear search for a new set's members.
- **The last 32 sampled keys would do for a split decision.** At a low `split_load`, successive samples would overlap almost entirely, so a moving hot spot
  would look stationary. Samples are now disjoint, and are taken only while a range is busy.

## What whole clusters showed

- **Every move of a leader stalled its range for up to a second.** No test failed: calls were retried and the histories were linearizable. Measuring
  latency in simulated time during growth from 3 to 9 nodes gave p99 570 to 660 ms and a maximum of 1,031 ms over four seeds. The transfer request reached the
  new voter together with the commit that promoted it, so the core still took it for a learner and dropped the request. Acting on it after apply gave
  p99 0.4 ms and a maximum of 3 ms.
- **An idle client was stranded** when all the nodes that it knew were decommissioned. Routers now refresh addresses every 2 s, and a decommissioned node stays up for 4 s.
- **Periodic scans dominate an idle node.** With 12,000 replicas the system leader used 30% of a core, half of it in listing replicas. Listing only
  non-followers, sorting small keys and a slower monitor brought it to 13.5% (20 s profiles on a loaded machine, measured together). G10's 5% needs scans that skip unchanged replicas.

## Full-size process-level run

`go test ./test -run 'ClusterGrows|BusyRegion|FiveReplicas|RangesServe' -full` at c566a4a, on 12 cores of a 32-core AMD EPYC machine with a load average near 100.
The times are therefore upper bounds, and the eight closed-loop workers made few calls. No call failed and every history was linearizable.

| Test | Size | Result | Calls |
|---|---|---|---|
| Grow from 3 to 9 nodes, shrink to 4 | About 1,200 ranges, 411 MB cold | 18 s and 16 s; the referenced objects were unchanged and the bucket grew by 6 bytes | 4,129 |
| Ten compressed days | 6 nodes, `split_load=60` | Each day 8 ranges on at least 5 nodes within 7 to 18 s, and 1 again within 6 to 9 s; no leftover replica | 52,600 |
| Five replicas in three zones | 12 nodes, about 600 ranges | Restored 6.9 s after two nodes died, and 11.2 s after a zone of four | 8,787 |
| System range without a majority | 6 nodes, about 600 ranges | Each remaining node was killed and restarted in turn | 5,485 |
