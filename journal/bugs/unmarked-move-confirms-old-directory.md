# A move that left no mark let the old machine confirm its directory

**Found by** a model-run check of the [abstention](stale-record-confirms-copy-after-voter-change.md), on real processes.

**How it showed.** A crashed node was moved with its address, host name and path, or by `f6a8410`. It missed a change of voters and acknowledged a write without the new voter.
In a bucket outage, its old directory and that voter served the old value.

**Cause.** Only a detected move set `AfterMove`. The first move looks like a power loss, and `f6a8410` recorded no move at all.

**Fix of the second.** An upgrade sets the mark, and [assumes no witness](upgrade-assumes-witness-of-move.md).
Stop objects of all boots clear it. A change of the marks alone is now saved; it used to wait for another change.

**Cost, which stays open.** Two of three wait, with a healthy bucket too, if one has the mark and the third has not seen it since. `6dae8d5` served then.
The old directory with the new voter cannot be told from a crashed node that missed the change. So either that pair waits in every bucket outage, or the marked node waits before it acknowledges.
The first would end the documented restart of a crashed majority without the bucket.

**Fix of the first.** Every start without a machine record sets the mark, and the stop object of the preceding boot clears it.
An earlier attempt was undone, since it extends that wait to every node that ever lost power. A wait is now preferred to a loss.
`TestOldPowerLossBlocksNoChild` demanded service on the moved node's inputs. `TestUnwitnessedPowerLossWaitsForNewVoter` has those inputs now, and `TestWitnessedPowerLossBlocksNoChild` demands service once the absent voter has met the node.

The mark is permanent, and the check allocated for each acknowledgement. A replica now caches a negative result until its state changes or its log holds a change of members.

**Not covered.** A move of that kind under release 0.3 left no mark. Its saved state has the same format as that of 0.4, so marking it would mark every node that ever restarted.

An operator's `node confirm-disk` ends the moved node's wait, and so allowed the same loss until [the old directory waited too](confirmed-move-loses-write.md).

**Tests.** `TestUndetectedMoveLosesNoWrite`, which fails without the fix, and `TestKnownIssueMajorityWaitsForNewVoter` in internal/server/node.
