# A backfill waited ten minutes for a dead source

**Found by** `TestWipedNodeIsRefilledAtSnapshotRateWithoutColdData` under load, in about 1 of 100 runs.

**Symptom.** After a repair, a new replica stayed without its hot copies for ten minutes, and occupied one of its node's four backfill tasks. No data was at risk.

**Cause.** The snapshot's descriptor still named the dead member, which the new node had not yet come to suspect. The router repeated the call to it until the deadline. A source that failed during the transfer had the same effect.

**Fix.** The replica stops waiting once the source is suspected or is no longer a member, and asks the next one. The second condition is needed because a node that gets no heartbeats counts as alive.

**Measured.** Without the pause before a backfill, which usually hides this, all 3 backfills that chose the dead member hung. With the fix, all 4 finished within 4 s.

**Test.** `TestBackfillDoesNotWaitForASilentSource` covers a source that fails during the transfer.
