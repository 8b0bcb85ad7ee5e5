# A move that left no mark let the old machine confirm its directory

**Found by** a model-run check of the [abstention](stale-record-confirms-copy-after-voter-change.md), on real processes.

**How it showed.** A crashed node was moved with its address, host name and path, or by `f6a8410`. It missed a change of voters and acknowledged a write without the new voter.
In a bucket outage, its old directory and that voter served the old value.

**Cause.** Only a detected move set `AfterMove`. The first move looks like a power loss, and `f6a8410` recorded no move at all.

**Fix of the second.** An upgrade sets the mark, and the peers that share a range then count as witnesses.
Stop objects of all boots clear it. A change of the marks alone is now saved; it used to wait for another change.

**Cost, which stays open.** Two of three wait, with a healthy bucket too, if one has the mark and the third has not seen it since. `6dae8d5` served then.
The old directory with the new voter cannot be told from a crashed node that missed the change. So either that pair waits in every bucket outage, or the marked node waits before it acknowledges.
The first would end the documented restart of a crashed majority without the bucket.

**Attempt at the first, which is open.** Setting the mark at every start without a machine record ended the loss, also on real processes.
It was undone: it extends that wait to every node that ever lost power, and fails `TestOldPowerLossBlocksNoChild`. The moved node has the same inputs as that test's, so no rule on its side passes both.

**Not covered.** A voter that shared a range at the upgrade, but had last seen the node before its move. A later model-run check showed that stale read on real processes. An earlier release did not save what its peers had seen, and counting no peer as a witness would stop two of three after every upgrade. That check also found that a stop during a bucket outage sets the mark, since it leaves no stop object.

**Tests.** `TestKnownIssueUndetectedMoveLeavesValidRecord` and `TestKnownIssueMajorityWaitsForNewVoter` in internal/node, and `TestUpgradeAssumesMoveAfterEarlierCrash` and `TestKnownIssueUpgradeAssumesWitnessOfMove` in internal/peer.
