# A backup beside another snapshot was not one instant

**Found by** a process-level test under load, whose backup never took its snapshot.

**Symptom.** With a slow bucket, a backup that began during another snapshot's creation, or whose own first call had timed out, read each range by itself and said so.

**Cause.** Callers wait while the list reports an attempt. It did so only between the attempt's two commits, but the coordinator also asks the bucket before and after them. It refused other callers meanwhile, and three refusals within 150 ms counted as the backup's three failed attempts.

**Fix.** The list reports an attempt for the whole call.

**Test.** `TestBackupWaitsForAnotherSnapshot`.
