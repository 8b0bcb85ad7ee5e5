# Bugs that the simulator found

Seeds are not given, since each belongs to one commit.

| # | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| 1 | Panic at a merge, in 27 of the first 60 seeds | A write batch that reached a frozen replica was refused, but left an empty memtable, so the replica no longer counted as flushed. | A batch without effect leaves no memtable. | `TestSeedsKeepPromises` |
| 2 | A range stays without a leader, in 8 of 400 seeds | A leader with a corrupt table stepped down and may not campaign. An idle range has no heartbeats, so its followers kept naming it. | A follower that refuses a call asks its leader whether it still leads. | Seeds |
| 3 | A healthy node retires, in 1 of 2,174 seeds | The join request of a process that had lost power arrived after its successor had joined at the same address, and replaced it with an ID that no process held. | A join names the newest node ID that it knew of, and replaces no later node. | `TestJoinAtUsedAddressReplacesNode` |
| 4 | A node passes its disk limit | A follower caught up through many splits. Each wrote the whole unapplied log into the checkpoint store, faster than it compacted. | Commits wait for a compaction that is far behind; admission counts six copies of an unapplied write, not four. | `TestCommitsWaitForCompactionThatIsFarBehind` |
| 5 | A follower never catches up | While a snapshot was in transit, the log budget discarded the entries that follow it, so the follower needed another. | A log is kept while its snapshot is sent, within a sixteenth of the memory limit. | `TestLogOutlivesSlowSnapshot` |
| 6 | A node refuses writes for ever | Eviction chose a cutoff by creation time, but evicts in list order. After a clock jump, one table with a later time blocked all the tables that the cutoff counted on. | A table counts with the latest time of those before it. | `TestEvictionPassesTableFromFutureClock` |
| 7 | A put ends with an unknown outcome although only the bucket is down | It waited behind the latch of a conditional write, whose lookup needed the bucket, until its retry was outside the deduplication window. | The put goes first and the lookup is repeated, once per latch. | `TestPutOvertakesConditionalWriteThatWaitsForBucket` |
| 8 | A node exits in hot compaction, in 2 of 1,832 seeds | Two memtables of a snapshot had equal contents and, having no file, equal positions. The receiver took them for the parts of one table that a range deletion leaves, and compacted them across generations. | Each such table gets its own offset. | `TestSnapshotKeepsEqualMemtablesApart` |
| 9 | The upload dispatcher runs in a busy loop, in 1 of 102,400 seeds | More ranges were due than one job takes, and their seals failed without blocking. The ranges stayed due, and a dispatcher with a backlog does not sleep. | A job that commits no edit keeps its slot for 10 ms. | `TestBacklogOfJobsWithoutEditsIsNotBusyLoop` |
| 10 | A get reports an intact object as corrupt, in 2 of 102,400 seeds | Three transfers of an 11-byte block flipped the same bit. | The bad bodies must be consecutive, and a short extent needs more of them. | `TestShortExtentIsCorruptOnlyIfStoredBytesAreBad` |
| 11 | Checkpoints alone exceed the disk limit, in 1 of 102,400 seeds | Commits waited only for closed segments. During one slow directory sync the active segment could not be closed, and grew by a log tail for every range deletion that the follower applied. | A commit also waits for segment maintenance while the store's files exceed their bound. | `TestCommitsWaitForSlowSegmentMaintenance` |
| 12 | A lagging follower exceeds its disk limit, in 1 of 102,400 seeds | Admission accepted a whole append if the peak was below 92% before it. An append to a lagging member holds 256 KiB, whose copies are half of a 3 MiB limit. | Committed entries are admitted one by one, and the follower stores the prefix that fits. | `TestLaggingFollowerStoresOnlyEntriesThatFit` |
| 13 | A restored disk is trusted, in 1 of 102,400 seeds | The copy was taken after the identity record and before the first boot record, so it looked like a first boot, which needs no confirmation. | Only the process that received the node ID skips confirmation. | `TestCopyFromBeforeFirstBootRecordIsNotConfirmed` |
| 14 | A restarted node is never confirmed, in 2 of 102,400 seeds | A truncated upload replaced a witness object between the listing and the read. Each request is retried by itself, so the read failed for ever. | A body of the wrong size holds no evidence. | `TestWitnessObjectTruncatedAfterListingHoldsNoEvidence` |
| 15 | The system range never elects a leader, in 2 of 102,400 seeds | The followers had applied the end of the first joint configuration, but a commit index alone was not persisted. After a power loss they needed the old majority again, whose one disk had been wiped. | Applying a membership change persists the commit index. | `TestRestartRemembersThatJointConfigurationEnded` |
| 16 | A range is never repaired, in 1 of 102,400 seeds | A candidate reported term 9 and lost it in a power loss. The range continued in term 7, but the directory kept the higher term, without a leader. | Only a route with a leader replaces the leader and term. | `TestTermWithoutLeaderDoesNotOutrankLeader` |
| 17 | A follower waits for a dead leader for ever, in 2 of 102,400 seeds | The suspicion and the leader's last message came in one batch. The message restored the leader, so the batch changed nothing and no tick followed. The other survivor had no data and could not campaign. | A suspicion always schedules a tick. | `TestLastMessageOfSuspectedLeaderDoesNotRestoreIt` |
| 18 | A range shrinks to one replica and is lost with one disk, in 1 of 102,400 seeds | A move was planned while the new cluster had one replica, and its retry arrived when the range had three. | A change to fewer than the required voters is refused. | `TestMovePlannedForOneReplicaDoesNotShrinkTheRange` |
| 19 | A follower or learner needs minutes to catch up | The leader streamed up to 8 MiB, a follower with a 3 MiB disk admitted about 400 KB, and all of it counted against `snapshot_rate`. Each round then waited 10 s and sent the rest again. | After a loss the window restarts at 64 KiB, and grows by a quarter of the acknowledged bytes. | `TestWindowShrinksAfterLossAndGrowsAgain` |
| 20 | The same | Each worker had a fixed fraction of `snapshot_rate`, even while the others were idle. | Only workers with a backlog share it: 12 ranges of one worker took 23 s, and now take about 12. | `TestBacklogOfOneWorkerIsSentAtSnapshotRate` |
| 21 | One router never reaches the ranges that one node leads | A node was paused between resolving an address and connecting, while two others swapped addresses. The connection to the wrong node was healthy, so it stayed. A stale DNS record has the same effect. | The handshake names the node, and the router replaces the connection. Peer connections, which the simulator does not run, had the same fault: the receiver now closes one after 2 s of frames for others only. | `TestConnectionToAnotherNodeThanItsAddressNamesIsReplaced`, `TestConnectionWithOnlyMisdirectedFramesIsClosed` |
| 22 | A retired node fails at every start; found while testing a false alarm | The sync after the removal of `RETIRED` failed. The next process created new checkpoints, a power loss restored the marker, and the archive already had that directory. | A start without a marker syncs the data directory first. | `TestRetirementSurvivesFailedSyncsAndPowerLoss` |
| 23 | A range is never repaired after `recover range` | It had an aborted merge, and the replacement of the right range refused `Unfreeze`. | A later range with another ID has nothing to unfreeze. | `TestAbortedMergeEndsAfterRecoveryOfItsRightRange` |
| 24 | A range stays down with a live majority | Its new leader had a split in its log but not the commit. The other members had only the child, so they refused the wide snapshot, and no majority could commit. | The child's snapshot offer commits the split that names it. Taking the commit index from a follower would not help if the only node that knew it is lost. | `TestSurvivorsCompleteASplitThatOnlyTheLostLeaderApplied` |
| 25 | The same | A paused leader missed a move. Of the members that it knew, one had dropped its replica and one was wiped, and it ignored the new member's pre-votes. | A pre-vote from a later term ends the leadership. | `TestLeaderThatMissedAMoveVotesForTheNewMember` |
| 26 | A requested compaction never ends | Automatic purges and upgrades replaced its inputs before and between its steps. | It plans at its first step and ends the automatic one. In the test, 5 refused steps fell to 1 with the first change and to 0 with both. | `TestRequestedCompactionSupersedesAnAutomaticOne` |
| 27 | A replica panics on a committed entry | A requested compaction under retention nested one edit for each age group, past the decoder's 32 levels. | The groups are a list, and a leader refuses a command that it cannot decode. | `TestCompactionOfManyAgeGroups`, `TestUndecodableCommandIsRefusedBeforeItEntersTheLog` |
| 28 | A wiped node's successor is ready before the repair | The old node was removed before the report of a move to it arrived. | A replaced node stays until each node has had time to report or counts as down. | `TestSuccessorWaitsForTheRepairOfAnUnreportedMove` |
| 29 | A cold scan fails at every attempt | One page of many small tables took longer than its 3.5 s, and no cache kept the progress. | A page ends after half of that time. | `TestScanPageEndsBeforeASlowBucketExhaustsItsTimeout` |
| 30 | A put has an unknown outcome 19 s after a clock error | The old leader's logical clock was still ten years behind that of its successor. | Heartbeats carry the logical time. | `TestHeartbeatsAlignLogicalClocksWithoutDrift` |

