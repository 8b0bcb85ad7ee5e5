# `recover range` failed on a starved survivor

Found by repeating `TestPausedMajorityServesNothingAfterRecovery` on one CPU beside 50 busy processes. That test had once failed at a load of 1,600, with no record of the assertion.

**Symptom.** Three of four runs failed with exit code 4: "the replica of range 13 on node 3 has changed; run the command again". No answer was wrong. This is the likeliest cause of the earlier failure; [another](own-pause-counts-as-bucket-outage.md) was found by reading.

**Cause.** The command resent `recovery.create_range` to the slow node. Both attempts ran, and the first replaced the replica from which the second wanted to read.

**Fix.** An attempt that finds the range created after it has fetched a piece succeeds, like one that finds it at its start.

**Test.** `TestResentCreationOfRangeSucceeds`.

A second test paused the survivor repeatedly on real processes: the old build failed with that error, and the new one passed three of three runs.
