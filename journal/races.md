# Races

Systems that combine many Raft groups with shared object storage are prone to the races below. Each row gives the defence and the tests that force the race.
Tests are named without their `Test` prefix, after their package under `internal/`; `test` is the process-level suite. I1 to I16 are the [invariants](../internal/README.md).

```sh
go test ./internal/replication/replica ./internal/replication/multiraft ./internal/tiering/gc
go test ./internal/replication/multiraft -run TestLeaderFailsAtEachStepOfAMergeAbort -v
```

`replica` tests step three replicas through a fake host, with explicit delivery and syncs. `multiraft` and `gc` tests run real nodes in simulated time;
`nodetest.Cluster.AddFilter` lets them lose one range's messages from a chosen log command on. The [simulator](../internal/devtools/sim/README.md) covers combinations.

## Failures at every step

| Failure | Covered | Tests |
|---|---|---|
| A leader fails during a change | Each command of a split, merge, merge abort and move. The command is unreplicated, replicated, or applied only by the leader. The leader stays down, restarts at once, or restarts with all nodes. | multiraft: `LeaderFailsAtEachStepOfASplit`, `LeaderFailsAtEachStepOfAMerge`, `LeaderFailsAtEachStepOfAMergeAbort`, `LeaderFailsAtEachStepOfAMove` |
| A follower loses power during a change | Each disk operation. After recovery every key must be in exactly one local replica. | multiraft: `PowerFailsAtEachDiskOperationOfASplit`, `PowerFailsAtEachDiskOperationOfAMerge`, `PowerFailsAtEachDiskOperationOfAnAbsorbingSnapshot` |

## Split

| Race | Defence | Tests |
|---|---|---|
| The child already takes writes elsewhere, while the old leader has not applied the split and reads the child's keys. | Bounds are checked after the ReadIndex wait, on the state that is read. | replica: `RequestsThatWaitAcrossASplitAreRedirected` |
| A child without data votes. Its data then arrives with a fresh Raft state, and it votes again in that term. | The split and the snapshot keep the local term and vote. | replica: `VoteCastWithoutDataSurvivesItsArrival` |
| A child without data votes and restarts. | Its vote goes through the WAL like any other. | replica: `ReplicaWithoutDataSyncsItsVoteBeforeGrantingIt`; multiraft: `ReplayKeepsTheVoteOfAReplicaWithoutData` |
| A crash leaves only one half on disk. | Both checkpoints are one commit. | multiraft: `PowerFailsAtEachDiskOperationOfASplit` |
| The child's snapshot reaches a node whose parent is still wide. | It is refused until the parent has applied the split or a narrower snapshot. | multiraft: `ChildSnapshotWaitsUntilTheLocalParentIsNarrow` |
| The only node that applied a split is lost. One survivor has the wide parent, another only the child, and each refuses the other's snapshot. | The child's offer proves that the entry with its ID is committed. | multiraft: `SurvivorsCompleteASplitThatOnlyTheLostLeaderApplied` |
| The child has left a node, and may have returned under a new replica ID, before that node applies the split. | A tombstone or a newer ID makes the split drop its half. Otherwise the stale child is collected. | multiraft: `LateSplitDoesNotReviveAChildThatMoved` |
| Many splits outrun one follower, and each child needs a snapshot. | A child holds its first append for the split, and votes meanwhile. | replica: `ChildElectsALeaderAndNeedsNoSnapshotWhileAParentLags`; multiraft: `BurstOfSplitsCostsASlowFollowerNoSnapshot` |
| A snapshot of the narrow parent discards a log that is one of the majority's copies of the right half. | The receiver applies the split instead (I6). | replica: `LogWithAnUnsettledSplitIsAppliedInsteadOfTheNarrowerSnapshot` |

## Merge

