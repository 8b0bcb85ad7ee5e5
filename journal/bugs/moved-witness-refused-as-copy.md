# The moved witness of a rollback exited as a copy

**Found by** a model-run check of [the fix for abandoned copies](abandoned-copy-retires-peers.md), which caused it, on real processes.

**Symptom.** Node 4 restarted and acknowledged a write with node 5, while the system range was down. Node 4 returned on a snapshot. Node 5 got a new address, ran alone, and then exited as a copy at every start. The range was down, and the error's advice to empty the directory lost the write.

**Cause.** The check took every replaced boot of a peer for an abandoned copy. A rollback replaces a boot too.

**Fix.** The check skips a peer that has no copy marker, since a copy stores one before it contacts anyone. The error says to keep the directory, and names the remedy for a rollback. The error of a displaced directory no longer advises emptying it either.

**Cost.** One more listing for each peer, at such a restart only. The check misses a peer's copy that stored no marker, such as one that ran an earlier release.

**Second fix.** The witness was still refused if the restored peer had ever moved. A record is now **settled**, and not checked, if the witness had it outside a move without a lease, or if a heartbeat of the recorded boot reported a lease.

**Why that is safe.** The check protects against records that only an abandoned copy has. The old directory has a record from before the move too, and the copy's first start presents it without a check.
A boot with a lease may have acknowledged writes, so whatever replaces it is a rollback, as for [provisional records](abandoned-copy-retires-peers.md). A new boot clears the flag, and a record of an earlier release lacks it.

If neither node had a lease, the inputs are those of an abandoned move, and the witness is refused as docs/copies.md describes. A write of that boot was then acknowledged by a third node, which is a witness too.
The flag and the heartbeat's field are optional, and release 0.4 ignores them.

**Rejected** by argument:
- Undoing the check. The old bug is worse: it retires the nodes that hold the writes, whereas this refusal changes no peer, and its remedy loses nothing.
- Counting only markers of this node's token sequence. Copies that start one by one, while old directories renew the token, have different ones.
- Skipping only the records from before the move. A moved node without a lease also acknowledges entries and witnesses boots.

**Tests.** `TestMovedWitnessOfRollbackRestarts` and `TestRefusedWitnessStartsWithoutBootObject`. The second now has the case without any lease, since its earlier one is no longer refused.
