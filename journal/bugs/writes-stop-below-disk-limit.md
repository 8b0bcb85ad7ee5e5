# In a bucket outage, writes stop below the disk limit (open)

**Found by** a model-run comparison of the documents.

**How it shows.** The README promises writes until the nodes reach `disk_limit`. They stop once the backlog, the checkpoints, the ballast and both caches, counted as full, take 76% of it.
With empty caches, a model-run check saw writes stop with the files at about 65% of the limit.

**Cause.** The rest is for the WAL, for the table and the moved record that each admitted write can still become, and for the entries that end the outage.

**Tried.** With the retained and peak levels at 100%, the files exceeded the limit in two of six simulated tests of it. With 84% and 92% those six passed, but that only moves the threshold,
and leaves no reserve above a snapshot (the peak level plus 8%). Neither was kept.

**Why some reserve is necessary.** Suppose that a node accepts writes until its backlog and logs take exactly the limit. Their space is freed only after an upload has committed, which needs new entries in the WAL of a majority.
The node must then either exceed its limit (I12), or never resume (P5).

**What that does not show.** It does not show that the reserve must be 24%, nor that the files cannot reach the limit: dropping the caches and shrinking the ballast free space without an upload, so they could be that reserve.
A fix that comes much closer to the limit is therefore not ruled out. The bug is open because the attempts above failed.

**What could still be gained.** The caches could give their share, up to 30% of the limit, to the backlog. Cold reads in an outage depend on exactly those caches.

**Test.** `TestKnownIssueWritesStopBelowDiskLimit` in internal/server/node.
