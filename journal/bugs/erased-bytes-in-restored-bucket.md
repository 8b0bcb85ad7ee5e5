# Range-deleted bytes stayed in a restored cluster's bucket

Suspected by a model-run check of backups, and confirmed by a test.

**Symptom.** A span was erased shortly before a backup, and its table shared an object with live ones. The restored cluster kept those bytes beyond the bound for range deletions.

**Cause.** A backup held the manifests but not the ranges' unfinished purges.

**Fix.** A backup's range holds its purges, and `LoadManifest` begins them again, as `RecoverSpan` does.

**Cost.** One optional field in the catalog, which earlier releases ignore. Their backups lack it, so there the bytes stay until `purge_age`.

**Test.** `TestErasedBytesLeaveTheRestoredBucket`.
