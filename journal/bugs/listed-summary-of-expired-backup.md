# The listed summary of an expired backup counted as damage

**Found by** a model-run check of backups, on real processes.

**Symptom.** An expiry of an older backup failed a concurrent `restore` or `backup verify` of the kept one. After versioning was enabled on a SeaweedFS bucket with backups, one expiry made those commands, `backup list` and `backup expire` fail for good.

**Cause.** A listed summary that a read did not find counted as damage. SeaweedFS 4.18 keeps listing a deleted file from before versioning.

**Fix.** `isSummaryDeleted` accepts a summary as deleted if a new listing lacks it, or if a later one is listed and reads find neither it nor its first part. The selection skips it only after it has read a later summary, and fails if it is a confirmed later backup of the selected cluster.

**Rejected.** Skipping every absent summary before a confirmed one: with `--keep 2`, an expiry would delete the objects of a kept backup whose listed summary is unreadable.

**Cost.** One listing and one read for each such summary.

**What that left.** That server also lists the deleted marker, so expiries deleted no object. Ignoring the marker was not enough: `checkNotCancelled` and `--trust-stored-objects` took listed objects as stored. An expiry that was interrupted between a summary and its parts looked like a loss.

**Second fix.** A listed file that the [catalog](../backup-catalog.md) lacks counts only if a HEAD request finds it, and so does every object. An expiry removes a summary from the catalog before it deletes the file.

**Open.** On that server, a summary that an operator has deleted, or an interrupted expiry without a catalog, still counts as damage until `ranges/ID/0` is deleted. In a cluster's own bucket, each `gc run` reports the same deleted objects again.

**Tests.** `TestListedDeletedMarkerKeepsNoObject`, `TestListedDeletedObjectIsNotTrusted`, `TestListedSummaryOfInterruptedExpiryIsSkipped`, `TestListedSummaryOfExpiredBackupIsSkipped`, `TestListedSummaryThatIsLostIsDamage` and `TestLostNewestBackupOfSelectedClusterIsDamage` in internal/operations/backup.
