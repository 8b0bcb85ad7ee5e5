# `backup expire` damaged the next backup, or left a cancelled one listed

Found by a model-run check of delayed commands.

**Symptom.** A delayed delete request removed objects that a later, verified backup had copied again. And a backup that was cancelled while it wrote its catalog was listed as the newest complete one.

**Cause.** Names in a location are reused, and the list in `deleting/` went once any attempt had succeeded. The summary is written before the last check of the marker, and stayed.

**Fix.** The names of a failed delete request, and the list of an interrupted expiry, stay in `deleting/`. A backup copies a listed object under an ID derived from its own, and its catalog names that ID.
An expiry records each backup that it cancels. Readers ignore a recorded summary that lacks an object, also if its command was killed. A cancelled backup that lost nothing succeeds.

**Rejected.** A delete conditional on the ETag matches the identical new copy. If the cancelled command deleted its summary, a later expiry might already have kept only that backup.
Ignoring summaries without a marker would hide those of `bc0087f`, and those that finish during an expiry.

**Cost.** Each backup reads the remaining lists, which nothing removes. The catalog's format is unchanged.

**Tests.** `TestDelayedDeletionDamagesNoLaterBackup`, `TestSummaryOfCancelledBackupIsNoBackup`, `TestExpiryRemovesTruncatedDeletionList`.
