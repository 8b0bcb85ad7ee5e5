# A paused `recover cluster` or `restore` revived a deleted user

**Found by** a model-run check of the operator's commands, on real processes.

**Symptom.** The command was paused before it added the users, and repeated. A user was then deleted. The first process continued and added that user again, with its rights and tokens. Settings and retention rules returned in the same way.

**Cause.** Each of those changes took a new ticket, and named neither the restore nor the pin.

**Fix.** `fencing.CallSystemRange` takes conditions, and checks them after it has read each ticket. These commands require their `Restore` record, and `recover cluster` also its pin.
Any command that follows the end of the restore supersedes a ticket that has passed the check. `restore --abort` supersedes it too. No log entry changes.

**Cost.** One more read of the system state for each change.

**Left to [a later fix](paused-restore-follows-completion.md).** A paused command may still split ranges at its source's boundaries, which changes no value.
If it was paused between a check and its request, that one change can follow another run's completion, but no later change of users, settings or rules.

**Test.** `TestPausedCommandRevivesNoUserAndNoSetting` in internal/operations/recovery.
