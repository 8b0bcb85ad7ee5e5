# A conditional write took effect across `recover range`, and reported a failed condition

Found by a model-run test on real processes.

**Symptom.** The followers were lost while the leader appended `put --if-absent`. The client's retry was the rebuilt range's first write, and exited with 1, while the key had its value.

**Cause.** A rebuilt range had the writes of the survivor's log, no deduplication records, and a horizon of zero, so it took the retry for a new write (I10).

**Fix.** Its horizon starts above every stamp of its sources, and at least where that of any other range is. A retry in doubt ends as unknown; any other gets a new stamp.

**Rejected.** Carrying the records over would confirm writes that `--uncertain-keys drop` or a later point has removed. A horizon of the current time would advance the node's logical clock by the deduplication window.

**Cost.** A write in doubt that no survivor had received also ends as unknown, as after any other outage of over 10 s.

**Test.** `TestRetryAcrossRecoveryDoesNotFailItsOwnCondition`.
