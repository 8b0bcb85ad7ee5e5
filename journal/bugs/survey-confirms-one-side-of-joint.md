# A survey confirmed a restored disk with witnesses of one side of a joint configuration

**Found by** a model-run check of the floors, on real processes behind proxies. The release `f6a8410` has it too.

**How it showed.** Leader E moved a replica from B to D, and A stayed. The others stored the end of the joint configuration but not its commit, and D's disk was copied. E and D acknowledged a put as a majority of E, A and D. E crashed, and D rebooted from the copy. A and B confirmed it, D voted, and a get returned the old value.

**Cause.** `HasWitnessInEveryMajority` negated the joint `HasQuorum`, so witnesses of either side sufficed. A replica's own check and `computeFloor` require both, but the survey confirms the whole disk and so overrode the former.

**Fix.** The survey applies the test of `IsConfirmed` to each side. As in `computeFloor`, a side whose only voter is this node needs no witness if the other side has them.

**The same elsewhere.** The other negations of `HasQuorum` decide elections, disk headroom and placement, and none counts witnesses.

**Cost.** A node that loses power in a joint configuration waits for witnesses of both sides, or for `node confirm-disk`, as it would in either configuration alone. None in speed or format.

**Test.** `TestJointConfigurationNeedsWitnessesOfBothSides` in internal/replication/peer.
