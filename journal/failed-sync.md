# Recovery after a failed sync

## Problem

When write-back fails, Linux marks the pages clean and keeps them. The node stopped, as it should. But the next process synced the segment, which succeeded
without writing anything, read the group from the page cache, and appended after it. After an eviction or a remount the log had a gap, which retires the node.
With three nodes on one thin volume (a sparse file on a tmpfs that was full for 3 s), `bc0087f` retired all three on ext4, and three and two in two runs on XFS.

The simulated disk had treated a failed sync as one without effect. With the kernel's behaviour modelled, 11 of the first 12 seeds of the `failed-sync` profile failed.

## Options

Only the last group can be affected, since a log writes nothing after a failure. Only the last option was built.

| Option | Verdict |
|---|---|
| Truncate the group before exiting | A kill can come first, and the disk is failing then. |
| Write the group again in place | Relies on the file system's state for blocks whose allocation it has just failed to complete. |
| Copy the group into the new segment | Independent of the kernel, but changes the format, and each start of a crash loop takes more space on a full disk. |
| Evict the file with `posix_fadvise` | Only advice. It is the fallback where `O_DIRECT` is missing. |
| Read all segments with `O_DIRECT` | Up to 2 GiB from the disk at each restart. |
| Read the last two segments with `O_DIRECT`, and truncate them after their last group | Chosen. About 40 MiB at most for both logs, and no change of format. |

The truncation removes the stale pages, which a later recovery, the checkpoint store's compaction or the reuse of the file would otherwise meet.
Recovery no longer syncs the older segments, whose last sync succeeded before they were closed.
Opening a cached log of about 770 MiB took 377, 316 and 231 ms before, and 191, 322 and 359 ms after, on a busy shared machine.

## Wrong guess

I assumed that a block whose write failed reads as its old contents. The first version passed 217 seeds and XFS. On ext4 (Linux 7.3) no node started until the
remount: a newly allocated block gave `EIO`, with `O_DIRECT` and after an eviction alike, while `FIEMAP` listed it as a delayed allocation.
Treating every unreadable block as the log's end would drop synced records under a bad sector. So such a block counts as zeros only if `FIEMAP` says that it has no data.
`TestSyncedRecordsSurviveFullThinVolume` runs on both file systems.

## The other stores

| Store | Finding |
|---|---|
| Checkpoints, with the identity, boot history and system state | The same log, with the same fault and fix |
| Hot tables | A file is referenced only after its one sync has succeeded. A retry writes a new file. |
| Marker files | Each attempt writes a new temporary file. |
| Directories | One that existed was assumed to be durable, although its creator may have failed to sync it. Its path is now always synced. |
| Caches | Never synced. Each record has checksums, and a bad one is a miss. |
