# Readers mistook cancelled backups for successful ones, and the reverse

Found by a model-run check of the [first fix](expiry-damages-later-backup.md) of cancelled backups.

**Symptom.** A repeated `backup expire` kept a cancelled backup whose objects were being deleted, and deleted the last good one. A cancelled backup before the oldest kept one was listed.
`restore` silently skipped a successful backup that had finished during an expiry and later lost an object.

**Cause.** Readers inferred the outcome from the expiry's record of a cancellation and from missing objects. Only `backup create` knows it.

**Fix.** `backup create` writes a confirmation if its marker has outlasted the write of the summary, and otherwise fails. A summary without one is no backup.
An expiry keeps the objects of an unconfirmed summary that it [would keep if confirmed](expiry-removes-overlapping-backup.md), since its confirmation may still arrive. The records of cancellations are gone.
A cancelled backup never succeeds, so it does no harm that the next one reuses its sequence number.

**Rejected.** Writing the summary twice: a delayed first write would undo the second. Writing it only after the check: it could arrive after its parts were expired.

**Cost.** One more file for each backup. Losing it [hid the backup](lost-confirmation-selects-earlier-backup.md). Summaries of earlier releases need none.

**Tests.** `TestRepeatedExpiryKeepsTheLastSuccessfulBackup`, `TestCancelledBackupBeforeTheOldestKeptIsNotListed`, `TestDamageOfBackupThatFinishedDuringAnExpiryIsReported`, `TestExpiryKeepsObjectsOfBackupWithDelayedConfirmation`.
