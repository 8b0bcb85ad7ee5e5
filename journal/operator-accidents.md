# Operator accidents

**Problem.** I13 to I15 were built from a list of known accidents, and checked by their authors. An independent review tried 60 others on real
processes, and read every fault test that had changed since `bc0087f`.

**Method.** Most runs had three nodes and 400 acknowledged keys, spread over evicted tables, hot tables and memtables, with a range deletion.
All keys were read back by gets and by a scan, and about half of the runs had a client writing and reading throughout. For damage to one disk,
a second node had missed the last writes and the third was down, so only the damaged disk could have given the right answer.

## Faults found

| Accident | Outcome | Fix | Test |
|---|---|---|---|
| The object server restarts without its disk, and later with it; or the bucket is emptied | `status` was ok. Uploads went to the empty bucket and hot copies were evicted: 11 of 600 keys stayed readable. | The label is checked before each upload and after each 404, not once per process. | `TestBucketThatBecomesEmptyReceivesNoData` |
| One node is given a copy of the bucket | `status` was ok. It compacted into the copy and the collector deleted the inputs: 0 of 400 keys stayed readable. | A node looks for the system leader's tokens in its own bucket. | `TestNodeWithCopyOfBucketUploadsNothing` |
| The same while the cluster's bucket is down | No new token was stored, so the comparison never ended, and evicted data was compacted into the copy. | Automatic compactions wait for the comparison. | `TestNodeWithUncomparedBucketCompactsNothing` |
| A killed node's directory is copied to a new path and confirmed; the old path starts again while the bucket and the witness are down | The machine's record for the old path confirmed it. 50 acknowledged writes were lost for good. | A move removes that record. | `TestDirectoryThatWasLeftByMoveIsNotConfirmed` |
| A wiped node joins another cluster | New clients that listed it first read and wrote the other cluster: 395 of 400 answers were wrong. | A client compares its endpoints' cluster IDs. | `TestEndpointsOfTwoClustersAreRefused` |
| All directories are moved by two copies, the second over the first | Complete copies had two bounds files, so all nodes retired. | The newest bounds count. | `TestCopyOverEarlierCopyRecoversAllRecords` |
| `snapshot_rate` is set to the largest size | A product overflowed, and no replica was repaired. | It is a quotient now. | `TestLargestSizeSettingsStopNoJob` |
| The file `TIERKV` is deleted; all disks are old copies | The only advice was an empty directory, or to start other nodes. | The messages name the remaining case. | |

Writing the label again was rejected on paper: it would make the empty bucket the cluster's. The check adds one HEAD to each upload.

**Wrong guess:** that one matching token shows two buckets to be one. The simulated test passed and real processes still lost the data, because a copy
under 2 s old holds the current token. A match now counts only for a token that was stored after the comparison began.

## Not solved

- Deleting the tables of all running nodes, or their logs less than 2 s before all crash, is a loss of every disk ([deleted-logs.md](deleted-logs.md)).
- Snapshots of all running disks, restored after a reboot, served old values until they read the newer ownership token, under 6 s later.
  Only the bucket knows better, so a fix would make every start after a power loss wait for it.
- Until its comparison, a node can upload to a copy of the bucket, which hot copies repair, or run a compaction that an operator requests.
- Read, not run: a move to another machine cannot remove the old machine's record. Only an expiry could, and I9 allows no clock.

## Accidents that lost nothing

| Accidents | Outcome |
|---|---|
| Upgrade from `bc0087f` killed under range deletions, splits, a merge and uploads, with one node behind | Replicas matched, also after compaction and collection. |
| Rolling upgrade; one node upgraded and put back from a copy | Served once the releases were equal. |
| The old binary on upgraded or on new directories | Refused, with the files intact. |
| Two directories swapped: by flag, by `mv` with the third node down, and 10 s apart | Served. |
| A second node through a symlink; a restart through it | Refused; waited for the third voter. |
| The old directory started after a clean move; a restored disk after `/dev/shm` was cleared; an old copy written over the directory | Served nothing, and was rebuilt. |
| `wal/`, `tables/` or `checkpoints/` deleted or taken from another node; old `wal/` or `tables/`; one node's `*.log` deleted | Retired, and was rebuilt. |
| Old `checkpoints/` beside a complete WAL; `cache/` old, deleted or foreign; `OWNER` and `BALLAST` deleted; an old record in `/dev/shm` | Served. |
| One running node's directory, or its tables, deleted | Exited and was rebuilt; kept serving. |
| Read-only directory; unreadable files or a file size limit on all nodes | Exited with the cause, and served after the correction. |
| All disks restored, by the documented steps | Served the old state; errors for objects collected since. |
| All disks unmounted, then `init` and `gc run`, then mounted | Served. |
| Bucket restored to an old state; renamed; `owner` and `nodes/` deleted; one node with an unrelated bucket | Repaired from hot copies; served; served; reported. |
| With one node dead: another decommissioned, all drained, or `replicas=1` | Served, and refused the last step of the first two. |
| `confirm-disk` for a rolled-back, a dead and an unknown node; `init` on a wiped node after a power loss | Refused. |
| Killed backups and restores, with a restart of all nodes; restore without the bucket, into a used cluster, and into an erased one | Resumed, or refused while a key remained. |
| Smallest accepted settings | Served. |

## Changed tests

| Test | Judgement |
|---|---|
| `TestFullClusterCrash`, `TestRestartedNodeIsNotReadyUntilConfirmed` | As strict. `TestProcessCrashNeedsNeitherPeersNorBucket` has the availability that the first one checked. |
| `TestCopyFromEarlierBootIsNeverConfirmed` | The operator's confirmation would have hidden an objection to an intact disk. Now asserted. |
| `TestRestoredCopyNeverOvertakesItsWitness` | Lost the check that a retirement outlives its witnesses. Restored in `TestOperatorCanServeFromRetiredCopy`. |
| The simulator's `confirm-disk` | After any damage it helped every node until the end of the run, which hid clusters that cannot recover unaided. It now helps only members of a range that lacks a node. An old copy with the ID of a once unmounted disk counted as intact; no longer. |
| The simulator's I15 check | It missed a deletion before the node had rejoined; no longer. It still tolerates one up to 150 ms early. The planted bug takes 7 seeds. |
| The simulator's I14 check; `dev` confirming disks | Sound. `dev` does so only with `replicas=1`, and never against an objection. |
| `TestSnapshotSendsFragmentedTableOnce` | Removed, although its code remains for tables of release 1. Restored, with merges as the source of fragments. |
| `TestUnreadableObjectIsAnErrorThatNamesObjectAndSpan` | Had dropped the forward scan. Restored: it must yield only right entries and then fail. |
| `FuzzReceiveFrames` | Its oracle skipped a corrupt block, and so allowed a receiver to. It now stops there. |
| `TestSnapshotKeepsChunksOfReleasedMemtable` | The contract changed; `TestResponseDoesNotAliasTheMemtable` checks the copy. |
| `TestSlowFollowersHoldBackRangeDeletions`, `TestStaggeredCompactionsSpreadRangesOverSweeps` | Their mechanisms are gone. `TestFailoverIsQuickAfterRangeDeletionsOnSlowFollowers` and `TestAgedMainJobCompactsEvenly` have their purposes. |
| `TestOtherReleaseIsRefused`, the WAL's crash model, tests in `table`, `engine` and `gc` | As strict or stricter. The model ignores only injected errors, which its old test never injects. |
| `overflowFollower` | The added wait establishes the premise of its tests, which also pass without it. |
