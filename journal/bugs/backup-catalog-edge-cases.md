# Three faults around the backup catalog

**Found by** a model-run review, and then shown by the tests.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After all files but `catalog/` were deleted, as by a lifecycle rule, `restore` refused every new backup and named a missing one. | The sequence numbers began at 1 again, below those in the catalog. | A new ID also follows the markers and confirmations that only the catalog names. | `TestBackupFollowsThoseThatOnlyTheCatalogNames` |
| With short listings, one transient 404 hid all backups. | The search for the newest revision ended at a single miss. | The last miss is confirmed, at five more HEAD requests for each search. | `TestTransientAbsenceOfRevisionHidesNoBackup` |
| One undeletable part or confirmation kept all objects of the expired backups. | Only deletions of objects continued after a partial failure. | Those continue too. A summary or marker that stays may need the objects, and still stops the expiry. | `TestExpiryContinuesAfterPartialDelete` |
