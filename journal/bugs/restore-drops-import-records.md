# A restore dropped the import records above one user's limit

**Found by** a model's reading of `restore`, and confirmed by a test.

**How it showed.** An administrator other than `root` restored a backup with 40 open imports of 1 kB prefixes. The cluster had 30 records and the command succeeded, so nothing said that the other ten imports had failed.

**Cause.** The leader gave each record its caller's name, so all counted against that user's 32 KiB. The restore skips a record that is refused.

**Fix.** During a restore, the records of an administrator of all keys keep the user that the backup names. They fitted the same limits in their source.

**Test.** `TestRestoreByUserKeepsImportRecordsAboveUserLimit`.

**Cost.** None.
