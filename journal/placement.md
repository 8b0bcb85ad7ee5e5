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

The model in `internal/cluster/placement` starts 12,000 ranges on three of 600 nodes in three zones and applies each plan at once. The minimum is 35,820 copies.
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

## The rules as built

Each node reports its changes to the leader of the system range twice a second (less often beyond 125 nodes or 2,000 led ranges),
and gets changed settings back. Routes and the list of nodes spread through a tree in which each node copies from one other. The system leader plans moves, merges and leadership transfers. Each range's leader decides its own splits.
Without the system range, reads, writes and failover continue [while the bucket answers](../docs/copies.md#leases). Joins, setting changes and placement wait, and so do splits once a node
has used its block of 64 range IDs. The system range has five replicas in a cluster of five or more nodes, and otherwise three.

The rules, from the highest priority:

| Rule | Acts when |
|---|---|
| Repair | A range has the wrong replica count, a replica on a node that is decommissioning, replaced or down for `repair_delay`, or more replicas in one zone than necessary. Ranges nearest to losing their quorum go first. |
| Leader eviction | A leader's node is draining, stopping, stalled, or at its disk limit while uploads fail. |
| Merge | See below. |
| Copysets | A node shares ranges with more than 24 others, or is in more than 12 distinct replica sets. |
| Disk | The hot data of a node's ranges exceeds half its disk limit and 1.25 times the mean share. |
| Load | The requests to a node's ranges, or to those it leads, exceed 1.25 times the mean and exceed it by half of `split_load`. Leaders move only after that has lasted for `split_delay`, and replicas after three times as long. |
| Counts | Two nodes differ by over 10% of the mean in replicas, or 4% in leaders, plus one, plus the most ranges of a node that are about to split or merge. |

`auto_balance=false` turns off the last four. A move copies hot data only. A node receives at most 32 moves, or 4 s of `snapshot_rate`, at once.
A move for balance or a merge waits if it would give a node more than 30 Raft peers, unless the node that it relieves has over 1.25 times the mean replica count.
Ranges with a replica that is down or behind are not balanced. A node gets no leaders while it is behind in over 5% of its ranges,
or for 30 s after its disk was stalled or at its limit.

**Busy nodes.** Each node also compares its workers' queue delay with that of its peers, twice a second and without the system leader. `auto_balance=false` turns this off too.

| Step | Condition | Effect |
|---|---|---|
| Shed leaders | For most of a second, its delay is at least 3 ms and 1.5 times that of over a third of its peers, which use under 80% of their CPU. Nodes serve at least 500 requests/s. | Its busiest ranges go to those peers, up to a fifth of its load in each round, or three fifths from a delay of 50 ms. A single range above that stays. |
| Limit | It has shed leaders | Placement returns them only gradually, and only while the node is no busier than half of its peers. |
| Shed replicas | It stays busier for nine times `split_delay`, although it leads under a sixth of its replicas | The Load rule lowers its load by up to 15%, and again after each six times `split_delay`. It regains its capacity within two hours, or with a new system leader. |

**Restart of many nodes.** After a tenth of the nodes, and at least eight, have started with unconfirmed disks, balancing pauses for twelve report intervals: 6 s, or 29 s at 600 nodes.

**Failures.** A node counts as down after six missed reports, and its repair delay starts then. A new system leader restarts the delay.
While more than half of a zone's nodes, and at least two, are down or have just returned, `zone_repair_delay` applies instead, so a brief zone outage copies nothing.
A replica with no node to go to stays in its range.

**Zones.** Spreading over zones outranks balance, so give zones equal capacity: with three zones and three replicas, each zone holds every range,
however few nodes it has. Nodes without `--zone` share one zone.

**Copysets.** Ranges share a few sets of nodes, about four per node, and neighbouring ranges mostly share one. A node therefore has
few Raft peers in a cluster of any size, and most merges need no move.

**Bulk splits.** `range split` with 128 or more keys in one range of under 1 MiB stripes the new ranges over the copysets of the nodes that are up,
so a busy span of keys reaches many nodes and balancing has nothing left to move. Start all nodes first.

### Splits and merges

| Change | Condition | Where |
|---|---|---|
| Split by load | Above `split_load` for `split_delay` | At the median of sampled request keys, if each side gets at least 20% of both the earlier and the later samples |
| Split by size | Above `split_size` hot or `split_cold_size` cold | At the middle of the data |
| Merge | Two neighbours together stay under half of all three thresholds for `merge_delay`, and the boundary is not manual | The smaller one moves to the other's nodes first |

A node splits one range at a time, the busiest first, and spreads the splits of an even load over `split_delay`. It takes part in two merges at a time.
A merged range must double before it splits again, so the two do not alternate. Load that no boundary would divide is left alone, and is named
in `status`, in `range list --json` and in the leader's log:

```
Hot spot: range 12 takes 9400 requests/s, most of them for key m/0042/00001337/state
Hot spot: range 31 takes 5100 requests/s on keys that keep advancing, now near events/20270106T153112
```

Only a different [key design](../docs/key-design.md#spreading-load) spreads either kind.

