# A stall of one second failed most of a `Writer`'s backlog (fixed)

**Found by** a model-run test on a link of 20 Mbit/s. Throughput returned at once, but 30 s later 83,000 writes that had never been sent failed.

**Cause.** While no connection accepts requests, each queued write enters a backoff. That marked it as a retry, whose timeout is never renewed.

**Fix.** A `Writer`'s write that was never sent loses that mark when a connection accepts it again.

**Test.** `TestBacklogOutlastsStallOfSlowLink`.
