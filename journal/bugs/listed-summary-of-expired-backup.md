# The listed summary of an expired backup counted as damage (partly open)

**Found by** a model-run check of backups, on real processes.

**Symptom.** An expiry of an older backup failed a concurrent `restore` or `backup verify` of the kept one. After versioning was enabled on a SeaweedFS bucket with backups, one expiry made those commands, `backup list` and `backup expire` fail for good.

**Cause.** A listed summary that a read did not find counted as damage. SeaweedFS 4.18 keeps listing a deleted file from before versioning.

**Fix.** `isSummaryDeleted` accepts a summary as deleted if a new listing lacks it, or if a later one is listed and reads find neither it nor its first part. The selection skips it only after it has read a later summary, and fails if it is a confirmed later backup of the selected cluster.

**Rejected.** Skipping every absent summary before a confirmed one: with `--keep 2`, an expiry would delete the objects of a kept backup whose listed summary is unreadable.

**Cost.** One listing and one read for each such summary.

**Open.** That server also lists the deleted marker, so expiries delete no object. Ignoring the marker is not enough: `checkNotCancelled` and `--trust-stored-objects` take listed objects as stored, so a backup could be confirmed without its objects. An expiry that is interrupted there between a summary and its parts still looks like a loss. In a cluster's own bucket, each `gc run` reports the same deleted objects again.

**Tests.** `TestListedSummaryOfExpiredBackupIsSkipped`, `TestListedSummaryThatIsLostIsDamage`, `TestLostNewestBackupOfSelectedClusterIsDamage` and `TestKnownIssueListedDeletedMarkerKeepsObjects` in internal/backup.
