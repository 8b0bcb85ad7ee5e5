# A cancelled write reported "no result before the deadline"

**Found by** a model-run check.

**How it showed.** A put whose context was cancelled returned that message, even without any deadline. Its status was right.

**Cause.** A context's timeout and its cancellation both reached the router as `Cancel`, which had one message.

**Fix.** Single requests and batches pass a cancellation on as `InterruptOperation`, whose message is "cancelled without a result". Statuses are unchanged.

**Test.** `TestErrorsTellWhetherAWriteHadEffect` in client.
