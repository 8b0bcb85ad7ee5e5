# Old directories without a system majority served during a takeover (partly open)

Found by a model-run check of [the takeover](moved-cluster-serves-before-takeover.md).

**Symptom.** Five killed nodes were moved. Two old directories, a majority of a user range only, started 4 s after the moved ones and acknowledged 30 writes. The other three moved nodes took over, the last two were restarted, and the writes were gone.

**Cause.** Until the announcement, the bucket gives such nodes a lease. They store no token, so they cannot win.

**Fix, on one network.** The copies of those nodes [stay stopped](restarted-copy-forgets-original.md), so the range has no majority without the writes.

**Still open.** Moved nodes that cannot reach the old ones take over and lose those writes.

**Considered.** Delaying the first lease from the bucket only shifts the window: the old nodes may start first.
A claim in the bucket by each node that takes such a lease would close it. But one old node that had run alone would then block the move, and a running minority would have to claim too. It was not built.

**Tests.** `TestCopyThatFoundItsOriginalStaysStopped`; `TestKnownIssueOldMinorityServesBeforeAnnouncement` is expected to fail.
