# The documented steps for a clone from snapshots failed

Found by a model-run check of recovery.

**Symptom.** With snapshots taken 3 s apart, two nodes of the clone retired. With snapshots of one instant, all three retired if the original had restarted before the bucket was copied.

**Cause.** The steps asked neither for one instant, nor for the deletion of the boot objects in the copied bucket. Both retirements are right: each node had evidence that its disk was an old copy (I11).

**Fix.** The steps require one instant, and continue with those of the return to snapshots.

**Rejected.** Accepting snapshots of different times, as the earlier steps allowed. The older disks have then forgotten votes and entries that the newest has counted on, and they form a majority.
They could elect a leader that replaces entries which the third node has applied, so replicas would diverge. The deleted owner record consents to lost writes, not to that.

**Cost.** None. With snapshots of one instant and no restart of the original, the earlier steps still work.

**Test.** `TestCloneFromSnapshotsOfOneInstant` in internal/operations/recovery follows the steps, with and without a restart of each original node before the copy of the bucket.
