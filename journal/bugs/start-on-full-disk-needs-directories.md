# A start failed on a full disk if a directory was missing

**Found by** a model-run check of the tables' second hard links, on real processes.

**How it showed.** `tables/` was deleted on stopped nodes whose disks were full. Each start ended with `mkdir tables: no space left on device`, although the links had all data.

**Cause.** The start had to create the directory and the names before it could read a table.

**Fix.** It goes on without them. Reads open the links, and the periodic check restores the names once there is space.

**The same mistake elsewhere.**
- The block cache needed its three directories, although `cache/` may be deleted. It now creates one with its first segment.
- A deleted `TIERKV` had to be created again. `OWNER` now stands in for it while the disk is full.
- The logs create their directories from the ballast, which had no inode for one: `mkdir` used up its blocks and then waited. It now also holds six empty directories.

**Rejected.** Creating `tables/` or `cache/` from the ballast, which would wait once that is used up.

**What stays open.** `f6a8410` reserved no inodes, so an upgrade on a disk without any waits for some (`TestKnownIssueUpgradeNeedsFreeInodes`), as a restart of that release does.
The start needs four new segments and two directories, and the only inodes that it could give up hold data or may not exist, such as spare segments and cache files.
Appending to the segments of 0.2 instead would overwrite a torn tail in place and mix two formats in one file, which risks acknowledged writes to avoid a wait. So this stays open.

A second model's check agrees, and adds that 0.1 reserved none either. Deleting cache files would help only where some exist, and another process that exhausts the inodes would take those too. The wait loses nothing, and ends by itself once inodes are free.

**Cost.** Until space returns, a table file can have one name. A new directory, `BALLAST-DIRECTORIES`, and seven inodes.

**Tests.** `TestStartWithoutDirectoryNeedsNoSpace` in internal/storage/engine, `TestOpenNeedsNoSpaceForDirectory` in internal/storage/blockcache, `TestCreateDirectoryTakesReservedDirectories` in internal/storage/ballast, and `TestRestartNeedsNoInodeForMissingDirectory` in internal/server/node.
