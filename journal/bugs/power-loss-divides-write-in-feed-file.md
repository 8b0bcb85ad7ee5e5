# A power loss of `feed read >> FILE` left part of an atomic write in the file

**Found by** the author of the [fix for a kill](killed-feed-read-divides-write-in-file.md), as its limit.

**How it showed.** Without the extended attribute, the next run kept the first lines of a cut write, and `batch write --atomic` applied them by themselves.

**Cause.** Nothing in the file showed where a batch starts, and a cut at the end of a line looked like a whole file.

**Fix.** In a file, each JSON line but the last of a batch has a space before its brace. A run that finds a partial line also removes the marked lines before it, whichever part wrote them.
A kill, a full disk and a power loss end a file at a page or block, and so at a multiple of 512 bytes. Up to two further spaces keep each such offset inside an object, so a cut always leaves an invalid line, which `batch write --atomic` of 0.4 refuses too.
Marked lines without a partial line are never removed or refused, since `grep` or `head` leave such files, and a cursor has passed them. A batch after one starts with a space, which ends a later removal there.
Lines of 0.4 have no marks, so only their partial line is removed. The cursor is unchanged. The attribute remains for a cut at any other offset, as by `prlimit --fsize`.

**Rejected.** The file's length in the cursor: a part that restarts first cannot remove another part's lines, and appends after them. Refusing a file whose last line is marked breaks filtered files. Reading the rest of the write from the feed would deliver other parts' keys out of order.

**Cost.** A byte for each line, and a copy and two system calls for each batch. A repeated change can differ from its first delivery in white space, so `sort -u` can keep both. Pipes are unchanged.

**Tests.** `TestUnrecordedBatchIsRemovedAfterACutAtAnySector`, `TestRemovalOfABatchKeepsAllEarlierLines`, `TestAtomicBatchRefusesTheLastWriteOfAFullFeedFile`.

A second test cut the power of a real ext4 file system. In 25 of 25 runs the file ended with zero bytes up to the end of a block, which the next run kept as a foreign line, so that `batch write --atomic` refused the writes on both sides. Such an end now counts as a partial line. A line of only zero bytes is removed by itself, since a first repair that also took the marked lines before it deleted a synced batch whose last line a filter had removed (`TestZeroBytesOfPowerLossAreRemovedWithTheirBatch`).

It also deleted the last line of a synced batch from a cut file with `sed`. The next run then removed that whole batch, which its cursor had passed. Whole lines are now removed only if the file ends at a multiple of 512 bytes or with zero bytes (`TestEditOfCutFileRemovesNoEarlierBatch`). An edit still goes unnoticed in those two cases, so the manual says to edit a cut file only after the next run.
