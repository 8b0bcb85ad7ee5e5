# A backup that got no snapshot exited with 0 (L66)

**Found by** a model-run test on real processes.

**How it showed.** With 256 snapshots, `backup create` printed a notice and exited with 0. Its restore had a later write without an earlier one, which is a state that never existed.

**Cause.** The fallback that reads each range by itself set only a notice. `restore`, `backup verify` and `backup expire` took such a backup for a complete one, so an expiry could also delete the last one that was an instant.

**Fix.** `Summary.CheckComplete` fails for a backup of format 4 or later without a snapshot. It is still stored, `create` and `verify` exit with 1, `restore` needs `--allow-incomplete`, and an expiry does not count it.
That needs no new field, so it covers the backups that 0.4 has stored. Earlier formats never promised an instant. Backups also have 16 snapshots beyond the limit, which removes this trigger.

The stricter check failed two older tests, which showed that a bucket outage of 40 s at the start silently gave such a backup too. The fallback waits for the bucket, so if it has reached every range, the command now takes another snapshot and copies what is new.
`TestBadTransfersAreNotReportedAsDamage` still accepts a backup that is no instant, as it did before, and now says so.

**Tests.** `TestSlowUploadLeavesBackupComplete`, `TestCollectionDuringBackupWithoutASnapshot`, `TestBackupWithoutASnapshotSaysSo`, `TestBackupIsOneInstantAtLimitOfSnapshots`.
