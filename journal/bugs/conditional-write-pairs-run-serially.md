# Pairs of a conditional write and a read ran one at a time

**Found by** a model-run comparison of pipelines on three local processes of releases 0.3 and 0.4.

**Symptom.** One pipeline with 1,000 pairs of `SET key value NX` and `GET key` took 3.6 s instead of 52 ms. So did `IFEQ`. The manual recommends that pair for locks.

**Cause.** A write waits until the sizes of all earlier replies are known. After a conditional write, only the `GET` itself told its size, so each pair waited for the previous one's replication.

**Fix.** If another write follows, the pipeline reads the key once more, concurrently with the conditional write, and reserves the larger of the stored and the written size.
Assuming the written size needs no read, but a `GET` after a failed condition on a large value would then always get `-UNAVAILABLE`.

**Test.** `TestWritesWaitOnlyForRepliesThatMayBeLarge`: "reads after conditions" and "large retained values".
