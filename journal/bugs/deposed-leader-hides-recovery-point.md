# A deposed leader's uncommitted writes replaced the newest recovery point's values

Found by a model-run test on real processes.

**Symptom.** A leader was cut off as it appended a seal, and appended two puts. Their keys were later overwritten and deleted, and a point stored that. `recover range` from that leader returned the two puts, with exit code 0.

**Cause.** The recovery compared only generations. The uncommitted seal put the writes into the generation that the point had open, so they passed for newer than the point.

**Fix.** Each extent of a point stores the range's applied position and its last eight term starts. The survivor's log ends at the first entry that they show to be replaced, whatever its kind. After a split the history comes from the extent with the survivor's start key. Where no history decides (a point of 0.4, more than eight terms, a range that was merged away), an unproven seal of a generation that the point has sealed too needs `--uncertain-keys`.

**Rejected.** One position per extent does not decide the entries below it. Ending the log at every unproven seal loses acknowledged writes of a follower that missed the commit index.

**Cost.** Up to about 130 bytes per range and point, in a field that 0.4 ignores.

**Tests.** `TestUncommittedSealDoesNotPutWritesAboveThePoint`; `TestWritesAfterCommittedSealOfTheTailAreKept` guards the opposite case.