The restored disk broke I11, and the shrinking range endangered P1; the others were crashes, stalls, false errors or overruns of the disk limit. Only the requirement to recover after the faults exposes a stall.

## Long runs

The first three runs were 102,400 fresh seeds on 32 machines of eight cores, and the last two used 24 such machines.

| Commit | First seed | Failures |
|---|---|---|
| 5d481f9 | 1,000,000 | 15 |
| 547f89b | 2,000,000 | 4 |
| 4f804ea | 3,000,000 | 0 |
| a0bb7d7 | Blocks from 105,302,000 | 2 in 23,869, then stopped |
| 79fb0e9 | Blocks from 207,702,000 | 0 in 103,609 |

One bug failed a seed in each of the first two runs and was still open in the third, which did not meet it: a follower without room for a snapshot, together with a lost replica, stopped the range.
[Overflow objects](overflow-objects.md) fixed it; that page lists the further bugs that the simulator found in the fix.

Nodes that `recover range` had removed exited as copies instead of retiring: they shared no range with the survivor, sent it no heartbeat, and read its ownership token first.
A forked node now asks its join addresses whether it was removed (`TestLostNodesThatShareNoRangeWithTheSurvivorRetire`).

## Later batches

| Commit | Seeds | Failed | Causes |
|---|---|---|---|
| `d301baf` | 17,637 | 3 | A follower kept empty references that its leader lacked. |
| `50033c9` | 31,893 | 43 | 39: the simulator's operator used old addresses. 2: the history check did not let a write of unknown outcome follow an expiry. A second model confirmed both from replays. 1: a clock step during start-up delayed expiry. 1: no redial after a clock was set back. |
| `3cf15c2` | 40,454 | 6 | Below |
| `0530f77` | 35,200 | 7 | Below |
| `0530f77` | 26,315 | 5 | Below, the seeds from 8,100,000,000 |
| `95fef60` | 18,681 | 1 | 8201500737: bug 23 |
| `4a801c9` | 21,538 of 16 profiles | 2 | 8309720777 (`repeated-init`): bug 25. 8309430124 (`last-copy`): bug 26. |
| `3100157` | 23,258 | 0 | |
| `ed08304` | 104,631 | 5 | 8500501006: bug 27. 8501500144: bug 28. 8500501757: bug 29. 8500200886: bug 30. 8502002379: while one node was delayed, a put took 3 s and outlived a deduplication window of 2 s. |
| `ab86b7c` | 15,245 | 0 | It has a fix for each of those five; `2c906cf` is that of the last. |
| `7a8db9f` | 52,617 | 0 | |
| `a460d66` | 31,854 | 1 | 9254001719: a moved cluster confirmed the damage of its owner record 60 times, so its takeover took 2 minutes. Fixed in `df51687`. |
| `df51687` | 31,933 | 1 | 9353001496: "stamp expired" while one node is degraded. Not diagnosed. |

