# `feed read --follow | batch write` applied nothing, and Ctrl-C lost the changes

**Found by** a model-run test that repeated other systems' public bug reports.

**How it showed.** None of 5,000 puts reached the target in 20 s, and none after SIGINT and a rerun. With the target down, a rerun also printed nothing.

**Cause.** `batch write` sent lines only when a batch was full or its input ended. `feed read` stored its cursor once the pipe had accepted the lines.

**Fix.** The batch commands send their lines once the input has been idle for 50 ms. On Linux the pipe itself is the acknowledgement: `feed read` stores its cursor only while the pipe is empty, and `batch write` peeks at the last byte with `tee(2)` and takes it only after it has processed all lines.
That also covers SIGKILL and a failing target, which sending the lines at a signal would not.

**What cannot be fixed.** Any other reader takes lines before it processes them, and a pipe has no return channel: a reader that has processed a line and one that crashed after reading it look the same. The cursor still never passes lines that remain in the pipe. feed.md says so.

**A wrong first version** let idle input end an atomic write after any line of `feed read`. A model-run check paused `feed read` inside a batch, and 14 of 15,000 writes were divided. `feed read` now holds a lock on the pipe while it waits, and only that ends the write. A mark in the output was rejected, since it changes what other readers get.

**Test.** `TestPipeIsEmptyOnlyOnceBatchWriteHasAppliedItsLines`, `TestOnlyWaitingFeedReadEndsAtomicWrite`.

**Cost.** Once a second and at its end, `feed read` waits until a pipe's reader has caught up. A parent that reads the pipe only after the command's exit now waits for ever, as it did with over 64 KiB of output.
