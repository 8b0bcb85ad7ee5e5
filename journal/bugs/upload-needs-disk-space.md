# Uploads needed disk space

**Found by** a model-run check of disk faults.

**How it showed.** Other processes filled all three disks while the bucket was up. The backlog was never uploaded, so nothing could be evicted, and `range tier` timed out.

**Cause.** An upload reads only hot tables, so it first flushed the sealed memtables. An eviction needs a checkpoint that records the upload, and so a flush too, on every replica.

**Fix.** When either flush finds the disk full, it asks for a [flush into overflow objects](split-with-full-followers.md) and tries again.
Automatic eviction asks only once the replica has no backlog, so that it moves no data to the bucket that reads still find in memory alone.

**Rejected.** An upload straight from the memtables. It saves a transfer, but the replicas could still not checkpoint, and would free nothing.

**Wrong guess.** The expected-to-fail test took the ballast's space too. Its nodes then stalled on the WAL, so it failed with any flush. The new tests leave the logs their ballast.

**Cost.** On a full disk, each replica's memtables cost one more PUT, and the leader's a GET. `range tier --evict` retries there instead of failing with the disk limit error.

**Tests.** `TestUploadNeedsNoSpaceForFlush` and `TestFullDisksEvictTablesBelowUnflushedMemtables` in internal/server/node, and `TestChangesDuringOverflowFlushAreKept` in internal/replication/multiraft.
