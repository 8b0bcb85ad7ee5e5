# Range deletions failed for as long as a snapshot uploaded the backlog

**Found by** a model-run test of tiering, on real processes.

**How it showed.** With a backlog of 190 MiB and a healthy bucket at 6 MiB/s, `DELPREFIX` failed three times and succeeded after 32 s.

**Cause.** A range refuses range deletions until the writes before its barrier are uploaded, since the deletion would remove them.

**Fix.** A deletion that has waited for a second preempts the attempt. The coordinator uploads the backlog without a barrier, and takes a later instant. The third attempt is not preempted, so a stream of deletions cannot prevent snapshots and backups; it has only the writes of the previous upload's duration left.
Uploading before every attempt was rejected, since it adds a run to each range whether or not anything is deleted. Keeping the deleted tables for the capture would remove the wait, but needs a second view of the hot tier in every upload.

**Test.** `TestRangeDeletionPreemptsSlowUploadOfSnapshot`, `TestRangeDeletionsDoNotPreventSnapshot`.
One case of `TestOperationAndCrashAtEveryStepOfAnAttempt` required a deletion to wait 8 s for the first attempt. It now requires the later instant, and `TestRangeDeletionWaitsForShortUploadOfSnapshot` keeps the former check.

**Cost.** Such a snapshot takes up to two more holds and uploads. The deletion took 1.2 s. Under a steady stream of deletions and a bucket latency of 500 ms, a model-run check measured 33 s instead of 15 s for the creation, and the same slowest deletion of 4 s, which is the third attempt's upload.
