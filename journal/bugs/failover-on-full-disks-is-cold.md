# A failover on full disks sent the working set to the bucket

**Found by** a model-run test, on real processes.

**How it showed.** On disks at their eviction threshold, a new leader had 436 to 1,524 block misses in its first 5 s, where the old one had none. With a throttled bucket, p99 rose above 1 s.

**Cause.** Followers evict at an eighth of the leader's age. Warming copied only blocks that the leader had hit in its block cache, which reads of its hot tables never reach.

**Fix.** The leader also announces the keys that it reads repeatedly from hot tables. A follower that has evicted one fetches its cold block into the block cache. If no follower needed any, the leader records keys only in every eighth round.

**Rejected.** Letting followers keep the tables that the leader reads. One popular key would keep all newer tables (I2), and undo the gain in [eviction.md](../eviction.md).

**Test.** `TestFollowersCacheEvictedKeysThatLeaderReadsHot`.

**Cost.** At most 64 GETs a second on each node. Scans of hot tables are not announced.
