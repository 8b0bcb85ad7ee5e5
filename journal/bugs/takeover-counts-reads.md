# A takeover on a slow bucket took minutes

Found by a model-run check of [the takeover](moved-cluster-serves-before-takeover.md).

**Symptom.** After a restart of all nodes with new host names, the first write took 219 s at 1 s for each request. During an outage none succeeded.

**Cause.** The wait counted 61 reads of three requests each, not 30 s.

**Fix.** A read counts for the time that it took: at most 2 s before the announcement, since a slow bucket delays a running owner too, and 6 s after it. The same restart takes 47 s.

**Kept**, after [a failed attempt](new-host-names-count-as-copy.md). New host names still count as a move, which waits for the bucket. Re-created containers look like disk snapshots on new machines that took over the addresses:
paths and addresses are equal, and a block-level copy keeps inode numbers too. In the second case the old directories exist, can win the takeover, and would discard what the new ones had acknowledged.
Likewise, nodes that stayed wait if only the system range's majority has moved, since their ranges may commit on moved replicas.

**Cost.** On a slow bucket, an unmoved cluster takes over after as few as 4 unchanged reads instead of 13.

**Tests.** `TestTakeoverCountsTimeOfSlowRequests`, `TestMovedClusterTakesOwnership`.
