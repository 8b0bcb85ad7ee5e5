# Followers evicted unchecked while their leader was stalled

**Found by** a model-run reading of the [shared check](../eviction-checks.md), and reproduced in simulated time. Release 0.4 checked nothing under disk pressure, so it lost the same data.

**How it showed.** A table was corrupt in the bucket, and the leader paused during its read. The followers' urgent evictions dropped their copies after 1 s, and the keys were unreadable without the leader's disk.

**Cause.** A request to a stalled node counted as a check in progress for 10 s, and an urgent eviction does not wait for one.

**Fix.** Once the reading node is suspected, a replica reads its own tables, and gives that read its own second.

**What stays.** An urgent eviction still proceeds after 1 s if a live leader, or the bucket, is slow. Waiting longer would stop writes in every overload.

**Cost.** An urgent eviction can wait 2 s instead of 1 s when a shared check fails.

**Test.** `TestFollowersReadForThemselvesIfLeaderStallsInUrgentCheck`.
