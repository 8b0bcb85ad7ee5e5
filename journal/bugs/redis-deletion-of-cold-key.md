# Redis `DEL` of a cold key fails during a bucket outage

Found by a model-run check of client histories. Open.

**Symptom.** With the bucket down, `DEL` of an evicted key fails without effect. Deletes of the other interfaces succeed.

**Cause.** `DEL` and `UNLINK` reply with the number of keys that existed, so each is a conditional write that reads its key.

**Why it has no fix.** Take two clusters whose evicted tables have the same bounds and sizes, where only the first holds key `k`. A node's disk is limited and the cold keys are not, so for enough keys there are two such key sets with the same local state, whatever summary it keeps. With the bucket down, `DEL k` is the same execution in both. A tiered key must read as a hot one would, so the reply must be 1 in the first and 0 in the second. Any integer is wrong in one of them, and the protocol has no success without an integer. That leaves an error, or a wait for the bucket.

**Rejected.** Counting by the tables' filters: they have false positives and include tombstones. Always replying 1 breaks callers that claim an item by deleting it. Deleting and replying with an error acknowledges nothing, and turns a refusal without effect into an unknown outcome.

**What works.** `DELRANGE` from the key to the key plus a zero byte has no count and needs no bucket, up to the limit on range deletions.

**Test.** `TestKnownIssueRedisDeletionOfColdKeyNeedsBucket` is expected to fail.
