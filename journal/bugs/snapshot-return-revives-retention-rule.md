# A return to snapshots revived a retention rule

Found by a model-run check of the fixes to recovery.

**Symptom.** A rule of 15 s became `forever` after the snapshots. On the return to them, all 30 keys expired before the operator could repeat that change.

**Cause.** Nothing recorded the return, so the old rules were in force at once.

**Fix.** The runbook deletes the owner record. A takeover that finds none pauses the rules before it stores a token, and no node expires data until it knows of that token.

**Rejected.** `node confirm-disk` is no reliable signal: it needs no quorum, and disks that confirm each other serve without it.

**Cost.** After a restart of all nodes, expiry waits 6 s, and for the bucket. A return or a clone needs `retention resume`.

**Test.** `TestRetentionRulesOfSnapshotsRemoveNothingUntilResumed` in `internal/operations/recovery`.
