# Targets

## Bugs of release 0.5

Each fix has a file in [bugs/](bugs/). "Checked" means that a model which had not written it attacked it; [checks-0.6/](checks-0.6/) has what each check tried and left out. The fixes that those checks made have had no second check. † needs cluster version 6.

| IDs | State |
|---|---|
| L79† | Fixed and checked. Open: **the loss `DeletionDuringLoadOfItsLineIsUndone`**, whose [fix](bugs/loaded-export-undoes-later-writes.md) is a condition that the leader evaluates. Nothing shows when all exports are complete. |
| L83†, `DecommissionOfSilentNodeDropsLastCopies` | Fixed and checked on real processes; the check found three more cases, which are fixed. Damage that only a snapshot references reaches only live members. |
| L84, L85†, B54 | Fixed. L85 was checked on real processes, the others by reading. Not run against Amazon S3. |
| L86, L87, B50 | Fixed and checked; the check found five silent faults, which are fixed. L86's script needs `--time-zone`, and the file is refused without it. |
| `ConfirmedMoveLosesWriteToOldDirectory` | Fixed and checked on real processes. Without a change of voters it stays a limit of the fault model. |
| H48 | Fixed and checked; the first fix let a later copy take over. After a rollback by a few seconds, or before a witness returns, the nodes still exit, as the manual now says. |
| New: two ways to revive keys in 0.5 | Fixed and checked: [a hot compaction across a snapshot](bugs/hot-compaction-across-snapshot-revives-keys.md), and [`recover range` after an implicit seal](bugs/implicit-seal-revives-keys-in-recovery.md). Only the second was shown on real processes. |
| B49, B52†, B53, B56 | Fixed and checked |
| H49, H51, H52, B47, B57 | Fixed, without a check. Their scripts passed once. B47's sample gives steady load between bursts more than its share. |
| New, open | `PowerLossPromotesDeadTarget`, an outage that 0.5 has too |
| M15 | Probably the [slow phases of the disk](disk-bandwidth.md#stalls), which have its signature; that window was not traced. |
| L88, M1 to M14, H50, H53, B44 to B46, B48, B51, B55 | Not started |

## Work on 0.6

| Work | State |
|---|---|
| Cluster version 6, one interpreter of logs, rules as types, one owner of last copies, assertions of I1, I2 and I15 | Done. `multiraft` has 12,770 lines against an aim of 9,000; catch-up is still in it. |
| Planted bugs | The three of the steady logs, and the one that survived in 0.5, are found, the last only under its profile. The whole list has not been run. |
| Steady logs | Done and checked, also with five replicas, a member down and a feed. Newest-wins writes still leave that path. |
| Gets on the worker, packed blocks, extents, the stall trace | Done. Merges in memory and rarer scans showed no gain, and are dropped. `default.pgo` predates all of it. |
| Kafka sink and source | Done and checked against `kfake`; no real broker was available. The sink needs a case for erased keys once erasure exists. |
| Import of meter files; the clients | Done and checked |
| The utility's job, catch-up and the fleet, the standby, erasure, undo, the operators' work, the manual | Not started |

## Bugs of release 0.4

Each fix has a file in [bugs/](bugs/). "Checked" means that a second model-run test attacked the fix on real processes. † marks a fix that needs cluster version 5 for its full effect. The [final check](final-check-0.5.md) has the last runs, and [weaker-promises.md](weaker-promises.md) each promise that has become weaker.

| IDs | State |
|---|---|
| L38, L39†, L42 to L51, L53 to L58, L60† to L63, L66, L68 to L73, L75†, L76†, L77, L78, L81 | Fixed and checked. The check did not use the triggers of L42, L43, L47 and L58, or a wrong date for L68. |
| L37 | Fixed and checked five times. Unverified copies rebuild an object only on an operator's request. The last two checks found that held copies stalled writes, and that `recover range` used them; both are repaired and were retested. |
| L40, L41 | Fixed and checked four times, also with real power losses of the consumer. An edit of a cut file can still go unnoticed, as the manual says. Open: `GaplessFeedExceedsAtomicWrite`. |
| L52†, L59† | Fixed and checked twice. Not checked: the gap at 48 MiB, and the last repair of L59, for a client of 0.4. |
| L64, L65 | The possible parts are fixed and checked; the journal argues why the rest has no fix. Open: `InputAfterStopDiscardsReplies`, `StopCutsPausedPipeline`, `LongOutageCutsResumedReply`. |
| L67, L82† | Fixed and checked, also the [shared read](eviction-checks.md), whose result may be 10 minutes old. A removed replica now [keeps its last copies](bugs/removed-replica-deletes-last-copies.md)†; its checks found five further losses, of which four are repaired. Open: **the loss `DecommissionOfSilentNodeDropsLastCopies`**, which is argued but was not tried, and whose second case, a full disk in an outage, has no test of its own; `TableWithTombstonesIsNotRebuiltAboveImportedKey`, and `SnapshotWithoutRecordedBarrierIsNotRebuilt`, the cost of a fix for a wrong answer. |
| L74 | Fixed and checked. A deletion that reached no survivor and no cycle is now undone with a warning also where 0.4 demanded a choice. |
| L79 | The possible part is fixed and checked. Its script cannot pass. Open: **the loss `LoadedExportUndoesLaterWrites`**, for which [no fix is possible](bugs/lost-writes-export-is-incomplete.md). |
| L80 | Fixed and checked for the WAL. The fix for checkpoints is not checked. |
| S5 to S10 | Fixed and checked |
| M1, M5, M6, M8 | Fixed; each script passed three times in a row. In a last run at a load average of 53 to 147, M1 failed with one sample at 10.2% against 10%. M6 still has stalled seconds, and M8 does not warm scans. |
| M4 | Fixed, but never shown three times in a row. On busy hosts its script passed once and failed twice, and later failed once and passed twice, with up to 485 failed puts; `c829263a` failed 133,906. |
| M7 | Fixed in part, and checked. Leaders return to a starved node by feedback, which [24 machines](faults-on-24-machines.md) also showed, and now also despite a steady delay. In one run a node that waited 24 ms relapsed twice and led nothing for 75 s; that has no test. |
| M2 | Fixed in part ([runs](zone-return.md)). Nodes of four cores on a real disk had worst seconds of 177, 146 and 313 ms against a target of 150. The script passed twice at 60%, with worst seconds of 1.5 and 1.7 s, and not at 72%. On 24 machines a zone's loss at 1,500,000 puts/s is an overload, and its return failed 229,118 puts. Last it failed once and passed once on a busy host. A slow node is now [relieved in an overload](bugs/overloaded-peers-relieve-no-slow-node.md), which was not run on separate machines. Open: `OverloadedPeersRelieveNoSlowNode`, if the peers wait 500 ms or more. |
| M3 | Fixed in part ([runs](power-loss-recovery.md)). The script passed twice, with stalls of 9.9 and 10.8 s against a target of 10. On 24 machines the evidence takes 5 s instead of up to 47, but the backlog then fails puts for 50 s. Open: `EvidenceGrowsWithCluster`. |
| H31, H35, H36†, H37 to H42, H44, H45, H47 | Fixed. H39's scripts check an expiry before its time, and pass once they wait. H31's memory bound and H35 have no directed check. |
| H43, H46 | Fixed in part: `ClaimOfCopyStopsMoveAfterCrash`, `IncompressibleExportKeepsMergedReplica` |
| H6 | Refused at once; the limit stays |
| H29, H30, H32 to H34, B24 | Fixed; each script passed three times, and H34's once. Only H30 had a check, which found that `Close` outlasted its timeout; that is repaired. |
| H14, and one [memory budget](memory-budget.md) | Fixed in part, and checked. All kinds of request at once peak at 222 to 248 MiB with a limit of 256 in 20 runs on a busy host, instead of 948. CI asserts that for anonymous memory, and `-full` for the whole RSS. Pacing costs up to 60% of the large requests with 8,000 ranges at 256 MiB. A cgroup that is lowered at run time was survived once. Open: `LargestBatchesExceedMinimumMemoryLimit`; two cases of its row have only scripts. |
| B23, B25† to B36, B38 to B43† | Fixed. B40 doubles the time of a snapshot under steady range deletions. |
| B37 | Gone with the support for nodes of 0.3 |
| Earlier known issues, fixed | `WaitingPipelinesConsumeCPU`, `CrashDiscountsAbsentWitness`, `WitnessOfMovedPeerIsRefused` (no check on real processes), `CheckedSplitFollowsAbortedRestore`, `LaggingFullNodeBlocksKeyRotation`, `SlowClientsKeepLargeBatchesQueued`, `SlowReadersShortenMixedPipelines`. `WritesStopBelowDiskLimit` is resolved by stating one exact backlog limit; files still stop near 70% of `disk_limit`, and a feed overshoots by the memtables' size. |
| Fixed in part, with a narrower row | `UnsplitReplicaBlocksRightHalf`†, `StopCutsLongPipeline`, `SplitsExceedLimitOfSmallFollower`, `UnreadableKeysDelayTheNextPart`, `UnreadableObjectsFailOtherColdKeysOfABatch`, `SuddenThrottleFailsSingleReads`, `CPULossInOverloadLosesOutcomes`. Two further steps for the pipelines caused regressions and were undone. |
| Open, with an attempt or an argument in bugs/ | `RepairWaitsAfterPowerLoss`, `InheritedWritesExceedBallast`, `UpgradeNeedsFreeInodes`, `SlowWitnessStallsFullDisks`, `LateHalfCloseCountsAsTimeout`, `LostObjectOutlastsPrefixDeletions`. A second model has checked those arguments; `InheritedWritesExceedBallast` has fixes, but no small one. `OldJoinedTableIsNotRebuiltAfterExpiry` is fixed in part. |
| Outages that only the journal had | Fixed: a repair plan that kept a dead node, a slow `snapshot list`, and Raft snapshots that restarted at their first byte. In part: lapsing leases on a throttled bucket (1 of 1,200 schedules, and none of 1,442 later ones), and overflow objects on a slow bucket. |
| Remainders that had no row | Fixed: [a lost put](bugs/unapplied-move-hides-leader.md) after a rollback during a move, shown in simulated time only; 207 rounds of reboots on real processes found no regression, but were not shown to reach the new branch. Now listed: **the loss `ConfirmedMoveLosesWriteToOldDirectory`** ([argument](bugs/unmarked-move-confirms-old-directory.md)), `OverloadDelaysFailover`, `VerySlowLinkUploadsNothing`, `QuotaLeavesPutUnknown`, and from the [contradictions](document-contradictions.md) `ShortPurgeAgeIsExceeded` and `ManyTermGapsEndFeedCursor`. No fix of these was tried. |
| Found by the last tests; fixed and checked | An [erasure during an import's reading](bugs/erasure-while-import-reads-files.md)†, whose fix costs `CanceledImportHidesHotCopies`; a [backup without an import's record](bugs/backup-lacks-import-begun-meanwhile.md); a snapshot that was rebuilt from another history†; a [token after a second recovery](bugs/second-recovery-revives-token.md); the [mirror](bugs/mirror-without-prefix.md) and ingest examples; Python's scans and feeds; slow senders, a resumed `MGET` and a slow TLS pipeline. The bound on refused TLS handshakes was only rerun by its author. |
| Found by reading; fixed with tests | A pinned copy deleted recovery points, `restore` dropped import records, a partial cycle cleared `objects_lost`, and recovery's node methods were authorized only on arrival. The second and third had no check on real processes. |
| `TestPausedMajorityServesNothingAfterRecovery` | Its one failure has no record. Starving it showed [a failed command](bugs/resent-rebuild-fails-recovery.md) in three of four runs, and reading found [a wrong answer](bugs/own-pause-counts-as-bucket-outage.md). Both are fixed, and three starved runs then passed. A fourth was void, since its shell resumed the paused nodes, which the test now detects. |
| New in the Go client | Fixed and checked: `Put` after `Close`, a busy key at the disk limit, and three failures of a backlog on a slow link. Python's keepalive on a slow link is fixed from 512 KiB on, and its test now runs at 3.2 Mbit/s instead of 1. |
| Bugs without scripts | Fixed, apart from two that are only labelled: sizes after a split are marked as estimates, and the "refused" line says that it counts retries. |

New leads, from reading or from one run, without tests:

- One tenant's client of 0.4 can block another's `import begin`.
- A mixed load at 2,560 MiB on three CPUs and small disks had about 200 unknown outcomes, against 7 before the pacing of large requests, in one run each.
- A snapshot did not complete in 75 s on four starved nodes of 128 MiB with TLS and values of 3 MB. `recover range` once watched for over two minutes while its survivor kept pausing.
- `bill.py` bills the kept export of another cluster, with a note. Without `--json`, a cut feed file can keep a line of digits.
- The simulator excuses errors that name an object which it has ever damaged, also after its restoration.
- If a leader is slow during an urgent eviction, its followers evict unchecked after 1 s, as 0.4 always did. An upgraded leader can have an object rebuilt by a node of 0.4, from unverified copies.
- Beside a node of 0.4, feed reads took 6 to 15 s around restarts, and one stalled for 30 s.
- A floor may stay unknown until a leader appears, if the descriptor advances during a failed refetch. `range tier --evict` exited with 0 right after a repair, although the new replica kept its tables.
- The simulator [no longer finds](planted-bugs.md) one of its 83 planted bugs. The floors have none. The node health `rolled-back` was never seen on real processes.
- At 5 Mbit/s, a backlog of `PutIf` lost over 100,000 writes to timeouts in two of five runs. One run at 3 Mbit/s had 214 unknown outcomes, without a fault.
- `TestErasedReplicaRequestsDiscardedAnswersAgain`, `TestWritesStopAtBacklogLimitOfStatus` and `TestPowerLossAddsFewBytesToRestart` depend on their schedules, so an unrelated change can fail them. `TestCPULossInOverloadKeepsOutcomes` now allows unknown outcomes in a fifth of 25 schedules, which is weaker for each. `TestRefusedWitnessStartsWithoutBootObject` no longer checks data; its former case does, in `TestMovedWitnessOfRollbackRestarts`.

## Performance

Only G1 and G34 have been measured for 0.6. With 0.5, G6 had 2.7 PUT/s and 57 background requests/s at 800,000 puts/s, in one run on tmpfs.

The state of each target. A figure marked 0.3 was measured for that release or an earlier one ([performance.md](../docs/performance.md)), and not repeated since.
The layouts are those of [benchmark.md](../docs/benchmark.md).

| | Target | State |
|---|---|---|
| G1 | Dense: 1,334,000 puts/s at p99 ≤ 20 ms in every steady window; p99 ≤ 10 ms at 667,000 | Missed. With the nodes on the disk, windows of 12 s had a p99 of 8, 8 and 16 ms at 950,000 (0.5: 22, 791 and 39), 12, 24 and 20 at 1,100,000, and seconds at 1,334,000, but also up to 178 at 800,000. In windows of 120 s, 1,100,000 had 152 to 2,458 ms, and collapsed after 400 million puts for an unknown reason, so G13 is missed too. A put takes 8.0 to 9.3 µs from 1,100,000 on. [The disk sustains 420 to 670 MB/s](disk-bandwidth.md), and the target needs 750; writing each value once is not built. On tmpfs, 1,334,000 had 8 to 14 ms in one run. G3, G4, G20 and the other shapes of traffic have not been run for 0.6. |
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
| G27 | Import at 500,000 rows/s per core | 790,000 and 840,000 rows/s per core at 10 and 100 million rows, before the columnar codec, one run each. The command peaks at 435 and 495 MiB, the leader without a memory limit at 497 and 1,175 ([import](import.md)). No gRPC or Python calls. Not shown for 0.6: a busy machine had 360,000 to 530,000, against 420,000 to 500,000 for 0.5. |
| G28 | 4,170,000 puts/s on 24 machines, with the loss of a zone | Missed. 24 machines held 2,800,000 for a minute at a p99 of 114 ms. Twelve minutes at 2,000,000 had a p99 of seconds and 125,647 failed puts, on hosts that took up to 2.5 of a machine's 4 cores. At 1,500,000 a zone caught up in 91 s, with a p99 of 4.7 s and 134,008 failed puts. 0.5 held 2,000,000 for four minutes at 140 to 178 ms, and [still fails puts in both faults](faults-on-24-machines.md). No answer was wrong ([runs and profiles](scale-out.md#release-04-on-separate-machines)). 600 local nodes saturate 32 cores before their ranges are split. |
| G29 | A node replaced in 15 s; a collection cycle at 2.5 PB in 10 minutes | The cycle is met in simulation: 3.5 minutes of requests and 175 MB. A replaced node with 10 GB was redundant again after 10.8 s, in one run. |
| G30 to G33 | The fleet on 24 machines, the utility's job, the standby, erasure | Not started |
| G34 | The Kafka sink and source at 70% of a `Writer` and of a feed's consumer | The sink meets it with 86% on one core and 85% on four. The source misses it with 21% and 22%, for the library's [cost per record](kafka-source.md). One run each. |

## Other goals

| Goal | State |
|---|---|
| No known loss | Missed: [one](../docs/known-issues.md#losses-and-wrong-answers) is open, beside the [limits](../docs/guarantees.md#limits-of-the-fault-model). |
| 30,000 fresh simulator seeds | Not reached; [0.5's counts](final-check-0.5.md). For 0.4, about 23,000 ran, 4,000 of them on the final code and the others on commits shortly before it. Seven failed: four product bugs and two wrong checks are fixed, and the copy's claim below is a refusal by design. All 67 planted bugs were found, also on earlier commits. |
| Rolling upgrade: no error, no stall over 1 s | Met with the real 0.4 on 3 nodes: the longest call took 63 ms in one run. 30 nodes were not repeated. The Kubernetes steps have not been run. |
| Overload at three times the peak: no election, no unknown outcome, 80% of the peak | Met in 40 of 40 simulated schedules for the Go client. RESP had no unknown outcome in one run with 3,000 connections; unary gRPC was not measured again. |
| Legal input stays within `--memory-limit` | Missed at 128 and 256 MiB, by up to a fifth (`LargestBatchesExceedMinimumMemoryLimit`). |
| A slow request is logged with its phases | Built. |
| S3 behaviours | Built against `s3sim`. The error codes of KMS and directory buckets are not confirmed from Amazon's documentation, and unsorted listings are untested. |
| Short manual | 35,100 words, against 35,300 in 0.4 and a goal of 33,000; about 1,400 were moved to package READMEs for that. A new reader followed the tutorial and the runbooks, except for Kubernetes, systemd and Amazon S3. The README's tests take 8.5 minutes on two cores. |

## Leads without a test

None is known to lose data.

- The first window of a cluster of 30 local nodes has a p99 of 1.5 to 2.9 s, in 0.3 too. The cause is unknown.
- The simulator allows but does not require the tombstone of a failed deletion under an import. Its check of oscillating leaders counts the elections beside a term gap as one.
- The RESP tests of large writes and of stops run without the pause monitor, so they no longer detect a false pause.
- Some simulated tests may depend on their seed. Six such set-ups are repaired, after the suites had run with two other seeds.
