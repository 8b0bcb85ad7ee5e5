# The moved witness of a rollback exited as a copy (partly open)

**Found by** a model-run check of [the fix for abandoned copies](abandoned-copy-retires-peers.md), which caused it, on real processes.

**Symptom.** Node 4 restarted and acknowledged a write with node 5, while the system range was down. Node 4 returned on a snapshot. Node 5 got a new address, ran alone, and then exited as a copy at every start. The range was down, and the error's advice to empty the directory lost the write.

**Cause.** The check took every replaced boot of a peer for an abandoned copy. A rollback replaces a boot too.

**Fix.** The check skips a peer that has no copy marker, since a copy stores one before it contacts anyone. The error says to keep the directory, and names the remedy for a rollback. The error of a displaced directory no longer advises emptying it either.

**Cost.** One more listing for each peer, at such a restart only. The check misses a peer's copy that stored no marker, such as one that ran an earlier release.

**Open.** If the restored peer has ever moved, the witness is still refused until the boot object is deleted.

**Rejected** by argument:
- Undoing the check. The old bug is worse: it retires the nodes that hold the writes, whereas this refusal changes no peer, and its remedy loses nothing.
- Counting only markers of this node's token sequence. Copies that start one by one, while old directories renew the token, have different ones.
- Skipping records from before the move. It changes a format, and a moved node without a lease also acknowledges entries and witnesses boots.

**Tests.** `TestMovedWitnessOfRollbackRestarts` and `TestRefusedWitnessStartsWithoutBootObject`. `TestKnownIssueWitnessOfMovedPeerIsRefused` is expected to fail.
