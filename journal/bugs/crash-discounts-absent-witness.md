# After a crash, a node discounted an absent witness

**Found by** a model-run check of [the fix for two stop objects](two-stop-objects-confirm-copies.md).

**How it showed.** In a bucket outage with one of five voters down, another restarted cleanly. A third failed, and the restarted one crashed and returned. The three that had been serving accepted no write.

**Cause.** That a peer had recorded this boot without a stop object of its own was known only in memory.

**Fix.** The saved record of each peer has the last boot for which that held. The peer counts if that boot is not before `AfterStop`, the first one that the node's stop object lacks.

**Why it is safe.** The evidence is the same heartbeat as before. It says that the peer has durably recorded boot N, and that no stop object confirms a copy of the peer without that record. Both stay true, since a later stop object follows the record.
Any boot from `AfterStop` on rejects this node's copy. A start without a matching machine record raises `AfterStop` to its own number, which voids all saved numbers. A number that is lost, as in a downgrade, only causes the earlier wait.

**Rejected.** Counting every peer at the start, which loses a write to two copies.

**Cost.** An optional field of the saved boot history, which release 0.4 ignores.

**Tests.** `TestAbsentWitnessCountsAfterCrash`, and `TestTwoStopObjectsLoseNoWriteAfterCrash` for the numbers that must not count, in internal/server/node.
