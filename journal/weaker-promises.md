# Weaker promises, and remainders that had no row

Model-run comparisons had listed the promises that 0.3 and 0.4 weakened, and the faults that only a caveat or this journal recorded. A model checked each against the code and the documents of 0.5, and ran the tests named here. The last section does the same for 0.5 against 0.4.

| Outcome | Meaning |
|---|---|
| Restored | The product keeps the earlier promise, and the manual states it |
| Fixed | The fault is gone |
| Loss | The named fix of a loss or wrong answer needs the cost |
| Conflict | No loss needs it, but the earlier promise would bring back the named bug, which breaks another promise |
| Stated | Intended, and in the manual or beside the code |
| Open | A row of [known-issues.md](../docs/known-issues.md), named by its test |

## Earlier releases

| Subject | Outcome | Reason or evidence |
|---|---|---|
| **Promises** | | |
| No wrong answer under any faults; now eight limits | Stated | In each, the nodes see the same as in a run that they must serve. The earlier sentence was never true. |
| Four of five returning voters always serve | Loss | [Two restored disks](bugs/rollback-of-two-of-five-disks.md); `MajorityWaitsAfterPowerLoss` |
| Two of three serve after a crash | Loss | [An unmarked move](bugs/unmarked-move-confirms-old-directory.md); `MajorityWaitsForNewVoter` |
| `confirm-disk` needs no bucket | Loss | Only for a moved node, whose [old directory may have run](bugs/moved-node-ignores-claims.md) |
| Emptied WAL segments are restored, also at shutdown | Restored | Only the sentence was gone. `TestRunningNodesSurviveLogCleaner` |
| A node on a disk that others fill serves reads | Open | `InheritedWritesExceedBallast` |
| Splits need no disk space | Conflict | Keys became [unreadable](bugs/split-with-full-followers.md), and checkpoints passed the limit. `TestManualSplitsStayWithinDiskLimit` |
| A majority serves after a missed split | Restored; open after a missed merge | `TestRightHalfServesBesideUnsplitReplica`; `UnmergedReplicaBlocksRightHalf` |
| A silent leader is suspected after 500 ms | Open | `OverloadDelaysFailover`, a new row. A shorter timeout caused [elections in an overload](bugs/overload-loses-outcomes.md), and on [slow disks](bugs/slow-syncs-repeat-elections.md). |
| Without the system range, a bucket that answers suffices | Loss | PUTs are how [a recovery sees a running node](bugs/recovery-overlooks-running-node.md), and listings how [a restart finds its copy](bugs/moved-node-ignores-claims.md). |
| A node without a lease still votes and replicates | Restored | Only the sentence had moved. |
| A merge aborts after 2 s | Conflict | One slow disk then [blocked every merge](bugs/slow-replica-blocks-merge.md). `TestMergeCommitsWithSlowReplica` |
| A rolling restart gives no error | Restored for pipelines of 15 s; open for paused ones | `TestStopExecutesALongOrPausedPipeline`; `StopCutsPausedPipeline`. A gRPC library's backoff is outside the product. |
| A degraded node leads what no other voter can | Restored | `TestDegradedNodeServesWhenTheMajorityNeedsIt` |
| A copy retires no node | Restored from cluster version 4 | `TestAbandonedCopyRetiresNoPeer`. A copy with the machines' memory is the second limit. |
| Every copy exits | Stated | One that cannot be told from a move serves, and [pins](bugs/copy-collects-objects-of-original.md). |
| A moved cluster serves at once, and collects | Loss | [It served before the takeover](bugs/moved-cluster-serves-before-takeover.md), and [deleted its original's objects](bugs/copy-collects-objects-of-original.md). |
| Clones from any snapshots; moves without the bucket | Loss | [Snapshots of different instants](bugs/clone-steps-retire-nodes.md) are a rollback; [stale copies](bugs/moved-node-starts-without-bucket.md) served old values. |
| A key's order holds after an unknown outcome | Stated | Such a write may still commit. A Redis connection now refuses that key meanwhile: `TestUnknownWriteRefusesItsKeyUntilItsDeadline`. |
| `batch write` skips an invalid first line | Conflict | A CSV file needs one error that names the cause, and 0.4 documents the stop. Nothing is sent: `TestBatchWriteOfCSVSaysThatNothingWasSent`. |
| `demo` removes its directory | Restored | `TestDemoVerifiesItsAnswersAndCleansUp` |
| Nodes receive only a new token's hash | Restored | `token create` sends nothing else. |
| 10,000 Redis connections at any memory limit | Conflict | They [do not fit](memory-budget.md). `TestBusyRedisConnectionsStayWithinMinimumMemoryLimit` |
| Files stay under the disk limit | Restored, unless a majority needs the node | `TestSplitsStayWithinLimitOfSmallFollower`; `NeededFollowerExceedsLimitWithMissedSplits` |
| Memory stays within its limit | Restored but for the smallest limits | The row on `--memory-limit` |
| Deletions need no bucket | Open | `RangeDeletionsStopInABucketOutage`, `RedisDeletionOfColdKeyNeedsBucket` |
| `status` always has the time until refusal | Conflict | Without a measurement it [showed a wrong figure](bugs/status-figures-mislead.md). |
| One node's fault fails no other probe | Restored for a failure; conflict for a cut link or lag | `TestNodesServeWhileLargestZoneIsDown`. Passing probes [allow a restart that stops ranges](bugs/probes-pass-with-a-full-disk.md). |
| `gc run` succeeds beside a silent range | Loss | Its point could [revive deleted keys](bugs/failed-upload-omits-range-deletion.md). |
| A deletion ends `objects_lost`; all hot tables rebuild | Restored for most snapshots; otherwise open | `TestSnapshotIsRebuiltFromHotCopies`; `SnapshotWithoutRecordedBarrierIsNotRebuilt`, `LostObjectOutlastsPrefixDeletions`, `OldJoinedTableIsNotRebuiltAfterExpiry` |
| One node with the bucket uploads; a node on a copy stops alone | Loss | [Uploads went to a copy](bugs/cold-data-moves-to-bucket-copy.md); `OnlyNodeWithBucketUploadsNothing` |
| All requests slow down under throttling | Restored | Under a limit on the total rate, [all prefixes share the smaller window](bugs/throttled-prefix-shrinks-window.md). |
| A missing bucket stops a node before its start | Conflict | It stops moments later, with the same code. Waiting [delayed restarts in an outage](bugs/silent-bucket-delays-start.md). `TestRestartDoesNotWaitForSlowBucketCheck` |
| Further delays of expiry | Loss | [A shared wrong date](bugs/nodes-and-bucket-share-wrong-clock.md), and [a backup without a live key](bugs/backup-misses-rewritten-key.md). Expiry under an import would show an older row. |
| Further delays of erasure | Loss for pins; stated for feeds and snapshots | [A copy collected objects](bugs/copy-collects-objects-of-original.md). |
| A restore keeps its copies after `--abort` | Loss | [A compaction removed restored keys](bugs/compaction-commits-after-restore.md). |
| A backup copies a collected span again, and survives an expiry | Restored | `TestCollectionDuringBackupWithoutASnapshot`, `TestExpiryDuringBackup` |
| `gc_paused` is restored | Loss | [No point held the restored data](bugs/restore-pauses-collection.md). |
| `recover range` rebuilds a damaged table from hot copies | Restored | `TestHotCopiesReplaceDamagedObjectOfThePoint` |
| A large `recover cluster` serves before its check ends | Stated | It refuses requests until all keys are loaded, as before. [The check](bugs/recovery-ignores-missing-object.md) is additional. |
| `recover range` takes 16 s and no options | Loss | [A running node](bugs/recovery-overlooks-running-node.md), [a missing object](bugs/recovery-ignores-missing-object.md) and [a deleted span](bugs/stale-survivor-revives-deleted-span.md). `--confirm-nodes-stopped` is gone. |
| A key rotation is never blocked | Restored | `TestLaggingFullNodeDoesNotBlockTheRestartThatReplacesARevokedKey` |
| A new bucket needs no `bucket accept` | Loss | [All witnesses used a copy](bugs/witnesses-use-copy-of-bucket.md). |
| Releases with equal formats share a cluster | Stated | Still true, but each release has raised the version. An old command [stored a wrong backup](bugs/old-command-stores-wrong-backup.md). |
| **Losses and wrong answers** | | |
| A recovery shows imported rows without concurrent writes | Fixed | `TestPointWithImportedRowsHasConcurrentWrites` |
| `drop` divides an atomic write | Fixed | `TestDropLeavesNoPartOfAnAtomicWrite`. Its wider spans are stated. |
| Early expiry, undetected rollbacks, hidden backups and retired peers at cluster version 3 | Fixed | 0.5 runs only versions 4 and 5. The packages state what splits and copies from that time lack. |
| An old directory after a move under 0.3, or after `confirm-disk` | Open | `ConfirmedMoveLosesWriteToOldDirectory`, a new row |
| A restore of a confirmed boot, or of a majority | Stated | [Undetected rollbacks](../internal/replication/peer/README.md#undetected-rollbacks) |
| `recover range` overlooks a running member | Fixed | `TestRecoveryFindsMemberThatOnlyTheBucketKnows` |
| It executes an aborted `recover span` | Fixed | `TestLaterDeletionDoesNotPassForAnUncommittedSpanRecovery` |
| A retry across it applies twice | Fixed | `TestRetryAcrossRecoveryDoesNotFailItsOwnCondition` |
| The loss of all disks loses hours | Stated | [Recovery points](../docs/recovery.md#recovery-points) |
| A Redis write outlasts its timeout | Fixed; stated for a stalled link | `TestLeaderRefusesForwardedWriteAfterItsDeadline` |
| A stop discards Redis replies | Fixed; open for a paused pipeline | `TestStopDeliversRepliesAfterTimeoutOfCommands` |
| An export of lost writes is incomplete | Fixed; open for later writes | `TestExportHasEvictedWritesAndOmitsDeletedKeys`; `LoadedExportUndoesLaterWrites`, a new row |
| A copy with credentials takes over a stopped cluster | Stated | That is a move. `TestOnlyWinnerOfTakeoverAcknowledgesWrites` |
| Eviction drops the copies of a damaged object | Fixed | `TestEvictionKeepsLastCopiesOfDamagedTable` |
| An overwritten WAL goes unnoticed | Fixed for `verify` and a stop | `TestVerifyFindsAndReplacesOverwrittenLog`. The rest is stated. |
| A witness names no learner, since it cannot apply its addition | **Lead** | From reading; no run was built. Every witness must lack the addition 1 s after the request, beside a rollback and an absent target. A split cannot cause that, since a move awaits its settlement, and repairs of all witnesses are outside the model. A slow merge or replay might. An unknown floor then could block a start after a power loss of all voters. |
| An import into a cluster of 0.3 needs an option | Stated | Its deletions were never recorded. |
| A backup without a snapshot exits with 0 | Fixed | `TestBackupWithoutASnapshotSaysSo` |
| `recover span` is not atomic | Stated | The runbook stops the writers first. |
| A late report recreates a deleted key | Stated | A deletion keeps no version. |
| A pause that no clock shows extends a lease | Stated | [Limits of ownership](../internal/cluster/ownership/README.md#limits) |
| **Security** | | |
| A recovery revives revoked users | Fixed | `TestRecoveriesKeepRevocationsThatFollowThePoint`. A restore or a return to snapshots does so on request. |
| Many connections exceed any memory limit | Fixed, but for the row on `--memory-limit` | `TestCallsOfAllConnectionsAreBounded` |
| No revocation lists, quotas or encryption; readable boundaries; expiry only at the handshake; gaps of the audit log; rights of a cut-off node | Stated | [security.md](../docs/security.md#limits). `TestStaleUsersAreRefusedExceptRoot`, `TestCertificateOfDeletedUserIsRefusedForNewUserOfThatName`, `TestBlockedOutputDelaysOnlyAuditedCalls` |
| Erased values stay for months | Stated; open for a short `purge_age` | `ShortPurgeAgeIsExceeded` |
| **Outages** | | |
| A power loss of all nodes, a zone's return, and slow hosts at high load | Fixed in part | The rows on overload and on large clusters |
| An original exits for a copy's claim | Fixed; open after a crash | `TestClaimOfIdenticalCopyDoesNotStopImmediateMove`; `ClaimOfCopyStopsMoveAfterCrash` |
| Retries saturate a full node | Fixed | `TestRefusalsForSpaceThrottle`. The failed cold reads on 450 nodes had saturated bucket machines. |
| A repair plan keeps a dead node | Fixed | `TestRemovalOfSurplusVoterIsReplannedAfterFailure` |
| A feed doubles the backlog | Stated | [feed.md](../docs/feed.md#cost-erasure-and-monitoring) |
| Leases lapse on a failing bucket without the system range | Fixed but for 1 in 1,200 schedules | The rest is `WritesNeedSystemRangeOrBucket`. `TestImpairedBucketGrantsLeasesWithoutSystemRange` |
| A reboot of all machines pins objects | Loss | `TestRebootOfAllMachinesNeedsUnpin` |
| An open import stops expiry | Fixed outside its prefix | `TestOpenImportLetsOtherKeysExpire` |
| Unreadable snapshot records stall the list | Fixed | `TestUnreadableRecordsDoNotDelayTheList` |
| Overflow objects queue on a slow bucket | Faster, and stated | `TestSmallSnapshotsOfManyRangesShareSlowBucket`. A full replica counts only once it has stored them. |
| Slow links | Fixed for Raft snapshots; open for uploads | `TestInterruptedSnapshotKeepsItsCompleteTables`; `VerySlowLinkUploadsNothing`, a new row. In simulated time, [a put of 4 MiB](bugs/large-put-on-a-slow-link.md) succeeded at 1 to 4 Mbit/s after one or two resends, in 16 to 42 s. |
| Six false 404s count as absence | Stated | [Request control](../internal/platform/objstore/README.md#request-control) |
| Caches ignore a lowered cgroup limit | Fixed | `TestMemoryLimitFollowsCgroup`. An import's leader stayed within the default limit. |
| A loop of `gc run` starves compactions | Stated | tiering.md now says so. The epochs replace a timer, which could delete a live object. |
| **Others** | | |
| Missed targets: 600 nodes, a feed's lag, the main job, failover under cold reads, a slow first window | Stated | Figures, in [targets.md](targets.md) and the manual |
| Writes end as unknown in an overload | Fixed; open after a loss of CPU time | `TestBlockingCallsAreRefusedEarlyInOverload`; `CPULossInOverloadLosesOutcomes` |
| Amazon S3, a kubelet and systemd were not run | Stated | [deployment.md](../docs/deployment.md#what-has-not-been-run) |
| A feed's gaps | Stated after a recovery; open for many restarts | `ManyTermGapsEndFeedCursor` |
| A put at a degraded or killed node ends as unknown | Stated | [Outcomes](../docs/api.md#outcomes) |

## Release 0.5

These come from `git diff 8c686dcd -- README.md docs` and the changelog. Sentences that only became true of unchanged behaviour are in [the contradictions](document-contradictions.md).

| In 0.4 | Now | The fix that needs it |
|---|---|---|
| No open bug loses data | The README names those that can | None: 0.4 had them without a row |
| A Go call retries until its context ends | An overload ends it sooner, without effect; so does the limit of range deletions | [Unknown outcomes](bugs/conditional-writes-bypass-throttle.md), [a useless wait](bugs/range-deletion-waits-at-its-limit.md) |
| A `Writer` ends a write within 30 s | That restarts behind writes that succeed | [Slow links](bugs/slow-link-loses-outcomes.md) |
| A gRPC call waits until its deadline, and pages are full | It ends up to 2 s earlier, and more pages are short | [Lost results](bugs/grpc-results-miss-their-caller.md), [divided atomic writes](bugs/grpc-page-joins-reads.md) |
| A Redis client resends what got no reply; a stop answers for up to 11 s | Only after an orderly end; for up to 32 s | [Discarded replies](bugs/stop-resets-slow-reader.md) |
| The node port's connections depend only on `ulimit -n`, and a node uses all cores | Both depend on `--memory-limit`, as do waiting conditions and skipped puts | [One budget](memory-budget.md) |
| The last of two flags applies | Exit code 2 | [A dropped `--prefix`](bugs/repeated-flag-dropped.md) |
| A wider scan of a snapshot or read of a feed is clipped | It is refused | [Incomplete answers](bugs/snapshot-read-clipped.md) |
| A feed read waits, and a pipe passes any line | It fails after 30 s without progress, and at a refused line | [A silent wait](bugs/feed-read-waits-silently.md), [lost changes](bugs/feed-pipe-passes-refused-lines.md) |
| A range without a quorum delays only its keys | Also a group that it shares; a former group can cause a gap | [Divided atomic writes](bugs/feed-divides-atomic-writes.md) |
| Snapshots and changes expire on time | Later by downtime, and not under a pin | [A wrong date](bugs/wrong-date-expires-snapshots-and-changes.md), [a copy](bugs/pinned-copy-deletes-snapshot.md) |
| A snapshot uploads once | A range deletion can make it start again | [Failed deletions](bugs/snapshot-blocks-range-deletions.md) |
| An import can be repeated, and has no limit | Some runs, title lines and times are refused; open imports are bounded | [Revived keys](bugs/repeated-import-revives-keys.md), [dropped rows](bugs/import-drops-rows-above-header.md), [wrong days](bugs/import-reads-interval-as-zone.md), [a blocked repair](bugs/open-imports-have-no-limit.md) |
| An import reads an object once | Twice | [Corrupt rows](bugs/import-stores-corrupt-get.md) |
| Any release resumes an export | Only the same | [Deleted files](bugs/export-loses-files-to-late-delete.md) |
| A backup without a snapshot succeeds | It is incomplete | [A state that never existed](bugs/backup-without-snapshot-exits-0.md) |
| Expiry needs no bucket | Imported history can need a rewrite | [Rows that never expired](bugs/later-import-blocks-expiry.md) |
| Eviction and moves read no table | They read each table, and can wait | [Last copies](bugs/eviction-drops-last-copies.md), [and in a move](bugs/move-drops-last-copies.md) |
| A split needs space on a majority | On each running replica | [A follower above its limit](bugs/splits-exceed-limit-of-small-follower.md) |
| A catch-up gets a quarter of `snapshot_rate` | Restored | None: the weaker sentence had outlived [a removed change](zone-return.md) |
| All leaders return to a recovered node | As far as it has CPU time | [Relapses](bugs/starved-node-leads-all-or-nothing.md) |
| After a restart of all nodes, elections start at once | Up to 2 s later if the former leader stays down | [Uneven leaders](bugs/restart-leaves-leaders-on-first-nodes.md) |
| `recover range` asks after any unanswered cycle | Only with evidence of a deletion, so an unreported one is undone with a warning; `drop` can be refused | [Questions without a deletion](bugs/drop-tears-atomic-write.md) |
| `recover cluster` needs only an empty target; a restore outlasts `recover range` | No snapshots either; the restore fails | [Unreadable snapshots](bugs/cluster-recovery-damages-own-snapshot.md), [absent keys](bugs/restore-waits-through-range-recovery.md) |
| An export of lost writes takes any space | It counts against the disk limit | [A blocked repair](bugs/late-return-exports-merged-ranges.md) |
| An upgraded node serves its hot data at once | After one comparison with the bucket | [Gaps in hot data](bugs/increment-omits-backfilled-tables.md) |
| A rolling upgrade from 0.3; `--confirm-nodes-stopped` and `--cluster-version 3` | Only from a finalized 0.4; both are refused | No single fix: a release runs [two cluster versions](cluster-version-5.md) |
| A decommission always ends | It waits while the node has the last copies of a lost object | [Last copies](bugs/move-drops-last-copies.md) |
| A refused import changes nothing | With `--allow-deleted-keys`, an interrupted one stays open, and some reads use the bucket (`CanceledImportHidesHotCopies`) | [Revived erasures](bugs/erasure-while-import-reads-files.md) |
| Python leaves a silent node after 6 s | After up to 60 s for large requests | [Slow links](bugs/python-ping-waits-behind-large-put.md) |
| An overloaded node keeps its leaderships, and refuses within 250 ms | A slow one gives them up; a Go call with over 15 s left first waits 7.5 s | [An unrelieved node](bugs/overloaded-peers-relieve-no-slow-node.md) |
| The removal bounds ignore exports of lost writes | No cycle deletes data while one is pending | [Evicted writes](bugs/lost-writes-export-is-incomplete.md) |
| `feed read` only appends | It removes a cut batch, and repeated lines can differ in spaces | [Divided writes](bugs/power-loss-divides-write-in-feed-file.md) |
| The examples' format | Another | [Wrong bills](bugs/example-bill-has-wrong-totals.md) |

The final check's reader also found these, which the changelog or the manual states. They were not traced to single fixes:

- After finalization, a client of 0.4 cannot revive keys, join an import of 0.5, or read a cursor above 5 MiB.
- `gc run` exits with 1 in two more cases, and a pin refuses `snapshot delete`.
- `restore` and `recover cluster` replace a target's paused retention rules.
- `batch write --atomic` stops at a change of key-group rules, and `--uncertain-keys` is needed after a possibly aborted `recover span`.
- Under open imports, range deletions are refused from half of a node's limit.
- Four inputs are now refused: a foreign part in an export's directory, `range move` to one address, `if_value=None`, and a contradictory Parquet annotation.
- New caveats on what is probably old behaviour: a snapshot is served by a node that reaches the bucket, a slow consumer takes up to an eighth of the memory, 2,048 consumers report their lag, the backlog limit is less an overhead, and puts take seconds in a catch-up from 60% of the peak.

## Release 0.6

| Before | Now | Reason |
|---|---|---|
| Copying old table files over intact ones was harmless, since a file was written once | It destroys newer tables, which other replicas then repair. On all replicas at once it is limit 8 of the fault model. | [Extents](table-extents.md). Not a loss's fix: a name for each reuse would restore it, and was not tried. |
| Two of three serve after a crash in a bucket outage | They wait for the bucket or the third if one has missed a change of voters or a split | [A moved node's old directory](bugs/confirmed-move-loses-write.md) |
| Disk pressure always evicts uploaded tables | Not while a lifecycle rule announces their expiration, so writes can be refused | [Lifecycle rules](bugs/announced-expiration-ignored.md) |
| `batch write` applies all lines of an export of lost writes | It skips those that could undo a later write, and exits with 1 | [Loaded exports](bugs/loaded-export-undoes-later-writes.md) |
