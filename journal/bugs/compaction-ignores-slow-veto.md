# The veto of a slow witness saved no data

Found by a model-run check of [the handling of failed witnesses](silent-witness-not-replaced.md).

**Symptom.** Two of three nodes used a copy of the bucket, and the original took 3 s for each request. A compaction was committed, and its keys were unreadable on the original. So were those of an upload, once its hot copies had been evicted.

**Cause.** Compactions shared the 5 s after which uploads stop waiting for a witness. Only uploads need that limit, since the disks fill meanwhile.
And a node that had learned of the conflict took it for an outage, in which it evicts unchecked.

**Fix.** A compaction waits until each live witness has answered, or its request has failed after 30 s.
A node with a conflict makes no routine eviction, and afterwards only those whose objects it finds. Back on the original, its hot copy rebuilds the object.

**Wrong guesses.** I expected the slow witness to keep its hot copy, but its check before an eviction ends after 1 s. Holding evictions only during the conflict failed too: the first ones after it went ahead unchecked.

**No fix for the rest.** Each pair of executions gives the uploader the same events until it must decide.

| Case | It must commit if | It must not if |
|---|---|---|
| All nodes use the copy | The bucket has moved for good, or nothing has changed | They return to the original later |
| The other witnesses are silent, or answer after the limit | They have lost the bucket for good, and the others must keep uploading | They reach the original again, and object |
| Only the uploader reaches a bucket | It is the original | It is a current copy, and the original is down |

Committing is demanded because writes are refused only while the storage is down, and refusing because a tiered read must return what a hot one would.
The first two cases need a majority of wrong endpoints, and commit. The third needs only one, so it refuses, which loses nothing.

**Considered.** Trusting a lone node whose bucket has the newest token: a copy that was taken during the outage has it too. Waiting 30 s in uploads: [5 s was chosen](failed-witnesses-stall-uploads.md) because longer waits filled the disks.

**Cost.** After a witness loses the bucket or stops unnoticed, compactions wait up to 30 s once. While it is slow, each waits for its answer. Disk pressure still evicts, so a late veto then loses the upload.

**Tests.** `TestCompactionAwaitsVetoOfOverdueWitness`, `TestLateVetoKeepsHotCopyOfUpload`, `TestWitnessWithoutBucketDelaysOnlyFirstCompaction`. Expected to fail: `TestKnownIssueSlowVetoIsIgnored`, `TestKnownIssueWitnessesUseCopyOfBucket`, `TestKnownIssueOnlyNodeWithBucketUploadsNothing`.
