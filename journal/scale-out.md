# From 6 to 600 machines

[docs/scaling.md](../docs/scaling.md) has the machines, the method and the final figures. Every comparison here is one run of 10 to 20 s per variant unless it says otherwise,
not the three alternating runs that a small difference needs.

## Packets and syncs, not puts

The first run on 6 nodes sustained 10,000 puts/s per node, yet had p50 16.5 ms and p99 57 ms at 1,111. The machines were 87% busy at that rate, with the node's process at 23%.
A node sent about 10,000 TCP segments and made 450 syncs a second, and the tunnel and the hypervisor charged both to the same core. Batches form only once the core is saturated,
so the core is saturated at every rate, and ICMP p99 rose from 6 to 32 ms.

Four options, switched during one run on 24 nodes at 1,111 puts/s per node from 16 clients:

| Variant | p50, p99 in ms | Median machine busy |
|---|---|---|
| Before | 34.8, 100 | 95% |
| Delayed TCP acknowledgements on peer connections, which are one-way | 31.0, 93 | 94% |
| Those, and two Go processors, so that a sync does not hold the only one | 26.9, 86 | 96% |
| Delayed acknowledgements, and a worker batch at most every 3, 4, 6 ms | 30.7, 87; 27.0, 84; 28.3, 74 | 92%, 85%, 77% |
| 4 ms without delayed acknowledgements | 33.3, 91 | 90% |
| 4 and 6 ms, but a finished sync is released at once | 25.7, 76; 25.1, 80 | 87%, 81% |
| 4 ms between syncs and between writes to a peer, instead of between batches | 26.2, 82 | 90% |
| All three, at 4 ms; in a second run at 6, 8, 11 ms | 23.4, 75; 28.9, 79; 31.0, 73; 34.8, 75 | 83%; 89%, 70%, 68% |

At 5,000 puts/s per node, p99 was 414 ms before, 234 with the first two changes and 187 with a 6 ms interval as well. The first two are always on (79622fd).
The interval is `--batch-interval`, off by default because it delays a lone write. The other two variants gained no more and need more code; they were never committed.
The guess that an interval would bring p99 near 25 ms was wrong: the busiest machines stay saturated at any interval.

## Client frames

96 nodes collapsed at 7,500 puts/s per node, which 24 had sustained. With 12 clients a stream carries 625 puts/s, and the pacer's limit of 0.5 ms let it batch nothing.
That limit exists because outstanding cold reads say nothing about load. Outstanding writes do, so they now justify a longer wait, still an eighth of the latency (d8b2337).

| Puts/s per node on 96 nodes | p99 with 0.5 ms | With 8 ms | With 16 ms and the longer suspicion timeout, on a later build |
|---|---|---|---|
| 5,000 | 1,196 ms | 211 ms | 264 ms |
| 7,500 | 32 s, and failures | 594 ms | 561 ms |
| 10,000 | 60 s, and failures | 729 ms | 2,146 ms, and failures |
| 12,500 | Not sustained | 14 s, and failures | 60 s, and failures |

16 ms was chosen for the sparser streams of 600 nodes. The third column is no better than the second, and one run each cannot say whether that is the change or the seed,
which places the busy ranges. The docs report the third, since it is the code that was kept.

In the collapse, single nodes logged up to 300 suspicions in two minutes, nearly all withdrawn. A wrongly suspected peer now gets a longer timeout for 30 s (f578c35). Its gain was not measured by itself.
It does not cure the overload: a node that was 4 s behind got every request again, and stayed saturated until the callers gave up. See the next section.

Three runs on 6 nodes ended at 15,000 puts/s per node without reaching a limit, which would have given G12 as 50% or more. Three more, from 12,500 to 25,000, found the limit.

## Retry amplification

`TestBackloggedNodeGetsEachRequestOnce` reproduces that collapse in simulated time. A node serves 100 requests a second in order. It gets 8,000 puts with a deadline of a minute,
at twice its capacity until it has a backlog, and then at 80% of it.

| Backlog | Attempts, failed puts with a fixed 4 s | With the adaptive timeout |
|---|---|---|
| 3 s | 8,000, 0 | 8,000, 0 |
| 6 s, 20 s | 202,541, 7,206 | 8,000, 0 |

The attempts include the followers' redirects. Only the last option was built; the others were rejected on paper.

