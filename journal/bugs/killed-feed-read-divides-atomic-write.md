# A killed `feed read` divides an atomic write (open)

**Found by** a model-run test.

**How it showed.** After SIGKILL of `feed read` on a full pipe, `batch write --atomic` had applied 1,024 rows of writes with three each, and exited with 0.

**Cause.** The end of the input ends the last atomic write.

**No fix yet.** Requiring the lock of `feed read` was rejected: `cat FILE |` and a filter between the commands end in the same way, and their last write would be refused. A fix needs write boundaries in the output.

**Test.** `TestKnownIssueKilledFeedReadDividesAtomicWrite`.

**Cost.** The target has part of one write until the next run, since the cursor has not passed it.
