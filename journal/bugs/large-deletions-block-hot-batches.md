# Two large `DEL`s in a bucket outage failed large batches of hot keys

Found by a model-run check of the batch fixes, before any release had it.

**Symptom.** At 256 MiB, two clients repeated a `DEL` of 10,000 cold keys with the bucket down. Up to half of the `BatchGet`s of 10,000 hot keys failed within 5 s.

**Cause.** The first `DEL` took the slow pool, and the second kept the fast one for its 10 s. Only reads can restart or end early.

**Fix.** A write never takes the fast pool. A queued command that keeps no values reserves 1 KiB for each key instead of 2 KiB, so more of them fit the immediate pool.

**Cost.** A `DEL` of hot keys that finds no room there waits behind cold batches and slow clients, and can be refused without effect.

**Test.** `TestWaitingDeletionsDoNotKeepHotBatchesQueued`.
