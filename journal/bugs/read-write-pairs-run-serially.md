# Pipelined pairs of `GET` and `SET` on distinct keys ran one after another

Found by a model-run check of the fixes of the RESP server, before any release had it.

**Symptom.** 1,000 pairs with values of 1,025 bytes took 24 s instead of 0.4 s, with 5 ms between nodes. At a graceful stop about 580 of the writes were refused.

**Cause.** A value above 1 KiB can be dropped and read again until it is delivered, so the next step of its key waited for that. Delivery is in order, so each `SET` waited for the previous one.

**Fix.** A value whose key has a later step is pinned in a separate budget, for which nothing waits. It is never dropped, so the later step starts at once. While that budget is full, values are pinned as earlier ones are delivered.

**Rejected.** Pinning within the response budget lets an earlier command wait for memory that only its own delivery releases, and lets a slow write block other connections' reads.

**Cost.** Up to 1/32 of the memory limit, at most 32 MiB. If other connections hold all of it, such pairs still run one after another.

**Tests.** `TestWritesAfterLargeReadsOfDistinctKeysRunConcurrently`, `TestPinnedValuesAreBoundedAndNeverDropped`.
