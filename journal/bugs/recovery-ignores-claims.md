# `recover range` replaced a system majority that had just restarted

**Found by** a model-run check of [the token's recheck](paused-recovery-ignores-renewed-token.md), on real processes.

**Symptom.** During a pause of the command, the lost majority restarted out of the survivor's reach and acknowledged 30 writes. The command continued at once, exited with 0, and all were lost.

**Cause.** Only a renewal of the token counted as evidence, and a restarted cluster serves for 6 s before its first.

**Fix.** A restarted node already stores a claim before its first lease. An observation of the token now counts the claims on it, and a new one of a lost node counts like a renewal: it fails the command and restarts the wait. The same run now exits with 3 and keeps all writes.

**Wrong attempt.** Checking claims throughout the wait also refused a node that returned and answered, as `TestNodeThatReturnsDuringTheTokenCheckIsUsed` showed. They now count after the last survey.

**Cost.** One listing for each observation. A lost node that restarts with the bucket fails the command even without a majority, so one that keeps restarting must be stopped.

**The remaining windows** were closed [later](majority-returns-before-fence.md).

**Test.** `TestPausedRangeRecoverySeesRestartBeforeFirstRenewal` in internal/operations/recovery.
