# On XFS a node exceeded its disk limit

**Found by** a model-run check of disk faults.

**How it showed.** With values of 1 and 4 MiB under a limit of 256 MiB, a paused node's files had up to 303 MiB of blocks. `wal/` had twice as many blocks as its files' sizes. On ext4 the peak was 200 MiB.

**Cause.** The budget counts file sizes. For a buffered write beyond the end of a file, XFS allocates up to the file's size again, and keeps that while the file is open. Segments stay open so that they outlive a deletion.

**Fix.** The logs and the hot tables extend a file with `Truncate` before each such write, so none is beyond the end. The caches had the same mistake, and truncate a segment to its size once it is full.
There, a `Truncate` for each record would make XFS write the previous one back. One open segment of each cache, 1/32 of its size, can still have a preallocation.

**Rejected.** Counting allocated blocks: the excess appears only after a write was admitted, and writes would stop earlier. Truncating only closed files: a snapshot's file is large while it is still open.

**Cost.** One more system call for each sync of a segment that grows, and for each 256 KiB of a table. Reused segments need none.

**Tests.** `TestLogsAndTablesCauseNoPreallocation` in internal/server/node and `TestFullSegmentsKeepNoPreallocation` in internal/storage/blockcache, on a model of this behaviour in `vfs.Memory`.