| Race | Defence | Tests |
|---|---|---|
| The right range's leader answers a read after the merge has committed elsewhere. | It applies `Freeze` before any merge can commit, and the read checks that after its wait. | replica: `RequestsThatWaitAcrossAFreezeAreRefused` |
| The right range thaws after a timeout or restart, and the merge then commits. | Only an abort in the left log leads to `Unfreeze` (I7). | multiraft: `RightRangeStaysFrozenWhileTheCommitIsInDoubt`, `MergeAbortsAndThawsWhenOneRightReplicaCannotFreeze`; rangestate: `FirstOfCommitAndAbortWins` |
| A slow replica is still frozen by an aborted attempt, and the next attempt absorbs it without the writes in between. | An attempt is named by its log index, and every replica must report that very attempt. | multiraft: `ReplicaFrozenByAnAbortedAttemptDoesNotCountForTheNext`; rangestate: `LateFreezeOfAnyAbortedAttemptIsRefused`, `MergePanicsUnlessTheRightIsFrozenByTheAttempt` |
| A snapshot of the merged range destroys the local right replica, and a crash loses the snapshot. | Both are one commit. | multiraft: `PowerFailsAtEachDiskOperationOfAnAbsorbingSnapshot` |
| The right replica is collected before the local left one has applied the merge, or is never collected. | It goes once the left checkpoint is past the attempt, or the left replica is gone. | multiraft: `FrozenReplicaOutlivesItsRangeUntilTheLocalMergeApplies`, `FrozenReplicaIsCollectedOnceItsLeftReplicaIsRemoved` |
| A left replica without data gets a snapshot from before the merge, after its right replica was collected. | A merge commits only if every left replica has data. | multiraft: `MergeWaitsForALeftReplicaWithoutData` |
| A merge and a split at the same key restore the old bounds, and a stale command or replica looks current. | Commands name an `Epoch`. A new member starts from a snapshot that lists it, so it replays no earlier merge. | multiraft: `CommandsFromBeforeAMergeAndASplitAtTheSameKeyChangeNothing`, `SnapshotAbsorbsAMergedReplicaAfterASplitAtTheSameKey`; rangestate: `UnfinishedChangesBlockOtherChanges` |
| A frozen replica finds no record of its merge and takes that for an abort. | It never asks: the left range sends the `Unfreeze`. | multiraft: `FrozenReplicaOutlivesItsRangeUntilTheLocalMergeApplies` |
| A forced recovery revives the right range while the left holds an unapplied commit. | No command revives a range: `recover range` rebuilds its keys under a new ID, from the replica with the newest bounds and log. | |

## Membership, snapshots and disks

