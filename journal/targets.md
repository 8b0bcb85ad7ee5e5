# Targets

## Bugs of release 0.4

Each fix has a file in [bugs/](bugs/). "Checked" means that a second model-run test attacked the fix on real processes. † marks a fix that needs cluster version 5 for its full effect.

| IDs | State |
|---|---|
| L38, L39†, L42 to L51, L53 to L58, L60† to L63, L66, L68 to L73, L75†, L76†, L77, L78, L81 | Fixed and checked. The check did not use the triggers of L42, L43, L47 and L58, or a wrong date for L68. |
| L37 | Fixed and checked five times. Unverified copies rebuild an object only on an operator's request. The last two checks found that held copies stalled writes, and that `recover range` used them; both are repaired and were retested. |
| L40, L41 | Fixed and checked three times. Open: `GaplessFeedExceedsAtomicWrite`, and the wrong answer `UnrecordedBatchDividesWrite`. |
| L52†, L59† | Fixed and checked twice. Not checked: the gap at 48 MiB, and the last repair of L59, for a client of 0.4. |
| L64, L65 | The possible parts are fixed and checked; the journal argues why the rest has no fix. |
| L67, L82† | Fixed and checked, also the [shared read](eviction-checks.md), whose result may be 10 minutes old. Moves dropped the last hot copies of a lost object; that is repaired in part. Open: **the loss `RemovedReplicaDeletesLastCopies`**, and `TableWithTombstonesIsNotRebuiltAboveImportedKey`. |
| L74 | Fixed and checked. A deletion that reached no survivor and no cycle is now undone with a warning also where 0.4 demanded a choice. |
| L79 | The possible part is fixed and checked. Its original script cannot pass. |
| L80 | Fixed and checked for the WAL. The fix for checkpoints is not checked. |
| S5 to S10 | Fixed and checked |
| M1, M5, M6, M8 | Fixed; each script passed three times in a row. M6 still has stalled seconds, and M8 does not warm scans. |
| M4 | Fixed, but not shown three times: its script passed once, and then failed twice at a load average of 110, with 36 and 1 failed puts. `c829263a` failed there with 133,906. |
| M7 | Fixed in part, and checked. Leaders return to a starved node by feedback, which [24 machines](faults-on-24-machines.md) also showed. Beside idle peers it still settles near none. Open: `SteadyDelayKeepsLeadersAway`, a regression. |
| M2 | Fixed in part ([runs](zone-return.md)). Nodes of four cores on a real disk had worst seconds of 177, 146 and 313 ms against a target of 150. The script passed twice at 60%, with worst seconds of 1.5 and 1.7 s, and not at 72%. On 24 machines a zone's loss at 1,500,000 puts/s is an overload, and its return failed 229,118 puts. Open: `OverloadedPeersRelieveNoSlowNode`. |
| M3 | Fixed in part ([runs](power-loss-recovery.md)). The script passed once, with a stall of 9.9 s. On 24 machines the evidence takes 5 s instead of up to 47, but the backlog then fails puts for 50 s. Open: `EvidenceGrowsWithCluster`. |
| H31, H35, H36†, H37 to H42, H44, H45, H47 | Fixed. H31's memory bound and H35 have no directed check. |
| H43, H46 | Fixed in part: `ClaimOfCopyStopsMoveAfterCrash`, `IncompressibleExportKeepsMergedReplica` |
| H6 | Refused at once; the limit stays |
| H29, H30, H32 to H34, B24 | Fixed; each script passed three times, and H34's once. Only H30 had a check, which found that `Close` outlasted its timeout; that is repaired. |
| H14, and one [memory budget](memory-budget.md) | Fixed in part, and checked. All kinds of request at once peak at 224 to 319 MiB with a limit of 256, instead of 948, and survived cgroups of 256 and 2,560 MiB. `BusyRedisConnectionsExceedMinimumMemoryLimit` is fixed. The test of large writes asserts only anonymous memory. A cgroup that is lowered at run time was survived once, after two kills before the last repairs. The flush before a snapshot, the cap on cores and the guard of huge pages have no test. Open: `LargestBatchesExceedMinimumMemoryLimit`, and `MixedLoadExceedsMemoryLimit`, whose test is intermittent and asserts only 1.5 times the limit. |
| B23, B25† to B36, B38 to B43† | Fixed. B40 doubles the time of a snapshot under steady range deletions. |
| B37 | Gone with the support for nodes of 0.3 |
| Earlier known issues, fixed | `WaitingPipelinesConsumeCPU`, `CrashDiscountsAbsentWitness`, `WitnessOfMovedPeerIsRefused` (no check on real processes), `CheckedSplitFollowsAbortedRestore`, `LaggingFullNodeBlocksKeyRotation`, `SlowClientsKeepLargeBatchesQueued`, `SlowReadersShortenMixedPipelines`. `WritesStopBelowDiskLimit` is resolved by stating one exact backlog limit; files still stop near 70% of `disk_limit`, and a feed overshoots by the memtables' size. |
| Fixed in part, with a narrower row | `UnsplitReplicaBlocksRightHalf`†, `StopCutsLongPipeline`, `SplitsExceedLimitOfSmallFollower`, `UnreadableKeysDelayTheNextPart`, `UnreadableObjectsFailOtherColdKeysOfABatch`, `SuddenThrottleFailsSingleReads`, `CPULossInOverloadLosesOutcomes`. Two further steps for the pipelines caused regressions and were undone. |
| Open, with an attempt or an argument in bugs/ | `RepairWaitsAfterPowerLoss`, `InheritedWritesExceedBallast`, `UpgradeNeedsFreeInodes`, `SlowWitnessStallsFullDisks`, `LateHalfCloseCountsAsTimeout`, `LostObjectOutlastsPrefixDeletions`. No second model has checked those arguments. `OldJoinedTableIsNotRebuiltAfterExpiry` was not tried. |
| Outages that only the journal had | Fixed: a repair plan that kept a dead node, a slow `snapshot list`, and Raft snapshots that restarted at their first byte. In part: lapsing leases on a throttled bucket (1 of 1,200 schedules, so its test can still fail), and overflow objects on a slow bucket. |
| New and open, without tests | Regressions: 40 slow senders starve other large frames at 256 MiB (the FIFO of the large input pool in `stream_input.go`), and a resumed `MGET` is cut at a lost quorum. Also a slow TLS pipeline at a stop (`detectStream`). |
| New in the Go client | Fixed and checked: `Put` after `Close`, a busy key at the disk limit, and three failures of a backlog on a slow link. New and open: Python's keepalive on a slow link. |
| Bugs without scripts | The first `status` after a kill, four items of the status page and the log line for another cluster are fixed. Open without tests: sizes after a split, the "refused" count, a bucket outage shown as `unavailable`, the probe writes of `bench meters`, and the changelog's note for 0.1. |

