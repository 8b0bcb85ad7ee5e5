# `status` gave the wrong health

Found by model-run checks of disks, of limits and of the documents.

**Symptom.** Health was `degraded` while one full and one down node refused every write, and while cold reads failed. It was `ok` with lost objects. With 9,600 boundaries of 4 KiB, a healthy node was shown as down.

**Cause.** A node that was down counted as having space. Health ignored whether keys needed the bucket. A node described all its ranges in one response, which exceeded the limit of 64 MiB.

**Fix.** Only live nodes count toward a writable majority. Health is `unavailable` if a leader whose object requests fail has evicted data, or if an object is lost. The survey reads descriptions in pages.

**Rejected.** Calling every bucket outage `unavailable` would be wrong while all keys have hot copies.

**Cost.** A bucket that refuses only uploads also counts, if data is evicted. `TestExplainNamesEachTier` expected `degraded` just after a failed cold read, and now expects `unavailable`.

**Tests.** `TestFullNodeBesideDownNodeMakesClusterUnavailable`, `TestBucketOutageMakesOnlyEvictedKeysUnavailable`, `TestStatusReadsLongBoundariesInPages`.
