# A killed `feed read` divides an atomic write

**Found by** a model-run test.

**How it showed.** After SIGKILL of `feed read` on a full pipe, `batch write --atomic` had applied 1,024 rows of writes with three each, and exited with 0.

**Cause.** The end of the input ends the last atomic write.

**Fix.** `feed read` writes to a pipe in pieces of at most `PIPE_BUF`, which the pipe takes entirely or not at all. Only the last piece of a batch ends with a whole line. A kill inside a batch thus always leaves a truncated line, and `batch write --atomic` refuses the write next to it.

**Rejected.** Requiring the lock of `feed read`, or a mark on each line that another may continue: `cat FILE |` or a filter between the commands can end in the same way, and the last write would be refused. A mark would also stop `batch write` of 0.4.

**Test.** `TestKilledFeedReadDividesNoAtomicWrite`, which kills the real command. The earlier known-issue test only imitated its output.

**Cost.** A system call for each 4 KiB. A filter that drops the truncated line, or a file that is cut at the end of a line, still hides the kill; the next run repeats the whole write.
