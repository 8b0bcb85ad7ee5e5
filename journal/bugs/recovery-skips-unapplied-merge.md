# `recover range` lost the entries that followed an unapplied merge

**Symptom.** A survivor's disk delayed a merge for 45 s. Its log received a put and a range deletion of the right side's keys, and the majority was lost. The recovery succeeded with the older value and the deleted key.

**Cause.** The replay of a log's tail skips `CommitMerge`, on the argument that a later write carries the commit index, so that the replica applies the merge first. That takes a flush, which a slow or full disk delays while the log grows.

**Fix.** The recovery stops, before any change, at a committed merge that the replica has not applied. Replaying the merge was rejected: it needs both replicas' data and deduplication records, and the new range cannot be installed until that flush ends anyway.

**Wrong guess.** The first versions of the test passed without a fix. The cluster's first cycle had uploaded the range because of its range deletion, so the point supplied the writes.

**Tests.** `TestRecoveryKeepsEntriesAfterUnappliedMerge` and `TestMergeWithoutCommitIndexLosesNoKey` in internal/operations/recovery.
