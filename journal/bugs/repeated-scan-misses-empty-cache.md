# Repeated scans could not use an empty block cache

**Found by** a model-run test of a report that scans the same cold data again and again.

**How it showed.** The sixth scan of 32 MiB downloaded all of it, while the cache held 16 of its 128 MiB.

**Cause.** Scans had a fixed eighth of `block_cache_size`, and a cyclic read above an LRU cache's size gets no hit. A full cache also recognized a repetition by one slot for each block, of 16,384 slots, so it could not admit a scan of some hundred MiB.

**Fix.** The cache of gets lends its free space to that of scans, and takes it back before each write that needs it. For scans that repeat, it also evicts what exceeds its own reads and writes of the last 10 to 20 minutes. A GET's blocks are admitted together, by one slot for each 256 KiB.
Promoting repeatedly scanned blocks into the cache of gets was rejected, since a repeated scan above the whole cache would then evict the working set of gets each time.

A repeated scan that is larger than all the space that it can borrow still gets few hits.

**Test.** `TestScansBorrowTheUnusedBlockCache` in internal/tiering/cold.
