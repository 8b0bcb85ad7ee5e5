# A killed `feed read >> FILE` left part of an atomic write in the file

**Found by** a model-run test on real processes.

**How it showed.** After a kill and a second run, `batch write --atomic --file FILE` applied 3 of a write's 7 keys by themselves, and exited with 0.

**Cause.** The second run [removed the truncated line](feed-appends-to-partial-line.md), the only sign of the kill, and kept the write's earlier lines.

**Fix.** During each write, an extended attribute of the file has the batch's offset, size and first line's checksum. The next writer removes the whole batch if the file ends inside it and holds only changes from there.
`batch write --atomic` refuses the last write of such a file, also if it ends with a whole line.

**Rejected.** Removing the trailing lines with consecutive sequences can remove some that a cursor has passed. An offset in the cursor file is unknown to the other parts that share the output. White space as a mark makes a repeated change differ from its first delivery.

**Limit.** The attribute does not outlast a power loss, and some file systems have none. [Marks in the lines](power-loss-divides-write-in-feed-file.md) cover those cases.

**Cost.** Five system calls for each batch.

**Tests.** `TestFeedOutputRemovesOnlyTheUnfinishedBatchOfAKilledRun`, `TestAtomicBatchRefusesTheLastWriteOfAFullFeedFile`.