| Race | Defence | Tests |
|---|---|---|
| A member returns after its range has moved, and the old nodes elect it with newly created empty replicas. | Replica IDs are never reused, and tombstones are durable. | multiraft: `RemovedReplicasDoNotVoteForAMemberThatMissedTheMove` |
| A replica is destroyed under a read, which then finds nothing. | Waiting reads are refused first; a running read holds its tables. | replica: `DestructionEndsWaitingRequestsWithoutAResult`; multiraft: `ReadKeepsItsTablesWhileItsReplicaIsDestroyed` |
| A candidate counts votes under a configuration that a committed entry has replaced. | It does not campaign until it has applied that entry. | replica: `ReplicaDoesNotCampaignUnderAnOldConfiguration`; consensus: `MembershipChangesAreSerialAndJoint` |
| A move makes a majority of voters that lack entries and have no space for them, so that nothing commits again. | Writes pause until the new majority has the whole log; only then is the joint configuration proposed. | multiraft: `JointConfigurationWaitsUntilTheNewMajorityHasTheWholeLog` |
| A wiped or restored disk votes under its old identity. | Replicas are silent until the disk is confirmed (I11). | replica: `UnconfirmedDiskNeitherVotesNorAcknowledges`; peer: `CopyFromEarlierBootIsNeverConfirmed`, `RestoredCopyNeverOvertakesItsWitness`; test: `DamagedDiskServesNoStaleValue`, `DataSurvivesWipingEveryNodeInTurn` |
| One clean shutdown confirms two copies of a disk. | The first stores a resume object, and the machine's record alone no longer suffices (I13). | peer: `CleanShutdownConfirmsOneCopy` |
| Recovery takes a corrupt record for a torn tail and drops acknowledged entries. | Only a provably unsynced tail is dropped; other damage retires the node. | wal: `BitFlipNeverChangesRecoveredRecords`, `LostSectorBeforeLaterGroupIsCorruption`; checkpoint: `BitFlipIsNeverSilentRollback` |
| The applied index and the data diverge in a crash, or entries apply during a snapshot's install. | One checkpoint holds both, and the replica is suspended for the install. | checkpoint: `CommitsAreAtomicAndDurableDuringCompaction`; replica: `RepairSnapshotKeepsLaterEntriesAndNothingAppliesDuringItsInstall` |
| The log overtakes a snapshot in transit, which would discard acknowledged entries. | The snapshot is checked again before its install. | replica: `DelayedSnapshotDiscardsNoAcknowledgedEntry` |
| Full followers refuse every append, so reads hang and nothing frees space. | Only writes are refused, and the last share of the limit is for votes and commands. | replica: `FullFollowersStoreCommandsAndConfirmReads`; node: `UploadsResumeAfterMajorityFillsWithWritesInFlight` |
| A majority needs a full follower, which can store neither the log nor a snapshot until that majority commits an upload. | The follower uses [overflow objects](../docs/tiering.md#overflow-objects). | node: `RangeRecoversWhenSnapshotDoesNotFitBesideOldCopy`, `RangeRecoversWhenUncommittedWriteDoesNotFit`, `LogKeptForDownMemberDoesNotPreventSnapshot`, `FollowerWithOverflowTablesIsCompleteReplica`, `LostOverflowObjectIsReplacedBySnapshot` |

## Reads and retries

| Race | Defence | Tests |
|---|---|---|
| A write is acknowledged from page caches. | Acknowledgements wait for the sync, the leader's own too (I9). | replica: `WriteIsAcknowledgedOnlyAfterAMajorityHasSynced` |
| A new leader reads before it knows what its predecessor committed. | ReadIndex waits for a commit in the leader's term. | replica: `NewLeaderReadsOnlyAfterCommittingInItsTerm`; consensus: `SoleVoterReadWaitsForCommitInOwnTerm` |
| A delayed heartbeat response confirms a later read on a deposed leader. | Each round has a new number. | consensus: `DelayedHeartbeatResponseConfirmsNoLaterRead` |
| A restarted follower votes while a lease that it granted still runs. | Cannot occur: no lease replaces a quorum. | replica: `DeposedLeaderAnswersNothingHoweverLittleTimePassed` |
| A retry reaches a key's new owner, which applies it over a newer value. | Deduplication records follow the keys through splits, merges, snapshots and restarts (I10). | multiraft: `RetryIsRecognizedByEachLaterOwnerOfItsKey`; replica: `RetryAfterItsRecordExpiredIsNotApplied` |
| Two leaders log one write, or a clean refusal hides an earlier attempt that took effect. | Deduplication happens at apply, and the router's doubt is permanent. | replica: `WriteLoggedByTwoLeadersIsAppliedOnce`; router: `RefusalNeverHidesAnUnknownOutcome`, `UnansweredWriteIsAppliedOnce` |
| A key changes while a conditional write is looking it up. | The lookup is discarded. | replica: `LookupThatAWriteOvertookIsDiscarded`, `LookupFromAnEarlierTermIsDiscarded` |

## Deleting a live object

| Race | Defence | Tests |
|---|---|---|
| The range or replica that wrote an object goes away and takes the object with it, or a lost "shared" flag lets a sibling delete it. | Objects have no owner or flag. Only the collector deletes, by reachability from all ranges. | multiraft: `RemovingReplicasAndRangesDeletesNoObject`; gc: `SharedObjectLivesUntilItsLastHolderDropsIt` |
| A range that does not answer, or a missing record, counts as "no references". | A cycle keeps every object with a table in such a range's span, and leaves names that it does not know. | gc: `SilentRangeKeepsItsObjectsAndOthersAreCollected`, `OrphansAreDeletedAndForeignObjectsAreNot` |
| A split or merge moves a reference past the collector's scan. | The scan covers keys, not a list of ranges. | rangewalk: `EveryKeyIsCoveredWhileRangesSplitAndMerge`; gc: `CollectionDuringSplitsMergesAndCompactionsLosesNothing` |
| An object is collected between its upload and its commit. | The commit names the object's GC epoch and is refused (I4). | gc: `ObjectDeletedBetweenUploadAndCommitIsRefused`, `AutomaticCycleSparesAnUploadInProgress` |
| A read uses a manifest whose object has been compacted and collected. | It retries on the current manifest, and never answers "not found" (I5). | gc: `ReadWhoseObjectIsCollectedRetriesOnTheNewManifest`; cold: `UnreadableObjectIsAnErrorThatNamesObjectAndSpan` |
| A leader cleans up after a commit that timed out, and its successor commits it. | Uploaders delete nothing. | gc: `UploadThatItsLeaderGaveUpCommitsUnderTheSuccessor` |
| Two uploads get one name, so a put, delete or cache entry hits the wrong content. | A name has 128 random bits. | gc: `NoObjectNameIsReusedAcrossLeadersRestartsAndCollections` |
| Collection deletes the object that fenced a stalled writer. | The fence is the GC epoch in the log, which only rises. | rangestate: `CollectedEpochsAreFenced`, `MergeTakesTheLargerCounters` |

## An old value returns

| Race | Defence | Tests |
|---|---|---|
| One child compacts a shared table away, and a merge stretches its siblings' references over the gap. | References join only where they touch (I1). | manifest: `MergeDoesNotCoverTheGapOfACompactedMiddleChild`; engine: `InterleaveDoesNotJoinAcrossGap`; test: `ThreeChildrenShareAnObjectAndMergeBack` |
| A restart finds a file or object that a compaction had dropped. | Only checkpoints and manifests make data visible. | gc: `ObjectThatLandsAfterACollectionGoesInTheNext`; engine: `OpenStoreFreesUnreferencedData` |
| A dropped tombstone uncovers an older value. | It stays while an older run may hold its key (I3). | tiering: `TombstonesStayUntilNoOlderRunHoldsTheirKey`; verify: `RepairDoesNotReviveAValueWhoseTombstoneWasDropped` |
| After a merge, new writes rank below inherited ones. | List position gives age, and the open generation passes both sides'. | rangestate: `MergeTakesTheLargerCounters`; engine: `InterleaveKeepsOrderAfterClockStep`; tiering: `UploadAfterAMergeTakesOnlyThePendingPart` |
| A manifest edit is stale, or applies twice. | It names its `Epoch` and exact inputs (I4). | rangestate: `EditsFromBeforeASplitAndMergeAreRefused`, `UploadMustNameTheOldestPairsExactly`, `CompactionNeedsItsExactAdjacentInputs` |

## Uploads, leaks and load

| Race | Defence | Tests |
|---|---|---|
| The bucket acknowledges a truncated object. | Size and checksum are read back before the commit, and every block has a checksum. | objstore: `ClientSurvivesS3simPartialWritesAndErrors`; table: `EveryBitFlipAndTruncationIsDetected` |
| A put that failed lands later. | Puts are conditional on the version last seen, and a later cycle collects the orphan. | objstore: `VerifiedObjectSurvivesLateAndTruncatedPuts`; gc: `ObjectThatLandsAfterACollectionGoesInTheNext` |
| A crash loses the intent to delete. | None is recorded: each cycle lists the bucket. | gc: `OrphansAreDeletedAndForeignObjectsAreNot` |
| Repeated splits and merges multiply references, or keep mostly dead objects. | A merge joins references and pending pairs; sparse objects are rewritten. | rangestate: `PendingPairsGrowLinearlyWithoutUploads`; tiering: `DailySplitAndMergeStaysCheap`; gc: `MostlyDeadObjectIsRewritten` |
| Two compactions of one range keep invalidating each other's steps. | A range runs one requested compaction at a time. | tiering: `ConcurrentCompactionsOfOneRangeAllFinish` |
| Concurrent misses each send a GET. | One fetch per block, and a cache that survives restarts. | cold: `SharedFetchOutlivesItsFirstReader`; blockcache: `RecordsAndRemovalsSurviveRestart` |
| A new leader with a cold cache replaces the others' record of popular blocks. | Cannot occur: there is no such record, and an announcement only adds blocks. | cold: `FollowersHoldBlocksThatLeaderHit`; blockcache: `HitRecordsOutliveNewerRecords` |
| A compaction or split empties the cache. | The cache is keyed by object, and a compaction refills it. | cold: `CompactionKeepsHitKeysCachedOnEveryReplica` |
| Uploads fall behind or hang, and the disk fills. | Writes are refused before they are proposed (I12), and every request has a deadline. | test: `WritesStopAtDiskLimitAndResume`; objstore: `AttemptTimeoutGrowsForSlowStore`; engine: `CountEvictable` |
| Freeing space needs space. | The ballast file supplies it. | node: `SuddenlyFullDisksEvictUploadedTables`, `SuddenlyFullDisksRefuseWritesAndRestart` |
| In an outage the SDK fails at once and callers spin. | The SDK makes one attempt; the node's client backs off. | objstore: `S3SendsOneAttemptWithConfiguredValues`, `OutageFailsByDeadlineWithBackoff` |
| A compaction's burst of requests delays reads. | Each priority has its own limit, and steps are bounded. | objstore: `BackgroundBurstDoesNotDelayReads`; tiering: `StepsCoverThePlanAndAreBounded` |
