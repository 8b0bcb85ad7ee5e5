# A moved node contacted its peers without reading its claims or storing its marker

**Found by** a model-run check of moves, on real processes.

**Symptom.** First copies of nodes 3 to 5 ran while the bucket was down or took 2.5 s. Old directories then acknowledged a write, stopped cleanly, and were copied again. Those copies took over, and the first copy of node 3 retired two of them. The old directories no longer started.
The known issue `StaleCopyJoinsWithoutBucket`, in which stale copies returned an old value, shared the first cause.

**Causes.** A moved node gave up on the bucket after 2 s. And a takeover ignored the markers of a confirmed disk, although the record of a clean shutdown confirms it without asking any witness.

**Fix.** A moved node repeats its requests, with 15 s each, until they succeed, and probes its former address meanwhile. SIGTERM ends the wait. It starts without the bucket only if all other members run, and none has moved since its last lease: every majority of its old directory then has a running witness. So nodes can still move one at a time in an outage.
If a marker lacks a claim, the takeover waits until all nodes that share a range with that node have checked its disk.

**Wrong guesses.** That the marker was all that was missing: with only the wait, the script still failed, and a test that killed the old directories passed without any fix.
That the wait had no side effects: the first version ignored SIGTERM, and kept the connection of each probe open. The listener now closes one that nothing accepts for 30 s.

**Cost.** In an outage, a node that moves while another is down answers on no port, so `status` shows it as down. That narrows P5 and I5. Three tests started copies in an outage to get none of their markers, and now delete them.

**Remainder.** If the old directories run long enough to replace the token, no claim is current, and an abandoned copy still retires the nodes whose copies it ran with. It cannot tell that those never served, and its objection is the one that exposes a rollback. That showed on real processes too. [A later fix](abandoned-copy-retires-peers.md) covers it.

**Leads that did not show** on real processes, in one or two schedules each:
- A moved node stores no claim. Two copies acknowledged a write before the first new token, and other copies replaced them. Those retired, and served nothing.
- A follower votes before its claim is stored. With its claim delayed, both copies were stale. With its claim blocked, the pair acknowledged nothing. The leader needs a claim, which stops its own copy.

**Tests.** `TestStaleCopiesAwaitBucket`, `TestSecondCopiesKeepWriteOfOldDirectories`, `TestNodesMoveOneAtATimeInOutage`; `TestAbandonedCopyRetiresNoPeerWithoutBootObject`.
