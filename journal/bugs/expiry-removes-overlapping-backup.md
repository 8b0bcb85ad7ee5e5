# An expiry removed a successful backup that its options keep

Found by a model-run check of the [confirmations](cancelled-backup-misjudged.md) of backups, which introduced it.

**Symptom.** Two backups overlapped, and the earlier one finished while `backup expire --keep 7` listed the objects. It was no longer listed, and the next expiry deleted its data.

**Cause.** The expiry took the oldest kept backup as a cutoff, and deleted every confirmation and unconfirmed summary before it. That is no cutoff if fewer than `--keep` backups exist, or with `--older-than`.

**Fix.** An unconfirmed summary is deleted only if the options would expire it once confirmed. A confirmation is deleted only if a later listing lacks its summary.

**Cost.** One more listing for each expiry. The objects of a cancelled backup that wrote its summary stay as long as those of a successful one.

**Test.** `TestExpiryAppliesItsOptionsToEarlierBackupThatFinishesMeanwhile`.
