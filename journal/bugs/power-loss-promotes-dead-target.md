# A power loss during a promotion leaves the range waiting for the dead target (open)

**Found** while explaining why a prototype failed `TestDeadSourceOrTargetBlocksNoRecoveryFromPowerLoss`. Release 0.5 has it too. That test's only get lands in the 200 ms before the new leader applies the joint configuration.

**Cause.** A log holds the promotion, so the new leader must commit it. Each rebooted incoming voter then forms a majority with the target, which has not seen its new boot, and abstains as in `MajorityWaitsForNewVoter`. No data is lost.

**Options, not tried.** Counting the outgoing voters as witnesses is unsafe once the range may have left the joint configuration. A voter could instead acknowledge only the entry that reverts the change.

**Test.** `TestKnownIssuePowerLossPromotesDeadTarget`.
