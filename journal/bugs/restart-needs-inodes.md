# A node could not restart on a file system without free inodes

**Found by** a model-run check of disk faults.

**How it showed.** Another process took all inodes. After a restart, each node gave up its whole ballast in 0.4 s and then waited without answering.

**Cause.** Every start creates two segments in each log, and the ballast freed only blocks.

**Fix.** The ballast also holds 64 empty files. A creation that finds no space renames one of them, so the other process never gets the inode.
The node then refuses writes until it has created them again. It syncs their directory after the rename, since a name that returned after a power loss would share a segment's inode.

**Rejected.** Removing a file and then creating one: the other process can win that race. Reusing the last segment at a start: recovery relies on never writing to an old segment, and other files need inodes too.

**Limit.** Like the ballast's blocks, the files run out, after 16 starts during which no inode is free.

**Cost.** A new directory, `BALLAST-INODES`, and 64 inodes.

**Tests.** `TestRestartNeedsNoFreeInode` in internal/server/node and `TestCreateTakesReservedInode` in internal/storage/ballast.
