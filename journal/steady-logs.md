# Steady logs

**Problem.** After [staged entries](staged-entries.md), the workers still cost 2.6 to 3.6 µs per put over three replicas. An entry of two puts caused six visits of a replica, each with about 25 cache lines, and 12,000 replicas do not fit in the cache. With 30 ranges instead of 3,000 the workers cost 1.7 µs, which bounds what any per-range structure can gain.
The aim of 2.5 µs for the whole request path is **missed**: with 30 ranges it still costs 3.7.

**Decision.** The end of each busy log lives in six cache lines outside its replica. [The README](../internal/replication/steady/README.md) has the design and its invariants. No format changed.

## Method

| Name | What runs |
|---|---|
| Quarter job | `bench layout dense` with three one-core nodes on tmpfs and 3,000 ranges, for 12 s after 12 s, with splits, merges and checked answers. The parts come from `perf` stacks. Figures are µs per put over three replicas. |
| Mixed | The quarter job with three builds in one cluster, which swap CPUs five times a second, and nodes between runs. Equal builds' workers then differ by about 0.1 µs, and by 0.6 when leaders are uneven. |
| `BenchmarkWorkers` | Simulated nodes on one core, with 3,000 ranges. Figures are ns of the workers per put and node. |

All machines were busy Intel virtual machines, so no latency is established. Five quarter jobs of 0.5 cost 8.35 to 10.65 µs. No run had a wrong answer or an error.

## The prototype

Each cell gives 0.5, then the prototype.

| Part | Mixed, 220,000 puts/s, 3 runs | 290,000, 8 alternating runs | 450,000 offered, 3 alternating runs |
|---|---|---|---|
| Proposing | 0.67, 0.36 | 0.54, 0.39 | 0.58, 0.46 |
| Following | 0.78, 0.64 | 0.68, 0.52 | 0.85, 0.58 |
| Acknowledgements | 0.33, 0.09 | 0.30, 0.10 | 0.61, 0.20 |
| Applying | 0.45, 0.30 | 0.36, 0.28 | 0.59, 0.36 |
| Rest of the workers | 0.95, 0.66 | 0.71, 0.54 | 0.95, 0.54 |
| **Workers** | **3.17, 2.05** | **2.59, 1.83** | **3.58, 2.14** |
| Request path, with links, WAL and scheduler | 6.18, 5.05 | 4.65, 4.17 | 5.01, 3.51 |
| Whole nodes | 10.22, 8.92 | 8.21, 7.90 | 8.17, 6.81 |

At an equal rate, more wake-ups use part of the gain. At 60,000 puts/s the workers fell from 5.95 to 5.02. Atomic reports never use steady logs, and cost 10.50 against 9.99 and 10.50.

Each of its steps against the one before, in three mixed runs:

| Step | Workers: mean (runs) | Today |
|---|---|---|
| Steady logs | **−0.65** (−0.63, −0.91, −0.42) | Kept |
| Gets confirmed in them | −0.18 (−0.26, +0.03, −0.30) | Kept |
| Apply in bulk | −0.02 (−0.10, +0.02, +0.01) | Kept, although it gains nothing alone: a merge applies entries that have no proposal, and may leave thousands uncommitted. |
| Staging resumes with a log that is not empty | +0.08 (+0.23, −0.09, +0.11) | Kept for overloads, in which a log is never empty after a flush. See below. |
| A pass for TLB misses, and prefetches into the second-level cache | **−0.25** (−0.09, −0.25, −0.42) | Kept. It may depend on the machine. |
| Scans leave logs open | −0.05 (+0.07, −0.24, +0.02) | Kept: the simulator scans every 50 ms, and would otherwise hardly test an open log. |
| Timeouts follow the latency | +0.02 (−0.05, +0.08, +0.02) | Kept for overloads; its gain there is not measured. |
| Merges in groups | −0.09 (−0.10, −0.13, −0.03) | Kept |
| No second compression in the WAL | WAL −0.03, with 17% more WAL bytes for atomic reports | Dropped |

| Idea that failed | Result |
|---|---|
| Followers keep frames and apply them later, by range | 97 ns per entry at once, 166 after 100 ms and 234 after 500 ms, in a microbenchmark. Gathering has the same cache misses, and adds a copy. |
| One loop to check and stage; taking the next chunk early | −0.07 to +0.01 µs |
| A new compiler profile | −0.02 µs |
| Worker rounds of 4 ms | No gain, and a p50 above 20 ms |

| Upper bound of removing | µs |
|---|---|
| gRPC, with plain TCP frames and no authentication or limits | 0.30 (0.26 to 0.34) |
| S2 in frames, for about twice the bytes | At most 0.22, from the profile |
| Deduplication | 0.12 |
| ReadIndex rounds | About 0.3, from the profile |

## From the prototype to the product

