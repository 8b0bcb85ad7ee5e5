# A retry was expired by its own log entry

**Found by** the simulator, in seed 9353001496 of `df51687`, and diagnosed by a model-run check of the documented limits.

**How it showed.** After 12 s without a majority, a put that had taken effect ended as unknown, although the range still had its record.

**Cause.** The leader admitted the retry against the current deduplication horizon. The entry that carried it raised the horizon by the leader's clock, and apply then rejected the write.

**Fix.** An entry's horizon is at most the lowest stamp in it, for write batches and range deletions. Capping it by the first write alone would still expire an older retry in the same batch.

**Limit.** Another entry can still raise the horizon first, so a write that is in doubt for the whole window can end as unknown, as I10 says. The simulator's check was left as strict as it was.

**Cost.** One comparison for each write.

**Test.** `TestRetryIsNotExpiredByItsOwnEntry` in internal/replication/replica.
