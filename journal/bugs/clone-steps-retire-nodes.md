# The documented steps for a clone from snapshots failed

Found by a model-run check of recovery.

**Symptom.** With snapshots taken 3 s apart, two nodes of the clone retired. With snapshots of one instant, all three retired if the original had restarted before the bucket was copied.

**Cause.** The steps asked neither for one instant, nor for the deletion of the boot objects in the copied bucket. Both retirements are right: each node had evidence that its disk was an old copy (I11).

**Fix.** The steps require one instant, and continue with those of the return to snapshots.

**Rejected.** Accepting snapshots of different times. A majority of them can lack acknowledged writes.

**Cost.** None.

**Check.** The new steps were run on real processes, with a restart of each original node before the copy of the bucket. No code has changed, so there is no new Go test.
