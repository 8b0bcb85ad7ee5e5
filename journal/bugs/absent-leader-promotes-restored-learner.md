# A restored learner got a known floor although an absent leader had promoted it

**Found by** a model-run check of the floors, on real processes behind proxies. The release `f6a8410` has it too.

**How it showed.** Leader E moved a replica from B to D, and A stayed. Only E and D applied the joint configuration, and D stored its end and a put. E paused, and D rebooted from an earlier copy. A and B answered with D as a learner. E resumed, left the joint configuration with A, counted the acknowledgement of D's earlier boot for the put, and crashed. D voted, and a get returned the old value.

**Cause.** `mayCountEarlierBoot` held only for a voter, so two answers of three gave a learner a known floor.

**Fix.** It also holds for a learner, at any voter count, since the size of the next voter set is unknown. With a voter absent, the learner's floor is unknown until the voters have held an election.

A node that is no member in any answer needs no such rule. The earlier boot can have a write that the old voters lack only if it stored the end of the joint configuration. A majority of the old voters then had the joint entry, and with it the commit of the learner's entry.

**Cost.** While a voter is absent, the reboot of a learner takes 2 s longer and causes one more election in its range. That election needs no learner's vote, so a repair continues. None in format.

**Not examined.** With four voters, an absent leader may likewise have applied a change to three, for which the exception for an even voter count does not hold. That was [shown and fixed later](absent-target-of-move-leads.md).

**Tests.** `TestFloorOfLearnerAllowsForPromotionByAbsentVoter` in internal/replication/multiraft fails without the fix. `TestRebootOfLearnerBlocksNoReplacementOfDeadVoter` in internal/server/node checks that the replacement of a dead voter ends, with three and five replicas.
