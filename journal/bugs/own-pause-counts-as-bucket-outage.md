# A removed majority took its own pause for an outage of the bucket

Found by reading, in the search for the one failure of `TestPausedMajorityServesNothingAfterRecovery` at a load of 1,600, and shown in simulation. The record of that failure does not name its assertion, so this is a possible cause, not a proven one.

**Symptom.** `recover range` removed a paused majority. It resumed, began to read the fence from a healthy bucket, and was paused again for 3 s. It then served until the answer came.

**Cause.** The system leader grants leases by its majority alone once the bucket has been silent for 2 s. It measured that on the clock, which also runs while the process is paused or starved.

**Fix.** It waits in 20 steps of 100 ms, so a pause takes only one. A check with a step of 1 s or more is repeated, since the pause has also used up its retries.
A bucket that is itself slow for 2 s remains a limit of the fault model.

**Cost.** A pause during a real outage delays the next lease by one check.

**Test.** `TestRemovedMajorityGetsNoLeaseAfterSecondPause`.
