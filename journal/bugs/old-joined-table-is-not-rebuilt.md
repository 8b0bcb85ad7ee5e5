# A table that an earlier release joined is not rebuilt after an expiry (open)

**Found by** a model-run check of tiering.

**How it shows.** `f6a8410` wrote one table for both sides of a merge, retention has removed older keys of one side, and the bucket loses the object. `gc run` reports it as lost, although the replicas have hot copies. Reads of its keys fail, and none is wrong.

**Cause.** The reference has only the lower side's oldest generation, which is below the other side's floor. `HasHotCopies` then refuses.

**Considered.** Rebuilding from the floor on. The hot tables between the two numbers are hidden either because they expired, or because that release gave a whole span one floor, which also hid copies of live tables.
The reference does not say which. Leaving them out can silently lose writes, and taking them can revive expired keys.
The table's entry count proves nothing for a clipped reference, or once a newer write is hot. A rewrite in advance inherits the same number.

**Bound.** Tables of this release record each side's generation. An old one is affected only while its hot copies last; after their eviction no table can be rebuilt.

**Test.** `TestKnownIssueOldJoinedTableIsNotRebuiltAfterExpiry` in internal/tiering/retention.