| Commit | Seeds | Failure |
|---|---|---|
| `3cf15c2` | 7403900857, 7403403198 | A node exits as a copy without cause. Fixed in `b9c6e94`. |
| | 7402100342 | A node exceeds a 3 MiB disk limit by 0.8%: an append held until a split was stored without disk admission. Fixed in `7c25896`. |
| | 7403501077 | Unreferenced objects remain after the final collection. The check requested one every 1.5 s, which fenced a compaction step of 2 s; `7072e96` backs off. Continuously requested collections can starve real compactions too. |
| | 7401902567 | Bugs 19 and 20 |
| | 7403502538 | A put ends with an unknown outcome while one node is delayed. |
| `0530f77` | 7500601428 | A false alarm of the I15 check; see below. |
| | 7500500270 | Bugs 19 and 20 |
| | 7500401424, 7500500623, 7500901079, 7501500976, 8101003161, 8101503605 | A put ends with an unknown outcome ("stamp expired") while one node is [degraded](degraded-nodes.md). |
| | 1032928441280 | With a full voter, a minority down and the bucket back, a put is refused at the disk limit. |
| | 8101500214 | Bug 21 |
| | 8101100319, 8101404221 | The operator overlooked a voter without data; see below. |

A change gives a seed another trace, so a pass proves nothing. For bugs 19 and 21 I patched the failing commit and enabled the fix only after the faults had ended.
With the window alone, the two seeds of bug 19 recovered in 80 and 101 s of the 120 allowed, which led to bug 20. My first guesses were wrong in both cases:
repeated entries that use up the follower's admission, and a stale address table.

## Mistakes in the simulator

- **An undone rename counted as a deletion (I15).** The sync after the move to `retired/` failed, and a power loss put the WAL back beside the marker `RETIRED`. The check now accepts exactly that state.
- **The operator did not confirm a voter without data.** A range with one lost disk rightly waits for `node confirm-disk` on a voter that lost power (I13).
  The operator looked only at that node's replicas, and this one had missed the split. It now also reads the ranges' descriptors.
