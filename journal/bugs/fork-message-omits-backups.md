# The exit message of a fork left an abandoned token in the bucket

Found by a model-run check of [the second backup of the owner record](truncated-owner-objects-hide-rollback.md), which had caused it.

**Symptom.** An operator deleted `owner`, as the message said. The first PUT of the new record was truncated, and all nodes exited again. Nothing was lost.

**Cause.** One backup still held the higher token of the abandoned history, and replaced the damaged record.

**Fix.** The message names all objects that start with `<cluster ID>/owner`, as the runbook does.

**Cost.** None.

**Test.** `TestDeletingOwnerRecordReleasesFork` checks the message.
