# Backups took each listing as complete

**Found by** a model-run check of the operator's commands, on real processes.

**Symptom.** After one flipped bit in a listing, `restore` loaded the previous backup. On versioned SeaweedFS, which ends a listing early at delete markers, intact objects counted as missing, and new backups were not seen.

**Cause.** A name that a listing lacked counted as an absent file.

**Fix.** The selection compares its result with the cluster's confirmations, and lists again, or fails, if a later summary can be read. An object that the listing lacks is read.

**What that left.** On such a server, `backup expire` refused to run when objects were hidden, and `backup create` failed when its marker was. With a hidden summary, `backup expire --cancel-unfinished` deleted the objects of that backup.

**Second fix.**

- SeaweedFS reads `max-keys` + 2 directory entries for a page, delete markers included. `S3.List` repeats its last page with the largest `max-keys`, 65,533, and continues while that adds names. This serves every caller, including the publications of recovery points.
- A location in a bucket lists each directory twice, and a third time if the results differ.
- An expiry reads the unlisted summary of each marker and confirmation, before its first deletion and again before it deletes objects, and fails if one exists.

**Rejected.** `ListObjectVersions`: in a comparison with a model, SeaweedFS 4.18 omitted current objects there too. Two listings for every caller: a node's start and stop list under short deadlines.

**Cost.** Backup commands send twice the listings. On SeaweedFS every listing takes one more request.

**What that left.** Over 64,000 consecutive delete markers still end a listing, and a proxy that replaces the `Server` header disables the repetition. With a backup's summary and confirmation both hidden, `restore` took an older one.

**Third fix.** The [catalog](../backup-catalog.md) names every backup, and HEAD requests check objects. It replaces the third listing and the expiry's refusal; a hidden summary is now used.

**Open.** A cluster that is not finalized writes no catalog. Its backup is hidden if the listings of its summary, marker and confirmation all omit it, and the import then misses it too.

**Tests.** `TestShortListingsDoNotHideNewestBackup`, `TestBackupsNeedNoListing`, `TestShortListingHidesNoBackupAndNoObject`, `TestExpireKeepsObjectsOfUnlistedBackup` and `TestCorruptListingHidesNoBackup` in internal/operations/backup; `TestSeaweedFSKeepsContract` in internal/platform/objstore.
