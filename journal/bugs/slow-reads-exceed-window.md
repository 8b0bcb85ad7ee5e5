# Pipelined reads timed out on a slow bucket, and exceeded the memory limit in an outage

Found by a model-run check of the fixes of the RESP server, before any release had it.

**Symptom.** With a bucket latency of 300 ms, about 635 of 1,000 pipelined `GET`s of 300 KB failed, although each succeeded alone. With the bucket paused, 24 pipelines of 4,000 cold `GET`s took 538 MiB of a limit of 256 MiB.

**Cause.** A read left the window after 100 ms and counted as finished, which also grew the window. A whole batch was in flight within a second, and all its timeouts ran at once.

**Fix.** A RESP read has its own timeout, so it stays in the window until it ends. Once a read of a command is unavailable, its remaining reads are skipped, so that a long `MGET` takes one timeout.

**Rejected.** Letting reads leave the window only after 2.5 s without a slow success handled the slow bucket, but would still start every read in an outage.

**Cost.** Commands behind a window of unreadable keys started only after those had timed out, until [unreadable-keys-fill-the-window.md](unreadable-keys-fill-the-window.md).

**Tests.** `TestSlowReadsDoNotExceedTheWindow`, `TestUnavailableKeyEndsItsCommandButNotLaterOnes`.
