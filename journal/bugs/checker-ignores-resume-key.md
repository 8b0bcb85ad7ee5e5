# The fault test took a short gRPC page for a complete scan

**Found by** `TestPromisesHoldUnderFaults`, on a machine with a load average above 100.

**How it showed.** One key of 6,136 was not linearizable: a read gave no value between two reads of the same value.
The read was the last key of a gRPC scan with a timeout of 50 ms. The scan returned its first key alone, after 26.6 ms, while the next range was being merged.

**Cause.** Since [a scan keeps its progress](scan-discards-progress.md), a page with entries ends after half of the call's time, with `resume_key` set.
The checker fetched one page and recorded every later key of the span as absent, although the API has always asked callers to follow `resume_key`.
The history does not hold `resume_key`, so this cause is inferred from the timing, and from the scan's six absent keys in a row.

**Fix.** The checker follows `resume_key`. It now also checks that the pages of one scan neither skip nor repeat a key.

**Cost.** None.

**Test.** `TestGRPCScanFollowsResumeKey` in internal/devtools/checker.
