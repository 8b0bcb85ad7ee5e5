# Backups took each listing as complete (partly open)

**Found by** a model-run check of the operator's commands, on real processes.

**Symptom.** After one flipped bit in a listing, `restore` loaded the previous backup. On versioned SeaweedFS, which ends a listing early at delete markers, intact objects counted as missing, and new backups were not seen.

**Cause.** A name that a listing lacked counted as an absent file.

**Fix.** The selection compares its result with the cluster's confirmations, and lists again, or fails, if a later summary can be read. An object that the listing lacks is read.

**Open.** On such a server, `backup expire` still refuses to run when objects are hidden, and `backup create` fails when its marker is hidden. A backup whose summary and confirmation are both hidden is not seen. That needs names that sort newest first, which is a change of the format.

**Tests.** `TestShortListingHidesNoBackupAndNoObject` and `TestKnownIssueShortListingsHideNewestBackup` in internal/backup.
