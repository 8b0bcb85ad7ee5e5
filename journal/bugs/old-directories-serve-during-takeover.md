# Old directories without the bucket served during a takeover, and lost their writes

Found by a model-run check of [the takeover](moved-cluster-serves-before-takeover.md).

**Symptom.** The old directories of a moved cluster started during its 30 s, with their bucket down. They acknowledged writes, the moved cluster took over, and they exited.

**Cause.** A moved node asked for its original only once, at its first start. After that only the bucket connected the two.

**Fix.** Until its first lease, a moved node asks its former address twice a second, also after a restart, and exits if its original runs there.
An original without the bucket needs 2 s for its first lease. If a majority of the system range runs, the moved nodes that remain have none.

**Rejected.** Only delaying the takeover: it would go ahead as soon as the original paused, and discard its writes.

**No fix for the rest.** Execution A: all nodes restart during an outage, and no copy exists. Execution B: the same, but a moved cluster that sends them nothing reaches the bucket.
The old nodes see the same events. In A they must serve (writes continue in an outage), and in B their writes are lost unless they refuse. The moved cluster cannot wait for them, since a move must work when the old machines are gone.
This covers old directories on another network, and those that start after the takeover or stop before a moved node starts.

**Narrowed later.** Whoever reaches the bucket before the takeover ends now stores a claim that blocks it: [the old node](short-run-leaves-no-claim.md) once its outage ends, or [the copy that finds it](takeover-ends-without-stale-copies.md).
If neither does, a finder's `STALE_COPY` is the only evidence, and the other copies can take over without that node. They could notice it only by waiting for every node, but a move must work with a node lost.

**Export.** A node records that its last lease rested on an outage, and then exports its hot data when it learns that it was replaced. An unconditional export was rejected: each old directory or removed node would report a loss and fill its disk.

**Cost.** Two calls a second for each moved node during the takeover. A copy with its own bucket now exits if it reaches an original that starts in those 30 s.
Two tests started an original then: one now isolates the copy, to keep testing the token, and the other waits for the takeover.

**Tests.** `TestOldDirectoriesWithoutBucketStopTakeover`; `TestFaultModelLimitOldDirectoriesServeWithoutBucket`.

**Independent check.** The argument holds. A wait for the bucket, as [moved nodes have](moved-node-starts-without-bucket.md), would have to apply to every restart of all nodes, since an old directory has not changed and cannot know of its copy. That gives up P5 for plain restarts.