| The prototype | Today | Why |
|---|---|---|
| Answered OK to a put with the ID of a failed conditional write, which apply then ignored | The deduplicator knows its newest failure. A put whose stamp is not above it takes the ordinary path. | A wrong answer ([bug](bugs/steady-put-with-failed-id.md)). Searching the records would cost a cache miss for each put. |
| Kept the puts of a closed log in a list of its own, with hooks in ticks, apply and removal | The replica adopts them as ordinary proposals. | One way to answer a write. A leader that gives up a blocked log now frees their memory too. |
| Answered the puts of a lost term after up to 2 s | After at most two ticks | Their callers wait to retry. |
| Relied on its author to close the log in each method | A test calls every exported method of `Replica` with an open log. | Ten more methods needed it, among them `ResumeBacklog` and `GetPendingJointVersion`. |
| Checked for a stale disk record only when a log opened | A change of the evidence closes all logs. | A replica checks that for each message. |
| Kept logs in an array indexed by range ID | Each replica allocates its log once. An array of hints is in front of a map. | With sparse IDs, 18% to 31% of the ranges would have found their element taken (calculated for loads of 0.4 to 0.8). The lookups cost 0.08 µs in the profile. |
| Opened no log on a node that may be an old copy | A log opens once the filter for old copies has ended for its range. | That state outlasts a clean stop of the cluster ([bug](bugs/no-steady-logs-after-clean-stop.md)). |
| Opened again at once | A log that closes within four entries waits for up to 63. | A follower with another worker count refuses every frame. |
| Tracked each follower's commit index | It does not. | A stale one only causes a heartbeat that an idle range sends anyway. It freed the space for five match indexes. |
| Closed all open frames for one range's second event | Only the frame with that range's last entry | See below. |

In three mixed runs at 200,000 puts/s, the workers cost 3.67, 3.54 and 3.63 µs in 0.5; 2.89, 2.89 and 2.40 in the prototype; and 3.09, 3.06 and 2.53 in the first production form. Only the prototype had heartbeats that wait. Steady logs took 98% to 99% of the entries. Most closes are for flushes.

## Keeping the path when it is needed

`BenchmarkWorkers`, three alternating runs each:

| Case | 0.5 | Prototype | Today | What it took |
|---|---|---|---|---|
| Healthy | 1,023, 1,246, 1,151 | 903, 831, 823 | 722, 780, 830 | |
| Five replicas | 1,407, 1,705, 1,337 | 1,443, 1,576, 1,395 | 1,087, 865, 955 | A set of voters instead of a median of three, which also serves learners. A frame waits for its quorum before it visits the logs. |
| A member is down | 1,683, 2,303, 1,696 | 2,225, 2,321, 2,578 | 1,003, 1,271, 1,119 | Entries are packed straight from the stage. |
| A feed, without a consumer | 1,541, 2,154, 1,869 | 1,580, 1,667, 2,099 | 780, 907, 703 | The ends of entries are marked when they are published. |
| Syncs of 40 ms | 1,304, 1,624, 1,835 | 828, 952, 725 | 871, 721, 625 | A stage of any number of chunks, up to 8,192 writes |

In each case steady logs took at least 99.9% of the entries. The gain for slow syncs is within the noise, since only 2% of the ranges are hot.
Catching up and learners have tests, but no measurement of their own.

With a consumer that follows the feed, steady logs took 92% of the entries, in one run of `bench feed` with 300 ranges at 33,000 puts/s. Each poll closes the leader's log. The lag's p99 was 69 ms.

Three mixed runs with 450,000 puts/s offered, of which 273,000 to 344,000 were acknowledged, compared two ablations. Both lose on average, but within the noise.

| Build | Workers, µs | Entries outside steady logs |
|---|---|---|
| Today | 2.39, 2.96, 2.89 | 1.6%, 5.6%, 5.2% |
| Staging resumes only with an empty log | 2.79, 2.85, 2.90 | 6.6%, 5.4%, 6.9% |
| A stage of about 16 KiB, as in the prototype | 2.93, 3.12, 2.80 | 2.0%, 7.1%, 5.5% |

In three alternating quarter jobs with 450,000 puts/s offered, 0.5 acknowledged 241,000, 293,000 and 245,000, and its workers cost 5.32, 4.60 and 4.93 µs. Today's build acknowledged 351,000, 362,000 and 344,000, at 2.88, 3.04 and 3.04 µs. It also has the storage changes of 0.6.

An absent member keeps the leader's log closed in two cases. If it has acknowledged an entry that is not committed, the Raft core would count it and the log would not. If it is being probed, only the ticks would send it heartbeats, and an open log has none.

## Closing one frame at a time

A range's second event used to close all open frames, and so did one full frame. On 24 machines a worker closed 12 frames per batch for four sets of followers, and the gain was estimated at up to 0.5 µs.
With nine simulated nodes and three replicas, `BenchmarkWorkers` had 3.97 puts per frame before and 4.32 after, and the workers cost 793 and 785 ns, in one run each. That cluster has many more sets of followers, so its frames are small either way. It was not measured on real machines.

## Heartbeats that wait

The heartbeats of gets and their responses travel alone, between the frames of a busy node, and cause as many network writes and batches as those do.

