# Old directories without a system majority served during a takeover (partly open)

Found by a model-run check of [the takeover](moved-cluster-serves-before-takeover.md).

**Symptom.** Five killed nodes were moved. Two old directories, a majority of a user range only, started 4 s after the moved ones and acknowledged 30 writes. The other three moved nodes took over, the last two were restarted, and the writes were gone.

**Cause.** Until the announcement, the bucket gives such nodes a lease. They store no token, so they cannot win.

**Fix, on one network.** A moved node that finds its original tells the other moved nodes, and all that have had no lease [stay stopped](restarted-copy-forgets-original.md). The old directories remain the owner.

**Failed attempt.** Stopping only the copies of the running nodes kept the range from serving old values. But the others took over and recorded those copies' boots, so new copies of the two directories retired.

With the broadcast alone, the leader once stored its token meanwhile, and both clusters stopped. So the finder first has the leader restart its wait.

**Cost.** One old directory that starts during the takeover cancels the whole move.

**Still open.** Moved nodes that cannot reach the old ones take over and lose those writes.

**Considered.** Delaying the first lease from the bucket only shifts the window: the old nodes may start first.
A claim in the bucket by each node that takes such a lease would close it. But one old node that had run alone would then block the move, and a running minority would have to claim too. It was not built.

**Tests.** `TestOneRunningOriginalStopsAllMovedNodes`, `TestOriginalThatStartsAtEndOfTakeoverLeavesOneWinner`; `TestKnownIssueOldMinorityServesBeforeAnnouncement` is expected to fail.
