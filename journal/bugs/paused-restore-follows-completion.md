# A paused restore changed the cluster after another run had completed

**Found by** a model's reading of [the first fix](paused-restore-revives-user.md), and then by tests. It was not shown on real processes.

**Symptom.** A paused `restore` or `recover cluster` added boundaries that had since been merged. One change of users, settings or rules could also follow the other run's completion.

**Cause.** The splits had no condition. Completing a restore superseded no ticket.

**Fix.** `admin.SplitKeys` checks the command's condition before each split. Both commands end with `fencing.CancelAttempts`, as `restore --abort` does.

**Cost.** One read of the system state for each split, and one more entry in the system range.

**Second fix.** A split that had passed its check depended only on the range's epoch, so it took effect after `restore --abort`. Its request now names the restore.
Under the mutex of the proposal, the leader refuses it if its system state has a later restore sequence, or if the range has logged a later end of a restore.
A leader that knows neither has an active fence and serves nothing, so the split precedes the range's return to service in its log. The abort waits for every node that answers.
A condition in the log entry would add nothing without a fence of all ranges, which would make an abort need every range's majority. A leader of release 0.4 ignores the field.

**Tests.** `TestCheckedChangeDoesNotFollowCompletedRestore`, `TestPausedRestoreAddsNoBoundaryAfterItsRepetition` and `TestCheckedSplitDoesNotFollowAbortedRestore` in internal/operations/recovery.
