# The cursor of a piped `feed read` passed refused lines

**Found by** a model-run test.

**How it showed.** After 40 atomic writes of two keys of one group, `feed read | batch write --atomic` copied none and exited with 2, and the next run exited with 0. Span changes were passed in the same way, also without `--atomic`.

**Cause.** `batch write` emptied its pipe, which acknowledges the lines, once each had any result.

**Fix.** After a refusal in a feed's lines it leaves a byte in the pipe, and fails once `feed read` waits. Dividing a long run of one group was rejected: the feed does not mark where a write ends.

**Test.** `TestRefusedFeedLineIsNotAcknowledged`.

**Cost.** The pipeline fails in each run until the changes are read into a file.
