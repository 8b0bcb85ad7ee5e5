# Backups took each listing as complete (partly open)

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

**Open.** Over 64,000 consecutive delete markers still end a listing, and a proxy that replaces the `Server` header disables the repetition. A listing of several directories can still omit the end of one; backups list single directories. A backup whose summary and confirmation are both hidden is not seen by `restore`.

**Tests.** `TestShortListingHidesNoBackupAndNoObject`, `TestExpireKeepsObjectsOfUnlistedBackup`, `TestBucketLocationCorrectsCorruptListing` and `TestKnownIssueShortListingsHideNewestBackup` in internal/backup; `TestSeaweedFSKeepsContract` in internal/objstore.
