# A detached copy kept a needed voter at its disk limit

Found by a model-run check of [the fix that keeps such copies](needed-snapshot-replaces-last-copy.md).

**Symptom.** A node with a full disk missed a split, and one half needed it for a majority. With the bucket up and no backlog, that half refused every write for 90 s, until the other half's nodes returned.

**Cause.** The copy holds the tables of the whole former span. No upload frees them, and the mover of overflow objects visits only replicas.

**Fix.** While the disk is at its limit, the task that waits to remove the copy moves its tables to overflow objects.

**Rejected.** Adding the copy to the existing mover: that runs when an append stalls, and a leader sends none to a majority at its limit.

**Cost.** A recovery from such a copy needs the bucket, as every recovery does.

**Test.** `TestDetachedCopyLeavesAFullDisk`.
