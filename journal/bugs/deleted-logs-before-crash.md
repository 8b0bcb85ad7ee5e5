# Log files that were deleted just before a crash of all nodes were lost

**Found by** a model-run check of the documented limits, on real processes.

**How it showed.** `wal/` was emptied under three running nodes, which were killed at once. All retired at the next start, and none of 30 acknowledged keys was readable.

**Cause.** A running node restores a deleted file from its open descriptor, every 2 s. A crash before that closes the last reference to the data.

**Fix.** The segments and the bounds file of the WAL and the checkpoint store have a second hard link in a sibling directory, without the extension `.log`. A start restores missing names from there.
A link is durable before its segment enters the bounds, and is removed before the file is reused, so no file gets two segment numbers. A start renews all links, since a copy may have separated them.

**Mistakes of the first version,** which a test with crashes at random steps showed. Renewing a link by a removal left a moment without it; it is now a rename.
The bounds were inferred from the segments, but a segment can be dropped before the trailer that records the truncation is synced.

**Rejected.** A shorter interval or inotify: copying 16 MiB takes longer than a kill. [An earlier fix](emptied-wal-and-deleted-tables.md) rejected links because a cleaner that selects by age deletes both names. That still holds; cleaners that select by name or directory are now covered.

**What stays open.** A truncation destroys the content under every name. After it and a crash of all nodes, no disk or memory has the writes, so only a second copy of every write could help.
The same holds if both names are deleted. Table files have no links yet, so their deletion on all nodes just before a crash still loses what is not uploaded.

**Cost.** Two more directory syncs for each new segment and two for each truncation, off the writer's path, and four directory operations for each segment at a start.
Tools that ignore hard links count or copy the logs twice. A file system without hard links has no protection.

**Tests.** `TestSyncedRecordsSurviveDeletionAndImmediateCrash` in internal/storage/wal; `TestDeletedLogsSurviveCrashOfAllNodes` and `TestFaultModelLimitEmptiedLogsBeforeCrashOfAllNodes` in internal/server/node.
