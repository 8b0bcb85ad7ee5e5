# The control plane at 600 nodes and 400 TB

## Problem

Three nodes hide every cost that grows with the node count or the cold data. The targets were a system leader under one core at 600 nodes, about 30 Raft
peers a node, and nothing on a node that grows with the cluster except the directory.

## Method

`TestClusterLifeCycle` runs production nodes in simulated time and charges the real running time of each task to its node. It omits system calls, TLS and
concurrent garbage collection, so it is a lower bound; it ran on busy machines, which errs the other way. `TestCollectionOfLargeManifests` commits
references to objects that exist only in a listing. [docs/capacity.md](../docs/capacity.md) has the current figures.

## Changes, each by itself

| Bottleneck | Change | Before | After |
|---|---|---|---|
| A new cluster had to move 12,000 ranges off three nodes | A bulk split stripes segments over planned copysets along a binomial tree | 35,820 copies in 65 plans (planner model) | 2 moves by the coordinator; 15 s in all |
| The system leader sent each route change to each node | A tree with a fan-out of 10 | 600 copies of each change | At most 21 |
| Retries and address requests dialed random nodes, and no connection closed | Prefer 16 open connections; a node closes idle ones above that | Median node 24 streams, then 85 after 13 s without a zone; 408 on one | 35, then 31, and 18 after 10 s more |
| Lists of routes were CBOR | The binary encoding that redirects already used | 37 ms and 1.01 MB for 12,000 | 12 ms and 0.67 MB |
| Each page of changes copied all changes, and 32 new leaders copied the whole directory | Page inside the directory; update equal spans in place | 14% and 19% of a profile at 100,000 ranges | Not timed by itself |
| The coordinator inserted each reported range by itself, and `WaitUntilBalanced` made it describe all ranges ten times a second | One pass for each report; a pause of 20 µs per range between polls | 2.5 s of CPU in the split phase at 600 nodes, 1.5 s in the balance phase | 1.3 s and 0.8 s, with the previous row; the first run shared its machine |
| The collector kept a map entry for each object | Sorted shards of 16 bytes a reference | 337 MB | 112 MB |
| Every node was sent every mostly dead object | Only those that its ranges reference | Up to 65,536 IDs to each of 600 nodes | Each ID to its three holders |
| The metadata cache was 1/24 of the disk | `metadata_cache_size` | 1.8 TB of disk for a reference node's 46 GB | 380 GB |

## A bug that only 600 nodes showed

After a zone restarted, one node lacked a route permanently. A directory of over 8,192 routes is copied in pages, and the child took the source's age from the last page.
A source that caught up between two pages therefore made the child look current. The tree was changing as 200 nodes came up, and the child's next source sent it only recent changes.
Routes are hints, so the cost was a redirect. The age of the first page now counts.

## Options not taken

- **A metadata cache that follows the demand**, in steps of 1/24 of the disk. It was written and dropped before it landed: the default had just been raised to 1/8 with led ranges first,
  and a cache that grows by itself shortens the bucket outage that a disk survives without the operator's knowledge.
- **Partitioned filters**, so that a miss fetches kilobytes and not 1.5 MB. It would still be a GET for each run, and requests are what costs.
- **A collection in 16 passes by name prefix**, for constant memory. It needs 16 walks for each cycle. At 112 MB for 400 TB it is not yet worth it.
- **Shared route objects between simulated nodes**, to fit 1,000 nodes and 100,000 ranges in less memory. The test would no longer run the production path.

## Wrong guesses

- **A merge that took 100 s at the reference density was freezing its right range again and again.** The log showed an abort every 2 s. But a freeze already waits for lagging replicas. The bulk load before it had left one
  follower dozens of snapshots behind, and `WaitUntilReady` does not look at lag. With a wait for it, the merge took 37 ms.
- **Range ID allocation broadcast the system state.** It does not. The 35 MB in the merge phase come from the test's two changes of settings.
- **Splitting 2% of the ranges in ten would make balancing separate the parts.** It moves other ranges, which are adjacent to their targets' own. The test now moves the parts itself.

## What still grows

- Every node has the list of nodes, about 50 bytes each, and a record of every node with which it has ever shared a range.
- The system leader has a connection from every node, and the collector's index.
- A change of a setting makes the system leader send the whole list of nodes to each, which is quadratic: 17 MB at 600 nodes.
- The leader's CPU passes one core during bulk changes at 100,000 ranges. Each plan copies and indexes every range; an incremental model is the next step.

## What 96 real machines showed

After a power loss of all nodes under load, the new coordinator made about 750 moves in 25 s, and one node reached 74 Raft peers. The simulation had missed it because it has no client load.
Ranges came back at different times, so the load looked uneven, and each move for load caused another for the replica count. Leader transfers already waited for `split_delay`; moves did not.
The planner also counted a running move as finished, although its old and new members are one group until then.