- **Disk use after a power loss.** The limit check failed on a stopped node, because the crash undid unsynced removals. Recovery frees those files again, so the check now applies to nodes that have recovered.
- **Files of a retired node** were counted toward the limit, although I12 leaves them out.
- **The write probe overwrote the counter key** during a bucket outage, which looked like a lost increment in 10 of 1,832 seeds. It now uses the other keys.
- **A drain outlived its fault** when the command that ends it timed out. A draining node takes no replicas, so repair rightly waited, in 2 of 102,400 seeds. The final checks now end such drains.
- **Overlapping bucket outages ended together**, which made them much shorter than intended.
- **Frames in flight crossed a cut link.** A follower then always heard of a commit that it had acknowledged, which hid the window that I6 is about.
- **A search without end.** Overlapping `full voter` faults left 27 concurrent puts of one key, and porcupine filled 16 GB. The three seeds that were reported as hung had only shared its machine.
  The check now first omits each unread put that encloses another write, and uses the whole history only if that fails. The seed passes with an unchanged trace.
- **A wrong guess about a hang.** I blamed a mutex that a panicking task had left locked, and stopped unwinding such a process. The hang was an endless heartbeat exchange under a planted bug.

## Unknown outcomes in the history

An open-ended write multiplies porcupine's search. A put that some read returned is closed at that read. The other unknown writes are only listed in the model's state,
and one is spent when an operation has no other explanation. Until [a review](relaxed-checks.md), their conditions were ignored.

## Large batches and their coverage

Each virtual machine M, counted from 0, had eight cores and ran `-seed S -count 100000 -duration D -coverage`.

| Commit | Machines | S | D | Seeds | Simulated hours | Failures |
|---|---|---|---|---|---|---|
| `7c1749f` | 16 | 400,000,000 + 100,000 M | `14m` | 108,448 | 933 | 2 |
| `102d15e`, which fixes both | 4 | 420,000,000 + 100,000 M | `390s` | 12,899 | 111 | 0 |
| `102d15e` | 1, with 32 cores | 920,000,000 | `11m` | 15,368 | 133 | 0 |
| `3cf15c2` | 12 | 7,400,000,000 + 100,000 M | `9m` | 40,454 | 484 | 6 |

No failure was a lost write or a wrong answer. [The journal](simulator-bugs.md#later-batches) lists those of `3cf15c2`. At `7c1749f`, a requested compaction timed out, and a node exceeded a 3 MiB disk limit by 1.2%.
[The journal](promise-check.md#bugs) has their causes. These counts are from the 108,448 seeds:

| Event | Count | Seeds |
|---|---|---|
| Acknowledged writes | 156,101,167 | 108,448 |
| Writes with an unknown outcome | 1,895,033 | 101,467 |
| Writes refused at the disk limit | 210,569 | 7,567 |
| Splits | 2,298,604 | 108,151 |
| Merges | 1,720,343 | 105,688 |
| Aborted merges | 324,684 | 67,803 |
| Snapshots installed | 4,357,653 | 108,448 |
| Snapshots stored as overflow objects | 34,703 | 6,546 |
| Local tables moved to overflow objects | 12,955 | 708 |
| Snapshots refused for a split in the log | 9,705 | 6,426 |
| Replicas absorbed by a snapshot | 35,117 | 20,276 |
| Uploads refused at apply | 1,132,638 | 97,118 |
| Objects deleted | 10,780,568 | 107,968 |
| Replicas with a corrupt table | 8,821 | 3,986 |
| Nodes retired | 24,679 | 18,223 |

No fault damages a committed object, so the repair of one from hot copies never runs here. Backup and restore do not run either.

## Batches before release 0.4

The largest recent batches ran `-seed S -count 100000 -duration D` on 16 machines of eight cores, each with its own S.

| Commit | D | Seeds | Failures |
|---|---|---|---|
| `7a8db9f` | `9m` | 52,617 | 0 |
| `a460d66` | `330s` | 31,854 | 1, fixed by the next: a collection started late |
| `df51687` | `340s` | 31,933 | 1, [fixed](bugs/retry-expired-by-own-entry.md): a put's outcome was unknown while one node was degraded |

Smaller batches on one machine followed:

| Commit | First seed | Seeds | Failures |
|---|---|---|---|
| `15edbbe` | 200,000 | 4,000 | 1, [fixed](bugs/unstored-owner-record-pauses-retention.md): a new cluster paused its retention rules |
| `9bed883` | 300,000 | 4,721 | 1, [fixed](bugs/only-voter-waits-for-a-leader.md): a range's only voter was never elected |

The journal has [earlier batches and their event counts](#large-batches-and-their-coverage).

Seed 778101, on the way to 0.5, reported an expired key after `recover range`. That was a false alarm: the survivor still had a replica from which a move had removed it, and the range had merged since, so the check, which compared range IDs, counted it as a member. It now asks, for each key, whether the node is a member of the range that has it, which is the form that its second reader asked for.
