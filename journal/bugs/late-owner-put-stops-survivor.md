# A late PUT of the owner record stopped the only survivor

Found by a model-run check of object storage.

**Symptom.** The lost leader's last PUT landed during `recover range`. The survivor exited as a copy at every start.

**Cause.** The rebuilt history made every later token of the old one foreign before it had replaced the record.

**Fix.** A rebuilt history replaces a record with a lower count of rebuilds, as long as it has issued no token yet or its fence exists. After an operator has deleted the fence to return to snapshots, it exits as before.

**Rejected.** Replacing the record before the rebuild: a repeated call would then store a token that is foreign to the range that the first call installed.

**Cost.** None.

**Test.** `TestLateRecordOfLostLeaderDoesNotStopSurvivor`.
