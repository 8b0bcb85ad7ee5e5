# A witness with a damaged table hid an acknowledged write from the floor

**Found by** a model-run check of the floors, on real processes.

**How it showed.** Three of five replicas acknowledged a write. One rebooted on a copy from just before it, one lost the end of its table files, and the third stayed away.
A read gave the old value, also after the third had returned, and health was `ok`. Three replicas lost the write in the same way.

**Cause.** A damaged replica never campaigned, so its uncommitted tail would have been a floor that no candidate reaches. It gave its commit index instead, and still counted as a full witness.
A follower's commit index is behind the last acknowledged write.

**Fix.** It gives the end of its log, like any follower. If the range has had no leader for 1.5 s and that log has uncommitted entries, the replica campaigns, since its log is intact.
It steps down once the live members have committed the log, or 1.7 s after the campaign, and sends no snapshot. A healthy replica then reaches its floor, leads and repairs it.

**Rejected.** Not counting the shortened answer towards a sufficient set. That leaves the loss with three replicas, and makes four of five wait for the fifth.

**Cost.** Such a range elects two leaders in turn, and serves about 2 s later. Reads of the damaged tables fail during the first term. No format changes.

**Tests.** `TestDamagedWitnessKeepsAcknowledgedWrite` and `TestDamagedReplicaWithLongestLogBlocksNoElection` in internal/server/node.
