# A split made keys unreadable while followers had full disks

Found by a model-run check of disk faults.

**Symptom.** Another process filled the disks of two followers. Read load split the range, and the right half served nothing until space returned.

**Cause.** A replica applies a split only after a flush. The leader checked its own disk, and ignored the failures of the flush ahead.

**Fix.** The leader refuses a split unless a majority is alive and has space, by its reported state and by the flush ahead. A merge needs space on every member.
That alone left a full follower out of the child's majority, so a replica whose flush fails at apply now also flushes into overflow objects (`internal/replication/multiraft/overflow_flush.go`).

**Wrong guess.** The first fix rejected overflow objects because apply would wait for the bucket (I5). It need not: a separate task stores the tables without the replica's lease,
while apply keeps trying the disk. The task adopts its tables only if the memtables and the span are unchanged. Without that check, a test revived a range-deleted key.

**Rejected.** A flush into the ballast: one memtable can take all of it, and the logs would then stall.

**Cost.** Such a split or merge fails with the disk limit error. A full follower reads the flushed keys from the bucket until they are uploaded and evicted. No format changes.

**Tests.** `TestSplitIsRefusedWhileTheFollowersDisksAreFull`, `TestFullFollowerCountsForTheChild`, `TestSplitOnFullFollowerNeedsOnlySpaceDuringBucketOutage` and `TestChangesDuringOverflowFlushAreKept` in internal/replication/multiraft.
