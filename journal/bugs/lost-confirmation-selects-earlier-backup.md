# A lost confirmation made a restore take the previous backup

**Found by** a model-run review of the [confirmations](cancelled-backup-misjudged.md).

**How it showed.** With the newest file of `confirmed/` deleted, `restore` and `backup verify` succeeded with the backup before it, and said nothing.

**Cause.** Readers took the absence of the file for proof that the backup had failed.

**Fix.** A confirmation only records that the marker outlasted the summary, so readers also accept a marker that still exists.
If the newest summary has neither, they refuse to choose, and name the file. A cancelled `backup create` deletes its summary, so that it does not cause this refusal.

**Rejected.** Letting an expiry accept the marker too: a delayed deletion of the marker could cancel the only backup that it has kept.
Refusing after every cancelled backup: a cancellation would break scheduled checks until the next backup.

**Cost.** One more listing if a summary has no confirmation. A command that is both cancelled and interrupted after its summary makes `--backup` necessary until the next backup.

**Test.** `TestLostConfirmationSelectsNoEarlierBackup` in internal/operations/backup.
