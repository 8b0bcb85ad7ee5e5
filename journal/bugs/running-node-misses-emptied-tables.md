# A running node did not notice emptied or replaced table files

**Found by** a model-run check of the tables' second hard links, on real processes.

**How it showed.** `tables/*` was truncated on one node every 15 s. Health stayed `ok`, and then no replica had the keys.
In a second case, empty files took the names and `tables-links/` was deleted. All values were readable from descriptors until a clean stop, and none after it.

**Cause.** The periodic check compared only names, and linked whatever file had the name.

**Fix.** The check compares the inode number and size of both names with those of the original. On a difference it chooses among the name, the link and the open descriptor.
The original is trusted up to its size, and any other inode as far as its tables pass their checksums. Only tables that no source has count as lost, so a changed inode number alone damages no replica.
A start uses the same choice, and a read that has no descriptor opens the link while the name is wrong.

**The same mistake elsewhere,** found by reading and shown by tests.
- A start replaced an intact link by one to a shorter copy that had taken the name.
- A name that the file system refused to link was not restored. It is now copied.
- A partly damaged file was no longer checked.
- A writer's next write gave a truncated file its size again. It now checks the size before each write and after the sync, and the job is repeated.
- A writer kept the descriptor of the empty file that had taken its name, and halted the node if `tables/` was deleted before its sync.

**What stays open.** A truncation on all replicas before a repair, one in the microseconds between a writer's check and its write, and bytes that are overwritten in place, which only a read or `verify` finds.
A start cannot tell which of two separate files of equal size is the original, and trusts the name: verifying would read the whole hot tier after each `cp -r`. That was [fixed later](start-trusts-replacement-of-equal-size.md).

**Cost.** Two `stat` calls for each table file every 2 s, in place of two directory listings, and one for each 256 KiB written.

**Tests.** internal/storage/engine/restoration_test.go; `TestTruncatedTablesOfRunningNodeAreRepaired`, `TestCleanerDuringFlushStopsNoNode` and `TestRunningNodesSurviveLogCleaner` in internal/server/node.
The cases of the last that remove the links too fail without `copyFile`, or without the check at shutdown.
