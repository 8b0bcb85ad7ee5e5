# `recover range` preferred an abandoned history to a current survivor

Found by a model-run check of the operator's tools.

**Symptom.** After a return to snapshots, `gc run` was skipped. Two disks were then lost, and all 30 keys got the values of the abandoned history, although the survivor had every write.

**Cause.** Until the next cycle, the abandoned history's points are the newest in the bucket. Their epochs and generations made the survivor look stale.

**Fix.** Two histories issue different ownership tokens from the return on. The newest point is ignored if its tokens contradict the stored one, or those of a survivor's state or system replica.
It is also ignored while the owner record and its backup are absent, which is the time between the runbook's deletion and the first new token.

**Wrong guess.** The tokens alone seemed enough, but the cluster serves for 6 s before it issues one.

**Limits.** Nothing shows the fork if no survivor has a system replica or a state from after the return, and the new history has issued more tokens than the abandoned one.
`recover cluster` has no survivor to compare with, and takes the newest point unless it is given `--point`.

**Cost.** The list of replicas includes the system range's tokens.

**Test.** `TestPointOfAnAbandonedHistoryIsIgnored` in `internal/recovery`.
