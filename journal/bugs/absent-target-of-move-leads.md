# A restored voter got a known floor although the absent target of a move led the range

**Found by** a model's reading of the floors, and shown in simulated time and on real processes behind proxies, with `6dae8d5`.

**How it showed.** Leader R moved its own replica to D. A and B stored the joint configuration but not its commit, and R's disk was copied. R handed over to D, acknowledged a put and rebooted from the copy while D was paused.
A and B answered with D as a learner. D resumed, committed the put with A and R's earlier boot, and crashed. R elected B in the old configuration, and a get returned the old value.

Two variants lost the write in simulated time:

- A knew the commit, so D was an incoming voter in its answer.
- An absent leader reduced four voters to three. Placement never selects four, so the test calls `range.change_replicas` itself.

**Cause.** `mayCountEarlierBoot` ignored learners, a side without the restarted node, and a side with an even voter count. Each exception assumed that the commit and the later election count the same configuration. A replica counts the one that it has applied.

**Fix.** A member's floor is known only with the answers of all other members that may lead. Those are the voters of both sides, and the learners if an answer's log holds a joint configuration beyond the newest applied one.
A learner leads only after that entry's commit, so a witness has the entry. A learner's log is no part of the floor, since it may never be a candidate.

**Rejected.** Always requiring the learners: after a power loss, a dead learner would keep all three voters without a leader. `TestDeadLearnerBlocksNoRecoveryFromPowerLoss` covers that.

**Wrong guess.** A copy that had the commit of the joint configuration lost nothing, because R's pre-vote response passed that commit to B.

**Cost.** From the entry of a joint configuration until its end, the reboot of a member takes 2 s longer and causes one more election if a source or target is absent. If a second voter has lost power too, the range waits for that node or for `node confirm-disk`.
The answer has a new CBOR field, which earlier releases ignore. They do not send it, so the first case remains until the witnesses are upgraded.

**Later.** A learner that no answer names was still not awaited: see [unapplied-move-hides-leader.md](unapplied-move-hides-leader.md).

**Rerun.** On real processes, the put was acknowledged in five runs of each build, since the handover selects D at random. It was lost in all five before the fix, and in none after it.

**Tests.** `TestRollbackOfOutgoingLeaderLosesNoWrite` and `TestRollbackDuringChangeFromFourVotersLosesNoWrite` in internal/server/node fail without the fix. `TestFloorDuringMoveNeedsEveryPossibleLeader` in internal/replication/multiraft states the rule, and `TestRebootOfIncomingVoterBlocksNoReplacementOfDeadVoter` in internal/server/node checks that a repair ends.
