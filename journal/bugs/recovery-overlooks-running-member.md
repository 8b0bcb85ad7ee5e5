# `recover range` overlooked a running member, which then deleted the last copy

Found by a model-run test on real processes.

**Symptom.** Node 4 joined and took over node 3's replicas after the newest point. Nodes 1 and 2 were lost, and the command, which knew only nodes 1 to 3, rebuilt everything from node 3. Node 4 then retired and deleted its files, without an export.

**Cause.** The survey learned of members only from the nodes that answered and from the point. A node whose ID the rebuilt state lacks took itself for repaired.

**Fix.** Three layers. The [state record](revoked-token-returns-after-recovery.md) has each member's address, so the command finds the node and rebuilds from it. If the bucket has records of a still later node, as under a leader of 0.4, the command refuses. A node that a rebuilt system range has removed without naming it exports its replicas, and reports `writes_lost`.

**Rejected.** Counting an unknown node as lost would remove it without its having been asked.

**Cost.** One listing per survey. A node that was replaced while it was down, and returns after a rebuild, exports too: the state does not record which IDs a rebuild has skipped.

**Tests.** `TestRecoveryFindsMemberThatOnlyTheBucketKnows`, `TestOverlookedMemberStopsRecoveryOrExportsItsWrites`.
