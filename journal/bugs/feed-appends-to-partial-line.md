# After a kill, `feed read >> FILE` appended to a partial line

**Found by** a model-run test that repeated other systems' public bug reports.

**How it showed.** 24 of 30 kills left half a line. The rerun's first change continued it, so up to 21 changes were on no valid line.

**Cause.** The output buffer was flushed at 256 KiB, inside a line.

**Fix.** Each batch is one write of whole lines. A kill or a full disk can still cut that, so before each write the command locks the file and removes a partial change at its end, which no cursor has passed. The lock lets several parts share a file; a first version used `flock(2)` without a timeout, and hung under `flock FILE tierkv ...`. Other text, and a complete JSON line, get a newline instead.
Only adding a newline was rejected: strict parsers stop at the partial line, and without `--json` it looks like a change with a shorter value.

**Test.** `TestFeedOutputNeverContinuesPartialLine`, `TestFeedOutputWritesUnderItsCallersLocks`.

**Cost.** Four system calls for each batch. If the file cannot be opened for reading, a run starts with a newline.
