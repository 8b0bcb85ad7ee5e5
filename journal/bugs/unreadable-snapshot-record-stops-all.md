# One unreadable snapshot record stopped all snapshots, and backups

**Found by** a model-run test of suspected bugs, on real processes.

**How it showed.** GETs of one record failed with 500 or 403. After a change of the system leader, reads of other snapshots, creation, expiry and `backup create` failed.

**Cause.** A new leader read every record before it answered, and failed with the first.

**Fix.** It waits only for the records of snapshots that its state lacks, and checks the others in a task of their own, each minute while one fails. If such a snapshot's record is unreadable, it may have any name: lookups of unknown names and the creation of named snapshots wait, but known snapshots and backups work. `export --direct` ignores an unreadable record unless that could make the name ambiguous.

**Test.** `TestUnreadableRecordStopsNoOtherSnapshot`, `TestUnreadableRecordOfUnknownSnapshotReservesEveryName`.
The script `unreadable_snapshot_record_blocks_all.py` relies on the failing commands to use up a TTL of 30 s, and now checks that expiry after 6 s. It passes with its control's wait.

**Cost.** None.
