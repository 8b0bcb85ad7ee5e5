# An unreadable sector in a log stopped the node at every start

**Found by** a model-run check of disk faults.

**How it showed.** One block of a WAL or checkpoint segment returned EIO. The node exited at each start and never rejoined, whereas garbage in that block retired it.

**Cause.** Only a wrong checksum counted as corruption.

**Fix.** After a failed load, the log looks for the failing block and reads it three more times, a second apart. Before each read it writes a probe file and reads that back from the disk.
Only a block that fails every time, on a disk that passes every probe, is corruption.

**Rejected.** Treating any EIO as corruption: a passing failure of shared storage would retire a majority. Reading another block as the probe: it can come from the page cache.

**Cost.** Such a start takes three seconds longer.

**Test.** `TestOnlyLastingReadErrorOnWorkingDiskIsCorruption` in internal/storage/wal.
