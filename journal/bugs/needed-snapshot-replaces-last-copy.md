# A snapshot that a range needed replaced the last copy of other keys

**Found by** a model-run check of recovery, as the limit of [an earlier fix](stale-replica-deletes-last-copy.md).

**How it showed.** A node missed a split, and the other voters of one half were lost. The other half needed the node for its majority, so the node accepted its snapshot. `recover range` then lost the first half's hot data.

**Cause.** A node holds one replica for each key, so the narrower snapshot destroyed the whole unsplit replica.

**Fix.** Before it yields, the node stores a detached copy: one checkpoint record with the replica's state, log tail and the tables that are not uploaded. Its memtables become tables, in the bucket if the disk is full.
`recover range` takes such a copy as a source of data, but never as evidence of a range's voters. The node removes it once majorities serve its whole span.
The same step precedes the removal of a replica that is in a needed snapshot's way.

**Rejected.** Refusing the snapshot stops a range with a live majority, and both halves if each needs the node. Uploading the keys would make the snapshot wait for the bucket, and no manifest could protect that object.

**Cost.** A new checkpoint record. Until its keys are served, the copy's tables cannot be evicted, only [moved](detached-copy-fills-disk.md), and the node asks for its ranges once per maintenance interval.

**Tests.** `TestNeededSnapshotKeepsLastCopy`, `TestFullDiskKeepsLastCopyInTheBucket` and `TestDetachedCopyIsRemovedOnceItsKeysAreServed` in internal/operations/recovery.
