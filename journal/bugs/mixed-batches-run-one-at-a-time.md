# Large batches with a few cold keys ran one at a time and failed

Found by a model-run check of the batch fixes, before any release had it.

**Symptom.** At 256 MiB, 24 callers read 10,000 keys of 100 bytes each, 40 of them cold. Half of the `BatchGet`s lost their cold keys on a healthy bucket.

**Cause.** A batch kept 2 KiB for each key while a few reads waited, so one filled the slow pool. All others discarded their results and queued there.

**Fix.** After its first attempts, a waiting batch keeps 640 bytes and the known size for each key, and moves to the immediate pool if that has room. One that restarts queues for that size.

**Result.** No error, and 415 batches in 40 s at a peak of 222 MiB. The last release had 430 at 238 MiB.

**Cost.** If values grow before a restart, the batch exceeds its reservation by up to 1 KiB for each. Batches of values near 1 KiB still wait one at a time at 256 MiB.

**Tests.** `TestLargeBatchesWithFewColdKeysWaitConcurrently`, `TestKeyMemorySizeCoversAStep`.