A node now sheds replicas only after 30 s of overload without a break, and an optional move waits if it would take a node over 30 peers. In a planner test with a skewed load on 96 nodes, one plan gave a node 87 peers without that bound.
Donors above 1.25 times the mean replica count are exempt, or three nodes could fill only nine copysets at a time. The first threshold, 2, left one of 600 nodes with five replicas stuck at 121 against a mean of 100: the scatter
limit can still strand a node a little above the others. Merges have the same bound.

## What 600 real machines showed

The simulation gave the system leader at most 31% of a core, and on a one-core machine it collapsed. The process got only 0.3 cores there, and the simulation has no feedback:
a slow leader causes no timeouts in it. Three loops fed the overload.

| Loop | Change |
|---|---|
| Each join changed the system state, so all 500 responses a second carried the list of nodes | 32 such responses a second, and 250 reports; the route tree carries the state too |
| Joins timed out after 2 s and were proposed again: 7,000 proposals for 600 nodes | The timeout doubles to 16 s, and a known token needs no proposal |
| A leader that was 500 ms late made 600 routers reconnect, and each handshake encoded a sorted map of 600 addresses | The handshake carries a digest of the addresses that the caller has |

They were measured only together. With the system range on one-core machines and 595 processes on six others, all joined in 5 s with 621 proposals. That setup has fewer tunnel peers than 600 machines, and no run of the old code was made on it.
The price is slower control: at 600 nodes a node counts as down after 14 s instead of 7, simulated bulk splits take 22 s instead of 10, and directories follow a failover in 24 s instead of 12. Failover itself does not use reports.

## A one-core leader, and the restart of all nodes

The system range ran on five one-core machines, and 595 processes on seven of 8 cores. One client wrote to each of the 12,000 ranges. Every figure is one run; the first build was `1889e89`.

| Finding | Change | Before | After |
|---|---|---|---|
| Each report, and later each lease, had a ReadIndex round of eight frames | Above 32 nodes, calls of the system range are submitted every 70 ms | 2,772 Raft messages in 4 s on 36 simulated nodes | Under 600 |
| Planning was the largest part of the profile during the splits | The pause is 12 times a plan's duration instead of 3 | 13% of a core | 6%, in another phase: the transfers after a restart |
| The load of 595 joins made each system leader degraded in turn | It sheds the system range only after 30 s | All five nodes led during the joins | Simulated only |
| Heartbeats for every silent peer went to every join address, which hold the system range | Only up to 16 nodes | 4,126 frames in 4 s on 36 simulated nodes | About 480 or fewer |
| Placement evicted the leaders of unconfirmed nodes, and balanced those that had started first | It pauses while many nodes start | 13,344 transfers, of which 298 failed | 5,134 afterwards, and none failed |

Discovery's rounds now grow with the cluster, and a new process copies routes every 600 ms at first. Neither was measured by itself.
Together, at 3,000 puts/s, the leader's process fell from 29% of a core to 21% and its machine from 58% to 44%, although leases were added in between. The two leaders were different machines.

The 59 s stall did not recur, even with the first build, so its cause remains unproven. The heartbeats to the join addresses are a candidate.
With a client that retried throughout, the last range served about 15 s after the last process was launched with the first build, and 20 s with all changes but the pause.
That client shared two cores with the bucket, whose timeouts delayed most starts by 3 s. With the pause and a client that started afterwards, it took 12 s, which was 4 s after the last node had recovered.
The last two runs differ in both respects, so they do not isolate the pause.

After a power loss, a range needs all its voters and not a majority (I13). In simulated time it serves 60 ms after the last one starts; after a kill, 2.1 s after the second.

Exempting reports from ReadIndex was built first. It was dropped when leases arrived, which need the round: batching covers every caller and relaxes nothing.
The leader still has a connection from every node, every plan still visits every range, and a node that stays unconfirmed may survey all others.

## The run that did not fit

1,000 nodes with 100,000 ranges hold 100 million routes in one process. Two attempts were abandoned for the fixes that a profile and a smaller run suggested. The third finished the splits after 25 minutes, with 57 GB, and was stopped
when the machine ran short of memory. The two dimensions were then run separately.

## The simulated life cycle by phase

The nodes are in three zones and have no client load. Each cell is the phase's simulated time, and the running time of the system leader's tasks on a busy AMD EPYC machine as a share of it.
CPU delays nothing in a simulation, so a share above 100% means that a real phase would take longer.

```sh
go test ./internal/cluster/control -run LifeCycle -v -timeout 0 -nodes 600 -ranges 12000    # 9 minutes, 12 GB
```

