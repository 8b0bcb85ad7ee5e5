# A running node did not notice a replaced or partly truncated log segment

**Found by** a model-run search for the mistake behind [the same bug of table files](running-node-misses-emptied-tables.md).

**How it showed.** On all nodes, a copy took the name of each WAL segment, or `echo > FILE` or `truncate -s 1024` shortened it. No node reacted, and no key was readable after a restart. The same followed if `wal-links/` was deleted, and 8 s later `wal/` just before a start.

**Cause.** The check accepted any file whose first 12 bytes were not all zero. It never looked at the links, and a start preferred a link only to an empty file.

**Fix.** The check compares the inode numbers of both names with that of the open file, its size with the end of the synced groups, and verifies the first sector's checksum.
The writer checks the size before each group, since its write would extend a truncated file again.
At a start, a link replaces a separate file if it has all of that file's written sectors and more. A link from another history therefore never wins.

**Rejected.** Choosing the longer file at a start: segment files are reused, so an outdated copy usually has the same size.

**What stays open.** Bytes after the first sector that are overwritten in place, and a partial truncation in the microseconds between the writer's check and its write.

**Cost.** One `fstat` for each group, and three `stat` calls for each segment every 2 s. The first start after a copy that separated the links reads both files of each segment.

**Tests.** internal/storage/wal/changed_files_test.go. `TestRestoredCheckpointsRetireNode` now removes the links, since a start otherwise recovers the current checkpoints from them.
