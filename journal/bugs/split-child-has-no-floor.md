# One restored disk of five lost a write in the child of a split

Found by a model-run check of the core, on real processes behind proxies.

**Symptom.** The leader and one follower applied a split and stored a put in the child. The leader paused, and the follower rebooted from a copy made before the split's commit. The leader resumed, completed its majority with a third node, acknowledged the put and died. The rebooted node and the other two elected a leader of the child, and a get returned the old value.

**Cause.** Floors are computed for the ranges that the node or a witness has. No witness had the child yet, so only the parent got the unknown floor that [an absent voter](../../internal/replication/peer/README.md#evidence) requires. The split passed on the parent's confirmation, but not its floor.

**Fix.** A split passes an unknown floor to the child, durably and before the child's checkpoint. The parent keeps such a floor until it has applied the commands in its log. Until the disk is confirmed, the split holds the floors' mutex, so that no answer arrives while the child has neither a floor nor data.

The child needs no forced election. A later term of the child required a witness's vote, and that witness would have known the child. If the witness was rolled back too, every majority without the two includes the absent voter.

**The same elsewhere.** A replica that a vote request creates is covered by `isVoteWithheld`. One that a snapshot creates has it from a leader that has contacted this boot. A merge needs every replica.

**Cost.** For the seconds in which a parent has an unknown floor, a split needs one more checkpoint, and its child does not vote before a leader has reached it.

**Test.** `TestRollbackBeforeSplitLosesNoWriteOfChild`. It passes without the parent's longer floor, which only a split that is slower than the floors' maintenance needs.
