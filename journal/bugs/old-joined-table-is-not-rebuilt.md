# A table that an earlier release joined is not rebuilt after an expiry (fixed in part)

**Found by** a model-run check of tiering.

**How it shows.** `f6a8410` wrote one table for both sides of a merge, retention has removed older keys of one side, and the bucket loses the object. `gc run` reports it as lost, although the replicas have hot copies. Reads of its keys fail, and none is wrong.

**Cause.** The reference has only the lower side's oldest generation, which is below the other side's floor. `HasHotCopies` then refuses.

**Why the floor alone is not enough.** A rebuild could start from it. The hot tables between the two numbers are hidden either because they expired, or because that release gave a whole span one floor, which also hid copies of live tables.
The reference does not say which. Leaving them out can silently lose writes, and taking them can revive expired keys.
A rewrite in advance inherits the same number.

**Fix for a whole table.** A visible hot value whose key no other run has must be in the lost table. If there are as many as the table had entries, nothing of it is below the floor, and it is rebuilt from the floor on. That reads the other runs of its span once.

**Open.** The count proves nothing for a clipped table, one with tombstones, or one that shares a key with another run. Selecting by `NewestGeneration` instead of reading those runs was rejected: a key that a compaction dropped with its tombstone could make up for a hidden one.

**Bound.** Tables of this release record each side's generation. An old one is affected only while its hot copies last; after their eviction no table can be rebuilt.

**Tests.** `TestWholeOldJoinedTableIsRebuiltAfterExpiry` and `TestKnownIssueOldJoinedTableIsNotRebuiltAfterExpiry` in internal/tiering/retention.
