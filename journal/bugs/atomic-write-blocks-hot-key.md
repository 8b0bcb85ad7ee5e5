# An atomic write that waited for the bucket blocked its hot keys (fixed)

**Found by** a model-run test in a bucket outage. A report had a condition on a cold history key and on a hot state key; other puts of the state key waited for seconds, or failed.

**Cause.** The write kept all its latches until its last lookup ended.

**Fix.** While a write may wait for the bucket, a latch that is evaluated, or whose lookup is queued, yields to any other write of its key (`replica/latch_group.go`).
After its last lookup, the write retakes those keys and evaluates them again. It keeps them the second time, so it cannot starve. If another write holds one, it releases all and waits, so it cannot deadlock.

**Rejected.**
- Warming the cache without latches, and then latching. Large values do not stay cached.
- Starting again after any yield. Two writes that share a hot key could take it from each other without end.

**What remains.** A queued cold key can yield to a write that then does not read it. Its second lookup waits for the bucket, and so do the other retaken keys.

**After.** The p99 of the hot key's puts during the outage is 6 to 9 ms, without an error.

**Tests.** `TestColdAtomicWriteBlocksNoHotKey`, `TestAtomicWriteEvaluatesYieldedKeyAgain` and `TestCompetingColdAtomicWritesLoseNoIncrement`. The simulator finds a yielded key that is not retaken after 213 seeds.
