# A paused restore changed the cluster after another run had completed

**Found by** a model's reading of [the first fix](paused-restore-revives-user.md), and then by tests. It was not shown on real processes.

**Symptom.** A paused `restore` or `recover cluster` added boundaries that had since been merged. One change of users, settings or rules could also follow the other run's completion.

**Cause.** The splits had no condition. Completing a restore superseded no ticket.

**Fix.** `admin.SplitKeys` checks the command's condition before each split. Both commands end with `fencing.CancelAttempts`, as `restore --abort` does.

**Cost.** One read of the system state for each split, and one more entry in the system range.

**Open.** A split that has passed its check depends only on the range's epoch. It still takes effect if that is unchanged, as after `restore --abort`. It changes no value. A fix needs a condition in the split's log entry, such as `RecoveryCount`, and a fence of all ranges at the end.

**Tests.** `TestCheckedChangeDoesNotFollowCompletedRestore`, `TestPausedRestoreAddsNoBoundaryAfterItsRepetition` and `TestKnownIssueCheckedSplitFollowsAbortedRestore` in internal/operations/recovery.
