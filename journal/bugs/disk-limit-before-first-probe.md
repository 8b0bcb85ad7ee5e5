# Writes got `ErrDiskLimit` before the first probe of a slow bucket had returned

**Found by** `TestLeadersStayWhileSimilarDisksWaitForUploads`, after an unrelated change had shifted its schedule. Of 40 other seeds, 6 failed at `f6a8410` and 12 afterwards.

**How it showed.** With a bucket latency of one second and uploads in progress, a few puts at the disk limit failed instead of waiting.

**Cause.** Only a node under disk pressure probes the bucket, and the bucket counted as down without a recent response. A node can go from no pressure to its limit before its first probe returns.

**Fix.** The timeout counts from the moment at which the probes begin. None of the 40 seeds then refuses a put.

**Not explained.** Two of those seeds fail the test's other check: a leader changes, and its upload is refused and repeated.

**Cost.** In an outage, a node that fills within a moment refuses writes up to three seconds later, still within the five of P5.

**Test.** `TestWritesFailOnlyOnceProbeIsOverdue` in internal/storage/diskbudget.
