# Small snapshots into a slow bucket waited for each other (fixed in part)

**Found by** a model-run reading of [the overflow objects' limits](../overflow-objects.md#a-throttled-bucket), and measured in simulated time.

**How it showed.** One voter was down, another was full, and each request to the bucket took 3 s. The 18 ranges that needed a snapshot of 0.8 MB there waited for up to 120 s.

**Cause.** A node stored two such snapshots at a time, to bound the memory of large ones.

**Fix.** Six snapshots of one object run at once while the bucket works. The same case takes 46 s.

**What stays.** The stall still grows with the number of ranges, at a third of the rate. A sender has eight permits, so more would delay its other snapshots. Packing several ranges into one object would remove the growth, and is not built. No node can give its request precedence over those of other nodes at the bucket.

**Cost.** If the bucket fails just then, six of a sender's permits wait for it instead of two.

**Test.** `TestSmallSnapshotsOfManyRangesShareSlowBucket`.
