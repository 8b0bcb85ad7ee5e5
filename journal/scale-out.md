# From 6 to 600 machines

[Later sections](#machines-and-method) have the machines, the method and the figures of release 0.3, and [the last](#release-04-on-separate-machines) those of 0.4. Every comparison here is one run of 10 to 20 s per variant unless it says otherwise,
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
which places the busy ranges. The final figures are the third, since it is the code that was kept.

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
3. **The system range on five-core machines**, taken from the load generators. This is the run reported below.

The wrong guess was to trust the simulation, which puts the leader at 3% to 20% of a core. It does not charge for packets or gRPC, and no task in it is slow enough to cause a timeout.
96 nodes had shown nothing either, since the cost is quadratic. d91d79a addresses the joins, the state's distribution and the handshakes, and has not run on 600 machines.

The second wrong guess was the size of the load machines. One had sent 100,000 puts/s to 96 nodes at 65% CPU. With 600 streams it sends a packet for nearly every put, and at 35,000 puts/s its tunnel queued for 80 ms.
The hold's latency and the burst's rate therefore say more about the load machines than about the nodes. A repeat needs about three times as many, or a trial of one against 600 listeners first.

After the restart of all nodes, the slowest range took 59 s. The coordinator's moves, which took one node to 112 peers, are the likely cause; the nodes' logs were not kept, so that is not confirmed.

## Machines and method

The nodes ran on AMD EPYC virtual machines with one core and 4 GiB, in three zones. Single machines differ in speed by up to a factor of two.
Their network is a user-space tunnel and their disk a loop device, both of which run on that core. Under load, **a node's process got about 0.3 cores**;
packets, syncs and the hypervisor took the rest. The figures therefore measure the cost of packets on this network more than that of puts.

Each node has 20 ranges, 66,667 meters and 40 tiered meters, as in the full layout. `s3sim` answers with p50 30 ms and p99 150 ms.

```sh
tierkv s3sim serve --address 0.0.0.0:7400 --data-dir bucket        # on each bucket machine
tierkv s3sim fault --latency-p50 30ms --latency-p99 150ms
tierkv node --data-dir data --address HOST:7401 --listen-address 0.0.0.0:7401 --insecure --zone ZONE --join SIX_NODES \
  --memory-limit 3GiB --batch-interval 8ms --s3-endpoint ALL_BUCKET_URLS --s3-bucket tierkv --s3-path-style --s3-access-key dev --s3-secret-key dev
tierkv init --set disk_limit=6GiB
tierkv bench preload --meters METERS --ranges RANGES --tiered-meters TIERED
```

The load then comes from [several machines](../internal/devtools/bench/README.md#several-load-machines). `--batch-interval` is for machines like these: on 24 of them at 1,111 puts/s per node,
put p99 was 86 ms without it and, in a second run, 73 to 79 ms with 6 to 11 ms. Leave it at 0 where a node has idle CPU.

## Puts per node (G12)

The offered rate rises by 2,500 puts/s per node every 15 s. A step is sustained if 99% of its puts are acknowledged in time, none fails, and p99 is under 1 s.
The runs are too short for uploads to start. The 6-node runs began at 12,500 and ended at 25,000, and the others began at 5,000.
The build was commit bf55d00 with the change of a56a326; the 24-node runs used the slightly older efab65b with those of d8b2337 and f578c35.

| Nodes | Load machines of 4 cores | `s3sim` machines | Put p99 at 1,111 puts/s per node | Highest sustained step, per node | Of the 6-node median |
|---|---|---|---|---|---|
| 6, three runs | 1 | 1 | 40, 41 and 50 ms | 20,000, 20,000 and 25,000 | |
| 24, three runs | 3 | 1 | 68, 78 and 86 ms | 10,000, 10,000 and 12,500 | 50% |
| 96, one run | 12 | 6 | 103 ms | 7,500 | 38% |

The load machines were at most 70% busy in the sustained steps at 96 nodes, and the `s3sim` machines 32%. The limit is the busiest node. A larger cluster has more
client streams and peers per node, and so smaller frames. The job also sends 19% of its puts to 2% of the ranges, and a step is too short to move them.

**Overload.** At 15,000 puts/s per node, the 96 nodes still acknowledged 14,100 each, but a few fell many seconds behind.
The measured build retried every request after a fixed 4 s, which kept those nodes saturated, and 2.7% of the step's puts failed.
The router's [timeout follows a node's backlog](../docs/api.md#routing-and-retries); that is tested in simulation (`go test ./internal/routing/router -run Backlogged`) and not measured on these machines.

## 600 nodes (G11)

One run of the same build as on 96 nodes, with 12,000 ranges and 40 million meters. 595 nodes had one core, and the five that held the system range had five.
There were 19 load machines of five cores, and 32 `s3sim` machines of two, which stayed under 35% busy.
`--set upload_age=30s --set hot_retention=2m` started the background jobs early.

```sh
tierkv bench meters --share I/19 --seed SEED --start-time TIME --recording share-I --schedule \
warm:200000:10s,hold:667000:60s,burst:3000000:60s,evening:667000:15s,night:667000:15s,leader:667000:12s,node:667000:10s,zone:667000:35s,restart:667000:45s
```

The nodes were started at 50 a second, and all had joined 18 s after `init`. The 11,999 splits took 27 s and balancing 8 s more, after which every node had 60 or 61 replicas.
The preload took 46 s.

| Phase | Puts/s | Put p50, p99 | Worst range stall | Object requests/s | System leader's cores: mean, peak | Raft peers at most |
|---|---|---|---|---|---|---|
| Hold | 665,900 | 122, 309 ms | 2.1 s | 1,460, of which 30 PUT | 0.76, 0.86 | 9 |
| Burst | 2,032,800 | 7.6, 28 s | 6.1 s | 1,070 | 0.89, 1.15 | 11 |
| Evening: 1,217 splits, and the end of the burst's queue | 956,500 | 138, 2,196 ms | 2.5 s | 1,300 | 1.01, 1.07 | 9 |
| Night: 1,216 merges | 667,200 | 122, 354 ms | 2.9 s | 2,720 | 0.88, 1.00 | 9 |
| Power loss of the system leader, for 7 s | 666,800 | 124, 285 ms | 1.5 s | 3,010 | 0.72, 0.77 | 9 |
| Power loss of one node, for 4 s | 666,100 | 122, 311 ms | 1.8 s | 3,170 | 0.68, 0.75 | 9 |
| Power loss of a zone of 200 nodes, for about 20 s | 667,400 | 111, 465 ms | 3.2 s | 2,280 | 0.78, 1.09 | 25 |
| Power loss and restart of all nodes | 618,100 | 0.6, 19 s | 59 s | 3,790, with a peak of 20,900 | 1.07, 1.46 | 112 |

- **Checks.** 254 million puts were acknowledged. After the restart, a sample of 312,261 was read back. No read was wrong.
- **Faults.** A power loss drops unsynced writes. In the first three, the one-core machines and the system leader also stopped answering on the network.
  The bucket was down for a minute, from the start of the evening into the zone's outage; its failed attempts count as requests. Reads that waited for it for 60 s failed, and no put did.
- **Restart.** The machines lost power over about 5 s and restarted about 10 s later. The offered rate was back 17 s after the first loss, but the slowest range took 59 s.
  1.95 million puts returned an error, the only ones of the run. The outage exceeded the 10 s for which a range can resolve a write in doubt.
- **Round trips.** ICMP between nodes took 2.4 ms (p99 6 ms) before the load, and 2.6 ms (p99 30 ms) in the hold. From the load machines, each of which sends a packet to one of 600 nodes
  for nearly every put, it took 81 ms (p99 229 ms) in the hold and 148 ms in the burst. They were then 91% busy and the median node 86%, and 30% of the burst's puts were never sent.
  With load machines that were not saturated, 96 nodes had p50 36 ms and p99 117 ms at the hold's rate per node, and sustained the burst's at a p99 of 490 ms.
- **Connections.** In the hold, the median node had 106 and the system leader 774. The most on any node was 1,954, after the restart.
- **Status.** At 667,000 puts/s, `tierkv status` took 2.7 s, of which it waits 2 s for the node that was down. The status page's 246 kB of data took 2.4 s the first time and 0.24 s the second.

The hold is half as long as [steady state](../docs/benchmark.md#steady-state) requires. It uploaded 2.6 GiB and compacted 605 MiB of cold data, and eviction began only later.
Stalls were measured in a way that could miss the wait of a retried put, and the load machines' delays add to them.

## G12 at eadc599

With [adaptive batching](adaptive-batching.md), partitions and leader balancing, 96 nodes sustained 15,000 puts/s each instead of 7,500; [figures-of-0.3.md](figures-of-0.3.md#one-core-machines-g12) has the runs.
Six nodes gained nothing, although uploads now ran during the steps. The guess that they would reach 40,000 made the steps too coarse: 75% is one step of 5,000.
At 20,000 the median machine had no idle time, of which its host took a fifth, and the system range was on one-core machines.
In the overload the nodes logged 1,182 suspicions, and 474 times that they could not reach the system range. Why retries outlasted the deduplication window was not diagnosed.

## Two questions for separate machines

`tools/fleet` has the steps of both. On loopback it has run 250 million meters in zone-local partitions on 6 nodes and two `s3sim` processes through a zone's loss, and prepared 75,000 ranges on 24 nodes.
That found that the benchmark stopped at 100 million meters.

**G28: does a zone catch up under 4.17 million puts/s on real links and disks?** One machine cannot tell, since its nodes share cores and one disk.

- The script's defaults are this run: 24 nodes of four cores, 12 load machines of 8 cores, and 20 bucket machines with 40 GB each. Machine `i` is in zone `i % 3`. Cut the power of the nodes of zone 0 at 840 s, and `start` them at 900 s.
- Each node is offered 174,000 puts/s as leader, and 260,000 while the zone is down. The last build sustained 155,000 to 180,000, so the outage itself is the first risk. Run `FLEET_NODES=6` with a quarter of the meters, ranges and rate first.
- A range misses about 3,300 puts, which is near the 256 KiB at which its leader prefers [tables to the log](catch-up.md), so both will be used. Read `snapshots_incremental_total` against `snapshots_installed_total`, and the log line "caught up with all leaders".
- Each of up to 9,375 snapshots of a node takes a file and five syncs. If that limits the catch-up, snapshots must share files. If the senders are slow instead, try a lower `snapshot_rate`, of which a busy node still uses a quarter.
- The load machines stay up when their zone's nodes fail, so a third of the puts then cross zones.

**G11: do 600 one-core nodes hold 667,000 puts/s within 20 ms of the round trips, and a burst of 3 million?** The last run had saturated load machines and no partitions.

```sh
export FLEET_NODES=600 FLEET_LOADS=24 FLEET_BUCKETS=8 FLEET_METERS=40000000 FLEET_RANGES=12000 FLEET_TIERED_METERS=24000 FLEET_MEMORY_LIMIT=3GiB \
  FLEET_SETTINGS="disk_limit=6GiB upload_age=30s hot_retention=2m auto_split=false auto_merge=false" \
  FLEET_SCHEDULE=warm:667000:120s,hold:667000:120s,burst:3000000:60s,rest:667000:30s,down:667000:30s,back:667000:60s
```

A share then writes to about 25 nodes of its zone. `GENERATOR CORES` and `LAG P99` show whether the load machines had spare capacity. The system leader's CPU at a restart of all nodes is the other thing to watch.


## Release 0.4 on separate machines

Six runs on four clusters took 485 core-hours. [docs/scaling.md](../docs/scaling.md) has the machines and the method. None had a wrong answer or lost an acknowledged write. No run was repeated, and the clusters differed more than any two builds.

| Target | Result |
|---|---|
| G28 | Missed. 2,800,000 puts/s held for a minute at a p99 of 114 ms. No phase on 24 machines had a p99 within 50 ms, and no zone's loss one within 150 ms, even at 1,500,000. The zone caught up within 2 minutes in every run. |
| G11 | Not measured at 600 machines, of which 500 were available. On 450 with the same load per node, the burst lost nothing, and the latency was missed: 76 ms, against round trips with a p99 of 26 and 41 ms and a median of 2 ms. |
| G12 | Not measured. The highest step per node on 24 four-core machines was 88% of that on 6, in coarse steps and at three times the p99. |

### 1. The rehearsal on 6 machines

The question: do the load and bucket machines have spare capacity at G28's rate per node, and which rate holds? A quarter of the meters and ranges; 117,311 writes were read back.

| Phase | Offered puts/s | Put p50, p99 in ms | Node's process, cores | Machine busy, cores |
|---|---|---|---|---|
| Steps of 60 s | 600,000; 800,000 | 10, 45; 13, 36 | 1.5; 1.8 | 2.6; 2.7 |
| G28's rate per node, 120 s | 1,042,000 | 139, 9,175 | 2.3 | 3.3 |
| A zone down for 60 s | 700,000 | 520, 13,632 | 2.2 | 3.2 |
| The next 120 s; one node of the zone caught up after 96 s | 700,000 | 60, 9,372 | 2.1 | 3.2 |
| Power loss of all nodes, 60 s | 700,000 | 7,963, 21,103; 41,516 puts failed | | 2.9 |

The generators used at most 2.6 of 8 cores, and the bucket machines 1.0 of 2. The later load machines had 6 cores.

### 2. Steps on 24 machines

The question: which rate holds with all 75,000 ranges? 209,031 writes were read back, and no put failed. In the overload, 189,060 other calls did.

| Offered puts/s | Acknowledged | Put p50, p99 in ms | Node's process: median, busiest | Machine busy: median, busiest |
|---|---|---|---|---|
| 2,400,000, 30 s after 90 s | All | 16, 60 | 1.6, 2.0 | 2.8, 3.2 |
| 2,800,000, 60 s | All | 18, 114 | 1.7, 2.0 | 2.9, 3.2 |
| 3,200,000, 60 s | 2,943,000 | 71, 21,758 | 2.0, 2.3 | 3.1, 3.4 |
| 3,600,000, 60 s | 3,025,000 | 2,130, 32,113 | 2.1, 2.4 | 3.2, 3.6 |
| 4,170,000, 60 s | 2,424,000 | 9,896, 41,157 | 2.0, 2.3 | 3.2, 3.5 |

**One cause was the bucket's window.** From 3,200,000 on, half the nodes had 8,192 cold reads waiting. A sixteenth of 20,000 descriptors, divided by 26 endpoints, left 48 requests in flight, or 1,000 GETs a second.
Only idle connections are divided now. The rehearsal's 7 endpoints had left 178.

### 3. Faults on 24 machines

The question: what limits a zone's return and a restart? The same machines with that fix; 234,848 writes were read back.

| Phase | Offered puts/s | Put p50, p99 in ms | Failed puts | Nodes that led under 100 ranges |
|---|---|---|---|---|
| 60 s and 40 s | 2,000,000 | 17, 95; 14, 82 | 0 | 2 |
| A zone down for 60 s | 2,000,000 | 19, 315 | 0 | 2 of 16 |
| The next 130 s; the zone caught up after 67 to 86 s | 2,000,000 | 20, 2,359 | 192,896 | 7 at the end |
| Steps of 60 s | 2,800,000; 3,200,000; 3,600,000 | 38, 10,486; 70, 15,270; 156, 20,316 | 3.5 million | 5; 2; 2 |
| Power loss of all nodes, 80 s | 2,000,000 | 2,818, 36,700 | 1.9 million | 2 |

At 3,600,000 the nodes acknowledged 3,454,000 instead of 3,025,000, and sent up to 32,000 GETs a second. But the step of 2,800,000, which had held on a new cluster, did not hold after the zone's return.

### 4. 450 one-core machines

The question was G11's. docs/scaling.md has the phases. Preparing the cluster took 150 s, and no node had more than 9 Raft peers, where the earlier run reached 112.

- **The hold** costs 1.1 socket writes to peers and 0.18 syncs per put, and the burst a quarter of that, so 4.5 times the load raised the process only from 0.24 to 0.26 cores.
  System calls were 34% of ten nodes' profiles, the workers 24%, peer connections 17%, the WAL 12% and the Go scheduler 10%. Nodes declared themselves degraded 345 times before the last power loss.
- **The restart** had no answer for 13 s, and 7% to 90% of the rate for most of the next minute, although all nodes but one had caught up within 20 s and logged only about 100 slow puts.
  Two of nine bucket machines were saturated and did not accept connections in time, which failed cold reads for minutes. The load machines read three times as many frames per put, and their round trips rose from 2 to 21 ms (p99 146).
  Which of these held up the puts was not diagnosed. The guess that a bucket at 20% of its cores had enough reserve was wrong.

### 5. Ending a hold when one peer is overloaded

A hold ends early only when the median peer is as slow as the node was, and held nodes keep that median low. The trial also ended it when one healthy peer with 40% CPU waited 50 ms or more for a processor, and at least as long as the node had.
It repeated the start of run 3 on new machines, which were slower: the median node needed 1.77 cores instead of 1.47. 237,225 writes were read back.

| Phase | Put p99 in run 3 | In the trial | Failed puts in run 3 | In the trial |
|---|---|---|---|---|
| 2,000,000 puts/s | 82 ms | 141 ms | 0 | 0 |
| A zone down | 315 ms | 14.5 s | 0 | 16,006 |
| Its return | 2.4 s | 20.3 s | 192,896 | 493,937 |
| 2,800,000 | 10.5 s | 16.4 s | 1,824,730 | 135,545 |

In the overload no node was left without leaders in one sample, and one in the other, but latency showed no gain. The change was not kept. A fair comparison needs both builds on the same machines.

### 6. Twenty minutes on 24 machines

The question: what holds for G28's duration, on the machines of run 5 and without its change? docs/scaling.md has the phases. The guess that 2,000,000 would hold was wrong: most seconds had a p99 of 60 ms to 2 s, and three episodes of a minute or more reached 9 to 19 s.
The zone installed 8,073 snapshots, 7,275 of them incremental. Nodes declared themselves degraded 203 times. The hosts also took up to 2.8 cores of a load machine and 1.2 of a bucket machine, and the p99 of round trips was 27 to 44 ms.

### Why G28 is missed

| Part of the process | 6 nodes, 174,000 puts/s each | 24 nodes, 150,000 offered | 24 nodes, 83,000 after 11 minutes |
|---|---|---|---|
| Cores | 2.3 | 2.1 | 1.5 |
| Workers | 49% | 42% | 38% |
| Flushes | 13% | 10% | 11% |
| Reads of tables; their GETs | 8%; 2% | 9%; 4% | 8%; 4% |
| Uploads and cold compaction | Not extracted | 10% | 8% |
| System calls, within all parts | 15% | 13% | 15% |

1. **CPU.** A machine saturates when the process has 2.3 cores, at about 170,000 puts/s as leader. G28 needs 174,000, and 260,000 with a zone down. The profile has no single large item.
2. **Slow machines.** The hosts took up to 2.5 of four cores. Such a node sheds all its leaders, and its hold grows to minutes. In one sample of run 6, seven nodes led at most 20 ranges, and others up to 6,282 instead of 3,125.
3. **One overloaded node decides the p99,** and stayed overloaded for a minute while most others waited under 10 ms. Why the leader balancer did not relieve it was not diagnosed.
4. **A restart leaves leaders uneven:** 0 to 6,153 on a node after 35 s, with the busiest overloaded.

While the heap grew at a zone's return in run 3, mapping its pages took 8.5% of the survivors' CPU.

### 600 local nodes

This failed again, on 32 CPUs that also ran other work. 60 nodes had passed a zone's loss and a restart on three CPUs. The 600, with `GOMAXPROCS=2`, joined in 27 s.
The split into 12,000 ranges had not ended after 4.5 minutes, with no idle CPU, a load average of 1,800 and 21,300 suspicions. The run was stopped, and not profiled.