New leads, from reading or from one run, without tests:

- A pinned copy may delete its original's recovery points. Recovery's node methods are authorized only on arrival.
- `restore` may drop import records above a user's limit, and one tenant's client of 0.4 can block another's `import begin`.
- `status` said `ok` 3 s after `verify` had found damaged checkpoints, and shows no mismatch of hot tables. `/readyz` does not wait for their comparison after an upgrade.
- With stalled follower disks, a logged Redis write may become visible after its 10 s. A cycle that misses a range may clear `objects_lost`.
- The simulator excuses errors that name an object which it has ever damaged, also after its restoration.
- If a leader is slow during an urgent eviction, its followers evict unchecked after 1 s, as 0.4 always did. An upgraded leader can have an object rebuilt by a node of 0.4, from unverified copies.
- Beside a node of 0.4, feed reads took 6 to 15 s around restarts, and one stalled for 30 s.
- The floors have no planted bug, and a child that an enclosing replica drops gets none. Put batches under TLS and users have no directed test on real processes.
- At 5 Mbit/s, a backlog of `PutIf` lost over 100,000 writes to timeouts in two of five runs. One run at 3 Mbit/s had 214 unknown outcomes, and a mixed load at 2,560 MiB had 42, without a fault.
- `TestErasedReplicaRequestsDiscardedAnswersAgain` depends on its schedule. `TestRefusedWitnessStartsWithoutBootObject` no longer checks data; its former case does, in `TestMovedWitnessOfRollbackRestarts`.

## Performance

Only G1 was measured again for 0.5. G6 had 2.7 PUT/s and 57 background requests/s at 800,000 puts/s, in one run on tmpfs.

The state of each target. A figure marked 0.3 was measured for that release or an earlier one ([performance.md](../docs/performance.md)), and not repeated since.
The layouts are those of [benchmark.md](../docs/benchmark.md).

