# A stale record confirmed an old disk after a change of voters

**Found by** a model-run check of restored disks, on real processes. The search for the same mistake found the last three cases.

**How it showed.** D stopped cleanly, was copied, and started in a bucket outage, where A and B confirmed it. While D was down again, F replaced B and crashed. A and D acknowledged a write.
D rebooted from the copy, the stop object confirmed it, and D and F served the old value. The same loss followed:
- if F replaced B before that start, since "all peers" are those that the disk names (simulated nodes);
- if a range moved onto D, and one of its voters had not seen the new boot (simulated nodes);
- if D was moved after a crash, and its old machine confirmed the old directory in an outage (real processes).

**Cause.** Both records stay valid after a confirmation by peers. That relied on a witness of the new boot in every majority, which was checked only for the voters at the start.

**Fix.** The node saves which records may be stale, and its last boot that each peer has recorded. A replica abstains while its applied members, or any later ones in its log, have a quorum without a witness.
It still acknowledges committed entries, so it catches up past such a configuration. A later boot that finds the stop object valid now stores a resume object too.

**Rejected on paper.**
- Relaying boots to new voters: F can be down from before the boot until the rollback.
- Confirming only toward the peers that the disk knows: two of three would wait after SIGTERM with a healthy bucket.
- Checking only the applied members: one append can hold both the change and a write.

**Cost.** Two of three wait in those schedules, until the third starts, an operator confirms the disk or, for a stop object, the bucket answers. The saved boot history has two new fields, which earlier releases ignore.

**Open, by reading.**
- With five replicas, a witness can be restored too. Two nodes that restart in one outage, and both return to their copies, have a majority with a voter that saw neither boot. Requiring another witness would stop four of five in an outage.
- A replica without data knows no members, so it votes. Its copy could vote again in that term.
- A node that an earlier release moved has no saved mark of it.

**Tests.** `TestStaleStopObjectLosesNoWrite`, `TestRecordOfFormerMachineLosesNoWrite`, `TestAbstentionEnds` and `TestMoveAfterCleanShutdownNeedsNoNewWitness` in internal/server/node.
