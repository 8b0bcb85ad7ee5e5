# A recent power loss kept a split's child of five voters without a leader

**Found by** the simulator, in seed 770003797 of `c9d4210`.

**How it showed.** A node lost power, was confirmed by all four peers, crashed again and missed a split. Two other nodes then stopped.
The child elected no leader, and puts ended with "wrong range" or "not leader". Nothing was lost. The node's full disk only made it miss the split.

**Cause.** [The survey](old-power-loss-blocks-child.md) had not run yet, so the child counted as an erased replica. All four voters had answered, which used to give it a floor.
Since [the order of answers counts](answer-predates-second-rollback.md), it got the unknown floor: no answer from before the split is complete for the child, and none was known to follow the others.
Two voters could not answer again, and the survey cannot succeed while the child has no leader.

**Fix.** Until the survey succeeds, the node keeps the answers, and requests those of each local range with five or more voters again as soon as all its voters have answered. A restart repeats that. The floor's rule is unchanged.

**Rejected.** Counting discarded answers as ordered, which loses the write of two rollbacks again. An earlier survey, which fails while any range elects a leader.
Proving from the parent's floor that the child is new: a snapshot can narrow the parent before the first vote request.

**What remains.** The child still waits if a voter is away from the node's latest start on, or fails within about 200 ms of it, and no survey has succeeded since the power loss (`TestKnownIssueRestartBeforeSurveyBlocksChild`).
A restart would need the order of the answers on disk, which is a change of format.

**Cost.** With five replicas, up to one more call to each voter after a power loss, and two after a restart before the survey. The answers stay in memory until then.

**Test.** `TestRecentPowerLossBlocksNoChildOfFiveVoters` in internal/server/node. The further calls change the seed's schedule, so its success proves nothing.