| | Target | State |
|---|---|---|
| G1 | Dense: 1,334,000 puts/s at p99 ≤ 20 ms in every steady window; p99 ≤ 10 ms at 667,000 | Missed, as is the step of 1,100,000; no rate held 20 ms in all three runs. With the bucket off the nodes' disk, windows of 15 s of `a2c504aa` had a p99 of 25, 317 and 37 ms at 800,000, which is worse than 0.4's 27, 14 and 10. 950,000 had 173, 23 and 13 ms, against 5,079, 174 and 381. 1,100,000 overloads both. No change in CPU per put is shown ([runs](main-job-0.5.md#final-runs)). Steady windows and 667,000 were not measured. The regression of the shape `connections` is fixed, for 14% fewer calls, and that of `bursts` did not repeat. |
| G2 | Sparse: 667,000 puts/s | Missed: 667,000 had a p99 of 14 ms in a young window of 15 s, but 111 ms in a longer run. |
| G3 | At 333,000 puts/s: put p50 3 ms, hot get p99 10 ms | Met in one young run: 2.3 and 3.7 ms. Not measured aged. |
| G4 | One node fails: stalls of 500 ms (kill) or 1 s; p99 ≤ 20 ms within 3 s and during catch-up | Met for a kill and a pause in one young run, with stalls of 242 and 536 ms. Missed for a partition, whose catch-up had a p99 of 26 ms. |
| G5 | Delay at a split 50 ms, at a merge 100 ms | Mostly missed: 35 to 119 ms, and 81 to 132 ms. |
| G6 | 10 PUT/s and 300 background requests/s at G1's rate | Met at 667,000 puts/s in one steady window: 2.4 PUT/s and 12 background requests/s. |
| G7 | Cold get 1.2 GETs; a meter's day 3 GETs | Gets met. A day takes 1.02 GETs on a scaled-down aged cluster, against 3.35 before; not repeated at full size. |
| G8 | Failover under history reads: GET rate ≤ 1.5x, p99 ≤ 2x | 0.3: p99 was 2.07x in one of two failovers. |
| G9 | A year of one range: ≤ 16 runs, ≤ 6x uploaded, bucket ≤ 1.5x | Met in three seeds: 14 runs, 5.13 to 5.64x, and at most 1.45x. Rewrites under a retention above `purge_age` exceed it. |
| G10 | 12,000 replicas: idle 5% of a core and 512 MiB; restart in 10 s; within the memory limit | 0.3: idle CPU up to 6.9%; the rest met. |
| G11 | 600 machines: 667,000 puts/s at 20 ms; a burst of 3,000,000 | Not run at 600 machines, of which only 500 were available. 450 at the same load per node had a p99 of 76 ms, with round trips at a p99 of 26 to 41 ms, which misses. Their burst of 2,250,000 lost nothing ([runs](scale-out.md#release-04-on-separate-machines)). |
| G12 | 80% of the rate per node from 6 to 96 machines | Not measured. 0.3 missed it with 75%. |
| G13 | G1 and G3 after 600 million puts; an hour within 1.25x | Not measured. 0.3 missed it: 667,000 held in one of three runs. |
| G14 | Reads at 33 GB cold a range | 0.3: met. |
| G15 | Evening peak: p99 ≤ 1.5x, no stall over 250 ms | Not measured. 0.3: stalls met, the ratio in two of four runs on six machines. |
| G16 | Gray failures: p99 ≤ 1.5x | 0.3: missed in 4 of 21 runs on one machine. |
| G17 | Batch jobs: p99 ≤ 1.5x | Met for scans in one run, with at most 1.23x. The other jobs were last measured with 0.3, and imports never. |
| G18 | 96 machines: 10,000,000 puts/s at 100 ms | 0.3: 13.9 million in one step of 60 s on a young cluster. |
| G19 | Recovery of 12,000 ranges from the bucket in 5 minutes | 0.3: met. The new check of 6 million objects adds 38 s of waiting and 68 s of CPU in simulation; not measured on real processes. `recovered` is printed only after a HEAD of each object, about 4 minutes per million by calculation; the cluster serves meanwhile. |
| G20 | Light load on 75,000 ranges: 100 µs per put; an idle node 1.5% of a core | Missed. 30 nodes took 306 µs per put against 590 for 0.3, in one window each ([wake-ups](wake-ups.md)). An idle node takes 1.7%. |
| G21 | 200 bytes between zones per put | Missed: 214 bytes with zone-local ingest, of which replication is 193, in one run ([figures](zone-traffic.md)). |
| G22 | 5.5 and 3.7 bucket bytes per real reading | Met: 3.78 to 4.07 and 1.57 to 1.70 bytes. |
| G23 | Cold scans: 1.5 million rows/s for one caller | Single runs: Go 2.3 million, command line 1.4 million, the bucket 2.15 million per core and 0.29 GETs per meter-month. Missed: gRPC 0.68 million; Parquet 0.94 million per core; the rate under G17. |
| G24 | A named snapshot within 60 s under load | Published in 14 and 17 s. The slowest put took 104 and 313 ms, so one of two missed. 30 nodes with 75,000 ranges and one down pass only in simulation. |
| G25 | Atomic, newest-wins reports at 80% of plain puts | Not shown. At 667,000 puts/s they took 15.0 and 16.4 µs per put against 12.8, with a p99 of 2,474 and 127 ms in two short runs; 80% of that rate was not run. A kill stalled a range for 183 ms in a small run ([runs](atomic-writes.md)). |
| G26 | A change feed with a lag of 250 ms | Catch-up is met, at 2.8 million changes/s in one run. Following is missed: the cluster held 529,000 puts/s, with a lag p99 of 6.5 s and 2.4 µs more per put. At 20,000 puts/s the lag is 220 ms ([feed](change-feed.md)). |
| G27 | Import at 500,000 rows/s per core | 790,000 and 840,000 rows/s per core at 10 and 100 million rows, before the columnar codec, one run each. The command peaks at 435 and 495 MiB, the leader without a memory limit at 497 and 1,175 ([import](import.md)). No gRPC or Python calls. |
| G28 | 4,170,000 puts/s on 24 machines, with the loss of a zone | Missed. 24 machines held 2,800,000 for a minute at a p99 of 114 ms. Twelve minutes at 2,000,000 had a p99 of seconds and 125,647 failed puts, on hosts that took up to 2.5 of a machine's 4 cores. At 1,500,000 a zone caught up in 91 s, with a p99 of 4.7 s and 134,008 failed puts. 0.5 held 2,000,000 for four minutes at 140 to 178 ms, and [still fails puts in both faults](faults-on-24-machines.md). No answer was wrong ([runs and profiles](scale-out.md#release-04-on-separate-machines)). 600 local nodes saturate 32 cores before their ranges are split. |
| G29 | A node replaced in 15 s; a collection cycle at 2.5 PB in 10 minutes | The cycle is met in simulation: 3.5 minutes of requests and 175 MB. A replaced node with 10 GB was redundant again after 10.8 s, in one run. |

## Other goals

| Goal | State |
|---|---|
| No known loss | See [the bugs](#bugs-of-release-04), and the [limits](../docs/guarantees.md#limits-of-the-fault-model). The [final check](final-check.md) of 0.4 lists six promises that have become weaker, none at a risk to data. |
| 30,000 fresh simulator seeds | Not reached: about 23,000 ran, 4,000 of them on the final code and the others on commits shortly before it. Seven failed: four product bugs and two wrong checks are fixed, and the copy's claim below is a refusal by design. All 67 planted bugs were found, also on earlier commits. |
| Rolling upgrade: no error, no stall over 1 s | Met with the real 0.4 on 3 nodes: the longest call took 63 ms in one run. 30 nodes were not repeated. The Kubernetes steps have not been run. |
| Overload at three times the peak: no election, no unknown outcome, 80% of the peak | Met in 40 of 40 simulated schedules for the Go client. RESP had no unknown outcome in one run with 3,000 connections; unary gRPC was not measured again. |
| Legal input stays within `--memory-limit` | Missed at 128 MiB, for values of 4 MiB and for 1,000 busy Redis connections. Caches follow a lowered cgroup limit only after a restart. |
| A slow request is logged with its phases | Built. |
| S3 behaviours | Built against `s3sim`. The error codes of KMS and directory buckets are not confirmed from Amazon's documentation, and unsorted listings are untested. |
| Short manual | 36,600 words against a goal of 33,000. A new reader followed the tutorial and the runbooks, except for Kubernetes, systemd and Amazon S3. The README's tests take 8.5 minutes on two cores. |

## Leads without a test

None is known to lose data.

- The first window of a cluster of 30 local nodes has a p99 of 1.5 to 2.9 s, in 0.3 too. The cause is unknown.
- The simulator allows but does not require the tombstone of a failed deletion under an import. Its check of oscillating leaders counts the elections beside a term gap as one.
- The RESP tests of large writes and of stops run without the pause monitor, so they no longer detect a false pause.
- Some simulated tests may depend on their seed. Six such set-ups are repaired, after the suites had run with two other seeds.