| Design | Result |
|---|---|
| The prototype: every heartbeat waits up to 2 ms, if the worker has sent anything in the last 4 ms | About 1.1 µs less in the quarter job at 180,000 puts/s, and 1,700 instead of 3,900 writes to peers a second. A hot get's p50 rose from 1.8 to 3.1 ms. A lone caller's get after its put waited twice, and so did the commits of splits and merges. |
| Only the followers hold their responses | No fewer writes |
| **Only the heartbeats of steady logs wait, and only within 4 ms of a frame of eight or more entries** | A lone caller's frames have one entry, so it never waits. |

The last design against its parent, in the full job on tmpfs on a quiet machine, with one run each and three windows of 8 s:

| Puts/s | µs per put | Put p99, ms | Hot get p50, ms |
|---|---|---|---|
| 1,100,000 | 8.3, 9.0, 9.0 → 7.4, 8.6, 8.8 | 7, 8, 8 → 6, 8, 8 | 2.3, 2.6, 2.6 → 2.3, 2.5, 2.5 |
| 1,334,000 | 7.9, 8.4, 8.4 → 7.6, 7.9, 7.8 | 9, 40, 21 → 8, 14, 14 | 2.9, 4.2, 4.1 → 2.6, 3.0, 2.8 |

Three alternating quarter jobs on a busy machine were not conclusive: 11.12, 10.65 and 9.81 µs became 10.44, 9.80 and 10.83.
A waiting heartbeat could at first follow a later one of its replica. Raft allows that, but the simulator's check of contexts does not, so the waiting ones now leave first.

## Planted bugs

Three had survived 150 seeds of the prototype. Each now has a directed test that fails with it, and the simulator has what it lacked. The counts are seeds of the profile `steady-logs` until the first failure.

| Bug | Seeds | What finds it |
|---|---|---|
| **An unconfirmed get is served at closing** | 5 | A new fault loses all responses to heartbeats, and no get may succeed. A real stale read needs a deposed leader that has not noticed yet. |
| **The core reuses the contexts of heartbeats** | 2 | A new check requires that they never fall. |
| **A checkpoint misses the start of an uncommitted tail** | 6 | A restart finds a gap in the WAL. |
| Puts are answered before their commit | 4 | Not linearizable |
| Adopted puts are answered before their apply | 9 | Not linearizable |
| A refused append counts | 2 | A leader counts more than a member has acknowledged. |
| A learner counts; only the voters that get frames count | 14; 1 | The core derives another commit index. |
| An append is accepted after a gap | 2 | A replica lacks an entry that it acknowledged. |
| A log opens with a latch | 7 | An assertion of adoption |
| Staged entries are packed without their data | 2 | The hot tier differs from the manifest. |

The third is planted as a wrong index in the WAL mark that opening sets. Leaving the mark out was not tried again: by reading, the ordinary entry that precedes each opening pins the WAL too, which may be why the prototype's form survived.

One bug **survived 120 seeds**, and is not in the list: puts that are adopted after the end of their term are acknowledged. Timeouts hand the puts to the replica within 200 ms, and an election takes longer. `TestPutsOfADeposedLeaderAreUnknownWithinTwoTicks` covers that branch.

The default seeds hardly opened a log before: a quarter had the thresholds for it, and their clients paused for longer than a log stays open. Now a fifth write quickly, with 90% plain puts and gets, and 159 of 192 seeds had steady entries.

## Tests that the prototype broke

The first, second and fourth fail with only the steady logs and the waiting heartbeats, which then applied to every range. The third also needs the schedule of the storage prototypes. None is a fault of steady logs, and the last three can be made to fail in 0.5.

| Test | Cause |
|---|---|
| `TestLeaderFailsAtEachStepOfAMerge` | The left leader had applied the merge, and the frozen right range, led by another node, still answered `DescribeRange` for 2 ms. The delay also held the heartbeats that announce a command's commit. |
| `TestErasedReplicaRequestsDiscardedAnswersAgain` | A node heartbeat fell between the copy of the disk and the kills, so the restored node was rightly retired. 0.5 fails in 2 of 35 phases of those heartbeats. |
| `TestInterruptedSnapshotKeepsItsCompleteTables` | A request for a chunk that is sent during the cut waits 5 s for its timeout, of the 8 s in which the link works. 0.5 fails in 2 of 35 phases. |
| `TestDeadSourceOrTargetBlocksNoRecoveryFromPowerLoss` | Its one get has about 200 ms before the new leader applies the joint configuration with the dead target. Two voters then abstain, and the range stays down. In 0.5 a second get 5 s later fails too. |

## What remains

- The profile of the workers is flat. Of 3.0 µs, S2 has 0.34, waits in prefetches 0.45 and copies 0.2.
- Deletes, conditional and atomic writes, and values above 800 bytes use the replica on the leader. So does a range whose gets overlap, or whose keys are being sampled for a split.
- One newest-wins write gives a leader a version cache, which keeps its log closed, usually until its term ends.
- Five voters and a learner exceed the four followers of a frame, and use neither frames nor steady logs.
- The last commit of a range that falls silent reaches its followers up to 400 ms later than in 0.5.