| Option | Verdict |
|---|---|
| Keep abandoned attempts in the in-flight weight | Acts only at 16,000 requests, which sparse streams never reach, and still discards the answers. One stuck range would block the stream after its failover. |
| Restart the 4 s whenever an older request is answered | One slow cold read nearly doubles a failover. A client with one request at a time has no older request. |
| Double the timeout with each attempt | Sends everything twice, and a write's third attempt falls outside the deduplication window. |
| The slowest recent answer plus 2 s, and at least 4 s | Chosen. |

Answers are measured only while an attempt is 2 s old or has timed out, so a healthy stream pays one branch per frame, and a search of its table every 2 s instead of 4.
One attempt that timed out is remembered, since its late answer is all that a sequential client learns. Methods and the statuses of the node's own timeouts do not count.

The cost: a request that a backlogged node never answers is retried later, after 7 s at a backlog of 5 s. From a backlog of 8 s, that is outside the deduplication window, so such a write can end as unknown.
A crash, pause or partition is still detected by silence. The change has not run on real machines. Two other sources of wasted work remain:
a node still serves requests whose callers have given up, and 500 ms of silence still resends everything in flight.

## Rehearsal on 24 nodes: a retry storm against the bucket

The burst, the splits and merges, and the loss of a node and a zone passed without a failed put. With the bucket down, object requests rose from 230 to 2,400 a second, each on a new connection.
`s3sim` was too busy to accept the command that ends the outage, and nodes reached 1,800 descriptors. The read-back of 480,000 mostly cold keys through one `s3sim` had not ended after two minutes, and was abandoned.

A circuit breaker per priority fixed the outage (46b18ba). In the next rehearsal, 96 nodes sent 580 requests a second with the bucket down, and 1,000 before.
The read-back became smaller and less concurrent, and an interrupted run now saves its recording.

## Rehearsal on 96 nodes

| Phase | Put p99 | Worst range stall |
|---|---|---|
| 1,111 puts/s per node | 117 ms | 0.6 s |
| 5,000 | 490 ms | 3.8 s |
| Evening, night | 154, 148 ms | 2.1, 0.9 s |
| One node | 134 ms | 0.9 s |
| A zone | 365 ms | 2.9 s |
| Bucket down for 40 s | 164 ms | 1.0 s |
| All nodes restart | 13.5 s; 101,401 puts failed | 22 s |

475,331 writes were read back, with no wrong answer. The power loss meant for the system leader hit another node in both rehearsals, because the burst had moved the leadership.

- After the outage, the slowest of six `s3sim` machines stayed saturated for minutes: every timeout closed a connection, and the retry opened one. Timeouts now halve the request window, as throttling does (a56a326).
  With that build swapped in, the stuck read-back ended in 33 s. The swap also restarted the nodes, so the gain is not isolated.
- Three seconds after the restart, the coordinator made about 750 moves on skewed load figures, and one node reached 74 peers. That was fixed after the build of the 600-node run (f63f9a5).

## 600 nodes

The machines were available for 21 minutes. Starting them took 7, and two failed starts of the cluster 6, so the planned 9 minutes of load became 262 s and the bucket's outage had to overlap other phases.

1. **All nodes at once, one-core system leader.** Each join changes the system state, and each of 500 reports a second then carried all of it. Joins passed their 2 s timeout and were proposed again: 7,000 proposals in a minute,
   and about 30 nodes started. Restarting the waiting nodes at 30 a second made it worse, since each took a new ID and the removal of every old one changed the state again.
2. **Staggered joins, each node paused until all had joined.** That worked, but under the reports and the first splits the leader stayed saturated. Its profile was mostly the encoding of responses,
   among them the 600 addresses of each handshake. Splitting nearly stopped at 3,300 ranges, presumably for lack of range IDs.
3. **The system range on five-core machines**, taken from the load generators. This is the run in the docs.

The wrong guess was to trust the simulation, which puts the leader at 3% to 20% of a core. It does not charge for packets or gRPC, and no task in it is slow enough to cause a timeout.
96 nodes had shown nothing either, since the cost is quadratic. d91d79a addresses the joins, the state's distribution and the handshakes, and has not run on 600 machines.

The second wrong guess was the size of the load machines. One had sent 100,000 puts/s to 96 nodes at 65% CPU. With 600 streams it sends a packet for nearly every put, and at 35,000 puts/s its tunnel queued for 80 ms.
The hold's latency and the burst's rate therefore say more about the load machines than about the nodes. A repeat needs about three times as many, or a trial of one against 600 listeners first.

After the restart of all nodes, the slowest range took 59 s. The coordinator's moves, which took one node to 112 peers, are the likely cause; the nodes' logs were not kept, so that is not confirmed.
