# `recover range` replaced a system majority that had just restarted

**Found by** a model-run check of [the token's recheck](paused-recovery-ignores-renewed-token.md), on real processes.

**Symptom.** During a pause of the command, the lost majority restarted out of the survivor's reach and acknowledged 30 writes. The command continued at once, exited with 0, and all were lost.

**Cause.** Only a renewal of the token counted as evidence, and a restarted cluster serves for 6 s before its first.

**Fix.** A restarted node already stores a claim before its first lease. An observation of the token now counts the claims on it, and a new one of a lost node counts like a renewal: it fails the command and restarts the wait. The same run now exits with 3 and keeps all writes.

**Wrong attempt.** Checking claims throughout the wait also refused a node that returned and answered, as `TestNodeThatReturnsDuringTheTokenCheckIsUsed` showed. They now count after the last survey.

**Cost.** One listing for each observation. A lost node that restarts with the bucket fails the command even without a majority, so one that keeps restarting must be stopped.

**Open.** Nodes that resume from a pause store no claim, and can serve before their next renewal. A later model-run check showed the same on real processes for nodes that restart before the command, and reconnect to each other 2 s before its wait ends. Nodes that start between the last check and the fence are not seen either. A claim before each lease would close only the first window. Closing both needs a revocable fence that precedes the check and that every lease reads. The present fence retires the nodes that read it, so a refusal after it would save nothing. That change of the protocol was not attempted.

**Tests.** `TestPausedRangeRecoverySeesRestartBeforeFirstRenewal` and `TestKnownIssueMajorityReturnsBeforeFence` in internal/recovery.
