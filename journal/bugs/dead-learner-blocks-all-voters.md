# All voters returned from a power loss and waited for a dead learner

**Found by** a model-run check of the floors, on real processes behind proxies. It was a regression of [an earlier fix](absent-target-of-move-leads.md).

**How it showed.** All nodes lost power while the voters held the uncommitted entry of a joint configuration. The target did not return, and the range had no leader until `node confirm-disk`.

**Cause.** Each voter's floor needed the answer of a learner that might lead, so all were unknown.

**Fix.** An answer has the replica's last vote. A learner holds a forgotten acknowledgement only if it was elected before the reboot, and so by a witness before its answer. To commit later, it needs a witness that is not beyond that term.
If the votes exclude that, the floor is known without the learner. Its term is still raised, since the learner may be a candidate with a forgotten vote.

**Rejected.** Comparing the witnesses' terms with that of the entry: the first voter that raises its term would make the other floors unknown.

**Cost.** A new CBOR field, which earlier releases ignore; without it, the learner is awaited. It is also awaited if a voter has voted for it, or if one voter's term is behind another's last vote or term at its start.

**Open.** A later model-run check showed the wait after a second power loss, for a source that never led, in 8 of 11 runs on real processes; `6dae8d5` served. A start takes the saved term for the last vote, even if only a floor raised it. Saving the last vote would end that, but changes a stored format and was not attempted. `TestKnownIssueVotersWaitForDeadLearner` shows the same unequal terms.

**Tests.** `TestDeadSourceOrTargetBlocksNoRecoveryFromPowerLoss` in internal/server/node fails without the fix, and `TestFloorNeedsAbsentLearnerOnlyIfItMayBeElected` in internal/replication/multiraft states the rule. The rerun on real processes passed.
