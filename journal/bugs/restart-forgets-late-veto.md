# The restart after a late veto evicted the last hot copy

Found by a model-run check of [the handling of late vetoes](compaction-ignores-slow-veto.md).

**Symptom.** An upload went to a copy of the bucket while the original took 3 s for each request. The uploader was restarted with the right bucket, as `status` said. Its check of the object timed out, it evicted the data, and 30 of 30 keys were unreadable.

**Cause.** Only the process that had seen the conflict required a successful check. One that restarted on the copy also found the object there before it had compared the buckets.

**Fix.** An eviction by `hot_retention` always needs a check that found the object, and waits for the process's first comparison of the buckets. Checks are also sent while other requests fail.

**Wrong guess.** I first required this of all evictions. `range tier --evict` then never ended on a slow bucket, so it keeps its old rule.

**Cost.** While the bucket fails or needs more than 1 s for a HEAD, expired data stays until the disk fills, and a node repeats up to 16 HEADs every 5 s.

**Test.** `TestLateVetoKeepsHotCopyAcrossRestarts`.
