# A removed majority took its own pause for an outage of the bucket

Found by reading, in the search for the one failure of `TestPausedMajorityServesNothingAfterRecovery` at a load of 1,600, and shown in simulation. The record of that failure does not name its assertion, so this is a possible cause, not a proven one.

**Symptom.** `recover range` removed a paused majority. It resumed, began to read the fence from a healthy bucket, and was paused again for 3 s. It then served until the answer came.

**Cause.** The system leader grants leases by its majority alone once the bucket has been silent for 2 s. It measured that on the clock, which also runs while the process is paused or starved.

**Fix.** A leader without a lease also needs 15 steps of 100 ms in which its reads failed, and a pause takes only one. The steps of consecutive reads add up, unless a recovery would fit between them.
A bucket that is itself slow for 2 s remains a limit of the fault model.

**A wrong first fix** counted 20 steps in every check, and discarded a check with a pause of 1 s. A second test, on real processes, paused all nodes for 1.2 s of every 2.7 s in a real outage: no check counted, and all leases expired.

**Cost.** A node that has no lease in a real outage must run for 1.5 s before it gets one.

**Test.** `TestRemovedMajorityGetsNoLeaseAfterSecondPause`, `TestLeasesOutlastRepeatedPausesInBucketOutage`.