| Nodes; ranges | 600; 12,000 | 1,000; 20,000 | 120; 100,000 |
|---|---|---|---|
| All nodes join | 2.7 s | 4.3 s | 0.6 s |
| Splitting one range into all | 22 s, 10% | 33 s, 9% | 6 s, 274% |
| Then, until balanced | 6 s, 14% | 8 s, 25% | 17 s, 40% |
| Idle | 3% | 3% | 3% |
| 6% more ranges, each moved to another copyset | 15 s, 12% | 22 s, 13% | 4 s, 323% |
| Their merges, until balanced | 27 s, 13% | 43 s, 15% | 113 s, 41% |
| Loss of the system leader, until every directory is current | 24 s, 2% | 37 s, 3% | 6 s, 11% |
| Loss of its zone, the same | 24 s, 3% | 37 s, 6% | 6 s, 32% |
| Restart of all nodes, until every range has a leader | 1.2 s | 1.2 s | 0.7 s |
| The same, until balanced | 10 s, 11% | 20 s, 10% | 4 s, 107% |
| Replicas per node after the merges | 57 to 62 | 58 to 64 | 2,459 to 2,544 |
| Most Raft peers then | 12 | 24 | 8 |
| System leader's traffic, idle | 64 kB/s | 62 kB/s | 71 kB/s |
| Its traffic in the full restart | 41 MB | 71 MB | 324 MB |
| A new client: routes loaded; CPU on both sides | 0.7 MB; 15 ms | 1.2 MB; 48 ms | 5.3 MB; 150 ms |

With 1,000 nodes and 100,000 ranges together, the splits took 25 s at 116%, and the leader sent 221 MB. The run then needed over 57 GB and was stopped, so its later phases are not measured.
That run and the last column predate the present limit on reports, which halves their rate above 250 nodes.

A stale directory costs a redirect, not an outage. A change of a setting sends the list of nodes to every node: 17 MB in all at 600 nodes, and 46 MB at 1,000.

## The planner alone

The planner alone, on a model that starts with all ranges on three or five nodes and applies each plan at once
(`go test ./internal/cluster/placement -run GrowthBalances -full -v -bench Plan`, one AMD EPYC core of a shared machine):

| Nodes | Ranges | Replicas | Copies over the minimum | Replicas per node | Most peers | Neighbours on the same nodes | One plan, settled |
|---|---|---|---|---|---|---|---|
| 600 | 12,000 | 3 | 0.1% | 59 to 66 | 11 | 83% | 6 ms |
| 600 | 12,000 | 5 | 0% | 98 to 110 | 16 | 89% | not measured |
| 1,000 | 100,000 | 3 | 0.1% | 298 to 329 | 14 | 92% | 70 ms |

Measured with 12,000 empty ranges, on 12 cores of that machine while other jobs were using them, one run each
(`tierkv dev --nodes N`, then `tierkv range split $(seq -f k%05g 11999)` and `tierkv node list`):

| Nodes | Event | Time |
|---|---|---|
| 3 | 11,999 splits, with leaders balanced meanwhile to within 3% of the mean | 9.5 s |
| 3 | Refilling a wiped node | 41 s |

## Sizes at 400 TB

Simulated: 12,000 ranges with synthetic references to 6.03 million objects (`go test ./internal/tiering/gc -run LargeManifests -v -timeout 0 -ranges 12000`; 3 minutes, 14 GB).

| Item | Size |
|---|---|
| One manifest | 504 references in 12 runs; 101 kB in memory |
| One replica's state in a checkpoint | 70 kB, encoded in 0.4 ms; 4.2 MB for a node's 60 |
| A collection cycle's memory on the system leader | 168 MB, scaled from 112 MB at 16 bytes a reference |
| Its CPU | 24 s, including the work of the ranges that this node led |
| Its requests | 6,093 listings in sequence, which is 10 minutes at 100 ms each (extrapolated) |

The collector's memory and listing time grow in proportion to the cold data.

## 75,000 ranges

24 nodes on four shared cores, from `tools/fleet prepare`.

- **`status`** took 4.9 and 6.3 s, of which the command itself computed for 4. It inserted each node's ranges between those of the others, one by one. With one sorted merge it takes 1.1 and 0.9 s.
- **A restart of all nodes** is bound by CPU time, and was not changed. Every range had a leader after about 45 core-seconds, or 1.9 for a node with 9,375 replicas. Six such nodes on the four cores, under 12,000 puts/s, stalled for 4.1 s from SIGKILL:
  2 s until they had started, and 2 s of elections in which the workers took half the CPU time. No timer showed in the logs. A node with four cores of its own should take half of that or less, which was not measured.
