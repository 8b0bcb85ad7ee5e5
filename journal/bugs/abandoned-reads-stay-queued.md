# `MGET`s of clients that had left stayed queued without limit

Found by a model-run check of the batch fixes, before any release had it.

**Symptom.** Eight clients read cold keys from a throttled bucket, and reconnected after a timeout of 12 s. After 40 s none succeeded, and the node read on for 78 s after the last had left.

**Cause.** A read [waits for as long as the bucket serves others](batches-fill-throttled-bucket.md), but only writes ended with their connection.

**Fix.** The check for a client that has timed out also ends reads once their 10 s have passed, and keeps a wait for memory from being renewed.

**Rejected.** Checking reads from their start would fail a client that closes only its output and still reads.

**Cost.** Such a client's reads fail after 10 s, if it closed 500 ms or more after its last command. The check exists only on Linux.

**Tests.** `TestLongReadEndsWhenItsClientTimesOut`, `TestAbandonedMultiGetStopsQueuing`.
