# A sparse copy of the data directory lost the ballast for good

**Found by** a model-run check of disk faults.

**How it showed.** After `cp --sparse=always`, `BALLAST` had its size but no blocks. When the disks filled later, the nodes stalled at once and could not restart.

**Cause.** The file's size was taken for its space.

**Fix.** A start counts the allocated bytes, so the next resize allocates the file again.

**Cost.** None.

**Test.** `TestSparseCopyIsAllocatedAgain` in internal/storage/ballast.
