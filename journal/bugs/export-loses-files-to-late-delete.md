# A late DELETE or a paused run removed files of a complete export

**Found by** two model-run tests with a delaying proxy, and with SIGSTOP.

**How it showed.** 3 of the 7 files of `_manifest.json` were gone, after exit code 0.

**Cause.** A resumed export deleted the files of an unfinished partition, in case another release had ended them elsewhere, and wrote the same names again.

**Fix.** An export deletes nothing, and its `Destination` has no method for it. The plan's ID includes the release, so all processes of one plan write the same bytes under each name, and a late write changes nothing. A data file that is in no record fails the command.
Before each write, the process checks that its plan is still in the destination, since an operator can empty that and start another export during a pause.
The other deletions in the bucket concern names that are never written again, or scratch objects whose absence fails a cycle; `TestNoDeletedNameIsWrittenAgain` lists them.

**Rejected.** Deleting only the surplus names: a run of the other release can write them again. Counting failed deletions, as backups do: a paused process has sent none yet.

**Remains.** If a destination is emptied and reused while a process is paused inside a write, that one write still lands. The process then fails.

**Cost.** One HEAD for each write. All parts need the same release. The manifest stays while a run replaces a file that someone has deleted.

**Tests.** `TestResumedExportDeletesNothingAndWritesTheSameBytes` and `TestPausedExportSparesItsSuccessor` in internal/operations/export. `TestPartsShareOneDestination` expected the deletion of a surplus file, and now expects its refusal.
