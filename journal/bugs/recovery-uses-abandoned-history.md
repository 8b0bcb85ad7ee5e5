# `recover range` preferred an abandoned history to a current survivor

Found by a model-run check of the operator's tools.

**Symptom.** After a return to snapshots, `gc run` was skipped. Two disks were then lost, and all 30 keys got the values of the abandoned history, although the survivor had every write.

**Cause.** Until the next cycle, the abandoned history's points are the newest in the bucket. Their epochs and generations made the survivor look stale.

**Fix.** The abandoned points are [recorded at the return](abandoned-points-not-recorded.md).
The newest point is also ignored while the owner record and its backup are absent, which is the time between the runbook's deletion and the first new token.

**Wrong guess.** A first fix compared the ownership tokens of the two histories. That missed several cases, and has been removed.

**Test.** `TestPointOfAnAbandonedHistoryIsIgnored` in `internal/operations/recovery`.
