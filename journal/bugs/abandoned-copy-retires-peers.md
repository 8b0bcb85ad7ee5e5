# A copy from an abandoned move retired the nodes that had continued

**Found by** a model-run check of moves, on real processes.

**Symptom.** Copies of nodes 3 to 5 ran without a lease, and stopped. The old directories acknowledged a write, stored a token, and were moved again. The first copy of node 3 then started and retired nodes 4 and 5, so the write was unreachable.

**Cause.** That copy had recorded the boots of the abandoned copies, and such a record looks like proof of a rollback. Its own old directory had not run, so no claim stopped it.

**First fix.** A moved node that restarts without ever having had a lease, after the token has changed, compares its records of its peers with their boot objects. Only a boot that has served the owner stores one. If one has the recorded number and another ID, the node exits as a copy before it contacts anyone. It keeps its files, so for safety it is a node that is down.

**Rejected** by argument:
- Ignoring or erasing the records of a node without a lease. It votes and acknowledges entries, so its peers can have served, and its record can be the only proof of their rollback.
- Refusing every such restart after a new token. A node that crashed during a valid takeover looks the same.
- Comparing the peers' markers with their claims. A node that starts in a running cluster stores no claim, and a deleted `STALE_COPY` leaves the same names as an abandoned move.
- Taking any later boot object as proof. The copy's own next boot stores one too.

**Cost.** One listing for each peer, at such a restart only.

**What that missed.** No object has the recorded number if that run of the old directories ended before a new token, or if the copies started more often. The check also misses a copy that keeps running, or starts without the bucket. The bucket would need each node's whole boot history, and the copy would have to read it before every contact.

**Second fix.** Only a boot that has held a lease, or a witness that has, makes a record evidence for a retirement. A record is provisional while both have moved and neither has had a lease since. The witness saves that flag, sends it with the record, and stores no witness object for it.
A disk that lacks a provisional record exchanges no messages with the witness. If it is confirmed and has a lease, it tells the witness, which exits as a stale copy. Otherwise it is not confirmed while the witness runs, and retires only if its ranges work without it. That answers the first objection above: the record still keeps a rolled-back disk from serving.
The flags are new formats, so they start at finalization.

- Asking only whether the witness has had a lease fails: the abandoned copy gets one from the winning cluster's system leader.
- Letting the witness drop its record and rejoin fails too: both sides may have committed different entries in the same term.

**Accumulation of claims and markers** showed no harm. A versioned SeaweedFS bucket listed 2,500 claims completely in 0.1 s, and 1,205 new ones after those were deleted. Only a listing of their whole directory ended early, and claims and markers are listed by a longer prefix. They stay, since a copy of any age may need them.

**Tests.** `TestAbandonedCopyRetiresNoPeer`, `TestCopyThatMissedTakeoverRejoins`, `TestAbandonedCopyRetiresNoPeerWithoutBootObject`, `TestAbandonedCopyStopsAtServingPeer` and `TestRunningAbandonedCopyOnlyDelaysPeers`.
