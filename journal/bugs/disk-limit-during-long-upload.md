# Writes failed with `ErrDiskLimit` while a slow upload progressed

Found by a model-run check of disk faults.

**Symptom.** With 1.8 s for each request to the bucket, an object was stored every 5 s, yet writes at the disk limit failed after 20 s instead of waiting.

**Cause.** A node counted only a committed upload as progress, and one upload of a large backlog has many objects.

**Fix.** After each full object, the leader logs an entry that changes nothing. Every replica takes it as progress.

**Rejected.** A report on the leader alone would leave a full follower refusing writes.

**Limit.** One object must still take less than 20 s.

**Cost.** A new kind of entry, once for each full object of an upload.

**Test.** `TestWritesAtLimitWaitForUploadOfManyObjects` in internal/server/node.
