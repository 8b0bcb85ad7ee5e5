# A repeated merge kept its right range frozen

Found by a model-run check of client histories.

**Symptom.** With the link between the right range's leader and a follower cut, `range merge` blocked puts for 29 of 30 s.

**Cause.** Only the left leader checked that all members were alive. The right leader froze although one could never report, and the command repeated each aborted attempt within 250 ms.

**Fix.** The right leader checks its members before it freezes. After an abort, the left leader refuses a new attempt for twice the duration of the last.

**Rejected.** The check alone leaves other causes of repeated aborts, such as a slow disk.

**Cost.** A merge that follows an abort starts up to 4 s later.

**Test.** `TestMergeDoesNotFreezeARangeWithACutLink` and `TestRepeatedMergeAbortsLeaveTheRightRangeServing`.
