# Table files that were deleted just before a crash of all nodes were lost

**Found by** a model-run check of the documented limits.

**How it showed.** `tables/` was deleted under three nodes, which were killed at once. Flushed keys that were not uploaded became unreadable.

**Cause.** Until the next check, up to 2 s later, only an open descriptor kept a deleted file.

**Fix.** As for [the logs](deleted-logs-before-crash.md), each file has a second hard link, in `tables-links/`, which is durable before a checkpoint refers to the file.
A start restores missing or rotated names, renews every link, since a copy may have separated them, and removes those of unreferenced files, which a crash between the two removals leaves.
A link that the file system refuses fails neither a write nor a start, and the periodic check tries again.

**Cost.** One link and one directory sync for each table file, and two directory operations for each at a start. Tools that ignore hard links count or copy the tables twice.

**What stays open.** A truncation, or the deletion of both names.

**Tests.** `TestDeletedTablesSurviveCrashOfAllNodes` in internal/server/node, and internal/storage/engine/links_test.go. Tests that need a lost table file now remove both names.
